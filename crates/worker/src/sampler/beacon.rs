//! How a thread shows the sampler what it is waiting for: with plain stores, and no clock.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessellate_figures::Doing;
use tessellate_types::{Addr, JobTime, Registers};

/// Guest addresses leave these bits free.
const DOING_SHIFT: u32 = 56;

/// The fields are not read as one, so a rare sample mixes two waits. Nothing depends on them.
#[derive(Default)]
pub struct Beacon {
    /// The activity, above its address. Zero is [`Doing::Computing`].
    wait: AtomicU64,
    /// When the sampler first saw this wait, or zero.
    first_seen: AtomicU64,
    instruction: AtomicU64,
    stack: AtomicU64,
}

/// The wait lasts until this is dropped.
pub struct Waiting<'a> {
    beacon: &'a Beacon,
    outer: u64,
}

#[derive(Clone, Copy)]
pub struct Sighting {
    pub doing: Doing,
    pub addr: Addr,
    pub instruction: Addr,
    pub stack: Addr,
    pub waited: Duration,
}

impl Beacon {
    pub fn on_trap(&self, registers: &Registers) {
        self.instruction.store(registers.rip, Relaxed);
        self.stack.store(registers.rsp, Relaxed);
    }

    pub fn show(&self, doing: Doing, addr: Addr) -> Waiting<'_> {
        let (outer, addr) = (self.wait.load(Relaxed), addr.0 & ((1 << DOING_SHIFT) - 1));
        self.first_seen.store(0, Relaxed);
        self.wait.store((doing as u64) << DOING_SHIFT | addr, Relaxed);
        Waiting { beacon: self, outer }
    }

    /// For the sampler alone.
    pub fn sight(&self, now: JobTime) -> Sighting {
        let wait = self.wait.load(Relaxed);
        let first_seen = self.first_seen.compare_exchange(0, now.0, Relaxed, Relaxed);
        Sighting {
            doing: Doing::ALL[(wait >> DOING_SHIFT) as usize],
            addr: Addr(wait & ((1 << DOING_SHIFT) - 1)),
            instruction: Addr(self.instruction.load(Relaxed)),
            stack: Addr(self.stack.load(Relaxed)),
            waited: now.since(first_seen.err().map_or(now, JobTime)),
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.beacon.wait.store(self.outer, Relaxed);
    }
}
