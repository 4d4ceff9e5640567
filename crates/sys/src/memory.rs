//! How much memory this process can have, and giving some back.

use procfs::{Current, Meminfo};

/// What is free on the machine, or could be freed.
pub fn available_bytes() -> Option<u64> {
    Meminfo::current().ok()?.mem_available
}

/// How much of a node's memory the guest may fill by default. The rest is for the runtime, page
/// tables and the page cache. The launcher's buffers and a checkpoint's unwritten pages are no
/// smaller on a small node.
pub fn guest_share(bytes: u64) -> u64 {
    const PERCENT: u64 = 85;
    const LEAST_REST: u64 = 512 << 20;
    (bytes.saturating_mul(PERCENT) / 100).min(bytes.saturating_sub(LEAST_REST)).max(bytes / 2)
}

/// Beyond this, the kernel kills a process of our cgroup.
pub fn cgroup_bytes() -> Option<u64> {
    crate::limits::cgroup("memory", "memory.limit_in_bytes")
}

/// For a process that lasts for many epochs, each of which has new threads.
pub const FEW_ARENAS: usize = 4;

/// Each of glibc's arenas stays as large as it ever was, and by default there are eight for each core.
pub fn limit_arenas(count: usize) {
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets a number, which is read whenever a thread wants an arena.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, count as libc::c_int)
    };
}

/// Makes whole pages of the heap zeroes, which take no memory until they are next written.
pub fn clear_pages(bytes: &mut [u8]) {
    assert!(bytes.len().is_multiple_of(tessellate_types::PAGE_SIZE as usize));
    // SAFETY: it changes only these bytes, which are ours to write, and refuses them unless they are aligned.
    let result =
        unsafe { libc::madvise(bytes.as_mut_ptr().cast(), bytes.len(), libc::MADV_DONTNEED) };
    assert_eq!(result, 0, "cannot give memory back: {}", std::io::Error::last_os_error());
}

/// Starts to bring its first bytes into this core's cache.
#[inline]
pub fn prefetch<T>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: it is only a hint, and every CPU has it.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast()) }
}
