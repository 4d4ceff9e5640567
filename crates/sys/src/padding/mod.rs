//! Guest code that wraps glibc's allocator, so that different threads' blocks seldom share a page.

use std::arch::global_asm;
use std::slice;

/// The word before a padded block.
const TAG: i64 = -0x7e55_e11a;

global_asm!(include_str!("wrappers.s"), tag = const TAG);

unsafe extern "C" {
    static tessellate_padding: u8;
    static tessellate_padding_end: u8;
}

/// It runs at any address. It starts with room for the addresses of `malloc`, `calloc`, `realloc`,
/// `free`, `malloc_usable_size`, `mallopt` and `pthread_create`, which are followed by the offsets of their
/// wrappers.
pub fn code() -> &'static [u8] {
    let (start, end) = (&raw const tessellate_padding, &raw const tessellate_padding_end);
    // SAFETY: the assembly put read-only bytes between the two.
    unsafe { slice::from_raw_parts(start, end.addr() - start.addr()) }
}
