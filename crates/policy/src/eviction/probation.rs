//! Telling the pages that threads are still writing from those that they have left behind.
//!
//! A store to a page that is here causes no fault. So a page that is due to be handed over first waits
//! in a queue, and stays if its bytes have changed by its turn. That keeps stacks, scratch and the
//! tails of open bins.

use std::collections::VecDeque;

use tessellate_types::{Extent, Page, PageSet};

use super::Watermarks;

/// The queue is as long as a round of eviction, so pages wait from one round to the next. On a large
/// node so many take long enough to send.
const LONGEST: u64 = 16_384;

#[derive(Default)]
pub struct Probation {
    /// With a digest of each page.
    queue: VecDeque<(Extent, PageSet, Vec<u64>)>,
    pages: u64,
}

impl Probation {
    pub fn add(&mut self, extent: Extent, pages: PageSet, digest: impl FnMut(Page) -> u64) {
        if !pages.is_empty() {
            let digests = pages.slots().map(|slot| extent.page(slot)).map(digest).collect();
            self.queue.push_back((extent, pages, digests));
            self.pages += u64::from(pages.count());
        }
    }

    pub fn is_full(&self, marks: Watermarks) -> bool {
        self.pages > LONGEST.min(marks.high() - marks.low())
    }

    /// Of the pages that have waited longest, those that are as they were.
    pub fn take(&mut self, mut digest: impl FnMut(Page) -> u64) -> Option<(Extent, PageSet)> {
        let (extent, pages, before) = self.queue.pop_front()?;
        self.pages -= u64::from(pages.count());
        let same = pages.slots().zip(before).filter(|&(slot, it)| digest(extent.page(slot)) == it);
        Some((extent, same.map(|(slot, _)| PageSet::single(slot)).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_wait_for_a_round_and_those_that_are_written_meanwhile_stay() {
        let (mut probation, marks) = (Probation::default(), Watermarks { budget: 1024 });
        probation.add(Extent(7), PageSet::ALL, |page| page.0);
        assert!(!probation.is_full(marks));
        probation.add(Extent(8), PageSet::run(3..5), |page| page.0);
        assert!(probation.is_full(marks));

        let written = |page: Page| page.0 + u64::from(page.slot() == 4);
        assert_eq!(probation.take(written), Some((Extent(7), PageSet::ALL - PageSet::single(4))));
        assert!(!probation.is_full(marks));
        assert_eq!(probation.take(written), Some((Extent(8), PageSet::single(3))));
        assert_eq!(probation.take(written), None);
    }
}
