//! One shard of the protocol, with what policy knows of its extents, and the lock around both.

use std::collections::VecDeque;
use std::time::Duration;

use antidote::MutexGuard;
use rustc_hash::FxHashMap;
use tessellate_policy::locks::Locks;
use tessellate_policy::{Heat, Worth};
use tessellate_protocol::coherence::{Goal, Holdings, Shard};
use tessellate_types::{Addr, Extent, Page, PageSet};

use super::Memory;
use super::driver::Driver;
use super::errands::Due;
use super::holds::{Hold, Holds};
use crate::messages::Content;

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

/// One shard, locked.
pub struct Locked {
    pub(super) memory: &'static Memory,
    pub(super) state: MutexGuard<'static, ShardState>,
    /// Dropped after the lock.
    pub(super) _errands: Due,
}

impl Locked {
    /// Runs a step of the protocol for `extent`, and all that follows from it on this node.
    pub fn step<T>(
        &mut self,
        extent: Extent,
        step: impl FnOnce(&mut Shard<Content>, &mut Driver) -> T,
    ) -> T {
        self.holds().release_expired_holds();
        let result = self.drive(step);
        self.holds().release_lingering_holds(extent);
        self.holds().watch_holds(extent);
        result
    }

    pub(super) fn drive<T>(
        &mut self,
        step: impl FnOnce(&mut Shard<Content>, &mut Driver) -> T,
    ) -> T {
        let ShardState { protocol, notes, wakes, .. } = &mut *self.state;
        let mut driver = Driver {
            memory: self.memory,
            notes,
            wakes,
            last_taken: None,
            in_place: false,
            to_self: VecDeque::new(),
        };
        let result = step(protocol, &mut driver);
        while let Some(message) = driver.to_self.pop_front() {
            protocol.receive(&mut driver, self.memory.link.id, message);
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
        locks.on_wait(word, self.memory.link.now());
    }

    pub fn holds(&mut self) -> Holds<'_> {
        Holds(self)
    }

    /// A copy of such a page would be of use only to look at the lock before taking it.
    pub fn has_hot_lock(&self, page: Page) -> bool {
        let locks = self.state.notes.locks.get(&page.extent());
        locks.is_some_and(|it| it.are_busy_in(page, self.memory.link.now())) && self.is_hot(page)
    }

    pub fn worth(&mut self, extent: Extent) -> &mut Worth {
        self.state.notes.worth.entry(extent).or_default()
    }

    pub fn on_evicted(&mut self, extent: Extent, pages: PageSet) {
        self.state.notes.worth.entry(extent).and_modify(|worth| worth.on_evicted(pages));
    }

    /// All of the extent has appeared, in frames that were reserved.
    ///
    /// Not a whole `step`, which could end a hold and so give away pages that it still takes for unpopulated.
    pub fn note_filled(&mut self, extent: Extent) {
        let filled = self.drive(|shard, host| {
            host.in_place = true;
            shard.fill(host, extent, PageSet::ALL, PageSet::ALL, &Content::default())
        });
        filled.expect("its frames were reserved");
    }

    /// Without this, every extent that was ever here would cost memory until the job ends.
    fn forget_cold_before_growing(&mut self) {
        let ShardState { protocol, notes: Notes { heat, .. }, .. } = &mut *self.state;
        if heat.len() == heat.capacity() {
            let now = self.memory.link.now();
            heat.retain(|&extent, heat| {
                let is_gone = protocol.holdings(extent).held.is_empty();
                now.since(heat.last_fault()) < if is_gone { COLD_IF_GONE } else { COLD }
            });
            // Otherwise a few removals would bring us straight back.
            heat.reserve(heat.len() / 4 + 1);
        }
    }
}
