//! The real policy: what it has learnt about one shard's extents, and what it answers.
//!
//! Each policy learns through its one function in [`hooks`]. A thread that is about to ask for
//! something takes [`advice`] first.

mod advice;
mod hooks;
mod records;

use std::time::Duration;

use records::Records;
use rustc_hash::FxHashMap;
use tessellate_policy::contention::Contention;
use tessellate_policy::splitting::{PartUse, Splitting};
use tessellate_types::{Access, Addr, Extent, JobTime, PART_EXTENTS, Page, PageSet};

use crate::{Event, Policy};

/// What policy may see of a node. All of it may be out of date at once.
pub trait Glimpse {
    /// A word that cannot be read is as good as a free mutex.
    fn peek(&self, word: Addr) -> u32;
    /// The page is present.
    fn read_page(&self, page: Page, bytes: &mut [u8]);
    /// Whether threads have stopped for a checkpoint, perhaps with a mutex locked.
    fn is_stopped(&self) -> bool;
}

#[derive(Default)]
pub struct Notes {
    pub extents: Records,
    pub contention: Contention,
    pub splitting: Splitting,
    /// For each page that has a shadow.
    parts: FxHashMap<Page, [PartUse; PART_EXTENTS]>,
}

impl Notes {
    /// `None` unless these are parts of a page that has a shadow.
    pub fn part_use(&mut self, extent: Extent) -> Option<&mut PartUse> {
        Some(&mut self.parts.get_mut(&extent.split_page()?)?[extent.0 as usize % PART_EXTENTS])
    }

    /// Policy starts afresh with the extent.
    pub fn forget(&mut self, extent: Extent) {
        self.extents.forget_heat(extent);
        self.contention.forget(extent);
    }
}

impl<M: Glimpse> Policy<M> for Notes {
    #[inline]
    fn observe(&mut self, machine: &M, now: JobTime, event: Event) {
        hooks::heat(self, now, event);
        hooks::contention(self, machine, now, event);
        hooks::splitting(self, machine, now, event);
        hooks::part_use(self, event);
    }

    fn withhold(&mut self, _: &mut M, now: JobTime, at: Extent, wanted: PageSet) -> PageSet {
        if at.is_parts() {
            return self.part_use(at).map_or(PageSet::EMPTY, |it| it.withhold(wanted, now));
        }
        self.extents.heat_mut(at).withhold(wanted, now)
            | wanted & self.contention.bouncing_pages(at)
    }

    fn hold(&mut self, machine: &mut M, now: JobTime, at: Extent, needed: PageSet) -> Duration {
        match machine.is_stopped() {
            true => Duration::ZERO,
            false => self.contention.hold(at, needed, now, |word| machine.peek(word)),
        }
    }

    /// A part that no thread has been allowed to use can leave without interrupting any core, as most
    /// do after a split. And the first use of one that was expected is worth seeing.
    fn expose(&mut self, at: Extent, parts: PageSet, access: Access) -> PageSet {
        let is_from_split = (parts, access) == (PageSet::ALL, Access::Write);
        match is_from_split {
            true => PageSet::EMPTY,
            false => parts - self.part_use(at).expect("it has a shadow").expected,
        }
    }
}
