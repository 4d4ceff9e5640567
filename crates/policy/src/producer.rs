//! Letting the thread that hands out tasks get ahead of those that take them.
//!
//! For each task it writes to a dozen pages, and the worker that it wakes takes most of them away. So
//! it needs a dozen round trips for the next task, and its workers stay hungry. **A thread that keeps
//! waking others, and goes round the same pages with little work between its misses, gets a burst: each
//! page that it fetches to write stays until it sleeps, or has run for a while without a miss.**
//!
//! Only a program's first thread is watched, since two such threads would keep each other waiting.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessellate_types::{Extent, JobTime, Page, PageSet};

/// With no sleep between them. The leader of a barrier makes one or two.
const LEAST_WAKES: u32 = 4;
const LEAST_REPEATS: u32 = 4;
const REMEMBERED_MISSES: usize = 256;
/// Time for some hundreds of tasks.
const QUIET: Duration = Duration::from_millis(20);
const LONGEST_BURST: Duration = Duration::from_secs(1);
/// How soon a node notices that a burst has ended.
const LOOK_AGAIN: Duration = Duration::from_millis(1);

/// When it ends, as far as is known.
#[derive(Clone, Default)]
pub struct Burst(Arc<AtomicU64>);

impl Burst {
    fn left(&self, now: JobTime) -> Duration {
        JobTime(self.0.load(Relaxed)).since(now)
    }
}

/// What one thread has lately done.
#[derive(Default)]
pub struct Producer {
    wakes: u32,
    missed: VecDeque<Page>,
    repeats: u32,
    resumed: JobTime,
    last_wait: Duration,
    /// With the latest that it may end.
    burst: Option<(Burst, JobTime)>,
}

impl Producer {
    /// It has woken one thread, and not for a mutex.
    pub fn on_wake(&mut self) {
        self.wakes = self.wakes.saturating_add(1);
    }

    /// It waits for other threads, and not for a mutex.
    pub fn on_sleep(&mut self) {
        self.on_lock_wait();
        *self = Producer::default();
    }

    /// The mutex's holder may need its pages.
    pub fn on_lock_wait(&mut self) {
        self.end_burst_at(JobTime(0));
    }

    /// If so, it should ask for whole pages, and for those after them too.
    pub fn is_in_burst(&self, now: JobTime) -> bool {
        self.burst.as_ref().is_some_and(|(burst, _)| !burst.left(now).is_zero())
    }

    pub fn on_miss(&mut self, page: Page, now: JobTime) {
        self.burst.take_if(|(burst, _)| burst.left(now).is_zero());
        let is_repeat = self.missed.back() != Some(&page) && self.missed.contains(&page);
        self.repeats = match now.since(self.resumed) < self.last_wait {
            true => self.repeats.saturating_add(is_repeat.into()),
            false => 0,
        };
        self.missed.drain(..self.missed.len() / REMEMBERED_MISSES);
        self.missed.push_back(page);
        if self.wakes >= LEAST_WAKES && self.repeats >= LEAST_REPEATS {
            self.burst.get_or_insert_with(|| (Burst::default(), now + LONGEST_BURST));
        }
        self.end_burst_at(now + LONGEST_BURST);
    }

    /// Returns the burst that the page should stay for.
    pub fn on_arrival(&mut self, waited: Duration, now: JobTime) -> Option<&Burst> {
        (self.resumed, self.last_wait) = (now, waited);
        self.end_burst_at(now + QUIET);
        self.burst.as_ref().map(|(burst, _)| burst)
    }

    fn end_burst_at(&self, end: JobTime) {
        self.burst.iter().for_each(|(burst, latest)| burst.0.store(end.min(*latest).0, Relaxed));
    }
}

/// The pages of one shard that stay for a burst.
#[derive(Default)]
pub struct Kept {
    burst: Burst,
    pages: FxHashMap<Extent, PageSet>,
}

impl Kept {
    pub fn add(&mut self, extent: Extent, pages: PageSet, burst: &Burst) {
        if !Arc::ptr_eq(&self.burst.0, &burst.0) {
            *self = Kept { burst: burst.clone(), pages: FxHashMap::default() };
        }
        *self.pages.entry(extent).or_default() |= pages;
    }

    /// Or the producer's next request for them could queue behind one that is held back here.
    pub fn on_taken(&mut self, extent: Extent, pages: PageSet) {
        self.pages.get_mut(&extent).into_iter().for_each(|kept| *kept -= pages);
    }

    pub fn within(&self, extent: Extent, now: JobTime) -> PageSet {
        let kept = self.pages.get(&extent).filter(|_| !self.burst.left(now).is_zero());
        kept.copied().unwrap_or_default()
    }

    pub fn hold(&self, extent: Extent, pages: PageSet, now: JobTime) -> Duration {
        if self.within(extent, now).overlaps(pages) { LOOK_AGAIN } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: Duration = Duration::from_millis(1);
    const QUEUE: Page = Page(0);

    /// Goes eight times round three pages, and then returns whether the first is kept after `later`.
    fn is_kept(work: Duration, later: Duration, after_task: impl Fn(&mut Producer)) -> bool {
        let (mut producer, mut kept, mut now) = (Producer::default(), Kept::default(), JobTime(0));
        for _ in 0..8 {
            after_task(&mut producer);
            for page in (0..3).map(Page) {
                producer.on_miss(page, now + work);
                now = now + work + TRIP;
                if let Some(burst) = producer.on_arrival(TRIP, now) {
                    kept.add(page.extent(), page.as_set(), burst);
                }
            }
        }
        !kept.hold(QUEUE.extent(), QUEUE.as_set(), now + later).is_zero()
    }

    #[test]
    fn a_starved_producer_keeps_its_pages_for_a_while() {
        assert!(is_kept(Duration::ZERO, TRIP, Producer::on_wake));
        assert!(!is_kept(Duration::ZERO, QUIET, Producer::on_wake));
    }

    #[test]
    fn other_threads_do_not() {
        assert!(!is_kept(2 * TRIP, TRIP, Producer::on_wake), "it mostly works");
        assert!(!is_kept(Duration::ZERO, TRIP, |_| ()), "it wakes nobody");
        let lead_barrier = |it: &mut Producer| {
            it.on_sleep();
            it.on_wake();
        };
        assert!(!is_kept(Duration::ZERO, TRIP, lead_barrier));
    }
}
