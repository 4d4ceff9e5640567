//! Futex operations, run wherever the page's owner is.

use std::collections::BTreeMap;

use smallvec::{SmallVec, smallvec};
use tessellate_types::{Addr, NodeId};

use super::line::Line;
use super::message::Body;
use super::{Host, Shard, Site};
use crate::Ticket;
use crate::futex::{ANY_BITSET, Answer, Op, Requeue, Visit, Waiter};

impl<C> Shard<C> {
    /// Runs a futex operation at the owner of the word's page, which stays where it is.
    /// Answers come through the host's `answer`.
    pub fn futex(&mut self, host: &mut impl Host<Content = C>, ticket: Ticket, word: Addr, op: Op) {
        let visit = Visit { node: self.me, ticket, word, op };
        self.with_line(host, word.page().extent(), |line, site| line.visit(site, visit));
    }

    /// The first half of a requeue: wakes some waiters and takes others out. Returns how many it
    /// woke and whom it took, or `None` if the word differs from what was expected.
    ///
    /// Both pages must be pinned for writing and this one not blank, and nothing else may happen
    /// to either extent until [`Shard::finish_requeue`].
    pub fn begin_requeue(
        &mut self,
        host: &mut impl Host<Content = C>,
        requeue: Requeue,
    ) -> Option<(u32, Vec<Waiter>)> {
        let extent = requeue.from.page().extent();
        self.with_line(host, extent, |line, site| line.begin_requeue(site, requeue))
    }

    pub fn finish_requeue(
        &mut self,
        host: &mut impl Host<Content = C>,
        to: Addr,
        waiters: Vec<Waiter>,
    ) {
        self.with_line(host, to.page().extent(), |line, site| {
            line.finish_requeue(site, to, waiters);
        });
    }
}

impl<C> Line<C> {
    pub fn visit<H: Host<Content = C>>(&mut self, site: &mut Site<H>, visit: Visit) {
        let Visit { node, ticket, word, op } = visit;
        let resident = self.has.resident.contains(visit.slot());

        // Any copy holds the latest store, so any copy can turn a waiter away.
        if let Op::Wait { expected, .. } = op
            && resident
            && site.host.load(word) != expected
        {
            return site.answer(node, ticket, Answer::Mismatch);
        }
        if !self.has.owned.contains(visit.slot()) {
            return site.send(site.home, Body::Route(visit));
        }

        match op {
            Op::Wait { .. } if !resident => site.answer(node, ticket, Answer::Blank),
            Op::Wait { bitset, .. } => {
                self.enqueue(site, Waiter { node, ticket, word, bitset, hops: 0 });
            }
            Op::Wake { count, bitset, neighbours_first } => {
                let first = neighbours_first.then_some(node);
                let woken = site.wake(self.queue.take(word, bitset, count, first));
                site.answer(node, ticket, Answer::Woke(woken));
            }
            // If it is not here, news of a wake or a requeue is already on its way.
            Op::Cancel => {
                if let Some(hops) = self.queue.remove(node, ticket).map(|waiter| waiter.hops) {
                    site.answer(node, ticket, Answer::Cancelled { hops });
                }
            }
        }
    }

    pub fn begin_requeue<H: Host>(
        &mut self,
        site: &mut Site<H>,
        requeue: Requeue,
    ) -> Option<(u32, Vec<Waiter>)> {
        let Requeue { from, expected, wake, limit } = requeue;
        assert!((self.has.owned & self.has.resident).contains(from.page().slot()));
        if expected.is_some_and(|expected| site.host.load(from) != expected) {
            return None;
        }
        let woken = site.wake(self.queue.take(from, ANY_BITSET, wake, None));
        Some((woken, self.queue.take(from, ANY_BITSET, limit, None)))
    }

    pub fn finish_requeue<H: Host>(&mut self, site: &mut Site<H>, to: Addr, waiters: Vec<Waiter>) {
        assert!(self.has.owned.contains(to.page().slot()));
        for waiter in waiters {
            self.enqueue(site, Waiter { word: to, hops: waiter.hops + 1, ..waiter });
        }
    }

    fn enqueue<H: Host>(&mut self, site: &mut Site<H>, waiter: Waiter) {
        self.queue.push(waiter);
        let Waiter { node, ticket, word, hops, .. } = waiter;
        site.answer(node, ticket, Answer::Queued { word, hops });
    }
}

impl Visit {
    /// Answers for a page that has no owner, and so no waiters.
    pub(super) fn answer_untouched<H: Host>(self, site: &mut Site<H>) {
        match self.op {
            Op::Wait { .. } => site.answer(self.node, self.ticket, Answer::Blank),
            Op::Wake { .. } => site.answer(self.node, self.ticket, Answer::Woke(0)),
            Op::Cancel => {}
        }
    }
}

impl<H: Host> Site<'_, H> {
    fn answer(&mut self, node: NodeId, ticket: Ticket, answer: Answer) {
        self.send(node, Body::Answer(smallvec![ticket], answer));
    }

    /// Sends one message to each node, however many of its threads wake. Returns the count.
    pub(super) fn wake(&mut self, waiters: Vec<Waiter>) -> u32 {
        let woken = waiters.len() as u32;
        let mut by_node = BTreeMap::<NodeId, SmallVec<_>>::new();
        for waiter in waiters {
            by_node.entry(waiter.node).or_default().push(waiter.ticket);
        }
        for (node, tickets) in by_node {
            self.send(node, Body::Answer(tickets, Answer::Woken));
        }
        woken
    }
}
