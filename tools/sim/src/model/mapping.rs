//! Fetching rights, and changing mappings.

use tessellate_protocol::coherence::{Goal, Need};
use tessellate_protocol::mapping::{Asker, Authority, Effect, Reply, Request, authorities};
use tessellate_types::{Access, Addr, Extent, Mapping, NodeId, PageSet, Prot, Region, Span};

use super::node::{Claim, Node, Stage};
use super::thread::{State, owner_of, ticket};
use super::{Cluster, Event, Memo, Note, Step, ThreadId};
use crate::coverage::Mark;
use crate::oracle::require;

/// A thread's progress through one change.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Change {
    request: Request,
    /// The authorities that have not replied. They are asked one by one in ascending order, so
    /// that two changes cannot each hold up the other.
    to_ask: Vec<NodeId>,
    /// Those that wait for `Finish`.
    begun: Vec<NodeId>,
    /// `Revoked` and `Swept` still to come. One can overtake the reply that announces it.
    awaited: i64,
    to_discard: Vec<Span>,
}

impl Node {
    fn authority(&mut self, me: NodeId, nodes: u16) -> &mut Authority {
        self.authority.get_or_insert_with(|| Memo::new(Authority::new(me, nodes)))
    }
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
        self.tell_for(id, authority, |asker| Note::Request(asker, Request::Rights(word)));
    }

    pub(super) fn begin_change(&mut self, id: ThreadId, request: Request) {
        let to_ask = match request {
            Request::MapVacant(Region { span, .. })
            | Request::Replace(span, _)
            | Request::Protect(span, _)
            | Request::Exposed(span) => authorities(span, self.node_count()),
            _ => vec![self.threads[id].node],
        };
        self.tell_for(id, to_ask[0], |asker| Note::Request(asker, request));
        let (begun, to_discard) = (Vec::new(), Vec::new());
        let change = Change { request, to_ask, begun, awaited: 0, to_discard };
        self.threads[id].state = State::Changing(change);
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
                self.tell(me, asker.node, Note::Revoked(asker.ticket));
            }
            Note::Sweep(asker, extent, pages) => self.sweep(me, asker, extent, pages),
            Note::Revoked(ticket) | Note::Swept(ticket) => {
                self.on_acknowledged(owner_of(ticket));
            }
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
        let authority = change.to_ask.remove(0);
        match reply {
            Reply::Begun { revocations, discard } => {
                change.begun.push(authority);
                change.awaited += i64::from(revocations);
                change.to_discard.extend(discard);
            }
            Reply::Spans(exposed) => change.to_discard.extend(exposed),
            _ => {}
        }
        match (change.to_ask.first(), change.request) {
            (Some(&next), request) => self.tell_for(id, next, |me| Note::Request(me, request)),
            (None, _) => self.continue_change(id),
        }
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
        if !change.to_ask.is_empty() || change.awaited > 0 {
            return;
        }
        if change.to_discard.is_empty() {
            return self.finish_change(id);
        }
        for span in std::mem::take(&mut change.to_discard) {
            for extent in Extent::covering(span) {
                self.change(id).awaited += 1;
                let home = extent.home(self.node_count());
                self.tell_for(id, home, |asker| Note::Sweep(asker, extent, extent.pages_in(span)));
            }
        }
    }

    fn finish_change(&mut self, id: ThreadId) {
        let Change { request, begun, .. } = self.change(id).clone();
        self.driver.note_if(begun.len() > 1, Mark::ChangeAtTwoAuthorities);
        for authority in begun {
            self.oracle.on_changed((authority, self.nodes.len() as u16), request);
            self.tell_for(id, authority, Note::Finish);
        }
        self.retire(id);
    }

    fn sweep(&mut self, home: NodeId, asker: Asker, extent: Extent, pages: PageSet) {
        if self.nodes[home.index()].shard.touched(extent, extent).next().is_none() {
            return self.end_sweep(home, asker, extent, pages);
        }
        let need = Need { extent, goal: Goal::Discard, pages, want: PageSet::EMPTY };
        let ticket = self.unused_ticket(home, owner_of(asker.ticket));
        self.acquire(home, ticket, Claim { need, stage: Stage::Sweeping(asker) });
    }

    pub(super) fn end_sweep(&mut self, home: NodeId, asker: Asker, extent: Extent, pages: PageSet) {
        let held = self.nodes.iter().any(|node| node.shard.holdings(extent).held.overlaps(pages));
        require!(self.oracle, !held, "a copy of {pages:?} in {extent:?} outlived its discard");
        self.tell(home, asker.node, Note::Swept(asker.ticket));
    }

    fn change(&mut self, id: ThreadId) -> &mut Change {
        match &mut self.threads[id].state {
            State::Changing(change) => change,
            state => panic!("thread {id} heard of a change while {state:?}"),
        }
    }

    fn tell(&mut self, from: NodeId, to: NodeId, note: Note) {
        self.driver.post(Event::Mapping { from, to, note });
    }

    fn tell_for(&mut self, id: ThreadId, to: NodeId, note: impl FnOnce(Asker) -> Note) {
        let node = self.threads[id].node;
        self.tell(node, to, note(Asker { node, ticket: ticket(id, 0) }));
    }
}
