//! What a node's own faults and losses say about its use of one extent.

use std::time::Duration;

use tessellate_types::{Access, EXTENT_PAGES, JobTime, PageSet};

use crate::contention::TOO_SOON;
use crate::prefetch::{RECENT, Visit};

/// A page counts as in use for this long after a fault in its extent.
const WARM: Duration = Duration::from_millis(2);
/// Faults this many pages apart may belong to one object.
const ADJACENT: u32 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct Heat {
    last_fault: JobTime,
    warm: PageSet,
    /// Faulted on since another node last disturbed the extent.
    demanded: PageSet,
    /// Those of them that were to be written.
    written: PageSet,
    /// When another node last took any but the bouncing page.
    disturbed_at: Option<JobTime>,
    /// The last page to be taken on its own, and the last to be so twice in a row.
    bouncing: PageSet,
    hot: PageSet,
    /// Given up to another node's guess, at `lent_at`.
    lent: PageSet,
    lent_at: JobTime,
    regretted: PageSet,
    /// When running ahead last found a miss here.
    foreseen_at: JobTime,
}

impl Heat {
    pub fn on_fault(&mut self, pages: PageSet, access: Access, now: JobTime) {
        self.warm = self.warm(now) | pages;
        self.last_fault = now;
        self.demanded |= pages;
        if access == Access::Write {
            self.written |= pages;
        }
        if self.lent.overlaps(pages) && now.since(self.lent_at) < TOO_SOON {
            self.regretted |= std::mem::take(&mut self.lent);
        }
    }

    /// Another node has taken these pages, or the right to write them.
    pub fn on_taken(&mut self, pages: PageSet, now: JobTime) {
        // One page that keeps bouncing says nothing about its neighbours.
        if pages == self.bouncing {
            (self.demanded, self.hot) = (self.demanded - pages, pages);
        } else {
            (self.demanded, self.disturbed_at) = (PageSet::EMPTY, Some(now));
        }
        self.written &= self.demanded;
        if pages.count() == 1 {
            self.bouncing = pages;
        }
    }

    /// What an access that is about to fault says about its instruction.
    pub fn visit(&self, slot: u32, access: Access, now: JobTime) -> Visit {
        let near =
            PageSet::run(slot.saturating_sub(ADJACENT)..EXTENT_PAGES.min(slot + ADJACENT + 1));
        let earlier = self.earlier(access);
        if self.hot.contains(slot) {
            Visit::Inconclusive
        } else if self.disturbed_at.is_some_and(|at| now.since(at) < RECENT) {
            Visit::Disturbed
        } else if earlier.is_empty() {
            Visit::First
        } else if earlier.count() >= 2 * ADJACENT {
            Visit::Dense
        } else if earlier.overlaps(near) && earlier.count() <= ADJACENT {
            Visit::Inconclusive
        } else {
            Visit::Scattered
        }
    }

    /// The same for one that is foreseen, which counts towards later visits as a fault would.
    pub fn foresee(&mut self, slot: u32, access: Access, now: JobTime) -> Visit {
        let visit = self.visit(slot, access, now);
        self.demanded |= PageSet::single(slot);
        self.foreseen_at = now;
        visit
    }

    /// Whether the page may be here only because running ahead has just fetched it.
    pub fn was_foreseen(&self, slot: u32, now: JobTime) -> bool {
        self.demanded.contains(slot) && now.since(self.foreseen_at) < RECENT
    }

    /// Of the pages that another node merely guesses it will want, those that should stay.
    pub fn withhold(&mut self, wanted: PageSet, now: JobTime) -> PageSet {
        if now.since(self.lent_at) > RECENT {
            self.regretted = PageSet::EMPTY;
        }
        let kept = wanted & (self.warm(now) | self.regretted | self.hot);
        if kept != wanted {
            (self.lent, self.lent_at) = (wanted - kept, now);
        }
        kept
    }

    /// Extents are evicted in this order. One that was only taken in for another node goes first.
    pub fn last_fault(&self) -> JobTime {
        self.last_fault
    }

    /// A table that has just been copied looks densely used, but that is no reason to take it.
    fn earlier(&self, access: Access) -> PageSet {
        if access == Access::Write { self.written } else { self.demanded }
    }

    fn warm(&self, now: JobTime) -> PageSet {
        if now.since(self.last_fault) < WARM { self.warm } else { PageSet::EMPTY }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_that_were_missed_are_not_lent_again_for_a_while() {
        let (mut heat, run) = (Heat::default(), PageSet::run(8..16));
        let at = |ms| JobTime(0) + Duration::from_millis(ms);
        assert_eq!(heat.withhold(run, at(1000)), PageSet::EMPTY);
        heat.on_fault(PageSet::single(9), Access::Read, at(1001));
        assert_eq!(heat.withhold(run, at(1100)), run);
        assert_eq!(heat.withhold(run, at(2000)), PageSet::EMPTY);
    }
}
