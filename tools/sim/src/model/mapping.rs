//! Fetching rights, and changing mappings.

use tessellate_protocol::coherence::{Goal, Need, towards};
use tessellate_protocol::mapping::{Asker, Effect, Reply, Request, authorities};
use tessellate_types::{Access, Addr, Extent, Mapping, NodeId, PageSet, Prot, Region, Span};

use super::thread::{State, owner_of, ticket};
use super::{Cluster, Event, Note, Step, ThreadId};
use crate::coverage::Mark;
use crate::oracle::require;

/// A thread's progress through one change.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Change {
    request: Request,
    /// The authorities still to be dealt with, one after another. The first is the current one.
    authorities: Vec<NodeId>,
    replied: bool,
    /// The authority waits for `Finish`.
    begun: bool,
    /// Revocations and discards under way. A `Revoked` can overtake the reply that announces it.
    awaited: i64,
    to_discard: Vec<Span>,
}

impl Cluster {
    /// Makes the first mapping.
    pub(super) fn map_pages(&mut self) {
        let pages = &self.plan.pages;
        let span = Span { start: pages[0].addr(), end: pages[pages.len() - 1].span().end };
        let mapping = Mapping::anonymous(Prot::READ_WRITE);
        let request = Request::MapVacant(Region { span, mapping });
        for authority in authorities(span, self.nodes.len() as u16) {
            self.ask_at_once(authority, authority, request);
        }
    }

    /// Gives every node its rights beforehand, which spares the search their fetching.
    pub fn lend_rights(&mut self) {
        let count = self.nodes.len() as u16;
        for page in self.plan.pages.clone() {
            for node in NodeId::all(count) {
                let authority = authorities(page.span(), count)[0];
                if let Reply::Rights(Some(region)) =
                    self.ask_at_once(node, authority, Request::Rights(page.addr()))
                {
                    self.nodes[node.index()].memory.rights.insert(region);
                }
            }
        }
    }

    fn ask_at_once(&mut self, node: NodeId, at: NodeId, request: Request) -> Reply {
        let (count, mut effects) = (self.nodes.len() as u16, Vec::new());
        let asker = Asker { node, ticket: ticket(0, 0) };
        self.nodes[at.index()].authority(at, count).on_request(asker, request, &mut effects);
        let Some(Effect::Reply(_, reply)) = effects.pop() else { panic!("nothing is under way") };
        self.oracle.on_reply((at, count), request, &reply);
        reply
    }
}

