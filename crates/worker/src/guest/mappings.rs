//! The caller's part in changing mappings: see [`tessellate_protocol::mapping`].

use tessellate_linux::{Errno, Place};
use tessellate_protocol::coherence::{Goal, Need, Outcome};
use tessellate_protocol::mapping::{Area, COMMONS, Reply, Request, authorities};
use tessellate_types::{Addr, Extent, Mapping, NodeId, PageSet, Prot, Region, Span, WINDOW};

use super::Guest;
use crate::mailbox::{Mail, unpack};
use crate::memory::custody::Search;
use crate::peer::{Peer, Response};

/// Up to this many extents are assumed to be touched. For more, it pays to ask their homes.
const FEW_EXTENTS: u64 = 4;
const DISCARDS_IN_FLIGHT: usize = 256;

impl Guest {
    /// The region at `addr`. By the time this returns, the node has cached its rights.
    pub fn ask_rights(&self, addr: Addr) -> Option<Region> {
        let authority = *self.authorities(Span::at(addr, 1)).first()?;
        unpack!(self.ask(authority, Request::Rights(addr)), Reply::Rights(region) => region)
    }

    pub fn map_region(&self, place: Place, len: u64, mapping: Mapping) -> Result<Addr, Errno> {
        let span_at = |start| Some(Span::at(start, len)).filter(|span| WINDOW.covers(*span));
        match place {
            Place::Roomy if self.node.plan.shortcuts.room_to_grow => {
                self.map_anywhere(Area::Roomy, len, mapping)
            }
            Place::Anywhere | Place::Roomy => self.map_anywhere(Area::Own, len, mapping),
            Place::Vacant(start) => {
                self.map_vacant(Region { span: span_at(start).ok_or(Errno::ENOMEM)?, mapping })?;
                Ok(start)
            }
            Place::Over(start) => {
                self.replace(span_at(start).ok_or(Errno::ENOMEM)?, Some(mapping));
                Ok(start)
            }
        }
    }

    fn map_anywhere(&self, area: Area, len: u64, mapping: Mapping) -> Result<Addr, Errno> {
        let try_in =
            |(node, area)| match self.ask(node, Request::MapAnywhere { len, mapping, area }) {
                Reply::Mapped(start) => Some(start),
                _ => None,
            };
        [(self.node.id, area), (COMMONS, Area::Commons)]
            .into_iter()
            .find_map(try_in)
            .ok_or(Errno::ENOMEM)
    }

    fn map_vacant(&self, region: Region) -> Result<(), Errno> {
        let authorities = self.authorities(region.span);
        for (index, &authority) in authorities.iter().enumerate() {
            if self.ask(authority, Request::MapVacant(region)) == Reply::Refused {
                for &earlier in &authorities[..index] {
                    self.ask(earlier, Request::Replace(region.span, None));
                }
                return Err(Errno::EEXIST);
            }
        }
        Ok(())
    }

    pub fn replace(&self, span: Span, mapping: Option<Mapping>) {
        self.ask_all(span, Request::Replace(span, mapping));
    }

    pub fn protect_regions(&self, span: Span, prot: Prot) -> Result<(), Errno> {
        let refused = self.ask_all(span, Request::Protect(span, prot)).contains(&Reply::Refused);
        if refused || !WINDOW.covers(span) { Err(Errno::ENOMEM) } else { Ok(()) }
    }

    pub fn list_regions(&self, span: Span) -> Vec<Region> {
        let replies = self.ask_all(span, Request::Regions(span)).into_iter();
        let mut regions: Vec<Region> =
            replies.flat_map(|reply| unpack!(reply, Reply::Regions(regions) => regions)).collect();
        regions.sort_unstable_by_key(|region| region.span);
        regions
    }

    pub fn discard_exposed(&self, span: Span) {
        for reply in self.ask_all(span, Request::Exposed(span)) {
            unpack!(reply, Reply::Spans(spans) => spans.into_iter().for_each(|s| self.discard_pages(s)));
        }
    }

    fn authorities(&self, span: Span) -> Vec<NodeId> {
        authorities(span, self.node.plan.nodes)
    }

    fn ask_all(&self, span: Span, request: Request) -> Vec<Reply> {
        self.authorities(span).into_iter().map(|authority| self.ask(authority, request)).collect()
    }

    /// If the request begins a change, this also sees it through.
    pub fn ask(&self, authority: NodeId, request: Request) -> Reply {
        let _stalled = self.attention.activity.stall();
        let asker = self.node.asker(self.mailbox.ticket());
        self.node.tell(authority, Peer::Mapping(asker, request));

        // Revocations can be confirmed before the authority has said how many there are.
        let mut revoked = 0;
        let reply = loop {
            match self.mailbox.response() {
                Response::Ack => revoked += 1,
                response => break unpack!(response, Response::Mapping(reply) => reply),
            }
        };
        let Reply::Begun { revocations, discard } = reply else { return reply };
        for _ in revoked..revocations {
            unpack!(self.mailbox.response(), Response::Ack => ());
        }
        discard.into_iter().for_each(|span| self.discard_pages(span));
        self.node.tell(authority, Peer::FinishMapping(asker));
        Reply::Done
    }

    pub fn discard_pages(&self, span: Span) {
        for batch in self.maybe_touched(span).chunks(DISCARDS_IN_FLIGHT) {
            let ticket = self.mailbox.ticket();
            for &extent in batch {
                let pages = extent.pages_in(span);
                let need = Need { extent, goal: Goal::Discard, pages, want: PageSet::EMPTY };
                let mut shard = self.node.shard(extent);
                shard.cut_holds_short(extent, pages);
                shard.step(extent, |shard, host| shard.acquire(host, ticket, need));
            }
            for _ in batch {
                unpack!(self.mailbox.wait(), Mail::Pages(Outcome::Discarded) => ());
            }
        }
    }

    /// The extents of `span`, less some or all of those that nobody has touched. Ascending.
    pub fn maybe_touched(&self, span: Span) -> Vec<Extent> {
        let (node, nodes) = (self.node, self.node.plan.nodes);
        if span.len() <= FEW_EXTENTS * Extent::SIZE {
            return Extent::covering(span).collect();
        }
        let mut homes: Vec<NodeId> = match span.len() / Extent::SIZE < u64::from(nodes) * 4 {
            true => Extent::covering(span).map(|extent| extent.home(nodes)).collect(),
            false => node.all().collect(),
        };
        homes.sort_unstable();
        homes.dedup();

        let searches: Vec<Search> = homes.into_iter().map(Search::of).collect();
        let (mut left, mut touched) = (Search::size(&searches), Vec::new());
        node.list_touched(node.asker(self.mailbox.ticket()), span, searches);
        while left > 0 {
            unpack!(self.mailbox.response(), Response::Touched { extents, searched } => {
                touched.extend(extents);
                left -= searched;
            });
        }
        touched.sort_unstable();
        touched.dedup();
        touched
    }
}
