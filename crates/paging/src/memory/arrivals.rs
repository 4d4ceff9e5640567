//! Small messages that have been read from their connections, and are yet to be handled.
//!
//! A connection is read by one core at a time, so its messages are handled after that, a *chunk* at
//! a time, by any number of cores. The recalls of a chunk share their shootdowns. To the protocol
//! this is only a network that reorders.
//!
//! None is left behind: whoever adds some goes on until it has taken as many, or finds none.

use crossbeam_queue::ArrayQueue;
use smallvec::SmallVec;
use tessellate_protocol::coherence::{Message, Revocation, Shootdown};
use tessellate_trace::Work;
use tessellate_types::{Access, NodeId, Span};

use super::{Actions, Memory};
use crate::messages::Content;
use crate::tracing;

/// About 100 us of work, for which the first of its answers waits.
const CHUNK: usize = 32;
/// Any more are handled as they are read.
const ROOM_PER_CORE: usize = 4 * CHUNK;

pub(super) type Shootdowns = SmallVec<[Shootdown; CHUNK]>;

pub(super) struct Arrivals(ArrayQueue<(NodeId, Message<Content>)>);

impl Arrivals {
    pub fn new(cores: usize) -> Arrivals {
        Arrivals(ArrayQueue::new(cores * ROOM_PER_CORE))
    }

    pub fn add(
        &self,
        memory: &'static Memory,
        actions: &mut Actions,
        arrival: (NodeId, Message<Content>),
    ) {
        if let Err((from, message)) = self.0.push(arrival) {
            memory.handle(actions, from, message);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// As many as `actions` has counted.
    pub fn handle(&self, memory: &'static Memory, actions: &mut Actions) {
        while actions.arrivals > 0 && !self.is_empty() {
            if self.0.len() > CHUNK {
                memory.link.cores.wake_idle_core();
            }
            actions.arrivals = actions.arrivals.saturating_sub(self.handle_chunk(memory, actions));
        }
    }

    /// Returns how many messages there were.
    fn handle_chunk(&self, memory: &'static Memory, actions: &mut Actions) -> usize {
        actions.gathers_shootdowns = true;
        let handle = |(from, message)| match memory.copies.are_piling_up() {
            true => memory.bulk.push(from, message),
            false => memory.handle(actions, from, message),
        };
        let count = std::iter::from_fn(|| self.0.pop()).take(CHUNK).map(handle).count();
        loop {
            let shootdowns = actions.carry_out(memory);
            if shootdowns.is_empty() {
                actions.gathers_shootdowns = false;
                return count;
            }
            shoot_down(memory, &shootdowns);
            for done in shootdowns {
                memory.shard(done.extent).enter(actions, |pager, cx| pager.on_shootdown(cx, done));
            }
        }
    }
}

/// Each kind interrupts the other cores once, except that Linux protects only one run of pages at a time.
pub(super) fn shoot_down(Memory { window, frames, .. }: &Memory, shootdowns: &[Shootdown]) {
    use Revocation::{Drop, Protect};
    for kind in [(Drop, true), (Drop, false), (Protect, true), (Protect, false)] {
        let alike = || shootdowns.iter().filter(|it| (it.revocation, it.extent.is_parts()) == kind);
        let Some(first) = alike().next() else { continue };
        let work = if kind.0 == Protect { Work::Protect } else { Work::Remove };
        let _span = tracing::work(work, first.extent);
        let spans: SmallVec<[Span; CHUNK]> =
            alike().flat_map(|it| it.extent.guest_spans(it.pages)).collect();
        match kind {
            (Protect, true) => window.split().revoke(&spans, Some(Access::Read)),
            (Protect, false) => spans.iter().for_each(|&it| window.write_protect(it)),
            (Drop, true) => window.split().revoke(&spans, None),
            (Drop, false) => {
                window.drop_many(&spans);
                frames.vacate(alike().map(|it| it.pages.count()).sum());
            }
        }
    }
}
