//! Tells a job that crawls, for the sake of a store that may never come, from one that only pauses.

use std::time::{Duration, Instant};

const LONGEST_CRAWL: Duration = Duration::from_secs(10);
/// One look at a very large file is no crawl.
const FEWEST_CALLS: u32 = 10;

#[derive(Default)]
pub struct Cost {
    /// By how much the job has waited longer than it has run.
    debt: Duration,
    /// Those that have waited since there was none.
    calls: u32,
    until: Option<Instant>,
}

impl Cost {
    /// The job has waited until `now`. Waits that overlap count once.
    pub fn add(&mut self, waited: Duration, now: Instant) {
        let passed = self.until.replace(now).map_or(waited, |it| now - it);
        let waited = waited.min(passed);
        self.debt = self.debt.saturating_sub(passed - waited);
        if self.debt.is_zero() {
            self.calls = 0;
        }
        self.debt += waited;
    }

    /// The same, for a call. Returns whether the job crawls.
    pub fn add_call(&mut self, waited: Duration, now: Instant) -> bool {
        self.add(waited, now);
        self.calls = self.calls.saturating_add(1);
        self.debt >= LONGEST_CRAWL && self.calls >= FEWEST_CALLS
    }
}

#[test]
fn only_a_job_that_mostly_waits_crawls() {
    let crawls = |count: u32, every_ms: u64, waited_ms: u64| {
        let (mut cost, start) = (Cost::default(), Instant::now());
        let [every, waited] = [every_ms, waited_ms].map(Duration::from_millis);
        (0..count).any(|it| cost.add_call(waited, start + every * it))
    };
    assert!(crawls(110, 100, 99));
    assert!(!crawls(100_000, 100, 40));
    assert!(!crawls(3, 20_000, 20_000));
    assert!(!crawls(1024, 1, 300));
}
