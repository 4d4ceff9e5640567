//! Whether a first touch should be answered with a huge frame.
//!
//! That speculates that the rest of the block will be used. Few such blocks may be open at once, and one is
//! closed only when the block is seen to be full, so sparse memory wastes a bounded amount.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_types::{Addr, Backing, JobTime, Prot, Region};

use crate::trial::{Backoff, Rest};

/// Threads' stacks are mappings of up to this size as a rule, and are mostly never used.
const LARGEST_STACK: u64 = 8 << 20;
/// Open speculations may cover this share of the node's memory.
const BUDGET_SHARE: u64 = 64;
/// About what a block costs in small frames. A huge one is five times cheaper, unless the kernel
/// has to compact memory or a hypervisor has to find the frame.
const FAIR_COST: Duration = Duration::from_micros(700);
/// How much of what quick frames have saved may be spent on slow ones.
const MOST_SAVED: Duration = Duration::from_millis(20);
/// Beyond that, slow frames lose no more than one part in this many of one thread's time.
const BACKOFF: Backoff = Backoff { per_loss: 64, ..Backoff::THRIFTY };

pub struct HugeSpeculation {
    /// The next to be looked at comes first.
    open: VecDeque<Addr>,
    most_open: usize,
    saved: Duration,
    rest: Rest,
}

impl HugeSpeculation {
    /// Whether the region could be a heap.
    pub fn suits(region: Region) -> bool {
        (region.mapping.backing, region.mapping.prot) == (Backing::Zeroes, Prot::READ_WRITE)
            && region.span.len() > LARGEST_STACK
    }

    pub fn new(budget_blocks: u64) -> HugeSpeculation {
        let most_open = (budget_blocks / BUDGET_SHARE) as usize;
        HugeSpeculation {
            open: VecDeque::new(),
            most_open,
            saved: Duration::ZERO,
            rest: Rest::default(),
        }
    }

    pub fn may_speculate(&self, now: JobTime) -> bool {
        self.open.len() < self.most_open && self.rest.is_over(now)
    }

    pub fn on_speculation(&mut self, block: Addr, cost: Duration, now: JobTime) {
        self.open.push_back(block);
        let income = self.saved + FAIR_COST;
        self.saved = income.saturating_sub(cost).min(MOST_SAVED);
        self.rest.begin(BACKOFF, cost.saturating_sub(income), now);
    }

    /// Looks at up to `most` blocks in turn. `is_settled` says whether one is full, or gone.
    pub fn review(&mut self, most: usize, mut is_settled: impl FnMut(Addr) -> bool) {
        for _ in 0..most.min(self.open.len()) {
            let block = self.open.pop_front().filter(|&block| !is_settled(block));
            self.open.extend(block);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers a block every millisecond for ten seconds, and returns how many got huge frames.
    fn speculations_made(cost: Duration, fill_up: bool) -> u32 {
        let (mut speculations, mut made) = (HugeSpeculation::new(10 * BUDGET_SHARE), 0);
        for step in 0..10_000 {
            let now = JobTime(0) + Duration::from_millis(step);
            if speculations.may_speculate(now) {
                speculations.on_speculation(Addr(step), cost, now);
                made += 1;
            }
            speculations.review(1, |_| fill_up);
        }
        made
    }

    #[test]
    fn speculation_goes_on_only_while_blocks_fill_up() {
        assert_eq!(speculations_made(FAIR_COST / 2, true), 10_000);
        assert_eq!(speculations_made(FAIR_COST / 2, false), 10);
    }

    #[test]
    fn slow_frames_lose_little_time() {
        let lost = speculations_made(FAIR_COST * 11, true) * FAIR_COST * 10;
        assert!((100..200).contains(&lost.as_millis()), "{lost:?}");
    }
}
