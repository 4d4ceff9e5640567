use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tessellate_types::JobTime;

/// This machine's `CLOCK_MONOTONIC`. A new job's clock starts from it.
pub fn monotonic_now() -> JobTime {
    let time = clock_gettime(ClockId::Monotonic);
    JobTime(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// What every message says of its sender's [`Clock`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stamp {
    pub time: JobTime,
    pub high_water: u64,
}

/// The job clock: this machine's monotonic clock, plus an offset that only grows.
pub struct Clock {
    pub offset_ns: Arc<AtomicI64>,
    high_water: AtomicU64,
}

impl Clock {
    pub fn new(start: JobTime) -> Clock {
        Clock { offset_ns: Arc::new(offset_to_reach(start).into()), high_water: 0.into() }
    }

    pub fn now(&self) -> JobTime {
        let offset_ns = self.offset_ns.load(Ordering::Acquire);
        JobTime(monotonic_now().0.saturating_add_signed(offset_ns))
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { time: self.now(), high_water: self.high_water.load(Ordering::Acquire) }
    }

    pub fn raise_high_water(&self, level: u64) -> u64 {
        match self.high_water.load(Ordering::Acquire) {
            mark if mark >= level => mark,
            _ => self.high_water.fetch_max(level, Ordering::AcqRel).max(level),
        }
    }

    /// From now on the clock reads no less than `seen`.
    pub fn witness(&self, seen: Stamp) {
        self.raise_high_water(seen.high_water);
        let needed_ns = offset_to_reach(seen.time);
        // It seldom moves, and a load leaves the cache line shared.
        if needed_ns > self.offset_ns.load(Ordering::Acquire) {
            self.offset_ns.fetch_max(needed_ns, Ordering::AcqRel);
        }
    }
}

fn offset_to_reach(time: JobTime) -> i64 {
    time.0.wrapping_sub(monotonic_now().0) as i64
}
