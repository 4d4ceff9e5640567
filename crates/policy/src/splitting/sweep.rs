//! A thread that stores to each record of an array in turn, as one does that tries every worker's queue.
//!
//! A split page costs it a miss for each record, and a whole one a miss in all.
//!
//! So it is with a shuffle that follows each record's pointers. Nothing can run ahead of it through a split page.

use std::time::Duration;

use tessellate_types::{Access, Addr, JobTime, PART_SIZE, Page, Tid};

use super::REACH;

const LEAST_RECORDS: u32 = 6;
const LEAST_FOLLOWED: u32 = 3;
const LONGEST_RECORD: u64 = 256;
const ARRAY_PAGES: u64 = 32;
const TOGETHER: Duration = Duration::from_secs(1);

/// One thread's latest waits to write parts.
#[derive(Default)]
pub struct Sweep {
    /// Where it first missed in the latest record.
    record: Addr,
    records: u32,
    resumed: JobTime,
    /// Where it last waited to read, how many such waits in order have led to a shuffle's, and whether that one has.
    read: Addr,
    followed: u32,
    has_followed: bool,
}

impl Sweep {
    /// The thread has waited for a whole page, in step with others.
    pub fn on_shuffle_wait(&mut self) {
        self.has_followed = true;
    }

    /// For each wait for a part: whether a shuffle is reading through its page. One that comes from a swept page is believed at once.
    pub fn is_followed(
        &mut self,
        at: Addr,
        access: Access,
        was_last_swept: impl FnOnce() -> bool,
    ) -> bool {
        let step = at.0.wrapping_sub(std::mem::replace(&mut self.read, at).0);
        let has_followed = std::mem::take(&mut self.has_followed) && access == Access::Read;
        self.followed = match step {
            _ if access == Access::Write => 0,
            0 => self.followed,
            1..=LONGEST_RECORD => self.followed + u32::from(has_followed),
            _ => 0,
        };
        self.followed >= LEAST_FOLLOWED
            || has_followed && at.offset_in_page() < LONGEST_RECORD && was_last_swept()
    }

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
    fn reads_in_order_count_only_if_a_shuffle_waits_between_them() {
        let joins = |offsets: &[u64], is_shuffle: bool, was_last_swept: bool| {
            let mut sweep = Sweep::default();
            offsets.iter().position(|at| {
                is_shuffle.then(|| sweep.on_shuffle_wait());
                sweep.is_followed(Addr(0x8000 + at), Access::Read, || was_last_swept)
            })
        };
        assert_eq!(joins(&[0, 8, 16, 24, 32], true, false), Some(3));
        assert_eq!(joins(&[0, 8, 16, 24, 32], false, true), None);
        assert_eq!(joins(&[64, 64, 64, 64, 64], true, false), None);
        assert_eq!(joins(&[0, 800, 160, 2000, 640], true, false), None);
        assert_eq!(joins(&[0], true, true), Some(0));
        assert_eq!(joins(&[2048], true, true), None);
    }

    #[test]
    fn a_thread_that_stores_to_its_records_is_no_shuffle() {
        let mut sweep = Sweep::default();
        for at in (0x8000..0x8400).step_by(64).map(Addr) {
            for access in [Access::Read, Access::Write] {
                sweep.on_shuffle_wait();
                assert!(!sweep.is_followed(at, access, || false));
            }
        }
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
