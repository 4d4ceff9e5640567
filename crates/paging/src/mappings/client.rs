//! A thread's part in changing mappings, and in learning of them.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use tessellate_linux::{Errno, Place};
use tessellate_protocol::mapping::{Area, COMMONS, Reply, Request, ZONED_SPAN, authorities};
use tessellate_sys::guest_span_at;
use tessellate_types::{Addr, Mapping, Marks, NodeId, Prot, Region, Span, USER_SPACE};

use super::Mappings;
use super::sweeper::Sweep;
use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::memory::Memory;
use crate::messages::{Peer, PeerReply, Question, unpack};

/// The program may need the memory of a larger span back at once.
const LARGEST_SWEPT: u64 = 65 << 20;

#[derive(Clone)]
pub struct MappingClient {
    link: &'static Link,
    memory: &'static Memory,
    mappings: &'static Mappings,
    mailbox: Rc<Mailbox>,
    has_left_work: Cell<bool>,
}

impl MappingClient {
    pub fn new(mappings: &'static Mappings, mailbox: Rc<Mailbox>) -> MappingClient {
        let Mappings { link, memory, .. } = mappings;
        MappingClient { link, memory, mappings, mailbox, has_left_work: Cell::new(false) }
    }

    /// The region at `addr`. By the time this returns, the node has cached its rights.
    pub fn ask_rights(&self, addr: Addr) -> Option<Region> {
        let authority = *self.authorities(Span::at(addr, 1)).first()?;
        unpack!(self.ask(authority, Request::Rights(addr)), Reply::Rights(region) => region)
    }

    /// Nobody waits for the answer, but the node caches it all the same.
    pub fn send_for_rights(&self, addr: Addr) {
        self.mappings.send_rights(addr, self.link.id);
    }

    pub fn leave_rights_to(&self, keeper: NodeId, span: Span) {
        self.ask_all(span, Request::LeaveTo(span, keeper));
    }

    /// Waits for what this client has left to the sweeper. A thread does so before it stops or
    /// leaves, so that no change crosses a cut.
    pub fn await_sweeper(&self) {
        if self.has_left_work.take() {
            self.mappings.await_sweeper(&self.mailbox);
        }
    }

    pub fn has_left_work(&self) -> bool {
        self.has_left_work.get()
    }

    fn sweep(&self, sweep: Sweep) {
        self.mappings.sweeper.send(sweep).expect("the sweeper never ends");
    }

