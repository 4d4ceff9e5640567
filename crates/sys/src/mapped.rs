//! Anonymous memory outside the window, which takes real memory only where it is written.

use std::io;
use std::ptr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::checked;

static COUNT: AtomicU64 = AtomicU64::new(0);

/// How many this process has.
pub fn count() -> u64 {
    COUNT.load(Relaxed)
}

/// It is handed out only as addresses, since translated code reads and writes it at any time.
pub struct Mapped {
    start: u64,
    len: u64,
}

impl Mapped {
    pub fn new(len: u64, prot: i32) -> io::Result<Mapped> {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: without `MAP_FIXED` it replaces nothing.
        let start = unsafe { libc::mmap(ptr::null_mut(), len as usize, prot, flags, -1, 0) };
        let mapped = Mapped { start: checked(start as i64)? as u64, len };
        COUNT.fetch_add(1, Relaxed);
        for advice in [libc::MADV_DONTDUMP, libc::MADV_NOHUGEPAGE] {
            // SAFETY: neither changes any contents. A kernel without huge pages refuses the second.
            unsafe { libc::madvise(start, len as usize, advice) };
        }
        Ok(mapped)
    }

    pub fn prefer_huge_pages(&self) {
        // SAFETY: it changes no contents. A kernel without huge pages refuses.
        unsafe { libc::madvise(self.start as _, self.len as usize, libc::MADV_HUGEPAGE) };
    }

    /// The address of `len` bytes that start `offset` bytes in.
    pub fn at(&self, offset: u64, len: u64) -> *mut u8 {
        assert!(offset + len <= self.len, "{offset:#x}+{len:#x} is beyond the mapping");
        (self.start + offset) as *mut u8
    }

    /// Gives back whole pages, which then read as zeroes.
    pub fn discard(&self, offset: u64, len: u64) {
        // SAFETY: the range is ours, and no reference into it outlives the call that made it.
        checked(unsafe {
            libc::madvise(self.at(offset, len).cast(), len as usize, libc::MADV_DONTNEED)
        })
        .expect("whole pages of anonymous memory can be discarded");
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        COUNT.fetch_sub(1, Relaxed);
        // SAFETY: we mapped it, and whoever uses its addresses keeps it alive.
        unsafe { libc::munmap(self.start as _, self.len as usize) };
    }
}
