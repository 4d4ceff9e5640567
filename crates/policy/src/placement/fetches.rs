//! Telling a page that keeps bouncing from one that is fetched once.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use tessellate_types::{JobTime, Page};

/// How many fetches are remembered. A newer one simply takes an older one's place.
const FETCHES: usize = 1 << 16;
/// A page that is missed again after this long is not bouncing.
const REMEMBERED_MICROS: i32 = 2_000_000;

/// A node's recent fetches. All its threads note theirs here, without a lock.
pub struct Fetches {
    /// Each has a fetch's tag above the time at which it ended, whose last bit marks a repeat.
    slots: Box<[AtomicU64]>,
    /// Part of each tag, so that changing it forgets them all.
    salt: AtomicU32,
}

impl Default for Fetches {
    fn default() -> Fetches {
        Fetches {
            slots: (0..FETCHES).map(|_| AtomicU64::new(0)).collect(),
            salt: AtomicU32::new(0),
        }
    }
}

impl Fetches {
    /// Returns whether this fetch is a repeat.
    pub fn note(&self, page: Page, is_write: bool, began: JobTime, ended: JobTime) -> bool {
        // Reading a page and then writing it is not yet a repeat.
        let key = page.0 << 1 | u64::from(is_write);
        let hash = key.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let tag = hash as u32 ^ self.salt.load(Relaxed);
        let micros = |time: JobTime| (time.0 / 1000) as u32;

        let slot = &self.slots[(hash >> 48) as usize % FETCHES];
        let earlier = slot.load(Relaxed);
        let gap = micros(began).wrapping_sub(earlier as u32) as i32;
        let is_repeat = (earlier >> 32) as u32 == tag
            && match gap {
                // Threads that waited side by side shared one fetch.
                ..0 => earlier & 1 == 1,
                gap => gap < REMEMBERED_MICROS,
            };
        let entry = u64::from(tag) << 32 | u64::from(micros(ended) & !1) | u64::from(is_repeat);
        slot.store(entry, Relaxed);
        is_repeat
    }

    pub fn forget(&self) {
        self.salt.fetch_add(1, Relaxed);
    }
}
