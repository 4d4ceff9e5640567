//! When a child's compare-and-swap needs the job's threads stopped.
//!
//! Its load and its swap are a fraction of a millisecond apart, so it never wins against threads that
//! keep changing the word. But a swap also fails at a lock that is held, and then a stop only does harm.

/// A child that spins on a lock stops the job about once a second.
const MOST_SKIPPED: u32 = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Swap {
    Won,
    Lost,
}

#[derive(Default)]
pub struct Contest {
    /// In a row, since the last stop.
    losses: u32,
    /// How many of those lead to none.
    skipped: u32,
}

impl Contest {
    /// Returns whether the next attempt is to be made alone.
    pub fn on_swap(&mut self, swap: Swap) -> bool {
        self.losses = if swap == Swap::Lost { self.losses + 1 } else { 0 };
        self.losses > self.skipped
    }

    pub fn on_attempt_alone(&mut self, has_won: bool) {
        self.losses = 0;
        self.skipped = if has_won { 0 } else { MOST_SKIPPED.min(2 * self.skipped + 1) };
    }
}
