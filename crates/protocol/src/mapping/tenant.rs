//! Growing a heap whose authority is another node, without asking it each time.
//!
//! An allocator reserves addresses with no rights, and opens them up a little at a time. An authority
//! may *sublet* the unopened part to the node that is doing so:
//!
//! ```text
//! tenant --Sublet--> authority --the region--> tenant
//! tenant answers its own requests about it, if they take no right away
//! anyone --any request about it--> authority --Reclaim--> tenant --the regions--> authority
//! ```
//!
//! To the authority it is a change that has begun, so other requests wait for its end, and so does a
//! checkpoint. Nobody had rights there, and only the tenant gains any, so there is nothing to revoke.

use serde::{Deserialize, Serialize};
use tessellate_types::{Mapping, NodeId, Region, Span};

use super::authority::subject;
use super::{Asker, Regions, Reply, Request};

/// What has been sublet to one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tenant {
    plots: Vec<Plot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Plot {
    authority: NodeId,
    asker: Asker,
    span: Span,
    regions: Regions,
}

/// A sublet span as it now is, on its way back. Its asker names it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Surrender {
    pub asker: Asker,
    pub regions: Vec<Region>,
}

impl Tenant {
    pub fn on_sublet(&mut self, authority: NodeId, asker: Asker, region: Region) {
        let mut regions = Regions::default();
        regions.insert(region);
        self.plots.push(Plot { authority, asker, span: region.span, regions });
    }

    /// Returns `None` if the authority must be asked. Rights must be cached before any surrender.
    pub fn answer(&mut self, request: Request) -> Option<Reply> {
        let plot = self.plots.iter_mut().find(|plot| plot.span.covers(subject(request)))?;
        match request {
            Request::Rights(addr) => Some(Reply::Rights(plot.regions.at(addr))),
            Request::Regions(span) => Some(Reply::Regions(plot.regions.within(span).collect())),
            Request::Protect(span, prot) => {
                let old: Vec<Region> = plot.regions.within(span).collect();
                if !old.iter().all(|region| prot.covers(region.mapping.prot)) {
                    return None;
                }
                for Region { span, mapping } in old {
                    plot.regions.insert(Region { span, mapping: Mapping { prot, ..mapping } });
                }
                Some(Reply::Done)
            }
            _ => None,
        }
    }

    /// Gives up what was sublet to this asker, or with `None` everything. Each surrender must be sent
    /// to the node that it is paired with.
    pub fn surrender(&mut self, which: Option<Asker>) -> Vec<(NodeId, Surrender)> {
        let leaving = self.plots.extract_if(.., |plot| which.is_none_or(|it| it == plot.asker));
        let pack = |Plot { authority, asker, span, regions }| {
            (authority, Surrender { asker, regions: regions.within(span).collect() })
        };
        leaving.map(pack).collect()
    }
}
