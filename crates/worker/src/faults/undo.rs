//! Standing in for a forked child.
//!
//! A worker cannot fork: the copy would lose userfaultfd and read remote pages as zeroes. Instead
//! every other thread stops, the child runs in the parent's memory until it calls `execve` or is
//! given a snapshot of that, and what it stored is put back.

use std::collections::BTreeMap;

use tessellate_types::{PAGE_SIZE, Page, Region, Sharing};

use crate::memory::Memory;

/// The log may be an eighth of the budget beside it, or so many pages. Any more come out of the budget.
const LEAST_FREE_PAGES: u64 = (16 << 20) / PAGE_SIZE;

/// What a page held.
pub enum Before {
    Bytes(Vec<u8>),
    /// No store, so it must go on showing its file.
    File,
}

/// Private pages as they were before the child's first store to each. A child may fork in its turn,
/// so there is a level for each generation, the youngest last.
#[derive(Default)]
pub struct UndoLog(Vec<BTreeMap<Page, Before>>);

impl UndoLog {
    pub fn is_recording(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn begin(&mut self, memory: &Memory) {
        memory.cached_mappings.watch_stores(true);
        self.0.push(BTreeMap::new());
    }

    /// Returns what must be put back.
    pub fn end(&mut self, memory: &Memory) -> BTreeMap<Page, Before> {
        let pages = self.0.pop().expect("no fork was begun");
        self.charge(memory);
        if !self.is_recording() {
            memory.cached_mappings.watch_stores(false);
        }
        pages
    }

    /// Comes before the page is fetched for a store, which hides that it is clean.
    pub fn note_clean(&mut self, page: Page) {
        self.0.iter_mut().for_each(|level| _ = level.entry(page).or_insert(Before::File));
    }

    /// The page is pinned.
    pub fn before_store(&mut self, memory: &Memory, page: Page, region: Region) {
        if self.is_recording() && region.mapping.sharing == Sharing::Private {
            for level in &mut self.0 {
                level.entry(page).or_insert_with(|| {
                    let mut bytes = vec![0; PAGE_SIZE as usize];
                    memory.window.copy_out(page.addr(), &mut bytes);
                    Before::Bytes(bytes)
                });
            }
            self.charge(memory);
            memory.cached_mappings.allow_stores(page);
        }
    }

    fn charge(&self, memory: &Memory) {
        let free = (memory.frames.marks.budget / 8).max(LEAST_FREE_PAGES);
        let pages: usize = self.0.iter().map(BTreeMap::len).sum();
        memory.frames.lend((pages as u64).saturating_sub(free));
    }
}
