//! The time-stamp counter. Each machine's starts at its own boot.

use std::arch::x86_64::_rdtsc;
use std::time::{Duration, Instant};

use tessellate_types::{CycleCounter, JobTime};

use crate::checked;
use crate::file_version::BOOT;

/// Nodes with the same one have the same counter.
pub fn boot() -> Option<[u8; 16]> {
    BOOT.map(u128::to_le_bytes)
}

/// A counter that follows the job clock, which reads `now`, and is never behind this machine's own.
pub fn measure(now: JobTime) -> CycleCounter {
    let (first, began, _) = reading();
    std::thread::sleep(Duration::from_micros(500));
    let (_, ended, last) = reading();
    let rate = (last.wrapping_sub(first) as f64 / (ended - began).as_secs_f64() / 1e3) as u64;
    // NTP may change the clock's speed by as much as this.
    let from_zero =
        CycleCounter { only_boot: boot(), at_zero: 0, ticks_per_ms: rate + rate / 1000 };
    CycleCounter { at_zero: last.wrapping_sub(from_zero.at(now)), ..from_zero }
}

/// The time, between two readings that are close together.
fn reading() -> (u64, Instant, u64) {
    // SAFETY: every x86-64 CPU has the instruction.
    let read = || unsafe { _rdtsc() };
    let tries = (0..8).map(|_| (read(), Instant::now(), read()));
    tries.min_by_key(|it| it.2.wrapping_sub(it.0)).expect("there are some")
}

/// Whether `RDTSC` and `RDTSCP` trap in this thread. While they do, the runtime can read no clock.
pub(crate) fn set_trapped(trapped: bool) {
    let mode = if trapped { libc::PR_TSC_SIGSEGV } else { libc::PR_TSC_ENABLE };
    // SAFETY: the call takes only numbers.
    checked(unsafe { libc::prctl(libc::PR_SET_TSC, mode as u64) }).expect("x86 has this setting");
}
