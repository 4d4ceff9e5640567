//! A real shared mapping of a file, whose words other processes may use at the same time.

use std::arch::global_asm;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;
use std::{io, ptr};

use tessellate_types::PAGE_SIZE;

use crate::{checked, read_clock};

global_asm!(
    ".globl tessellate_view_load, tessellate_view_exchange, tessellate_view_fault",
    "tessellate_view_load:",
    "    mov rax, [rdi]",
    "    xor edx, edx",
    "    ret",
    "tessellate_view_exchange:",
    "    mov rax, rsi",
    "    lock cmpxchg [rdi], rdx",
    "    xor edx, edx",
    "    ret",
    "tessellate_view_fault:",
    "    mov edx, 1",
    "    ret",
);

#[repr(C)]
struct Found {
    value: u64,
    has_faulted: u64,
}

unsafe extern "C" {
    fn tessellate_view_load(word: *mut u8) -> Found;
    fn tessellate_view_exchange(word: *mut u8, expected: u64, new: u64) -> Found;
    fn tessellate_view_fault();
}

/// For a handler of `SIGBUS`. Returns whether it came from a view, whose call will now fail.
pub(crate) fn recover(context: &mut libc::mcontext_t) -> bool {
    let routines =
        tessellate_view_load as *const () as i64..tessellate_view_fault as *const () as i64;
    let rip = &mut context.gregs[libc::REG_RIP as usize];
    routines.contains(rip).then(|| *rip = routines.end).is_some()
}

impl Found {
    fn value(self) -> io::Result<u64> {
        match self.has_faulted {
            0 => Ok(self.value),
            _ => Err(io::Error::from_raw_os_error(libc::EFAULT)),
        }
    }
}

/// To use a page that the file has lost, or has no room for, raises `SIGBUS`. In a process that has
/// opened its [inbox](crate::inbox), the call gives `EFAULT` instead.
pub struct FileView {
    start: u64,
    bytes: Range<u64>,
}

impl FileView {
    /// The file must be open to read and to write.
    pub fn new(file: BorrowedFd, mut bytes: Range<u64>) -> io::Result<FileView> {
        bytes.start -= bytes.start % PAGE_SIZE;
        let (prot, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        let (offset, len) = (bytes.start as i64, (bytes.end - bytes.start) as usize);
        // SAFETY: without `MAP_FIXED` it replaces nothing.
        let start = unsafe { libc::mmap(ptr::null_mut(), len, prot, libc::MAP_SHARED, fd, offset) };
        let view = FileView { start: checked(start as i64)? as u64, bytes };
        // SAFETY: it changes no contents, and no child of ours uses the view.
        checked(unsafe { libc::madvise(start, len, libc::MADV_DONTFORK) })?;
        Ok(view)
    }

    pub fn covers(&self, offset: u64) -> bool {
        self.bytes.contains(&offset)
    }

    /// The aligned word that has this byte.
    pub fn load(&self, offset: u64) -> io::Result<u64> {
        // SAFETY: it is aligned, and stays mapped while we are borrowed.
        unsafe { tessellate_view_load(self.at(offset & !7)) }.value()
    }

    /// Changes bytes of one aligned word in one step, and returns what they held.
    pub fn update(
        &self,
        offset: u64,
        len: usize,
        change: impl Fn(u64) -> Option<u64>,
    ) -> io::Result<u64> {
        let (mask, shift) = (u64::MAX >> (64 - 8 * len), offset % 8 * 8);
        let mut word = self.load(offset)?;
        while let Some(new) = change(word >> shift & mask) {
            let new = word & !(mask << shift) | (new & mask) << shift;
            // SAFETY: as in `load`, and nothing of ours refers to the word.
            let found = unsafe { tessellate_view_exchange(self.at(offset & !7), word, new) };
            if std::mem::replace(&mut word, found.value()?) == word {
                break;
            }
        }
        Ok(word >> shift & mask)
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

    /// One `write` of all from `offset` on.
    pub fn write_rest(&self, offset: u64, to: BorrowedFd) -> io::Result<usize> {
        let (start, len) = (self.at(offset).cast(), (self.bytes.end - offset) as usize);
        // SAFETY: the kernel only reads the view, which is mapped.
        checked(unsafe { libc::write(to.as_raw_fd(), start, len) } as i64).map(|it| it as usize)
    }

    /// A pipe that holds the file's own pages. It has what is written to them until it is read, even
    /// if they have been cut off the file meanwhile.
    pub fn pin(self) -> io::Result<io::PipeReader> {
        let (reader, writer) = io::pipe()?;
        let iov_len = (self.bytes.end - self.bytes.start) as usize;
        let pages = libc::iovec { iov_base: self.start as _, iov_len };
        // SAFETY: the kernel only reads the view, which is mapped.
        let count =
            unsafe { libc::vmsplice(writer.as_raw_fd(), &pages, 1, libc::SPLICE_F_NONBLOCK) };
        match checked(count as i64)? as usize == iov_len {
            true => Ok(reader),
            false => Err(io::ErrorKind::OutOfMemory.into()),
        }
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
        (self.start + (offset - self.bytes.start)) as *mut u8
    }
}

impl Drop for FileView {
    fn drop(&mut self) {
        // SAFETY: we mapped it, and no word outlives its borrow.
        unsafe { libc::munmap(self.start as _, (self.bytes.end - self.bytes.start) as usize) };
    }
}