    pub fn map_region(&self, place: Place, len: u64, mapping: Mapping) -> Result<Addr, Errno> {
        let span_at =
            |start| Some(Span::at(start, len)).filter(|&span| guest_span_at(start).covers(span));
        match place {
            Place::Anywhere => self.map_anywhere(len, mapping),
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

    fn map_anywhere(&self, len: u64, mapping: Mapping) -> Result<Addr, Errno> {
        let try_in =
            |(node, area)| match self.ask(node, Request::MapAnywhere { len, mapping, area }) {
                Reply::Mapped(start) => Some(start),
                _ => None,
            };
        [(self.link.id, Area::Own), (COMMONS, Area::Commons)]
            .into_iter()
            .find_map(try_in)
            .map_or_else(|| self.map_across_zones(len, mapping), Ok)
    }

    /// From the top down, since each node uses its lowest zone first.
    fn map_across_zones(&self, len: u64, mapping: Mapping) -> Result<Addr, Errno> {
        loop {
            let mut end = ZONED_SPAN.end;
            for Region { span, .. } in self.list_regions(ZONED_SPAN).into_iter().rev() {
                if end - span.end.min(end) < len {
                    end = span.start.max(ZONED_SPAN.start);
                }
            }
            if end - ZONED_SPAN.start < len {
                return Err(Errno::ENOMEM);
            }
            if self.map_vacant(Region { span: Span::at(end - len, len), mapping }).is_ok() {
                return Ok(end - len);
            }
        }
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
        let mut authorities = self.authorities(span);
        if mapping.is_none() && authorities.len() > self.link.mesh.limits().fan_out.into() {
            // Each is asked in turn, and most have nothing to unmap.
            let regions = self.list_regions(span);
            let used: BTreeSet<_> =
                regions.iter().flat_map(|it| self.authorities(it.span)).collect();
            authorities = used.into_iter().collect();
        }
        authorities.into_iter().for_each(|it| _ = self.ask(it, Request::Replace(span, mapping)));
    }

    pub fn protect_regions(&self, span: Span, prot: Prot) -> Result<(), Errno> {
        let refused = self.ask_all(span, Request::Protect(span, prot)).contains(&Reply::Refused);
        if refused || !USER_SPACE.covers(span) { Err(Errno::ENOMEM) } else { Ok(()) }
    }

    pub fn mark_regions(&self, span: Span, lost: Marks, gained: Marks) {
        self.ask_all(span, Request::Mark(span, lost, gained));
    }

    pub fn list_regions(&self, span: Span) -> Vec<Region> {
        let reply = self.query_authorities(span, Request::Regions(span));
        let mut regions = reply.map_or(Vec::new(), |it| unpack!(it, Reply::Regions(all) => all));
        regions.sort_unstable_by_key(|region| region.span);
        regions
    }

    /// Whatever this node has rights to is exposed.
    fn is_known(&self, span: Span) -> bool {
        self.memory.cached_mappings.region(span.start).is_some_and(|it| it.span.covers(span))
    }

    /// They share their round trips, if they are all known here.
    pub fn discard_all(&self, spans: &[Span]) {
        match spans.iter().all(|&span| self.is_known(span)) {
            true => self.mappings.discarder.discard(&self.mailbox, spans),
            false => spans.iter().for_each(|&span| self.discard_exposed(span)),
        }
    }

    pub fn discard_exposed(&self, span: Span) {
        if self.is_known(span) {
            return self.mappings.discarder.discard(&self.mailbox, &[span]);
        }
        if let Some(reply) = self.query_authorities(span, Request::Exposed(span)) {
            unpack!(reply, Reply::Spans(spans) => self.mappings.discarder.discard(&self.mailbox, &spans));
        }
    }

    pub fn heap(&self) -> Span {
        unpack!(self.ask(COMMONS, Request::Heap), Reply::Spans(spans) => spans[0])
    }

    pub fn set_heap(&self, heap: Span) {
        self.ask(COMMONS, Request::SetHeap(heap));
    }

    /// `request` changes nothing.
    fn query_authorities(&self, span: Span, request: Request) -> Option<Reply> {
        let authorities = self.authorities(span);
        if authorities.len() <= 1 {
            return authorities.first().map(|&only| self.ask(only, request));
        }
        let _stalled = self.mailbox.status.stall();
        self.mappings.queries.ask(self.mailbox.asker(), Question::Mapping(request), authorities);
        Some(unpack!(self.mailbox.peer_reply(), PeerReply::Mapping(reply) => reply))
    }

    fn authorities(&self, span: Span) -> Vec<NodeId> {
        authorities(span, self.link.plan.nodes)
    }

    fn ask_all(&self, span: Span, request: Request) -> Vec<Reply> {
        self.authorities(span).into_iter().map(|authority| self.ask(authority, request)).collect()
    }

    /// Whether a discard would take round trips, and this node can spare the frames meanwhile.
    fn is_worth_sweeping(&self) -> bool {
        let frames = &self.memory.frames;
        self.link.plan.nodes > 1
            && !self.mappings.discarder.directory.is_here()
            && frames.reserved() < frames.marks.tight()
    }

    /// If the request begins a change, this also sees it through.
    fn ask(&self, authority: NodeId, request: Request) -> Reply {
        let _stalled = self.mailbox.status.stall();
        let asker = self.mailbox.asker();
        self.link.tell(authority, Peer::Mapping(asker, request));

        // Revocations can be confirmed before the authority has said how many there are.
        let mut revoked = 0;
        let reply = loop {
            match self.mailbox.peer_reply() {
                PeerReply::Ack => revoked += 1,
                reply => break unpack!(reply, PeerReply::Mapping(reply) => reply),
            }
        };
        let Reply::Begun { revocations, discard } = reply else { return reply };
        for _ in revoked..revocations {
            unpack!(self.mailbox.peer_reply(), PeerReply::Ack => ());
        }
        if matches!(request, Request::Replace(span, None) if span.len() <= LARGEST_SWEPT)
            && !discard.is_empty()
            && self.is_worth_sweeping()
        {
            self.has_left_work.set(true);
            self.sweep(Sweep::Change { authority, asker, discard });
            return Reply::Done;
        }
        self.mappings.discarder.discard(&self.mailbox, &discard);
        self.link.tell(authority, Peer::FinishMapping(asker));
        Reply::Done
    }
}
