//! Keeping the thread that collects results behind those that make them.
//!
//! One that is woken for each result takes its pages from workers that are still writing beside it, and they
//! take them back. If it comes later it finds those pages finished, and fetches many at a miss. **So a thread that
//! keeps being woken, and keeps missing, but wakes and makes no other, sleeps on for a while.**
//!
//! Others may depend on it all the same, so that is a [`Trial`], which ends as soon as the job slows down.
//! Only a program's first thread is watched, since workers that wait for tasks look the same.

use std::time::Duration;

use tessellate_types::JobTime;

use crate::placement::{TICK, WINDOW};
use crate::trial::{Backoff, Progress, Setting, Standing, Terms, Trial};

/// A thread that joins a thousand others in order sleeps about seven times.
const LEAST_WAKES: u32 = 12;
const LAG: Duration = Duration::from_millis(300);
const TERMS: Terms = Terms {
    warm_up: Duration::ZERO,
    term: Duration::ZERO,
    averaged: TICK,
    worthwhile: 0.7,
    backoff: Backoff { least: LAG, growth: 4, memory: LAG.saturating_mul(4), ..Backoff::THRIFTY },
};

/// What one thread has lately done.
#[derive(Default)]
pub struct Collector {
    /// In a row, each soon after the last and with a fault between them.
    wakes: u32,
    has_faulted: bool,
    resumed: JobTime,
    trial: Trial,
}

impl Collector {
    pub fn on_fault(&mut self) {
        self.has_faulted = true;
    }

    /// It has woken or made a thread.
    pub fn on_giving_work(&mut self) {
        self.wakes = 0;
    }

    /// It has been woken, and not for a mutex. Returns until when it should sleep on.
    pub fn on_woken(&mut self, job: Progress, now: JobTime) -> Option<JobTime> {
        let is_soon = now.since(std::mem::replace(&mut self.resumed, now)) < LAG + WINDOW;
        let has_faulted = std::mem::take(&mut self.has_faulted);
        self.wakes = if is_soon { self.wakes.saturating_add(has_faulted.into()) } else { 0 };
        self.trial.end();
        // It may itself have been all that the job has.
        let is_due = self.wakes > LEAST_WAKES && job.useful > 2.0 && self.trial.may_begin(now);
        is_due.then(|| {
            self.trial.begin(TERMS, job, Setting::default());
            now + LAG
        })
    }

    /// Returns whether it should go on sleeping.
    pub fn on_tick(&mut self, job: Progress, now: JobTime) -> bool {
        let slept = now.since(std::mem::replace(&mut self.resumed, now));
        self.trial.judge(job, slept, Setting::default(), now) != Standing::Lost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of ten minutes for which a thread sleeps on, if the job then keeps so many of 32 cores useful.
    fn share_asleep(useful: f64, between_wakes: impl Fn(&mut Collector)) -> f64 {
        let (mut collector, mut now, mut asleep) =
            (Collector::default(), JobTime(0), Duration::ZERO);
        let (at, run) = (|useful| Progress { useful, ..Progress::default() }, 2000 * LAG);
        while now < JobTime(0) + run {
            now = now + TICK / 10;
            between_wakes(&mut collector);
            let end = collector.on_woken(at(32.0), now).unwrap_or(now);
            while now < end {
                (now, asleep) = (now + TICK, asleep + TICK);
                if !collector.on_tick(at(useful), now) {
                    break;
                }
            }
        }
        asleep.div_duration_f64(run)
    }

    #[test]
    fn a_collector_stays_behind_unless_the_job_needs_it() {
        assert!(share_asleep(32.0, Collector::on_fault) > 0.99);
        assert!((1e-5..1e-3).contains(&share_asleep(0.0, Collector::on_fault)));
    }

    #[test]
    fn a_thread_that_hands_out_work_or_never_misses_is_left_alone() {
        assert_eq!(share_asleep(32.0, |_| ()), 0.0);
        let dispatch = |it: &mut Collector| {
            it.on_fault();
            it.on_giving_work();
        };
        assert_eq!(share_asleep(32.0, dispatch), 0.0);
    }
}
