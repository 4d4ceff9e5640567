//! Futex operations, run wherever the page's owner is.

use std::collections::BTreeMap;

use smallvec::{SmallVec, smallvec};
use tessellate_types::{Addr, NodeId};

use super::extent_state::ExtentState;
use super::message::Body;
use super::{Context, Host, Shard};
use crate::Ticket;
use crate::futex::{ANY_BITSET, Answer, FutexRequest, Op, Requeue, Waiter, Whom};

impl<C> Shard<C> {
    /// Runs a futex operation at the owner of the word's page, which stays where it is.
    /// Answers come through the host's `answer`.
    pub fn futex(&mut self, host: &mut impl Host<Content = C>, ticket: Ticket, word: Addr, op: Op) {
        let word = self.place_of(word);
        let request = FutexRequest { node: self.me, ticket, word, op };
        self.with_extent(host, word.page().extent(), |state, cx| state.run_futex(cx, request));
    }

    /// Whether this node owns the word at `place`, and a thread of another sleeps on it.
    pub fn has_sleepers_elsewhere(&self, place: Addr) -> bool {
        let state = self.active.get(&place.page().extent());
        state.is_some_and(|state| state.queue.waits_elsewhere(place, self.me))
    }

    /// The first half of a requeue: wakes some waiters and takes others out. Returns how many it
    /// woke and whom it took, or `None` if the word differs from what was expected.
    ///
    /// Both pages must be whole and pinned for writing, and this one populated, and nothing else may happen
    /// to either extent until [`Shard::finish_requeue`].
    pub fn begin_requeue(
        &mut self,
        host: &mut impl Host<Content = C>,
        requeue: Requeue,
    ) -> Option<(u32, Vec<Waiter>)> {
        let extent = requeue.from.page().extent();
        self.with_extent(host, extent, |state, cx| state.begin_requeue(cx, requeue))
    }

    pub fn finish_requeue(
        &mut self,
        host: &mut impl Host<Content = C>,
        to: Addr,
        waiters: Vec<Waiter>,
    ) {
        self.with_extent(host, to.page().extent(), |state, cx| {
            state.finish_requeue(cx, to, waiters);
        });
    }
}

impl<C> ExtentState<C> {
    pub fn run_futex<H: Host<Content = C>>(&mut self, cx: &mut Context<H>, request: FutexRequest) {
        let FutexRequest { node, ticket, word, op } = request;
        let resident = self.has.resident.contains(request.slot());
        if self.is_elsewhere(word) {
            return cx.pass_across(request);
        }
        if self.defers(cx, request) {
            return;
        }

        // Any copy holds the latest store, so any copy can turn a waiter away.
        if let Op::Wait { expected, .. } = op
            && resident
            && self.load(cx, word) != expected
        {
            return cx.answer(node, ticket, Answer::Mismatch);
        }
        if !self.has.owned.contains(request.slot()) {
            return cx.send(cx.home, Body::Route(request));
        }

        match op {
            Op::Wait { .. } if !resident => cx.answer(node, ticket, Answer::Unpopulated),
            Op::Wait { bitset, .. } => {
                self.enqueue(cx, Waiter { node, ticket, word, bitset, hops: 0 });
            }
            Op::Wake { count, bitset, whom } => {
                let woken = cx.wake(match whom {
                    Whom::Oldest => self.queue.take(word, bitset, count, None),
                    Whom::NeighboursFirst => self.queue.take(word, bitset, count, Some(node)),
                    Whom::OneOfEachOther => self.queue.take_one_of_each(word, bitset, count, node),
                });
                cx.answer(node, ticket, Answer::Woke(woken));
            }
            Op::Locate => {
                let is_dirty = self.has.dirty().contains(request.slot());
                cx.answer(node, ticket, Answer::Owner(cx.me, is_dirty));
            }
            // If it is not here, news of a wake or a requeue is already on its way.
            Op::Cancel => {
                if let Some(hops) = self.queue.remove(node, ticket).map(|waiter| waiter.hops) {
                    cx.answer(node, ticket, Answer::Cancelled { hops });
                }
            }
        }
    }

    pub fn begin_requeue<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        requeue: Requeue,
    ) -> Option<(u32, Vec<Waiter>)> {
        let Requeue { from, expected, wake, limit } = requeue;
        assert!((self.has.owned & self.has.framed()).contains(from.page().slot()));
        if expected.is_some_and(|expected| cx.host.load(from) != expected) {
            return None;
        }
        let woken = cx.wake(self.queue.take(from, ANY_BITSET, wake, None));
        Some((woken, self.queue.take(from, ANY_BITSET, limit, None)))
    }

    pub fn finish_requeue<H: Host>(&mut self, cx: &mut Context<H>, to: Addr, waiters: Vec<Waiter>) {
        assert!((self.has.owned - self.has.split).contains(to.page().slot()));
        for waiter in waiters {
            self.enqueue(cx, Waiter { word: to, hops: waiter.hops + 1, ..waiter });
        }
    }

    fn enqueue<H: Host>(&mut self, cx: &mut Context<H>, waiter: Waiter) {
        self.queue.push(waiter);
        let Waiter { node, ticket, word, hops, .. } = waiter;
        cx.answer(node, ticket, Answer::Queued { word, hops });
    }
}

impl FutexRequest {
    /// Answers for a page that has no owner, and so no waiters.
    pub(super) fn answer_untouched<H: Host>(self, cx: &mut Context<H>) {
        match self.op {
            _ if cx.extent.is_parts() => cx.pass_across(self),
            Op::Wait { .. } => cx.answer(self.node, self.ticket, Answer::Unpopulated),
            Op::Wake { .. } => cx.answer(self.node, self.ticket, Answer::Woke(0)),
            Op::Locate => cx.answer(self.node, self.ticket, Answer::Declined),
            Op::Cancel => {}
        }
    }
}

impl<H: Host> Context<'_, H> {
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
