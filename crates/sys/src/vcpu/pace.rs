//! Whether a thread touches split pages often enough to stay in translated code.
//!
//! Translated code is slower by up to a tenth, and a fault takes about 3 us. So a thread that takes a
//! task from a shared counter now and then does better to fault each time.

use std::time::{Duration, Instant};

/// The gap between faults at which the two cost about the same. On AMD it is longer still.
const BREAK_EVEN: Duration = Duration::from_micros(50);
/// More than taking a task or a lock needs, and few enough to pay again after each review.
pub const BURST: u32 = 16;

#[derive(Default)]
pub struct Pace {
    /// When the faults that are being counted began.
    began: Option<Instant>,
    faults: u32,
    /// How many [reviews](crate::SplitPages::review) there had been at the last fast burst.
    fast_after: Option<u64>,
}

impl Pace {
    pub fn note_fault(&mut self, now: Instant, reviews: u64) {
        if self.began.is_none_or(|began| now - began > BREAK_EVEN * BURST) {
            (self.began, self.faults) = (Some(now), 0);
        }
        self.faults += 1;
        if self.faults >= BURST {
            self.fast_after = Some(reviews);
        }
    }

    pub fn is_fast(&self, reviews: u64) -> bool {
        self.fast_after == Some(reviews)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_faults(gap_us: u64) -> Pace {
        let (mut pace, start) = (Pace::default(), Instant::now());
        (0..100).for_each(|nth| pace.note_fault(start + Duration::from_micros(nth * gap_us), 7));
        pace
    }

    #[test]
    fn only_frequent_faults_count_and_only_until_the_next_review() {
        assert!(!after_faults(100).is_fast(7));
        assert!(after_faults(20).is_fast(7));
        assert!(!after_faults(20).is_fast(8));
    }
}
