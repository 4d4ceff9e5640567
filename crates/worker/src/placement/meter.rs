//! What a node's threads have been doing since the last tick.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use antidote::Mutex;
use tessellate_policy::placement::{BRIEF, Fetches, Sample, Spot};
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_types::JobTime;

#[derive(Default)]
pub struct Meter {
    /// See [`tessellate_policy::placement::Solo::stretch`].
    pub serial_stretch: AtomicU32,
    useful: Nanoseconds,
    wasted: Nanoseconds,
    cold_waits: Nanoseconds,
    copy_waits: Nanoseconds,
    take_waits: Nanoseconds,
    repeat_waits: Nanoseconds,
    refetch_waits: Nanoseconds,
    brief_exits: AtomicU32,
    spots: Mutex<Vec<Spot>>,
    fetches: Fetches,
}

#[derive(Default)]
struct Nanoseconds(AtomicU64);

impl Nanoseconds {
    fn add(&self, time: Duration) {
        self.0.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    fn take_over(&self, elapsed: Duration) -> f64 {
        Duration::from_nanos(self.0.swap(0, Relaxed)).div_duration_f64(elapsed)
    }
}

impl Meter {
    pub fn on_cpu(&self, time: Duration, was_useful: bool) {
        if was_useful { &self.useful } else { &self.wasted }.add(time);
    }

    pub fn on_exit(&self, cpu_time: Duration) {
        self.brief_exits.fetch_add((cpu_time < BRIEF).into(), Relaxed);
    }

    pub fn on_sample(&self, spot: Spot) {
        self.spots.lock().push(spot);
    }

    /// A thread waited for another node's pages.
    pub fn on_fetch(
        &self,
        need: Need,
        [began, ended]: [JobTime; 2],
        has_content: impl Fn() -> bool,
    ) {
        let page = need.extent.page(need.pages.slots().next().unwrap_or(0));
        let is_repeat = self.fetches.note(page, need.goal != Goal::Read, began, ended);
        if is_repeat { &self.repeat_waits } else { &self.cold_waits }.add(ended.since(began));
        if !is_repeat && need.goal == Goal::Read {
            self.copy_waits.add(ended.since(began));
        } else if !is_repeat && has_content() {
            self.take_waits.add(ended.since(began));
        }
    }

    /// A thread waited for a page that this node had evicted.
    pub fn on_refetch(&self, waited: Duration) {
        self.cold_waits.add(waited);
        self.refetch_waits.add(waited);
    }

    /// A thread waited for something that it will wait for again.
    pub fn on_repeat(&self, waited: Duration) {
        self.repeat_waits.add(waited);
    }

    /// Pages that a change of layout takes away say nothing about the program.
    pub fn forget_fetches(&self) {
        self.fetches.forget();
    }

    /// Fills in the sample's times and spots, and starts the next tick.
    pub fn read(&self, elapsed: Duration, sample: Sample) -> Sample {
        Sample {
            useful: self.useful.take_over(elapsed),
            wasted: self.wasted.take_over(elapsed),
            cold_waits: self.cold_waits.take_over(elapsed),
            copy_waits: self.copy_waits.take_over(elapsed),
            take_waits: self.take_waits.take_over(elapsed),
            repeat_waits: self.repeat_waits.take_over(elapsed),
            refetch_waits: self.refetch_waits.take_over(elapsed),
            brief_exits: self.brief_exits.swap(0, Relaxed),
            spots: std::mem::take(&mut self.spots.lock()),
            ..sample
        }
    }
}

#[cfg(test)]
mod tests {
    use tessellate_types::{Extent, PageSet};

    use super::*;

    #[test]
    fn threads_that_share_a_fetch_share_its_verdict() {
        let (meter, pages) = (Meter::default(), PageSet(1));
        let need = Need { extent: Extent(1 << 20), goal: Goal::Write, pages, want: pages };
        let two_wait_from = |millis: u64| {
            let (began, ended) = (JobTime(millis * 1_000_000), JobTime((millis + 1) * 1_000_000));
            (0..2).for_each(|_| meter.on_fetch(need, [began, ended], || true));
            let sample = meter.read(Duration::from_millis(1), Sample::default());
            (sample.cold_waits, sample.repeat_waits)
        };
        assert_eq!(two_wait_from(10), (2.0, 0.0));
        assert_eq!(two_wait_from(20), (0.0, 2.0));
        assert_eq!(two_wait_from(9000), (2.0, 0.0));
        meter.forget_fetches();
        assert_eq!(two_wait_from(9010), (2.0, 0.0));
    }
}
