//! One shard of the protocol, with what policy knows of its extents, and the lock around both.

use std::time::Duration;

use antidote::MutexGuard;
use rustc_hash::FxHashMap;
use tessellate_policy::contention::Contention;
use tessellate_policy::splitting::{PartUse, Splitting};
use tessellate_policy::{Heat, Worth};
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Holdings, Need, Shard};
use tessellate_types::{Access, Addr, EXTENT_PAGES, Extent, PageSet};

use super::driver::Driver;
use super::shadows::Shadows;
use super::{Actions, Memory};
use crate::messages::{Content, SHARDS};

/// What is known of an extent that has had no fault for this long can be forgotten.
const COLD: Duration = Duration::from_secs(20);
const COLD_IF_GONE: Duration = Duration::from_secs(1);

pub(super) struct ShardState {
    pub(super) protocol: Shard<Content>,
    pub(super) notes: Notes,
}

/// What policy has learnt about the shard's extents.
#[derive(Default)]
pub(super) struct Notes {
    /// Only for extents that the evictor has been to.
    pub(super) worth: FxHashMap<Extent, Worth>,
    pub(super) heat: FxHashMap<Extent, Heat>,
    pub(super) contention: Contention,
    pub(super) splitting: Splitting,
    pub(super) shadows: Shadows,
    /// See [`Locked::share_pin`].
    shared_pins: Vec<(Ticket, Need)>,
}

/// One shard, locked.
pub struct Locked {
    pub(super) memory: &'static Memory,
    pub(super) state: MutexGuard<'static, ShardState>,
}

impl Locked {
    /// Runs a step of the protocol, and all that follows from it on this node.
    pub fn step<T>(
        &mut self,
        actions: &mut Actions,
        step: impl FnOnce(&mut Shard<Content>, &mut Driver) -> T,
    ) -> T {
        let ShardState { protocol, notes } = &mut *self.state;
        let mut driver = Driver::new(self.memory, notes, actions);
        let result = step(protocol, &mut driver);
        while let Some(message) = driver.next_to_self() {
            protocol.receive(&mut driver, self.memory.link.id, message);
        }
        result
    }

    /// This `acquire` may lose its pin once another thread has resumed with the same parts. Or
    /// one thread that is slow to get its core would keep them from all other nodes.
    pub fn share_pin(&mut self, ticket: Ticket, need: Need) {
        self.state.notes.shared_pins.push((ticket, Need { want: PageSet::EMPTY, ..need }));
    }

    /// Ends an `acquire`. If its thread `resumes`, so do the pins that it shares.
    pub fn release(
        &mut self,
        actions: &mut Actions,
        extent: Extent,
        ticket: Ticket,
        resumes: bool,
    ) {
        let ShardState { protocol, notes: Notes { shared_pins, .. } } = &mut *self.state;
        let need = shared_pins.extract_if(.., |it| it.0 == ticket).next().map(|(_, need)| need);
        let is_shared = |(other, its): &mut (Ticket, Need)| {
            resumes && Some(*its) == need && protocol.is_pinned(extent, *other)
        };
        let others = Vec::from_iter(shared_pins.extract_if(.., is_shared).map(|(other, _)| other));
        for ticket in others.into_iter().chain([ticket]) {
            self.step(actions, |shard, host| shard.release(host, extent, ticket));
        }
    }

    pub fn holdings(&self, extent: Extent) -> Holdings {
        self.state.protocol.holdings(extent)
    }

    /// Whether the node could hold all of every extent that it has a part of. If not, its threads
    /// are picking at more than can be copied. Shards are alike, so this one stands for all.
    pub fn has_room_for_whole_extents(&self, access: Access) -> bool {
        let others = self.state.protocol.held_extents().saturating_sub(1);
        // What is fetched for stores is moved, and not copied to every node.
        access == Access::Write
            || (others * SHARDS) as u64 * u64::from(EXTENT_PAGES) < self.memory.frames.marks.tight()
    }

    pub fn asked(&self, extent: Extent) -> PageSet {
        self.state.protocol.asked(extent)
    }

    pub fn heat(&self, extent: Extent) -> Heat {
        self.state.notes.heat.get(&extent).copied().unwrap_or_default()
    }

    pub fn heat_mut(&mut self, extent: Extent) -> &mut Heat {
        self.forget_cold_before_growing();
        self.state.notes.heat.entry(extent).or_default()
    }

    /// Policy starts afresh with the extent.
    pub fn forget(&mut self, extent: Extent) {
        self.state.notes.heat.remove(&extent);
        self.state.notes.contention.forget(extent);
    }

    pub fn contention(&mut self) -> &mut Contention {
        &mut self.state.notes.contention
    }

    pub fn splitting(&mut self) -> &mut Splitting {
        &mut self.state.notes.splitting
    }

    pub fn part_use(&mut self, extent: Extent) -> Option<&mut PartUse> {
        self.state.notes.shadows.part_use(extent)
    }

    /// Lets threads use those of these parts that are here. They may have come with no permission.
    pub fn allow_parts(&mut self, extent: Extent, parts: PageSet) {
        let (has, split) = (self.holdings(extent), self.memory.window.split());
        self.part_use(extent).into_iter().for_each(|used| used.expected -= parts & has.held);
        for (held, access) in
            [(has.held - has.writable, Access::Read), (has.writable, Access::Write)]
        {
            extent.guest_spans(parts & has.resident & held).for_each(|it| split.allow(it, access));
        }
    }

    /// The word's name in its part if its page seems to be split, and otherwise the word.
    pub fn place_of(&self, word: Addr) -> Addr {
        self.state.protocol.place_of(word)
    }

    pub fn worth(&mut self, extent: Extent) -> &mut Worth {
        self.state.notes.worth.entry(extent).or_default()
    }

    pub fn on_evicted(&mut self, extent: Extent, pages: PageSet) {
        self.state.notes.worth.entry(extent).and_modify(|worth| worth.on_evicted(pages));
    }

    /// All of the extent has appeared, in frames that were reserved.
    pub fn note_filled(&mut self, actions: &mut Actions, extent: Extent) {
        let filled = self.step(actions, |shard, host| {
            host.in_place = true;
            shard.fill(host, extent, PageSet::ALL, PageSet::ALL, &Content::default())
        });
        filled.expect("its frames were reserved");
    }

    pub fn tracked_and_preserved(&self, extent: Extent) -> PageSet {
        self.state.protocol.tracked_and_preserved(extent)
    }

    /// All of the extent was [`Locked::tracked_and_preserved`], and can now be written.
    pub fn note_unprotected(&mut self, actions: &mut Actions, extent: Extent) {
        self.step(actions, |shard, host| {
            host.in_place = true;
            shard.stop_tracking(host, extent)
        })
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
