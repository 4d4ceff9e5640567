//! Each futex operation takes effect at the moment that its answer is sent, and must then do
//! exactly what it would do to one machine's queues.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_protocol::Ticket;
use tessellate_protocol::futex::{ANY_BITSET, Answer, End, Op, Requeue, Whom};
use tessellate_types::{Addr, NodeId, Page};

use super::{Oracle, require};

/// Its ticket, its bitset and its node.
type Waiter = (Ticket, u32, NodeId);
/// With the waker's node.
type Choice = (Whom, NodeId);

const OLDEST: Choice = (Whom::Oldest, NodeId(0));

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct Futexes {
    /// Operations that have not taken effect.
    calls: BTreeMap<Ticket, (NodeId, Addr, Op)>,
    /// Each word's waiters with their bitsets, oldest first. None is empty.
    queues: BTreeMap<Addr, Vec<Waiter>>,
    /// Woken in this step of the protocol, and not yet counted by a wake.
    uncounted: BTreeSet<Ticket>,
    /// How waits ended, until their threads hear of it.
    ends: BTreeMap<Ticket, End>,
}

impl Futexes {
    pub fn words(&self) -> impl Iterator<Item = Addr> {
        self.queues.keys().copied()
    }

    fn take(&mut self, word: Addr, bitset: u32, count: u32, (whom, waker): Choice) -> Vec<Waiter> {
        let mut left = self.queues.remove(&word).unwrap_or_default();
        let mut taken: Vec<_> = left.iter().copied().filter(|it| it.1 & bitset != 0).collect();
        let all = taken.clone();
        let is_oldest = |it: &Waiter| all.iter().find(|other| other.2 == it.2) == Some(it);
        match whom {
            Whom::Oldest => {}
            Whom::NeighboursFirst => taken.sort_by_key(|(.., node)| *node != waker),
            Whom::OneOfEachOther => taken.retain(|it| it.2 != waker && is_oldest(it)),
        }
        taken.truncate(count as usize);
        left.retain(|waiter| !taken.contains(waiter));
        self.add(word, left);
        taken
    }

    fn add(&mut self, word: Addr, waiters: Vec<Waiter>) {
        if !waiters.is_empty() {
            self.queues.entry(word).or_default().extend(waiters);
        }
    }

    /// Returns the word that it was waiting on.
    fn remove(&mut self, ticket: Ticket) -> Option<Addr> {
        let mut queues = self.queues.iter();
        let (&word, _) = queues.find(|(_, queue)| queue.iter().any(|(it, ..)| *it == ticket))?;
        let mut queue = self.queues.remove(&word)?;
        queue.retain(|(it, ..)| *it != ticket);
        self.add(word, queue);
        Some(word)
    }
}

impl Oracle {
    pub fn has_waiters(&self, page: Page) -> bool {
        self.futexes.words().any(|word| word.page() == page)
    }

    pub fn on_futex(&mut self, node: NodeId, ticket: Ticket, word: Addr, op: Op) {
        if op != Op::Cancel {
            self.futexes.calls.insert(ticket, (node, word, op));
        }
    }

    pub fn on_answer(&mut self, ticket: Ticket, answer: Answer) {
        match (self.futexes.calls.remove(&ticket), answer) {
            (Some((node, word, Op::Wait { expected, bitset })), Answer::Queued { .. }) => {
                let equal = self.latest(word) == Some(expected);
                require!(self, equal, "a thread sleeps on {word:?}, which has changed");
                self.futexes.add(word, vec![(ticket, bitset, node)]);
            }
            (Some((_, word, Op::Wait { expected, .. })), Answer::Mismatch) => {
                let differs = self.latest(word).is_some_and(|value| value != expected);
                require!(self, differs, "a wait on {word:?} was turned away for nothing");
                self.end(ticket, End::Mismatch);
            }
            (Some((.., Op::Wait { .. })), Answer::Unpopulated) => {
                self.end(ticket, End::Unpopulated)
            }
            (Some((node, word, Op::Wake { count, bitset, whom })), Answer::Woke(woken)) => {
                self.check_wake(word, bitset, count, (whom, node), woken);
            }
            (None, Answer::Queued { hops: 1.., .. }) => {}
            (None, Answer::Woken) => {
                self.futexes.uncounted.insert(ticket);
                self.end(ticket, End::Woken);
            }
            (None, Answer::Cancelled { .. }) => {
                let was_queued = self.futexes.remove(ticket).is_some();
                require!(self, was_queued, "a wait that was over was cancelled");
                self.end(ticket, End::Cancelled);
            }
            (call, _) => self.fail(format!("{answer:?} is no answer to {call:?}")),
        }
    }

    /// `counts` is how many it woke and how many it moved, unless it found the word changed.
    pub fn on_requeue(&mut self, requeue: Requeue, to: Addr, counts: Option<(u32, usize)>) {
        let Requeue { from, expected, wake, limit } = requeue;
        let equal = expected.is_none() || expected == self.latest(from);
        require!(self, equal == counts.is_some(), "a requeue from {from:?} compared wrongly");
        if let Some((woken, moved)) = counts {
            self.check_wake(from, ANY_BITSET, wake, OLDEST, woken);
            let due = self.futexes.take(from, ANY_BITSET, limit, OLDEST);
            require!(self, due.len() == moved, "a requeue moved {moved}, not {}", due.len());
            self.futexes.add(to, due);
        }
    }

    /// Of one waiter at most.
    pub fn on_visitors_wake(&mut self, word: Addr, reported: u32) {
        self.check_wake(word, ANY_BITSET, 1, OLDEST, reported);
    }

    pub fn on_wait_ended(&mut self, ticket: Ticket, heard: End) {
        let end = self.futexes.ends.remove(&ticket);
        require!(self, end == Some(heard), "a thread took its wait for {heard:?}, not {end:?}");
    }

    /// The pages of the waiters that this step woke without counting them.
    pub fn take_stray_wakes(&mut self) -> Vec<Page> {
        let strays = std::mem::take(&mut self.futexes.uncounted);
        let words: Vec<_> = strays.into_iter().map(|ticket| self.futexes.remove(ticket)).collect();
        require!(self, !words.contains(&None), "a thread that was not waiting was woken");
        words.into_iter().flatten().map(Addr::page).collect()
    }

    fn check_wake(&mut self, word: Addr, bitset: u32, count: u32, choice: Choice, reported: u32) {
        let due = self.futexes.take(word, bitset, count, choice);
        let due: BTreeSet<Ticket> = due.into_iter().map(|(ticket, ..)| ticket).collect();
        let woken = std::mem::take(&mut self.futexes.uncounted);
        require!(self, woken == due, "a wake of {word:?} woke {woken:?}, not {due:?}");
        let count = woken.len();
        require!(self, reported as usize == count, "a wake of {count} reported {reported}");
    }

    fn end(&mut self, ticket: Ticket, end: End) {
        let earlier = self.futexes.ends.insert(ticket, end);
        require!(self, earlier.is_none(), "a wait was both {earlier:?} and {end:?}");
    }
}
