//! Letting the thread that hands out tasks get ahead of those that take them.
//!
//! For each task it writes to several pages, and hungry workers take most of them away again. So it makes a few
//! thousand tasks a second, and they stay hungry. **A thread that keeps waking others, and does little but fault,
//! calls a *lull*: until that ends, no other thread gets past a fault or a wake-up.** It then fills its queues at
//! its native speed.
//!
//! By then it has nobody left to wake. So the lull goes on for as long as the thread faults at the same places, if only
//! on fresh pages. If it lapses, it is renewed once the others have taken those places' pages again.
//!
//! Only a program's first thread is watched, since two such threads would keep each other waiting.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_types::{Addr, JobTime, Page};

/// With no sleep between them. The leader of a barrier makes one or two.
const LEAST_WAKES: u32 = 8;
const LEAST_COSTLY_FAULTS: u32 = 16;
/// After so many faults with no wake, its workers are no longer hungry.
const FAULTS_FOR_A_TASK: u32 = 32;
const REMEMBERED_FAULTS: usize = 64;
/// A quicker fault counts only if its page has just been here.
const SLOW_FAULT: Duration = Duration::from_micros(100);
/// A thread that computes for longer could not feed many others anyway.
const LONGEST_WORK: Duration = Duration::from_millis(1);
/// A lull is called for this many faults' time, or for half as long as it has lasted.
const NOTICE_IN_FAULTS: u32 = 16;
const NOTICE: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(250));
const LONGEST_LULL: Duration = Duration::from_secs(6);
/// Workers that have plenty of tasks may take a while to get in its way again.
const LONGEST_LAPSE: Duration = Duration::from_secs(2);

/// An instruction, and the stack pointer, which tells its callers apart.
pub type Place = [Addr; 2];

/// What one thread has lately done.
#[derive(Default)]
pub struct Producer {
    wakes: u32,
    faults_since_wake: u32,
    faults: VecDeque<(Place, Page)>,
    costly_faults: u32,
    resumed: JobTime,
    /// Where it faulted while it was waking others.
    places: Vec<Place>,
    lull_began: JobTime,
    lull_ends: JobTime,
}

impl Producer {
    /// It has woken one thread, and not for a mutex.
    pub fn on_wake(&mut self) {
        (self.wakes, self.faults_since_wake) = (self.wakes.saturating_add(1), 0);
    }

    /// It waits for other threads. Returns whether that ends a lull.
    pub fn on_sleep(&mut self, is_for_mutex: bool, now: JobTime) -> bool {
        if !is_for_mutex {
            self.wakes = 0;
            self.places.clear();
        }
        let had_lull = self.has_lull(now);
        self.lull_ends = self.lull_ends.min(now);
        had_lull
    }

    /// If so, it should not visit: a page that it fetches serves it for dozens of tasks.
    pub fn is_known(&self) -> bool {
        self.lull_ends > JobTime(0)
    }

    /// If so, it should ask for whole pages, and for those after them too.
    pub fn has_lull(&self, now: JobTime) -> bool {
        now < self.lull_ends
    }

    /// It has been served, whether or not it had to wait. Returns until when to call a lull, if that is due.
    pub fn on_fault(
        &mut self,
        place: Place,
        page: Page,
        [began, now]: [JobTime; 2],
    ) -> Option<JobTime> {
        let (worked, took) =
            (began.since(std::mem::replace(&mut self.resumed, now)), now.since(began));
        let is_waking = self.wakes >= LEAST_WAKES && self.faults_since_wake < FAULTS_FOR_A_TASK;
        let is_costly = took >= SLOW_FAULT.max(worked) || self.faults.contains(&(place, page));
        self.costly_faults = match is_waking && worked < LONGEST_WORK {
            true => self.costly_faults.saturating_add(is_costly.into()),
            false => self.costly_faults / 2,
        };
        self.faults_since_wake = self.faults_since_wake.saturating_add(1);
        self.faults.drain(..self.faults.len() / REMEMBERED_FAULTS);
        self.faults.push_back((place, page));

        let goes_on = self.places.contains(&place)
            && now < (self.lull_began + LONGEST_LULL).min(self.lull_ends + LONGEST_LAPSE);
        if !goes_on {
            // The others get at least half of the time.
            let has_rested = now.since(self.lull_ends) >= self.lull_ends.since(self.lull_began);
            if !has_rested || self.costly_faults < LEAST_COSTLY_FAULTS {
                return None;
            }
            (self.places, self.lull_began) = (self.faults.iter().map(|it| it.0).collect(), now);
        }
        let notice =
            (NOTICE_IN_FAULTS * took).max(now.since(self.lull_began) / 2).clamp(NOTICE.0, NOTICE.1);
        let is_due = self.lull_ends.since(now) < notice * 3 / 4;
        is_due.then(|| now + notice).inspect(|&end| self.lull_ends = end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAULT: Duration = Duration::from_micros(100);
    const RUN: Duration = Duration::from_secs(100);

    /// Outside a lull, it faults on three pages for each task. Returns what share of the time is in lulls.
    fn share_in_lulls(
        work: Duration,
        for_each_task: impl Fn(&mut Producer, JobTime) -> Addr,
    ) -> f64 {
        let (mut producer, mut now, mut in_lulls) =
            (Producer::default(), JobTime(0), Duration::ZERO);
        while now < JobTime(0) + RUN {
            let stack = for_each_task(&mut producer, now);
            now = now + work;
            for page in (0..3).map(Page) {
                let times = [now, now + FAULT];
                now = producer.on_fault([Addr(1), stack], page, times).unwrap_or(times[1]);
                in_lulls += now.since(times[1]);
            }
        }
        in_lulls.div_duration_f64(now.since(JobTime(0)))
    }

    fn wake(producer: &mut Producer, _: JobTime) -> Addr {
        producer.on_wake();
        Addr(0)
    }

    #[test]
    fn a_starved_producer_gets_half_of_the_time() {
        assert!((0.45..0.55).contains(&share_in_lulls(Duration::ZERO, wake)));
    }

    #[test]
    fn a_lull_needs_no_more_wakes_but_ends_with_the_loop_that_made_them() {
        let share_with_later = |stack| {
            let is_early = |now| now < JobTime(0) + NOTICE.0;
            share_in_lulls(
                Duration::ZERO,
                |it, now| if is_early(now) { wake(it, now) } else { stack },
            )
        };
        assert!((0.055..0.065).contains(&share_with_later(Addr(0))));
        assert!(share_with_later(Addr(8)) < 0.001);
    }

    #[test]
    fn other_threads_get_none() {
        assert_eq!(share_in_lulls(2 * LONGEST_WORK, wake), 0.0, "it mostly works");
        assert_eq!(share_in_lulls(Duration::ZERO, |_, _| Addr(0)), 0.0, "it wakes nobody");
        let lead_barrier = |it: &mut Producer, now| {
            it.on_sleep(false, now);
            wake(it, now)
        };
        assert_eq!(share_in_lulls(Duration::ZERO, lead_barrier), 0.0);
    }
}
