//! The guest's side: a shared library of one page, with no more tables than C libraries and the
//! runtimes of Go and Rust look for.

use std::arch::global_asm;
use std::slice;

use super::{GATE, REALTIME_AT_ZERO};

const REALTIME_CLOCKS: u32 =
    1 << libc::CLOCK_REALTIME | 1 << libc::CLOCK_REALTIME_COARSE | 1 << libc::CLOCK_TAI;
const MONOTONIC_CLOCKS: u32 = 1 << libc::CLOCK_MONOTONIC
    | 1 << libc::CLOCK_MONOTONIC_COARSE
    | 1 << libc::CLOCK_MONOTONIC_RAW
    | 1 << libc::CLOCK_BOOTTIME;

global_asm!(
    include_str!("image.s"),
    gate = const GATE,
    realtime_at_zero = const GATE + REALTIME_AT_ZERO,
    realtime_clocks = const REALTIME_CLOCKS,
    monotonic_clocks = const MONOTONIC_CLOCKS,
    clock_gettime = const libc::SYS_clock_gettime,
);

unsafe extern "C" {
    static tessellate_vdso: u8;
    static tessellate_vdso_end: u8;
    static tessellate_vdso_clock_gettime: u8;
    static tessellate_vdso_gettimeofday: u8;
    static tessellate_vdso_time: u8;
    static tessellate_vdso_unwinding: u8;
}

/// It runs at any address, on nodes that have called [`open_gate`](super::open_gate).
pub fn image() -> &'static [u8] {
    let (start, end) = (&raw const tessellate_vdso, &raw const tessellate_vdso_end);
    // SAFETY: the assembly put read-only bytes between the two.
    unsafe { slice::from_raw_parts(start, end.addr() - start.addr()) }
}

/// Where a function is in the [`image`], by the name of its system call.
pub fn offset_of(function: &str) -> Option<usize> {
    let at = match function {
        "clock_gettime" => &raw const tessellate_vdso_clock_gettime,
        "gettimeofday" => &raw const tessellate_vdso_gettimeofday,
        "time" => &raw const tessellate_vdso_time,
        _ => return None,
    };
    Some(at.addr() - image().as_ptr().addr())
}

/// Where the [`image`] has its code, from which on it needs nothing before, and its `.eh_frame`.
pub fn code_and_frames() -> [usize; 2] {
    [&raw const tessellate_vdso_clock_gettime, &raw const tessellate_vdso_unwinding]
        .map(|at| at.addr() - image().as_ptr().addr())
}
