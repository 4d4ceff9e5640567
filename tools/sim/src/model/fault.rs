//! Serving a fault: pinning an instruction's pages, filling unpopulated ones, and making room.

use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Goal, Need, NoRoom, Outcome, PinSet};
use tessellate_types::{Access, Addr, Extent, NodeId, Page, PageSet};

use super::node::Claim;
use super::page::{Content, first_content, pages_of, slots};
use super::program::Op;
use super::split::CONVERTER;
use super::thread::{State, Thread, owner_of, ticket};
use super::{Event, Step, ThreadId};
use crate::coverage::Mark;

impl Step<'_> {
    /// Takes the next step towards having all of the instruction's pages. Says if it has them.
    pub(super) fn pin_pages(&mut self, id: ThreadId) -> bool {
        let (op, node) = (self.op(id), self.threads[id].node);
        let goal = |access| if op.is_futex() { Goal::Write } else { Goal::from(access) };
        if self.threads[id].pins.is_empty() {
            let shard = &self.nodes[node.index()].shard;
            let pages = op.words().into_iter().map(|(word, _)| word.page());
            self.threads[id].split =
                pages.filter(|page| !op.is_futex() && shard.uses_parts(*page)).collect();
        }
        self.pin_next(id, goal)
    }

    fn pin_next(&mut self, id: ThreadId, goal: impl Fn(Access) -> Goal) -> bool {
        let (op, Thread { node, ref split, .. }) = (self.op(id), self.threads[id].clone());
        let unit = |at: Addr| if split.contains(&at.page()) { at.part() } else { at.page() };
        let needs = PinSet::needs(op.words().into_iter().map(|(at, how)| (unit(at), goal(how))));
        let (pinned, unpinned) = needs.split_at(self.threads[id].pins.len());

        let shard = &self.nodes[node.index()].shard;
        let mut empty =
            pinned.iter().filter(|it| !shard.holdings(it.extent).resident.covers(it.pages));
        if let Some(page) = empty.find_map(|need| need.extent.split_page()) {
            self.driver.note(Mark::FaultFoundPartJoined);
            self.release_pins(id);
            self.threads[id].split.retain(|it| *it != page);
            return self.pin_next(id, goal);
        }
        if let Some(&Need { extent, mut pages, .. }) = pinned.last() {
            let has = shard.holdings(extent);
            if let Some(page) = pages_of(extent, pages & has.split).next() {
                return self.on_marker(id, page);
            }
            // A requeue does not look at its target, which may stay unpopulated.
            if let Op::Requeue(requeue, _) = op {
                pages &= extent.pages_in(requeue.from.page().span());
            }
            if !extent.is_parts() && self.fill(node, extent, pages).is_err() {
                self.driver.note(Mark::NoRoomToFill);
                self.make_room(id);
                return false;
            }
        }
        let Some(&need) = unpinned.first() else { return true };
        self.driver.note_if(need.extent.is_parts(), Mark::PartMissed);
        let need = Need { want: self.driver.want(), ..need };
        let ticket = self.unused_ticket(node, id);
        self.threads[id].pins.add(need.extent, ticket);
        self.threads[id].state = State::Faulting;
        self.acquire(node, ticket, need);
        false
    }

    /// The page that the thread has pinned is split. Says if it has all that it needs.
    fn on_marker(&mut self, id: ThreadId, page: Page) -> bool {
        self.hold_pins(id);
        match self.op(id) {
            Op::Requeue(..) => self.await_join(id, page),
            op => return op.is_futex() || self.pin_pages(id),
        }
        false
    }

    pub(super) fn unused_ticket(&self, node: NodeId, id: ThreadId) -> Ticket {
        let claims = &self.nodes[node.index()].claims;
        let mut tickets = (0..u32::MAX).map(|serial| ticket(id, serial));
        tickets.find(|ticket| !claims.contains_key(ticket)).expect("a thread has few claims")
    }

    pub(super) fn acquire(&mut self, node: NodeId, ticket: Ticket, need: Need) {
        self.nodes[node.index()].claims.insert(ticket, Claim { need, pinned: false });
        self.call(node, &[need.extent], |shard, host| shard.acquire(host, ticket, need));
    }

    pub(super) fn on_resolved(&mut self, node: NodeId, ticket: Ticket, outcome: Outcome) {
        let (claims, id) = (&mut self.nodes[node.index()].claims, owner_of(ticket));
        let Some(Claim { need, pinned: false }) = claims.remove(&ticket) else {
            return self.oracle.fail(format!("{node} ended a fault that was over: {outcome:?}"));
        };
        if matches!(outcome, Outcome::Pinned { .. }) {
            claims.insert(ticket, Claim { need, pinned: true });
        }
        match outcome {
            _ if id == CONVERTER => self.on_converter_resolved(node, outcome),
            _ if id >= self.threads.len() => {
                self.on_loader_resolved(id - self.threads.len(), outcome)
            }
            Outcome::Pinned { .. } => self.make_ready(id),
            Outcome::NoRoom => {
                self.driver.note(Mark::NoRoomToAcquire);
                self.threads[id].pins.pop();
                self.make_room(id);
            }
            Outcome::Discarded => self.on_discarded(id, need.extent, need.pages),
        }
    }

    pub(super) fn fill(
        &mut self,
        node: NodeId,
        extent: Extent,
        need: PageSet,
    ) -> Result<(), NoRoom> {
        let rights = &self.nodes[node.index()].memory.rights;
        let content: Content = pages_of(extent, need | self.driver.want())
            .filter(|page| self.plan.pages.binary_search(page).is_ok())
            .filter_map(|page| {
                let mapping = rights.at(page.addr())?.clip(page.span()).mapping;
                Some((page.slot(), first_content(mapping)))
            })
            .collect();
        let want = slots(&content);
        self.call(node, &[extent], |shard, host| shard.fill(host, extent, need, want, &content))
    }

    /// Lets go of everything, evicts a page, and starts the instruction again.
    fn make_room(&mut self, id: ThreadId) {
        self.release_pins(id);
        self.make_ready(id);
        let needed: Vec<Page> = self.op(id).words().iter().map(|(word, _)| word.page()).collect();
        self.evict(self.threads[id].node, &needed);
    }

    pub(super) fn evict(&mut self, from: NodeId, needed: &[Page]) {
        let node = &self.nodes[from.index()];
        let victims: Vec<Page> =
            node.memory.residents().filter(|page| !needed.contains(page)).collect();
        if victims.is_empty() {
            return;
        }
        let victim = victims[self.driver.pick(victims.len())];
        let (extent, pages) = (victim.extent(), victim.as_set());
        if node.shard.holdings(extent).owned.covers(pages) {
            let to = self.driver.adopter(self.nodes.len() as u16);
            self.driver.post(Event::Adopt { from, to, extent, pages });
        } else {
            self.drop_spares(from, extent, pages);
        }
    }

    /// Leaves the thread's pins to be released later, whatever it does next.
    pub(super) fn hold_pins(&mut self, id: ThreadId) {
        let thread = &mut self.threads[id];
        while let Some((_, pin)) = thread.pins.pop() {
            self.driver.post(Event::Unpin(thread.node, pin));
        }
    }

    pub(super) fn release_pins(&mut self, id: ThreadId) {
        while let Some((_, pin)) = self.threads[id].pins.pop() {
            self.release(self.threads[id].node, pin);
        }
    }

    pub(super) fn release(&mut self, node: NodeId, ticket: Ticket) {
        let claim = self.nodes[node.index()].claims.remove(&ticket);
        let extent = claim.expect("a ticket is released once").need.extent;
        self.call(node, &[extent], |shard, host| shard.release(host, extent, ticket));
    }
}
