//! A thread that tries the locks of an array in turn and changes nothing, as an idle worker does with its pool's queues.

use serde::{Deserialize, Serialize};
use tessellate_types::Addr;

const LEAST_LENGTH: u8 = 3;
/// It is long enough to outlast the end of the array, or a few locks that are busy.
const MOST_LENGTH: u8 = 64;

/// A thread carries it from one visit to the next.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sweep {
    lock: u64,
    step: u64,
    length: u8,
}

impl Sweep {
    pub(crate) fn on_section(&mut self, lock: Addr, was_in_vain: bool) {
        let step = lock.0.wrapping_sub(self.lock);
        let length = match () {
            () if !was_in_vain || step == 0 => 0,
            () if step == self.step => MOST_LENGTH.min(self.length + 1),
            () => self.length / 2,
        };
        *self = Sweep { lock: lock.0, step, length };
    }

    pub(crate) fn last_lock(&self) -> Addr {
        Addr(self.lock)
    }

    pub(crate) fn is_under_way(&self) -> bool {
        self.length >= LEAST_LENGTH
    }

    /// Whether `word` is in or beside the next record.
    pub fn leads_to(&self, word: Addr) -> bool {
        let distance = word.0.abs_diff(self.lock.wrapping_add(self.step));
        self.is_under_way() && distance < (self.step as i64).unsigned_abs()
    }

    /// Then it is unlikely to find anything.
    pub fn is_long(&self) -> bool {
        self.length >= MOST_LENGTH / 4
    }
}
