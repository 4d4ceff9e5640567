//! One shard's pager, and the lock around it.

use std::ops::{Deref, DerefMut};

use antidote::MutexGuard;
use tessellate_pager::{Context, Notes};
use tessellate_protocol::coherence::Shard;
use tessellate_types::{Access, EXTENT_PAGES, Extent, PageSet};

use super::machine::Machine;
use super::{Actions, Memory};
use crate::messages::{Content, SHARDS};

pub type Pager = tessellate_pager::Pager<Content, Notes>;
/// The protocol's host.
pub type Driver<'a, 'b> = tessellate_pager::Driver<'a, Machine<'b>, Notes>;

/// One shard, locked.
pub struct Locked {
    pub(super) memory: &'static Memory,
    pub(super) pager: MutexGuard<'static, Pager>,
}

impl Locked {
    /// Lends the pager this node's page tables, and tells it the time.
    pub fn enter<T>(
        &mut self,
        Actions { list, stepper, gathers_shootdowns, is_desperate, .. }: &mut Actions,
        call: impl FnOnce(&mut Pager, &mut Context<Machine>) -> T,
    ) -> T {
        let machine = Machine {
            memory: self.memory,
            stepper,
            gathers_shootdowns: *gathers_shootdowns,
            is_desperate: *is_desperate,
        };
        call(&mut self.pager, &mut Context { machine, now: self.memory.now(), actions: list })
    }

    /// Runs a step of the protocol, and all that follows from it on this node.
    pub fn step<T>(
        &mut self,
        actions: &mut Actions,
        step: impl FnOnce(&mut Shard<Content>, &mut Driver) -> T,
    ) -> T {
        self.enter(actions, |pager, cx| pager.step(cx, step))
    }

    /// Whether the node could hold all of every extent that it has a part of. If not, its threads
    /// are picking at more than can be copied. Shards are alike, so this one stands for all.
    pub fn has_room_for_whole_extents(&self, access: Access) -> bool {
        let others = self.protocol.held_extents().saturating_sub(1);
        // What is fetched for stores is moved, and not copied to every node.
        access == Access::Write
            || (others * SHARDS) as u64 * u64::from(EXTENT_PAGES) < self.memory.frames.marks.tight()
    }

    /// All of the extent has appeared, in frames that were reserved.
    pub fn note_filled(&mut self, actions: &mut Actions, extent: Extent) {
        self.memory.frames.occupy(EXTENT_PAGES);
        self.memory.copies.on_growth(&mut actions.stepper);
        self.step(actions, |shard, host| shard.note_filled(host, extent));
    }

    /// All of the extent was [tracked](Shard::tracked_and_preserved), and can now be written.
    pub fn note_unprotected(&mut self, actions: &mut Actions, extent: Extent) {
        self.memory.unsettled.note(extent);
        self.enter(actions, |pager, cx| pager.note_unprotected(cx, extent));
    }

    pub fn allow_parts(&mut self, extent: Extent, parts: PageSet) {
        self.enter(&mut Actions::default(), |pager, cx| pager.allow_parts(cx, extent, parts));
    }
}

impl Deref for Locked {
    type Target = Pager;

    fn deref(&self) -> &Pager {
        &self.pager
    }
}

impl DerefMut for Locked {
    fn deref_mut(&mut self) -> &mut Pager {
        &mut self.pager
    }
}