impl Step<'_> {
    pub(super) fn ask_for_rights(&mut self, id: ThreadId, word: Addr, access: Access) {
        self.threads[id].state = State::AwaitingRights(word, access);
        let authority = authorities(word.page().span(), self.node_count())[0];
        self.ask(id, authority, Request::Rights(word));
    }

    pub(super) fn begin_change(&mut self, id: ThreadId, request: Request) {
        let authorities = match request {
            Request::MapVacant(Region { span, .. })
            | Request::Replace(span, _)
            | Request::Protect(span, _)
            | Request::LeaveTo(span, _)
            | Request::Exposed(span) => authorities(span, self.node_count()),
            _ => vec![self.threads[id].node],
        };
        self.driver.note_if(authorities.len() > 1, Mark::ChangeAtTwoAuthorities);
        self.ask_first(id, request, authorities);
    }

    fn ask_first(&mut self, id: ThreadId, request: Request, authorities: Vec<NodeId>) {
        let Some(&first) = authorities.first() else { return self.retire(id) };
        let (replied, begun, to_discard) = (false, false, Vec::new());
        let change = Change { request, authorities, replied, begun, awaited: 0, to_discard };
        self.threads[id].state = State::Changing(change);
        self.ask(id, first, request);
    }

    fn ask(&mut self, id: ThreadId, authority: NodeId, request: Request) {
        self.tell_for(id, authority, |asker| Note::Request(asker, request));
    }

    pub(super) fn on_note(&mut self, me: NodeId, note: Note) {
        let (count, mut effects) = (self.node_count(), Vec::new());
        let node = &mut self.nodes[me.index()];
        match note {
            Note::Request(asker, request) => {
                node.authority(me, count).on_request(asker, request, &mut effects);
                self.driver.note_if(effects.is_empty(), Mark::MappingRequestHeldUp);
            }
            Note::Finish(asker) => node.authority(me, count).on_finish(asker, &mut effects),
            Note::Reply(ticket, Reply::Rights(region)) => self.on_rights(owner_of(ticket), region),
            Note::Reply(ticket, reply) => self.on_reply(owner_of(ticket), reply),
            Note::Revoke(asker, span) => {
                node.memory.rights.remove(span);
                self.driver.note(Mark::RightsRevoked);
                self.revoke_lines(me, span);
                self.acknowledge_revocation(me, asker);
            }
            Note::Revoked(ticket) => self.on_acknowledged(owner_of(ticket)),
            Note::IsTouched(asker, extent, pages) => {
                let home = extent.home(count);
                if !node.pager.protocol.keeps(home) {
                    return self.tell(me, towards(home, me), Note::IsTouched(asker, extent, pages));
                }
                let touched = node.pager.protocol.touched(extent, extent).next().is_some();
                self.driver.note_if(!touched, Mark::DiscardSkipped);
                self.tell(me, asker.node, Note::Touched(asker.ticket, extent, pages, touched));
            }
            Note::Touched(ticket, extent, pages, true) => {
                self.discard(owner_of(ticket), extent, pages)
            }
            Note::Touched(ticket, ..) => self.on_acknowledged(owner_of(ticket)),
        }
        effects.into_iter().for_each(|effect| self.carry_out(me, effect));
    }

    fn carry_out(&mut self, me: NodeId, effect: Effect) {
        match effect {
            Effect::Revoke { node, span, asker } => self.tell(me, node, Note::Revoke(asker, span)),
            Effect::Reply(asker, reply) => {
                let id = owner_of(asker.ticket);
                let request = match self.threads[id].state {
                    State::AwaitingRights(word, _) => Request::Rights(word),
                    _ => self.change(id).request,
                };
                self.oracle.on_reply((me, self.nodes.len() as u16), request, &reply);
                self.tell(me, asker.node, Note::Reply(asker.ticket, reply));
            }
        }
    }

    fn on_rights(&mut self, id: ThreadId, region: Option<Region>) {
        let State::AwaitingRights(word, access) = self.threads[id].state else {
            return self.oracle.fail(format!("thread {id} got rights that it did not ask for"));
        };
        let memory = &mut self.nodes[self.threads[id].node.index()].memory;
        if let Some(region) = region.filter(|region| region.mapping.prot != Prot::NONE) {
            memory.rights.insert(region);
        }
        if memory.has_right(word, access) {
            self.make_ready(id);
        } else {
            // As if its handler for SIGSEGV skipped the instruction.
            self.driver.note(Mark::AccessRefused);
            self.retire(id);
        }
    }

    fn on_reply(&mut self, id: ThreadId, reply: Reply) {
        let change = self.change(id);
        change.replied = true;
        match reply {
            Reply::Begun { revocations, discard } => {
                change.begun = true;
                change.awaited += i64::from(revocations);
                change.to_discard = discard;
            }
            Reply::Spans(exposed) => change.to_discard = exposed,
            _ => {}
        }
        self.continue_change(id);
    }

    fn on_acknowledged(&mut self, id: ThreadId) {
        let State::Changing(change) = &mut self.threads[id].state else {
            return self.oracle.fail(format!("thread {id} ended a change before it was complete"));
        };
        change.awaited -= 1;
        self.continue_change(id);
    }

    fn continue_change(&mut self, id: ThreadId) {
        let change = self.change(id);
        if !change.replied || change.awaited > 0 {
            return;
        }
        if change.to_discard.is_empty() {
            return self.finish_change(id);
        }
        // The worker's `munmap` may return here.
        if let (Request::Replace(span, None), authority) = (change.request, change.authorities[0]) {
            self.oracle.on_unmapped((authority, self.nodes.len() as u16), span);
        }
        let change = self.change(id);
        for span in std::mem::take(&mut change.to_discard) {
            for extent in Extent::covering(span) {
                self.change(id).awaited += 1;
                let (home, pages) = (extent.home(self.node_count()), extent.pages_in(span));
                // The worker asks the homes first only if the span is large.
                match self.driver.pick(2) {
                    0 => self.discard(id, extent, pages),
                    _ => self.tell_for(id, home, |asker| Note::IsTouched(asker, extent, pages)),
                }
            }
        }
    }

    fn finish_change(&mut self, id: ThreadId) {
        let Change { request, mut authorities, begun, .. } = self.change(id).clone();
        let authority = authorities.remove(0);
        if begun {
            self.oracle.on_changed((authority, self.nodes.len() as u16), request);
            self.tell_for(id, authority, Note::Finish);
        }
        self.ask_first(id, request, authorities);
    }

    fn discard(&mut self, id: ThreadId, extent: Extent, pages: PageSet) {
        let need = Need { extent, goal: Goal::Discard, pages, want: PageSet::EMPTY };
        let node = self.threads[id].node;
        self.acquire(node, self.unused_ticket(node, id), need);
    }

    pub(super) fn on_discarded(&mut self, id: ThreadId, extent: Extent, pages: PageSet) {
        let held = self.nodes.iter().any(|node| node.pager.holdings(extent).held.overlaps(pages));
        require!(self.oracle, !held, "a copy of {pages:?} in {extent:?} outlived its discard");
        let is_used = |page| self.nodes.iter().any(|node| node.pager.protocol.uses_parts(page));
        let has_parts = super::page::pages_of(extent, pages).any(is_used);
        require!(self.oracle, !has_parts, "a part of {pages:?} in {extent:?} outlived its discard");
        self.oracle.on_discarded(extent, pages);
        self.driver.note(Mark::Discarded);
        self.on_acknowledged(id);
    }

    fn change(&mut self, id: ThreadId) -> &mut Change {
        match &mut self.threads[id].state {
            State::Changing(change) => change,
            state => panic!("thread {id} heard of a change while {state:?}"),
        }
    }

    pub(super) fn tell(&mut self, from: NodeId, to: NodeId, note: Note) {
        self.driver.post(Event::Mapping { from, to, note });
    }

    fn tell_for(&mut self, id: ThreadId, to: NodeId, note: impl FnOnce(Asker) -> Note) {
        let node = self.threads[id].node;
        self.tell(node, to, note(Asker { node, ticket: ticket(id, 0) }));
    }
}
