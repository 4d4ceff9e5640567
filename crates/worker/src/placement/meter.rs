//! What a node's threads have been doing since the last tick.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tessellate_policy::placement::{Sample, Spot};
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_types::JobTime;

/// How many fetches are remembered. A newer one simply takes an older one's place.
const FETCHES: usize = 1 << 16;
/// A page that is missed again after this long is not bouncing.
const REMEMBERED_MICROS: u32 = 2_000_000;

pub struct Meter {
    useful: Nanoseconds,
    wasted: Nanoseconds,
    cold_waits: Nanoseconds,
    repeat_waits: Nanoseconds,
    spots: Mutex<Vec<Spot>>,
    /// Each has a fetch's tag above the time at which it ended.
    fetches: Box<[AtomicU64]>,
    /// Part of each tag, so that changing it forgets them all.
    salt: AtomicU32,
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
    pub fn new() -> Meter {
        Meter {
            useful: Nanoseconds::default(),
            wasted: Nanoseconds::default(),
            cold_waits: Nanoseconds::default(),
            repeat_waits: Nanoseconds::default(),
            spots: Mutex::default(),
            fetches: (0..FETCHES).map(|_| AtomicU64::new(0)).collect(),
            salt: AtomicU32::new(0),
        }
    }

    pub fn on_cpu(&self, time: Duration, was_useful: bool) {
        if was_useful { &self.useful } else { &self.wasted }.add(time);
    }

    pub fn on_sighting(&self, spot: Spot) {
        self.spots.lock().push(spot);
    }

    /// A thread waited for another node's pages.
    pub fn on_fetch(&self, need: Need, began: JobTime, ended: JobTime) {
        let page = need.extent.page(need.pages.slots().next().unwrap_or(0));
        // Reading a page and then writing it is not yet a repeat.
        let key = page.0 << 1 | u64::from(need.goal != Goal::Read);
        let hash = key.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let tag = hash as u32 ^ self.salt.load(Relaxed);
        let micros = |time: JobTime| (time.0 / 1000) as u32;

        let entry = u64::from(tag) << 32 | u64::from(micros(ended));
        let earlier = self.fetches[(hash >> 48) as usize % FETCHES].swap(entry, Relaxed);
        // Threads that waited side by side shared one fetch, and for them this wraps round.
        let gap = micros(began).wrapping_sub(earlier as u32);
        let is_repeat = (earlier >> 32) as u32 == tag && gap < REMEMBERED_MICROS;
        if is_repeat { &self.repeat_waits } else { &self.cold_waits }.add(ended.since(began));
    }

    /// Pages that a change of layout takes away say nothing about the program.
    pub fn forget_fetches(&self) {
        self.salt.fetch_add(1, Relaxed);
    }

    /// Fills in the sample's times and spots, and starts the next tick.
    pub fn read(&self, elapsed: Duration, sample: Sample) -> Sample {
        Sample {
            useful: self.useful.take_over(elapsed),
            wasted: self.wasted.take_over(elapsed),
            cold_waits: self.cold_waits.take_over(elapsed),
            repeat_waits: self.repeat_waits.take_over(elapsed),
            spots: std::mem::take(&mut self.spots.lock()),
            ..sample
        }
    }
}
