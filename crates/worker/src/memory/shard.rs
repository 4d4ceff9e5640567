//! One shard of the protocol, with what policy knows of its extents, and the lock around both.

use std::collections::VecDeque;
use std::time::Duration;

use antidote::MutexGuard;
use rustc_hash::FxHashMap;
use tessellate_policy::locks::Locks;
use tessellate_policy::{Heat, Worth};
use tessellate_protocol::coherence::{Goal, Holdings, Shard};
use tessellate_trace::Work;
use tessellate_types::{Addr, Extent, Page, PageSet};

use super::driver::Driver;
use super::holds::Hold;
use super::{Content, SHARDS};
use crate::network::errands::Due;
use crate::node::Node;

/// What is known of an extent that has had no fault for this long can be forgotten.
const COLD: Duration = Duration::from_secs(20);
const COLD_IF_GONE: Duration = Duration::from_secs(1);

pub(super) struct ShardState {
    pub(super) protocol: Shard<Content>,
    /// Pins that no thread needs any more, kept a little longer by policy.
    pub(super) holds: Vec<Hold>,
    pub(super) notes: Notes,
    /// How many of this node's threads it has woken from a futex wait.
    pub(super) wakes: u64,
}

/// What policy has learnt about the shard's extents.
#[derive(Default)]
pub(super) struct Notes {
    /// Only for extents that the evictor has been to.
    pub(super) worth: FxHashMap<Extent, Worth>,
    pub(super) heat: FxHashMap<Extent, Heat>,
    pub(super) locks: FxHashMap<Extent, Locks>,
}

/// The home takes the hash's high bits, so one home's extents still use every shard.
pub(super) fn shard_index(extent: Extent) -> usize {
    (extent.hash() >> 24) as usize % SHARDS
}

/// One shard, locked.
pub struct Locked {
    pub(super) node: &'static Node,
    pub(super) state: MutexGuard<'static, ShardState>,
    /// Dropped after the lock.
    pub(super) _errands: Due,
}

impl Node {
    pub fn shard(&'static self, extent: Extent) -> Locked {
        let _span = crate::tracing::work(Work::LockShard, extent);
        let state = self.memory.shards[shard_index(extent)].lock();
        Locked { node: self, state, _errands: Due(self) }
    }

    /// The shards of two extents. The second is `None` if it is the same as the first.
    pub fn two_shards(&'static self, a: Extent, b: Extent) -> (Locked, Option<Locked>) {
        if shard_index(a) > shard_index(b) {
            let second = self.shard(b);
            return (self.shard(a), Some(second));
        }
        (self.shard(a), (shard_index(a) != shard_index(b)).then(|| self.shard(b)))
    }
}

impl Locked {
    /// Runs a step of the protocol for `extent`, and all that follows from it on this node.
    pub fn step<T>(
        &mut self,
        extent: Extent,
        step: impl FnOnce(&mut Shard<Content>, &mut Driver) -> T,
    ) -> T {
        self.release_expired_holds();
        let result = self.drive(step);
        self.release_lingering_holds(extent);
        self.watch_holds(extent);
        result
    }

    pub(super) fn drive<T>(
        &mut self,
        step: impl FnOnce(&mut Shard<Content>, &mut Driver) -> T,
    ) -> T {
        let ShardState { protocol, notes, wakes, .. } = &mut *self.state;
        let mut driver = Driver {
            node: self.node,
            notes,
            wakes,
            last_taken: None,
            in_place: false,
            to_self: VecDeque::new(),
        };
        let result = step(protocol, &mut driver);
        while let Some(message) = driver.to_self.pop_front() {
            protocol.receive(&mut driver, self.node.id, message);
        }
        result
    }

    /// Starts to fetch pages that nobody waits for yet. Returns those that it asked for.
    pub fn prefetch(&mut self, extent: Extent, goal: Goal, pages: PageSet) -> PageSet {
        self.step(extent, |shard, host| shard.prefetch(host, extent, goal, pages))
    }

    pub fn holdings(&self, extent: Extent) -> Holdings {
        self.state.protocol.holdings(extent)
    }

    pub fn wakes(&self) -> u64 {
        self.state.wakes
    }

    pub fn heat(&self, extent: Extent) -> Heat {
        self.state.notes.heat.get(&extent).copied().unwrap_or_default()
    }

    /// Whether this is the page of its extent that keeps coming back.
    pub fn is_hot(&self, page: Page) -> bool {
        self.heat(page.extent()).bouncing().hot_page() == page.as_set()
    }

    pub fn heat_mut(&mut self, extent: Extent) -> &mut Heat {
        self.forget_cold_before_growing();
        self.state.notes.heat.entry(extent).or_default()
    }

    pub fn locks(&mut self, extent: Extent) -> Option<&mut Locks> {
        self.state.notes.locks.get_mut(&extent)
    }

    pub fn note_lock(&mut self, word: Addr) {
        let locks = self.state.notes.locks.entry(word.page().extent()).or_default();
        locks.on_wait(word, self.node.now());
    }

    /// Without this, every extent that was ever here would cost memory until the job ends.
    fn forget_cold_before_growing(&mut self) {
        let ShardState { protocol, notes: Notes { heat, .. }, .. } = &mut *self.state;
        if heat.len() == heat.capacity() {
            let now = self.node.now();
            heat.retain(|&extent, heat| {
                let is_gone = protocol.holdings(extent).held.is_empty();
                now.since(heat.last_fault()) < if is_gone { COLD_IF_GONE } else { COLD }
            });
            // Otherwise a few removals would bring us straight back.
            heat.reserve(heat.len() / 4 + 1);
        }
    }
}
