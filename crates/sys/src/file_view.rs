//! A real shared mapping of a file, whose words other processes may use at the same time.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use std::{io, ptr};

use crate::{checked, read_clock};

/// To use a word beyond the file's last page raises `SIGBUS`, so check its length first.
pub struct FileView {
    start: u64,
    len: u64,
}

impl FileView {
    /// Of the first `len` bytes. The file must be open to read and to write.
    pub fn new(file: BorrowedFd, len: u64) -> io::Result<FileView> {
        let (prot, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: without `MAP_FIXED` it replaces nothing.
        let start = unsafe { libc::mmap(ptr::null_mut(), len as _, prot, libc::MAP_SHARED, fd, 0) };
        let view = FileView { start: checked(start as i64)? as u64, len };
        // SAFETY: it changes no contents, and no child of ours uses the view.
        checked(unsafe { libc::madvise(start, len as usize, libc::MADV_DONTFORK) })?;
        Ok(view)
    }

    pub fn covers(&self, offset: u64) -> bool {
        offset < self.len
    }

    /// The aligned word that has this byte.
    pub fn word(&self, offset: u64) -> &AtomicU64 {
        // SAFETY: it is aligned, stays mapped while we are borrowed, and is only used atomically.
        unsafe { AtomicU64::from_ptr(self.at(offset & !7).cast()) }
    }

    /// Has the kernel add zero to this word, so that a full disk is an error and not a signal.
    pub fn prepare_store(&self, offset: u64) -> io::Result<()> {
        // A word that passes this test costs one of its waiters an early wake, which is allowed.
        let add = libc::FUTEX_OP(libc::FUTEX_OP_ADD, 0, libc::FUTEX_OP_CMP_EQ, -2039);
        let (unused, word) = (0_u32, self.at(offset & !3));
        // SAFETY: both words are valid, and neither gets a new value.
        checked(unsafe {
            libc::syscall(libc::SYS_futex, &unused, libc::FUTEX_WAKE_OP, 0, 0, word, add)
        })
        .map(drop)
    }

    /// As `FUTEX_WAIT_BITSET`.
    pub fn wait(
        &self,
        offset: u64,
        expected: u32,
        bitset: u32,
        timeout: Option<Duration>,
    ) -> io::Result<()> {
        let now = read_clock(libc::CLOCK_MONOTONIC)?;
        let end = timeout.map(|it| now + it.min(Duration::from_secs(1 << 40)));
        let end = end.map(|it| libc::timespec {
            tv_sec: it.as_secs() as i64,
            tv_nsec: it.subsec_nanos().into(),
        });
        self.futex(offset, libc::FUTEX_WAIT_BITSET, expected, end.as_ref(), bitset).map(drop)
    }

    /// As `FUTEX_WAKE_BITSET`.
    pub fn wake(&self, offset: u64, count: u32, bitset: u32) -> io::Result<u32> {
        self.futex(offset, libc::FUTEX_WAKE_BITSET, count.min(i32::MAX as u32), None, bitset)
    }

    fn futex(
        &self,
        offset: u64,
        operation: i32,
        value: u32,
        end: Option<&libc::timespec>,
        bitset: u32,
    ) -> io::Result<u32> {
        let (word, end) = (self.at(offset), end.map_or(ptr::null(), ptr::from_ref));
        // SAFETY: the kernel only reads through either pointer.
        checked(unsafe { libc::syscall(libc::SYS_futex, word, operation, value, end, 0, bitset) })
            .map(|count| count as u32)
    }

    fn at(&self, offset: u64) -> *mut u8 {
        assert!(self.covers(offset), "{offset:#x} is beyond the view");
        (self.start + offset) as *mut u8
    }
}

impl Drop for FileView {
    fn drop(&mut self) {
        // SAFETY: we mapped it, and no word outlives its borrow.
        unsafe { libc::munmap(self.start as _, self.len as usize) };
    }
}
