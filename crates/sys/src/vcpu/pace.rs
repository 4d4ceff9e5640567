//! Whether a thread touches split pages often enough to stay in translated code.
//!
//! Translated code is slower by up to a tenth, and a fault takes about 3 us. So a thread that takes a
//! task from a shared counter now and then does better to fault each time. Only the time in which
//! it runs counts, since translation costs nothing while it waits for a miss.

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
    /// During a miss: when it began, and how many reviews there had been.
    missed: Option<(Instant, u64)>,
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

    pub fn note_miss(&mut self, now: impl FnOnce() -> Instant, reviews: u64) {
        self.missed = self.began.map(|_| (now(), reviews));
    }

    pub fn note_start(&mut self, now: impl FnOnce() -> Instant, reviews: u64) {
        if let Some((began, (missed, earlier))) = self.began.as_mut().zip(self.missed.take()) {
            *began += now() - missed;
            self.fast_after = self.is_fast(earlier).then_some(reviews);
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

    #[test]
    fn neither_time_nor_reviews_count_during_a_miss() {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        for nth in 0..u64::from(BURST) {
            assert!(!pace.is_fast(nth));
            pace.note_fault(at(nth), nth);
            pace.note_miss(|| at(nth), nth);
            pace.note_start(|| at(nth + 1), nth + 1);
        }
        assert!(pace.is_fast(BURST.into()) && !pace.is_fast(u64::from(BURST) + 1));
    }
}
