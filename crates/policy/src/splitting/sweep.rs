//! A thread that stores to each record of an array in turn, as one does that tries every worker's queue.
//!
//! A split page costs it a miss for each record, and a whole one a miss in all.

use std::time::Duration;

use tessellate_types::{Addr, JobTime, PART_SIZE, Page, Tid};

use super::REACH;

const LEAST_RECORDS: u32 = 6;
const ARRAY_PAGES: u64 = 32;
const TOGETHER: Duration = Duration::from_secs(1);

/// One thread's latest waits to write parts.
#[derive(Default)]
pub struct Sweep {
    /// Where it first missed in the latest record.
    record: Addr,
    records: u32,
    resumed: JobTime,
}

impl Sweep {
    /// Returns whether the thread is sweeping through this page.
    pub fn on_wait(&mut self, at: Addr, waited: Duration, now: JobTime) -> bool {
        let since_last = now.since(std::mem::replace(&mut self.resumed, now));
        let is_same_record = at.0.abs_diff(self.record.0) <= u64::from(REACH) * PART_SIZE;
        // It may have waited as long to read the record first.
        let is_brisk = since_last < 4 * waited && at.page() == self.record.page();
        if !is_brisk || !is_same_record {
            self.records = if is_brisk && at > self.record { self.records + 1 } else { 1 };
            self.record = at;
        }
        self.records >= LEAST_RECORDS
    }
}

/// A node's latest sweeps that only read.
///
/// Threads that steal work read every other thread's counter. With hundreds of counters, more go stale
/// during a sweep than it fetches, so whole pages serve them better. One thread that adds up the
/// counters now and then is no reason to join them.
#[derive(Default)]
pub struct Readers {
    last: Option<(Tid, Page, JobTime)>,
}

impl Readers {
    /// Returns whether another thread has just swept another page of the same array.
    pub fn on_sweep(&mut self, thread: Tid, page: Page, now: JobTime) -> bool {
        let is_near = |it: &(Tid, Page, JobTime)| {
            it.1.0.abs_diff(page.0) <= ARRAY_PAGES && now.since(it.2) < TOGETHER
        };
        let last = self.last.replace((thread, page, now));
        last.filter(is_near).is_some_and(|last| last.0 != thread && last.1 != page)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sweeps(offsets: [u64; 8], trips_apart: u32) -> bool {
        let (mut sweep, trip) = (Sweep::default(), Duration::from_millis(1));
        let times = (1..).map(|it| JobTime(0) + trip * trips_apart * it);
        offsets.into_iter().zip(times).any(|(at, now)| sweep.on_wait(Addr(0x8000 + at), trip, now))
    }

    #[test]
    fn only_several_readers_of_several_pages_count() {
        let mut readers = Readers::default();
        let sweeps = [(1, 8), (1, 9), (2, 9), (3, 8), (4, 800)];
        let counts =
            sweeps.map(|(thread, page)| readers.on_sweep(Tid(thread), Page(page), JobTime(0)));
        assert_eq!(counts, [false, false, false, true, false]);
    }

    #[test]
    fn only_a_brisk_walk_in_order_is_a_sweep() {
        let in_order = std::array::from_fn(|it| it as u64 * 176);
        assert!(sweeps(in_order, 1));
        assert!(!sweeps(in_order, 10));
        assert!(!sweeps([0, 800, 160, 2000, 640, 3000, 80, 1600], 1));
        assert!(!sweeps([0, 8, 16, 24, 32, 40, 48, 56], 1));
    }
}
