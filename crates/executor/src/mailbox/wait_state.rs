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
pub struct WaitState {
    /// The activity, above its address. Zero is [`Doing::Computing`].
    wait: AtomicU64,
    /// When the sampler first saw this wait, or zero.
    first_seen: AtomicU64,
    instruction: AtomicU64,
    stack: AtomicU64,
}

/// The wait lasts until this is dropped.
pub struct Waiting<'a> {
    wait_state: &'a WaitState,
    outer: u64,
}

#[derive(Clone, Copy)]
pub struct WaitSample {
    pub doing: Doing,
    pub addr: Addr,
    pub instruction: Addr,
    pub stack: Addr,
    pub waited: Duration,
}

impl WaitState {
    pub fn on_trap(&self, registers: &Registers) {
        self.instruction.store(registers.rip, Relaxed);
        self.stack.store(registers.rsp, Relaxed);
    }

    pub fn show(&self, doing: Doing, addr: Addr) -> Waiting<'_> {
        let (outer, addr) = (self.wait.load(Relaxed), addr.0 & ((1 << DOING_SHIFT) - 1));
        self.first_seen.store(0, Relaxed);
        self.wait.store((doing as u64) << DOING_SHIFT | addr, Relaxed);
        Waiting { wait_state: self, outer }
    }

    pub fn is_in_call(&self) -> bool {
        self.wait.load(Relaxed) >> DOING_SHIFT == Doing::Call as u64
    }

    /// At the latest trap.
    pub fn stack_pointer(&self) -> u64 {
        self.stack.load(Relaxed)
    }

    pub fn is_at_lock(&self) -> bool {
        self.wait.load(Relaxed) >> DOING_SHIFT == Doing::Lock as u64
    }

    /// For the sampler alone.
    pub fn sample(&self, now: JobTime) -> WaitSample {
        let wait = self.wait.load(Relaxed);
        let first_seen = self.first_seen.compare_exchange(0, now.0, Relaxed, Relaxed);
        WaitSample {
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
        self.wait_state.wait.store(self.outer, Relaxed);
    }
}
