//! When a child's compare-and-swap needs the job's threads stopped.
//!
//! Its load and its swap are a fraction of a millisecond apart, so it never wins against threads that
//! keep changing the word. But a swap also fails at a lock that is held, and then a stop only does harm.

/// A child whom that never helps stops the job about once a second.
const MOST_SKIPPED: u32 = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Swap {
    Won,
    Lost { expected: u64 },
}

#[derive(Default)]
pub struct Contest {
    /// In a row, since the last stop.
    losses: u32,
    /// How many of those lead to none.
    skipped: u32,
    last_expected: u64,
}

impl Contest {
    /// Returns whether the next attempt is to be made alone.
    pub fn on_swap(&mut self, swap: Swap) -> bool {
        let Swap::Lost { expected } = swap else {
            self.losses = 0;
            return false;
        };
        // At a lock it always expects the same.
        if std::mem::replace(&mut self.last_expected, expected) == expected {
            return false;
        }
        self.losses += 1;
        self.losses > self.skipped
    }

    pub fn on_attempt_alone(&mut self, has_won: bool) {
        self.losses = 0;
        self.skipped = if has_won { 0 } else { MOST_SKIPPED.min(2 * self.skipped + 1) };
    }
}
