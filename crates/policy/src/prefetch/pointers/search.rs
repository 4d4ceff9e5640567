//! Finding the word that a thread has followed to its miss.
//!
//! Its record is mostly near something that the thread's registers or stack point to. If the thread has only
//! an index, the record is in an array that the node had to fetch, so it is looked for along the node's [`Trails`].

use std::collections::BTreeSet;
use std::time::Duration;

use tessellate_types::{
    Addr, EXTENT_PAGES, Extent, JobTime, PAGE_SIZE, Page, Registers, USER_SPACE,
};

use super::{Words, placed};

/// A record that is out of the registers has often been left on the stack by an earlier call.
const STACK_REACH: u64 = 512;
/// So near the stack pointer, a word is only the thread's own copy of the source.
const STACK_PAGES: u64 = 32;
const MOST_CLUES: usize = 48;
const TRAILS: usize = 61;
/// A search of all the trails takes about a millisecond.
const BETWEEN_WIDE_SEARCHES: Duration = Duration::from_millis(200);

/// Where a node's instructions have last missed, and where their sources were.
pub struct Trails {
    missed: [Option<Extent>; TRAILS],
    sources: [Option<(Addr, Extent)>; TRAILS],
    next_wide_search: JobTime,
}

impl Default for Trails {
    fn default() -> Trails {
        Trails { missed: [None; TRAILS], sources: [None; TRAILS], next_wide_search: JobTime(0) }
    }
}

impl Trails {
    pub fn on_miss(&mut self, instruction: Addr, page: Page) {
        self.missed[instruction.0 as usize % TRAILS] = Some(page.extent());
    }

    pub fn on_source(&mut self, instruction: Addr, source: Addr) {
        self.sources[instruction.0 as usize % TRAILS] = Some((instruction, source.page().extent()));
    }

    pub fn is_wide_search_due(&self, now: JobTime) -> bool {
        now >= self.next_wide_search
    }

    pub fn choose(&mut self, instruction: Addr, now: JobTime) -> Vec<Extent> {
        let known = self.sources[instruction.0 as usize % TRAILS].filter(|it| it.0 == instruction);
        let around =
            |(_, Extent(at)): (Addr, Extent)| [at, at + 1, at.saturating_sub(1)].map(Extent);
        let mut all = Vec::from_iter(known.into_iter().flat_map(around));
        if self.is_wide_search_due(now) {
            self.next_wide_search = now + BETWEEN_WIDE_SEARCHES;
            // What follows a miss may have come with it.
            let missed = self.missed.into_iter().flatten().flat_map(|it| [it, Extent(it.0 + 1)]);
            all.extend(BTreeSet::from_iter(missed));
        }
        all
    }
}

/// Of the words that point to `target` or a little before it, the one that is nearest.
pub fn find_source(
    registers: &Registers,
    target: Addr,
    mut clues: Vec<Page>,
    trails: &[Extent],
    memory: &mut impl Words,
) -> Option<Addr> {
    let stack = Addr(registers.rsp.saturating_sub(STACK_REACH))
        ..Addr(registers.rsp.saturating_add(STACK_REACH));
    let mut tried = Vec::from_iter((stack.start.page().0..=stack.end.page().0).map(Page));
    clues.extend(registers.general().map(|it| Addr(it).page()));
    for &page in &tried {
        let words = memory.read(page);
        let near = words.iter().flat_map(|it| placed(page, it)).filter(|it| stack.contains(&it.0));
        clues.extend(near.map(|(_, value)| value.page()));
    }

    let mut nearest = (PAGE_SIZE, None);
    let mut search = |page: Page, nearest: &mut (u64, Option<Addr>)| {
        let is_own = page.0.abs_diff(stack.end.page().0) <= STACK_PAGES;
        let words = (nearest.0 > 0 && !is_own).then(|| memory.read(page))??;
        // Hardly any page has such a word, and this finds that out many words at a time.
        let is_near = |&value: &u64| target.0.wrapping_sub(value) / PAGE_SIZE == 0;
        if !words.iter().fold(false, |found, value| found | is_near(value)) {
            return Some(());
        }
        for (at, value) in placed(page, &words) {
            if target.0.wrapping_sub(value.0) < nearest.0 {
                *nearest = (target.0 - value.0, Some(at));
            }
        }
        Some(())
    };
    let clues = clues.into_iter().filter(|it| USER_SPACE.contains(it.addr()));
    let is_new = |page: &Page| (!tried.contains(page)).then(|| tried.push(*page)).is_some();
    let pages = clues.flat_map(|it| [it, Page(it.0 + 1)]).filter(is_new);
    pages.filter_map(|page| search(page, &mut nearest)).take(MOST_CLUES).for_each(drop);
    for extent in trails {
        if nearest.1.is_none() {
            (0..EXTENT_PAGES).for_each(|slot| _ = search(extent.page(slot), &mut nearest));
        }
    }
    nearest.1
}
