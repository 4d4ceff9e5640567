//! A thread's futex calls.

use tessellate_protocol::Ticket;
use tessellate_protocol::futex::{self, Answer, End, Op, Requeue, Sleeper, Whom};
use tessellate_types::Addr;

use super::thread::{State, owner_of, ticket};
use super::{Cluster, Event, Step, ThreadId};
use crate::coverage::Mark;

/// A wake has one answer, so its ticket can be used again. A wait's cannot.
const ONE_ANSWER: u32 = u32::MAX;

impl Cluster {
    /// Whether this is the time-out of a wait that is already over.
    pub fn is_moot(&self, event: &Event) -> bool {
        let Event::TimeOut(wait) = *event else { return false };
        let (id, thread) = (owner_of(wait), &self.threads[owner_of(wait)]);
        wait != ticket(id, thread.waits) || thread.state == State::Finished
    }
}

impl Step<'_> {
    pub(super) fn wait(
        &mut self,
        id: ThreadId,
        word: Addr,
        expected: u32,
        bitset: u32,
        timed: bool,
    ) {
        let (ticket, sleeper) = (self.wait_ticket(id), Sleeper::default());
        self.threads[id].state = State::Sleeping { sleeper, timed_out: false, bound_for: None };
        self.threads[id].must_fetch = false;
        if timed {
            self.driver.post(Event::TimeOut(ticket));
        }
        self.futex(ticket, word, Op::Wait { expected, bitset });
    }

    pub(super) fn wake(&mut self, id: ThreadId, word: Addr, count: u32, bitset: u32) {
        self.threads[id].state = State::Waking;
        let whom = if id.is_multiple_of(2) { Whom::NeighboursFirst } else { Whom::Oldest };
        // No program relies on a wake of two, so such a wake may pass over some waiters.
        let whom = if count == 2 && id.is_multiple_of(3) { Whom::OneOfEachOther } else { whom };
        self.futex(ticket(id, ONE_ANSWER), word, Op::Wake { count, bitset, whom });
    }

    pub(super) fn requeue(&mut self, id: ThreadId, requeue: Requeue, to: Addr) {
        let extents = [requeue.from, to].map(|word| word.page().extent());
        self.call(self.threads[id].node, &extents, |shard, host| {
            let counts = shard.begin_requeue(host, requeue).map(|(woken, waiters)| {
                let moved = waiters.len();
                shard.finish_requeue(host, to, waiters);
                host.machine.driver.note_if(moved > 0, Mark::Requeued);
                (woken, moved)
            });
            host.machine.oracle.on_requeue(requeue, to, counts);
        });
        self.retire(id);
    }

    pub(super) fn time_out(&mut self, ticket: Ticket) {
        let id = owner_of(ticket);
        if ticket == self.wait_ticket(id)
            && let State::Sleeping { timed_out, .. } = &mut self.threads[id].state
        {
            *timed_out = true;
            self.leave(id);
        }
    }

    pub(super) fn leave(&mut self, id: ThreadId) {
        if let State::Sleeping { sleeper, .. } = &mut self.threads[id].state
            && !sleeper.is_leaving()
        {
            let step = sleeper.leave();
            self.follow(id, step);
        }
    }

    pub(super) fn on_answer(&mut self, answered: Ticket, answer: Answer) {
        let id = owner_of(answered);
        let is_current = answered == self.wait_ticket(id);
        match &mut self.threads[id].state {
            State::Waking if answered == ticket(id, ONE_ANSWER) => self.retire(id),
            State::Sleeping { sleeper, .. } if is_current => {
                let step = sleeper.on_answer(answer);
                let moved = matches!(answer, Answer::Queued { hops: 1.., .. });
                self.driver.note_if(matches!(answer, Answer::Queued { .. }), Mark::WaitQueued);
                self.driver.note_if(moved && sleeper.is_leaving(), Mark::CancelFollowedRequeue);
                self.follow(id, step);
            }
            _ => self.driver.note(Mark::AnswerAfterWaitEnded),
        }
    }

    fn follow(&mut self, id: ThreadId, step: futex::Step) {
        match step {
            futex::Step::Sleep => {}
            futex::Step::Cancel(word) => {
                self.futex(self.wait_ticket(id), word.in_guest(), Op::Cancel)
            }
            futex::Step::End(end) => self.end_wait(id, end),
        }
    }

    fn end_wait(&mut self, id: ThreadId, end: End) {
        self.oracle.on_wait_ended(self.wait_ticket(id), end);
        let thread = &mut self.threads[id];
        let State::Sleeping { sleeper, timed_out, bound_for } = thread.state else {
            unreachable!("only a sleeper's wait ends")
        };
        thread.waits += 1;
        thread.node = bound_for.unwrap_or(thread.node);
        thread.must_fetch = end == End::Unpopulated;

        self.driver.note(match end {
            End::Woken if sleeper.is_leaving() => Mark::WokenWhileLeaving,
            End::Woken => Mark::Woken,
            End::Mismatch => Mark::WaitMismatched,
            End::Unpopulated => Mark::WaitFoundUnpopulatedPage,
            End::Cancelled if timed_out => Mark::TimedOut,
            End::Cancelled if bound_for.is_some() => Mark::MigratedInWait,
            End::Cancelled => Mark::StoppedInWait,
        });
        match end {
            End::Unpopulated | End::Cancelled if !timed_out => self.make_ready(id),
            _ => self.retire(id),
        }
    }

    fn futex(&mut self, ticket: Ticket, word: Addr, op: Op) {
        let node = self.threads[owner_of(ticket)].node;
        self.oracle.on_futex(node, ticket, word, op);
        self.enter(node, &[word.page().extent()], |pager, cx| pager.on_futex(cx, ticket, word, op));
    }

    fn wait_ticket(&self, id: ThreadId) -> Ticket {
        ticket(id, self.threads[id].waits)
    }
}
