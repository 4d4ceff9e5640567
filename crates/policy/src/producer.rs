//! Letting the thread that hands out tasks get ahead of those that take them.
//!
//! For each task it writes to a dozen pages, and the worker that it wakes takes most of them away. So
//! it needs a dozen round trips for the next task, and its workers stay hungry. **A thread that keeps
//! waking others, and mostly waits for pages that it has just had, calls a *lull*: until that ends, no
//! other thread gets past a fault or a wake-up.** It then fills its queues at its native speed.
//!
//! Only a program's first thread is watched, since two such threads would keep each other waiting.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_types::{JobTime, Page};

/// With no sleep between them. The leader of a barrier makes one or two.
const LEAST_WAKES: u32 = 8;
const LEAST_REPEATS: u32 = 8;
/// After so many misses with no wake, its workers are no longer hungry.
const MISSES_FOR_A_TASK: u32 = 32;
const REMEMBERED_MISSES: usize = 64;
/// A lull is called for this many misses' time, or for half as long as it has lasted.
const NOTICE_IN_MISSES: u32 = 16;
const LONGEST_NOTICE: Duration = Duration::from_millis(100);
const LONGEST_LULL: Duration = Duration::from_secs(2);

/// What one thread has lately done.
#[derive(Default)]
pub struct Producer {
    wakes: u32,
    misses_since_wake: u32,
    missed: VecDeque<Page>,
    repeats: u32,
    resumed: JobTime,
    lull_began: JobTime,
    lull_ends: JobTime,
}

impl Producer {
    /// It has woken one thread, and not for a mutex.
    pub fn on_wake(&mut self) {
        (self.wakes, self.misses_since_wake) = (self.wakes.saturating_add(1), 0);
    }

    /// It waits for other threads, and not for a mutex.
    pub fn on_sleep(&mut self) {
        self.wakes = 0;
    }

    /// If so, it should not visit: a page that it fetches serves it for dozens of tasks.
    pub fn is_known(&self) -> bool {
        self.lull_ends > JobTime(0)
    }

    /// If so, it should ask for whole pages, and for those after them too.
    pub fn has_lull(&self, now: JobTime) -> bool {
        now < self.lull_ends
    }

    /// It has waited for a page. Returns until when to call a lull, if that is due.
    pub fn on_miss(&mut self, page: Page, waited: Duration, now: JobTime) -> Option<JobTime> {
        let worked = now.since(std::mem::replace(&mut self.resumed, now)).saturating_sub(waited);
        self.repeats = match worked < waited {
            true => (2 * LEAST_REPEATS).min(self.repeats + u32::from(self.missed.contains(&page))),
            false => self.repeats / 2,
        };
        self.missed.drain(..self.missed.len() / REMEMBERED_MISSES);
        self.missed.push_back(page);
        self.misses_since_wake = self.misses_since_wake.saturating_add(1);
        if self.wakes < LEAST_WAKES || self.misses_since_wake > MISSES_FOR_A_TASK {
            return None;
        }
        if !self.has_lull(now) {
            // The others get at least half of the time.
            let has_rested = now.since(self.lull_ends) >= self.lull_ends.since(self.lull_began);
            if !has_rested || self.repeats < LEAST_REPEATS {
                return None;
            }
            (self.lull_began, self.repeats) = (now, 0);
        }
        let lasted = now.since(self.lull_began);
        let notice = (NOTICE_IN_MISSES * waited).max(lasted / 2).min(LONGEST_NOTICE);
        let is_due = lasted < LONGEST_LULL && self.lull_ends.since(now) < notice * 3 / 4;
        is_due.then(|| now + notice).inspect(|&end| self.lull_ends = end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: Duration = Duration::from_millis(1);

    /// Goes round three pages for each task. Returns what share of its misses end in a lull.
    fn share_in_lulls(work: Duration, for_each_task: impl Fn(&mut Producer)) -> f64 {
        const TASKS: u32 = 10_000;
        let (mut producer, mut now, mut in_lulls) = (Producer::default(), JobTime(0), 0);
        for _ in 0..TASKS {
            for_each_task(&mut producer);
            for page in (0..3).map(Page) {
                now = now + work + TRIP;
                producer.on_miss(page, TRIP, now);
                in_lulls += u32::from(producer.has_lull(now));
            }
        }
        f64::from(in_lulls) / f64::from(3 * TASKS)
    }

    #[test]
    fn a_starved_producer_gets_half_of_the_time() {
        assert!((0.45..0.55).contains(&share_in_lulls(Duration::ZERO, Producer::on_wake)));
    }

    #[test]
    fn other_threads_get_none() {
        assert_eq!(share_in_lulls(2 * TRIP, Producer::on_wake), 0.0, "it mostly works");
        assert_eq!(share_in_lulls(Duration::ZERO, |_| ()), 0.0, "it wakes nobody");
        let lead_barrier = |it: &mut Producer| {
            it.on_sleep();
            it.on_wake();
        };
        assert_eq!(share_in_lulls(Duration::ZERO, lead_barrier), 0.0);
    }
}
