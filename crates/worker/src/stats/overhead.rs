//! The memory that a worker uses beyond the guest's own pages.

use std::fs;

use tessellate_sys::memory::bytes_in;
use tessellate_types::Overhead;

/// `guest_bytes` is asked before and after, and the larger counts: the two are not read at once.
pub fn measure(guest_bytes: impl Fn() -> u64) -> Option<Overhead> {
    let before = guest_bytes();
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let guest_bytes = before.max(guest_bytes());
    Some(Overhead {
        runtime_bytes: bytes_in(&status, "VmRSS:")?.saturating_sub(guest_bytes),
        page_table_bytes: bytes_in(&status, "VmPTE:")?,
    })
}
