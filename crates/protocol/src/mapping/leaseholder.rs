//! Growing a heap whose authority is another node, without asking it each time.
//!
//! An allocator reserves addresses with no rights, and opens them up a little at a time. An authority
//! may *lease* the unopened part to the node that is doing so:
//!
//! ```text
//! leaseholder --RangeLease--> authority --the region--> leaseholder
//! leaseholder answers its own requests about it, if they take no right away
//! anyone --any request about it--> authority --RecallLease--> leaseholder --the regions--> authority
//! ```
//!
//! To the authority it is a change that has begun, so other requests wait for its end, and so does a
//! checkpoint. Nobody had rights there, and only the leaseholder gains any, so there is nothing to revoke.

use serde::{Deserialize, Serialize};
use tessellate_types::{Mapping, NodeId, Region, Span};

use super::authority::subject;
use super::{Asker, Regions, Reply, Request};

/// What has been leased to one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leaseholder {
    ranges: Vec<LeasedRange>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct LeasedRange {
    authority: NodeId,
    asker: Asker,
    span: Span,
    regions: Regions,
}

/// A leased span as it now is, on its way back. Its asker names it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseReturn {
    pub asker: Asker,
    pub regions: Vec<Region>,
}

impl Leaseholder {
    pub fn on_lease(&mut self, authority: NodeId, asker: Asker, region: Region) {
        let mut regions = Regions::default();
        regions.insert(region);
        self.ranges.push(LeasedRange { authority, asker, span: region.span, regions });
    }

    /// Returns `None` if the authority must be asked. Rights must be cached before any return.
    pub fn answer(&mut self, request: Request) -> Option<Reply> {
        let range = self.ranges.iter_mut().find(|range| range.span.covers(subject(request)))?;
        match request {
            Request::Rights(addr) => Some(Reply::Rights(range.regions.at(addr))),
            Request::Regions(span) => Some(Reply::Regions(range.regions.within(span).collect())),
            Request::Protect(span, prot) => {
                let old: Vec<Region> = range.regions.within(span).collect();
                if !old.iter().all(|region| prot.covers(region.mapping.prot)) {
                    return None;
                }
                for Region { span, mapping } in old {
                    range.regions.insert(Region { span, mapping: Mapping { prot, ..mapping } });
                }
                Some(Reply::Done)
            }
            _ => None,
        }
    }

    /// Gives up what was leased to this asker, or with `None` everything. Each return must be sent
    /// to the node that it is paired with.
    pub fn return_leases(&mut self, which: Option<Asker>) -> Vec<(NodeId, LeaseReturn)> {
        let leaving = self.ranges.extract_if(.., |range| which.is_none_or(|it| it == range.asker));
        let pack = |LeasedRange { authority, asker, span, regions }| {
            (authority, LeaseReturn { asker, regions: regions.within(span).collect() })
        };
        leaving.map(pack).collect()
    }
}
