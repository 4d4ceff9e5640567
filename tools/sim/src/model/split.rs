//! Splitting and joining pages. Each node has one converter, which does them in turn.

use std::collections::VecDeque;

use tessellate_protocol::coherence::{Outcome, PinSet, conversion_needs};
use tessellate_types::{Backing, NodeId, Page};

use super::node::Node;
use super::thread::State;
use super::{Event, ModelHost, Step, ThreadId};
use crate::coverage::Mark;

/// Whose tickets a converter uses. It is above every thread and loader.
pub const CONVERTER: ThreadId = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Conversion {
    Split(Page),
    Join(Page),
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Converter {
    /// The first is under way.
    queue: VecDeque<Conversion>,
    pins: PinSet,
}

impl Step<'_> {
    /// Policy's wish.
    pub(super) fn offer(&mut self, me: NodeId, conversion: Conversion) {
        let node = &self.nodes[me.index()];
        if !node.checkpointer.refusing_offers && node.converter.queue.len() < 2 {
            self.enqueue(me, conversion);
        }
    }

    pub(super) fn await_join(&mut self, id: ThreadId, page: Page) {
        self.driver.note(Mark::JoinedForRequeue);
        self.threads[id].state = State::AwaitingJoin;
        self.enqueue(self.threads[id].node, Conversion::Join(page));
    }

    /// Says whether nothing is left to join.
    pub(super) fn join_for_cut(&mut self, me: NodeId) -> bool {
        let node = &self.nodes[me.index()];
        if !node.converter.queue.is_empty() {
            return false;
        }
        let Some(page) = node.pager.protocol.owned_markers().next() else { return true };
        self.driver.note(Mark::JoinedForCut);
        self.enqueue(me, Conversion::Join(page));
        false
    }

    fn enqueue(&mut self, me: NodeId, conversion: Conversion) {
        let queue = &mut self.nodes[me.index()].converter.queue;
        queue.push_back(conversion);
        if queue.len() == 1 {
            self.driver.post(Event::Convert(me));
        }
    }

    pub(super) fn convert(&mut self, me: NodeId) {
        let Converter { queue, pins } = &self.nodes[me.index()].converter;
        let conversion @ (Conversion::Split(page) | Conversion::Join(page)) = queue[0];
        let needs = Vec::from_iter(conversion_needs::<ModelHost>(page));
        let pinned = pins.len();
        if pinned == 1 && conversion == Conversion::Split(page) {
            self.fill_to_split(me, page);
        }
        if let Some(&need) = needs.get(pinned) {
            let ticket = self.unused_ticket(me, CONVERTER);
            self.nodes[me.index()].converter.pins.add(need.extent, ticket);
            return self.acquire(me, ticket, need);
        }

        let extents = Vec::from_iter(needs.iter().map(|need| need.extent));
        let (is_done, mark) = self.call(me, &extents, |shard, host| match conversion {
            Conversion::Split(_) => (shard.split(host, page), Mark::Split),
            Conversion::Join(_) => (shard.join(host, page), Mark::Joined),
        });
        self.call(me, &extents, |shard, host| shard.discard_leftovers(host, page));
        self.driver.note_if(is_done, mark);
        self.driver.note_if(is_done && self.oracle.has_waiters(page), Mark::ConvertedWithWaiters);
        self.end_conversion(me);
    }

    /// Only content can be split. If there is no room for it, the page stays as it is.
    fn fill_to_split(&mut self, me: NodeId, page: Page) {
        let Node { pager, memory, .. } = &*self.nodes[me.index()];
        let region = memory.rights.at(page.addr());
        if region.is_some_and(|region| region.mapping.backing == Backing::Zeroes)
            && pager.holdings(page.extent()).unpopulated().contains(page.slot())
        {
            let is_filled = self.fill(me, page.extent(), page.as_set()).is_ok();
            self.driver.note_if(is_filled, Mark::FilledToSplit);
        }
    }

    pub(super) fn on_converter_resolved(&mut self, me: NodeId, outcome: Outcome) {
        if matches!(outcome, Outcome::Pinned { .. }) {
            return self.driver.post(Event::Convert(me));
        }
        // Whoever needs the join asks again.
        self.end_conversion(me);
        self.evict(me, &[]);
    }

    fn end_conversion(&mut self, me: NodeId) {
        while let Some((_, pin)) = self.nodes[me.index()].converter.pins.pop() {
            self.release(me, pin, false);
        }
        let queue = &mut self.nodes[me.index()].converter.queue;
        queue.pop_front();
        if !queue.is_empty() {
            return self.driver.post(Event::Convert(me));
        }
        for id in self.threads_on(me) {
            if self.threads[id].state == State::AwaitingJoin {
                self.make_ready(id);
            }
        }
    }
}
