//! A thread's side of a fault: it traps, does what the pager's [`Fault`] asks for, and tries again.

use tessellate_pager::{Clues, Fault, Form, Next};
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Goal, Need, NoRoom, Outcome, PinSet};
use tessellate_types::{Access, Addr, Extent, JobTime, NodeId, Page, PageSet};

use super::keeping::KEEPER;
use super::node::Claim;
use super::page::{Content, first_content, pages_of, slots};
use super::split::CONVERTER;
use super::thread::{State, owner_of, ticket};
use super::{Event, Step, ThreadId};
use crate::coverage::Mark;

impl Step<'_> {
    /// Goes on with the thread's fault until it has to wait. Says if the instruction can run.
    pub(super) fn serve_fault(&mut self, id: ThreadId) -> bool {
        let node = self.threads[id].node;
        if self.threads[id].fault.is_none() {
            self.trap(id, None);
        }
        loop {
            let (fault, pager) = (&mut self.threads[id].fault, &self.nodes[node.index()].pager);
            match fault.as_mut().expect("it has trapped").next(|extent| pager.holdings(extent)) {
                Next::Miss => self.miss(id),
                Next::AllowParts(extent, parts) => {
                    self.enter(node, &[extent], |pager, cx| pager.allow_parts(cx, extent, parts));
                    continue;
                }
                Next::Fill { page, .. } => match self.fill(node, page.extent(), page.as_set()) {
                    Ok(()) => continue,
                    Err(NoRoom) => self.make_room(id, Mark::NoRoomToFill),
                },
                Next::MakeRoom => self.make_room(id, Mark::NoRoomToAcquire),
                Next::Join(page) => {
                    self.hold_pins(id);
                    self.await_join(id, page);
                }
                Next::Run if self.traps_again(id) => continue,
                Next::Run => return true,
            }
            return false;
        }
    }

    /// The instruction needs the parts of each page that has a shadow, unless it has been `joined`.
    fn trap(&mut self, id: ThreadId, joined: Option<Page>) {
        let op = self.op(id);
        let shadows = &self.nodes[self.threads[id].node.index()].memory.shadows;
        let is_split = |page| shadows.contains(&page) && joined != Some(page);
        let unit = |(word, access): (Addr, _)| match word.page() {
            page if op.is_futex() => (page, Goal::Write),
            page if is_split(page) => (word.part(), Goal::from(access)),
            page => (page, Goal::from(access)),
        };
        let mut needs = PinSet::needs(op.words().into_iter().map(unit));
        needs.iter_mut().for_each(|need| need.want = self.driver.want());
        let form = match needs[0].extent.is_parts() {
            _ if op.is_futex() => Form::Whole,
            true => Form::Fleeting,
            false => Form::Filled,
        };
        self.threads[id].fault = Some(Fault::new(&needs, form));
    }

    /// Pins do not help if a page has turned out to be split or joined, or if one was shared and has gone.
    fn traps_again(&mut self, id: ThreadId) -> bool {
        let fault = self.threads[id].fault.clone().expect("it has trapped");
        let node = self.threads[id].node.index();
        for &Need { extent, goal, pages, .. } in fault.needs() {
            let (has, mut joined) = (self.nodes[node].pager.holdings(extent), None);
            let withdrawn = self.nodes[node].pager.protocol.withdrawn(extent);
            if has.split.overlaps(pages) {
                self.hold_pins(id);
            } else if fault.shares_pin() && !(has.meeting(goal) - withdrawn).covers(pages) {
                self.driver.note(Mark::SharedPinLost);
                self.release_pins(id);
            } else if extent.is_parts() && !has.resident.covers(pages) {
                self.driver.note(Mark::FaultFoundPartJoined);
                self.release_pins(id);
                joined = extent.split_page();
            } else {
                continue;
            }
            self.trap(id, joined);
            return true;
        }
        self.driver.note_if(fault.needs().len() > 1, Mark::InstructionAcrossExtents);
        false
    }

    fn miss(&mut self, id: ThreadId) {
        let node = self.threads[id].node;
        let (ticket, thread) = (self.unused_ticket(node, id), &mut self.threads[id]);
        let (now, streak) = (JobTime(0), &mut Default::default());
        let fault = thread.fault.as_mut().expect("it has trapped");
        let miss =
            fault.miss(ticket, Clues { now, touched: Addr::NULL, is_spinning: false, streak });
        let claim = Claim { need: miss.need, outcome: None, is_shared: fault.shares_pin() };
        thread.state = State::Faulting;
        self.driver.note_if(miss.need.extent.is_parts(), Mark::PartMissed);
        self.nodes[node.index()].claims.insert(ticket, claim);
        self.enter(node, &[miss.need.extent], |pager, cx| pager.on_miss(cx, &miss));
    }

    pub(super) fn unused_ticket(&self, node: NodeId, id: ThreadId) -> Ticket {
        let claims = &self.nodes[node.index()].claims;
        let mut tickets = (0..u32::MAX).map(|serial| ticket(id, serial));
        tickets.find(|ticket| !claims.contains_key(ticket)).expect("a thread has few claims")
    }

    /// For a discard, a conversion or a loader.
    pub(super) fn acquire(&mut self, node: NodeId, ticket: Ticket, need: Need) {
        let claim = Claim { need, outcome: None, is_shared: false };
        self.nodes[node.index()].claims.insert(ticket, claim);
        self.call(node, &[need.extent], |shard, host| shard.acquire(host, ticket, need));
    }

    pub(super) fn on_resolved(&mut self, node: NodeId, ticket: Ticket, outcome: Outcome) {
        let (claims, id) = (&mut self.nodes[node.index()].claims, owner_of(ticket));
        let Some(claim @ Claim { need, outcome: None, .. }) = claims.remove(&ticket) else {
            return self.oracle.fail(format!("{node} ended a fault that was over: {outcome:?}"));
        };
        if outcome == Outcome::Discarded {
            return self.on_discarded(id, need.extent, need.pages);
        }
        claims.insert(ticket, Claim { outcome: Some(outcome), ..claim });
        if id == KEEPER {
            return self.on_keeper_resolved(node, need);
        }
        if id == CONVERTER {
            return self.on_converter_resolved(node, outcome);
        }
        let Some(thread) = self.threads.get_mut(id) else {
            return self.on_loader_resolved(id - self.threads.len(), outcome);
        };
        thread.fault.as_mut().expect("it has trapped").on_outcome(outcome);
        match outcome {
            Outcome::NoRoom => _ = self.serve_fault(id),
            _ => self.make_ready(id),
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
    fn make_room(&mut self, id: ThreadId, why: Mark) {
        self.driver.note(why);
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
        if node.pager.holdings(extent).owned.covers(pages) {
            let to = self.driver.adopter(self.nodes.len() as u16);
            self.driver.post(Event::Adopt { from, to, extent, pages });
        } else {
            self.drop_spares(from, extent, pages);
        }
    }

    /// The thread resumes, and leaves its pins to be released later, whatever it does next.
    pub(super) fn hold_pins(&mut self, id: ThreadId) {
        for pin in self.take_pins(id) {
            self.driver.post(Event::Unpin(self.threads[id].node, pin));
        }
    }

    pub(super) fn release_pins(&mut self, id: ThreadId) {
        self.end_need(id);
        for pin in self.take_pins(id) {
            self.release(self.threads[id].node, pin, false);
        }
    }

    fn take_pins(&mut self, id: ThreadId) -> impl Iterator<Item = Ticket> + use<> {
        let mut fault = self.threads[id].fault.take();
        std::iter::from_fn(move || Some(fault.as_mut()?.pop_pin()?.1))
    }

    pub(super) fn release(&mut self, node: NodeId, ticket: Ticket, has_resumed: bool) {
        let claim = self.nodes[node.index()].claims.remove(&ticket);
        let Need { extent, pages, .. } = claim.expect("a ticket is released once").need;
        let used = pages_of(extent, pages).filter(|_| has_resumed).map(|it| (it, Access::Read));
        let used = Vec::from_iter(used);
        self.enter(node, &[extent], |pager, cx| pager.release(cx, (extent, ticket), &used));
    }
}
