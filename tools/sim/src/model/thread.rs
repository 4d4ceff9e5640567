//! Guest threads: running an instruction, and moving to another node.

use tessellate_pager::Fault;
use tessellate_protocol::Ticket;
use tessellate_protocol::futex::Sleeper;
use tessellate_types::{Access, Addr, NodeId};

use super::mapping::Change;
use super::node;
use super::program::Op;
use super::{Event, Step, ThreadId};
use crate::coverage::Mark;

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Thread {
    pub node: NodeId,
    pub state: State,
    pub next: usize,
    pub register: u32,
    pub saved: u32,
    /// While it has pins, or waits for one.
    pub fault: Option<Fault>,
    /// While it has lines pinned, or waits for them.
    pub needs_lines: bool,
    /// How many futex waits it has ended.
    pub waits: u32,
    /// Its wait was answered `Unpopulated`, or its visit or need of a line was turned away.
    pub must_fetch: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum State {
    /// It has one `Run` coming.
    Ready,
    Faulting,
    Borrowing,
    AwaitingJoin,
    AwaitingRights(Addr, Access),
    Sleeping {
        sleeper: Sleeper,
        timed_out: bool,
        bound_for: Option<NodeId>,
    },
    Waking,
    Visiting,
    Changing(Change),
    Parked,
    Finished,
}

impl Thread {
    pub fn new(node: NodeId) -> Thread {
        Thread {
            node,
            state: State::Ready,
            next: 0,
            register: 0,
            saved: 0,
            fault: None,
            needs_lines: false,
            waits: 0,
            must_fetch: false,
        }
    }
}

/// Tickets are numbered by thread, so that the order in which threads ran leaves no trace in them.
pub fn ticket(id: ThreadId, serial: u32) -> Ticket {
    Ticket(((id as u64) << 32) | u64::from(serial))
}

pub fn owner_of(ticket: Ticket) -> ThreadId {
    (ticket.0 >> 32) as ThreadId
}

impl<'a> Step<'a> {
    pub(super) fn op(&self, id: ThreadId) -> &'a Op {
        &self.plan.threads[id].1[self.threads[id].next]
    }

    pub(super) fn run(&mut self, id: ThreadId) {
        let (op, thread) = (self.op(id), &self.threads[id]);
        let memory = &self.nodes[thread.node.index()].memory;
        if memory.halted {
            self.release_pins(id);
            self.threads[id].state = State::Parked;
            return;
        }
        let words = op.words();

        if let Some(&(word, access)) = words.iter().find(|(at, how)| !memory.has_right(*at, *how)) {
            self.driver.note_if(thread.fault.is_some(), Mark::RightsLostInFault);
            // The authority may be waiting for a discard, and the discard for these pins.
            self.release_pins(id);
            return self.ask_for_rights(id, word, access);
        }
        let faults = match op {
            Op::Requeue(..) => true,
            Op::Wait { .. } | Op::Wake { .. } => thread.must_fetch,
            _ => !words
                .iter()
                .all(|&(at, how)| memory.is_usable(at, how) || self.has_line(id, at, how)),
        };
        if thread.needs_lines || faults && self.begin_need(id, &words) {
            if self.serve_need(id, &words) {
                self.execute(id, op, &words);
            }
            return;
        }
        let thread = &self.threads[id];
        let has_pins = thread.fault.is_some();
        if let Op::Visit(visit) = op
            && faults
            && !thread.must_fetch
        {
            return self.begin_visit(id, visit);
        }
        if faults || has_pins {
            if !self.serve_fault(id) {
                return;
            }
            self.hold_pins(id);
            if !op.is_futex() && self.driver.dawdles() {
                self.driver.note(Mark::PinReleasedBeforeUse);
                return self.make_ready(id);
            }
        }
        self.execute(id, op, &words);
    }

    fn execute(&mut self, id: ThreadId, op: &Op, words: &[(Addr, Access)]) {
        match *op {
            Op::Wait { word, expected, bitset, timed } => {
                let expected = expected.unwrap_or(self.threads[id].saved);
                self.wait(id, word, expected, bitset, timed);
            }
            Op::Wake { word, count, bitset } => self.wake(id, word, count, bitset),
            Op::Requeue(requeue, to) => self.requeue(id, requeue, to),
            Op::Change(request) => self.begin_change(id, request),
            _ => {
                words.iter().for_each(|(word, access)| self.touch(id, op, *word, *access));
                self.end_need(id);
                self.retire(id);
            }
        }
    }

    fn touch(&mut self, id: ThreadId, op: &Op, word: Addr, access: Access) {
        let (has_line, thread) = (self.has_line(id, word, access), &mut self.threads[id]);
        let node = &mut *self.nodes[thread.node.index()];
        if !has_line && !node.memory.is_usable(word, access) {
            return self.oracle.fail(format!("thread {id} faults on {word:?}, which it pinned"));
        }
        self.driver.note(if access == Access::Read { Mark::Load } else { Mark::Store });
        self.driver.note_if(has_line, Mark::LineUsed);
        let change = |old| match *op {
            _ if access == Access::Read => None,
            Op::Swap(_, new) => Some(new),
            Op::CompareSwap(_, expected, new) => Some(if old == expected { new } else { old }),
            Op::StoreNext(_) => Some(thread.register + 1),
            _ => Some(old + 1),
        };
        thread.register = match node.accounts.get_mut(&id).filter(|_| has_line) {
            Some(account) => {
                let bytes = account.copies.word(word);
                let mut cell = u32::from_le_bytes(*bytes);
                let old = node::access(self.oracle, word, &mut cell, change);
                *bytes = cell.to_le_bytes();
                old
            }
            None => node.memory.access(self.oracle, word, change),
        };
    }

    /// Goes on to the next instruction that another thread could notice.
    pub(super) fn retire(&mut self, id: ThreadId) {
        let (thread, program) = (&mut self.threads[id], &self.plan.threads[id].1);
        thread.must_fetch = false;
        let mut distance = 1;
        loop {
            thread.next = thread.next.strict_add_signed(distance);
            distance = 1;
            match program.get(thread.next) {
                Some(Op::Save) => thread.saved = thread.register,
                Some(&Op::JumpIf(value, far)) if thread.register == value => distance = far,
                Some(&Op::JumpUnless(value, far)) if thread.register != value => distance = far,
                Some(Op::JumpIf(..) | Op::JumpUnless(..)) => {}
                Some(_) => return self.make_ready(id),
                None => break,
            }
        }
        self.give_back_lines(id);
        // Forgetting the rest lets the search merge runs that differ only in their past.
        self.threads[id] = Thread { state: State::Finished, ..Thread::new(NodeId(0)) };
    }

    pub(super) fn make_ready(&mut self, id: ThreadId) {
        self.threads[id].state = State::Ready;
        self.driver.post(Event::Run(id));
    }

    pub(super) fn threads_on(&self, node: NodeId) -> Vec<ThreadId> {
        let is_here = |thread: &Thread| thread.node == node && thread.state != State::Finished;
        (0..self.threads.len()).filter(|id| is_here(&self.threads[*id])).collect()
    }

    /// Gets the thread on its way to parking. Any other system call has to finish first.
    pub(super) fn interrupt(&mut self, id: ThreadId) {
        match self.threads[id].state {
            State::Faulting => {
                self.driver.note(Mark::StoppedInFault);
                self.release_pins(id);
                self.make_ready(id);
            }
            State::Borrowing => {
                self.driver.note(Mark::NeedGivenUp);
                self.end_need(id);
                self.make_ready(id);
            }
            State::Sleeping { bound_for, .. } => {
                self.driver.note_if(bound_for.is_some(), Mark::StoppedInMigration);
                self.leave(id);
            }
            _ => {}
        }
    }

    pub(super) fn unpark(&mut self, id: ThreadId) {
        if self.threads[id].state == State::Parked {
            self.make_ready(id);
        }
    }

    /// A thread in any other system call finishes it where it is.
    pub(super) fn migrate(&mut self, id: ThreadId, to: NodeId) {
        let thread = &mut self.threads[id];
        if self.nodes[thread.node.index()].memory.halted {
            return;
        }
        match &mut thread.state {
            State::Ready => {
                self.driver.note_if(thread.fault.is_some(), Mark::MigratedHoldingPins);
                self.release_pins(id);
                self.give_back_lines(id);
                self.threads[id].node = to;
            }
            State::Faulting | State::Borrowing => {
                self.driver.note(if thread.needs_lines {
                    Mark::NeedGivenUp
                } else {
                    Mark::MigratedInFault
                });
                self.release_pins(id);
                self.give_back_lines(id);
                self.threads[id].node = to;
                self.make_ready(id);
            }
            State::Sleeping { bound_for, .. } => {
                *bound_for = Some(to);
                self.give_back_lines(id);
                self.leave(id);
            }
            _ => {}
        }
    }
}
