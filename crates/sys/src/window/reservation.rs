//! Address space that holds nothing of the worker's own.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use libc::c_void;
use tessellate_types::{Addr, Span};

use super::sparse::Sparse;
use crate::checked;

pub struct Reservation {
    span: Span,
    /// This process, if the kernel can drop many spans in one call (Linux 6.13).
    batch: Option<OwnedFd>,
    /// Set if only parts of it are mapped.
    pub sparse: Option<Sparse>,
}

impl Reservation {
    /// With no `start`, the kernel chooses.
    pub fn new(start: Option<Addr>, len: u64) -> io::Result<Reservation> {
        let placing = start.map_or(0, |_| libc::MAP_FIXED_NOREPLACE);
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | placing;
        let wanted = start.unwrap_or(Addr::NULL).0 as *mut c_void;
        // SAFETY: without `MAP_FIXED` it replaces nothing.
        let at = unsafe { libc::mmap(wanted, len as usize, libc::PROT_NONE, flags, -1, 0) };
        let span = Span::at(Addr(checked(at as i64)? as u64), len);
        let mut reservation = Reservation { span, batch: None, sparse: None };
        if start.is_some_and(|start| start != span.start) {
            return Err(io::ErrorKind::Unsupported.into());
        }

        reservation.advise(span, libc::MADV_DONTDUMP)?;
        // A forked child would read absent pages as zeroes.
        reservation.advise(span, libc::MADV_DONTFORK)?;
        // Merging equal pages may undo their write-protection. Only a kernel that never merges refuses.
        let _ = reservation.advise(span, libc::MADV_UNMERGEABLE);

        let first_page = [span.start.page().span()];
        reservation.batch = this_process().filter(|fd| reservation.drop_at_once(fd, &first_page));
        Ok(reservation)
    }

    /// With nothing mapped yet.
    pub fn sparse(span: Span) -> Reservation {
        Reservation { span, batch: None, sparse: Some(Sparse::default()) }
    }

    /// It stays mapped, as a part of a sparse one.
    pub fn merge(mut self) {
        self.batch = None;
        std::mem::forget(self);
    }

    /// The parts of `span` that it has mapped.
    pub fn pieces(&self, span: Span) -> impl Iterator<Item = Span> {
        let is_whole = self.sparse.is_none() && self.span.overlaps(span);
        let parts = self.sparse.iter().flat_map(move |it| it.within(span));
        is_whole.then(|| self.span.intersect(span)).into_iter().chain(parts)
    }

    pub fn span(&self) -> Span {
        self.span
    }

    pub fn has_batches(&self) -> bool {
        self.batch.is_some()
    }

    pub fn protect(&self, span: Span, prot: i32) -> io::Result<()> {
        let range = self.range(span);
        // SAFETY: the range is in the reservation, where no Rust object lives.
        checked(unsafe { libc::mprotect(range.iov_base, range.iov_len, prot) }).map(drop)
    }

    pub fn drop_pages(&self, spans: &[Span]) -> io::Result<()> {
        for spans in spans.chunks(libc::UIO_MAXIOV as usize) {
            let batch = self.batch.as_ref().filter(|_| spans.len() > 1);
            if !batch.is_some_and(|process| self.drop_at_once(process, spans)) {
                spans.iter().try_for_each(|&span| self.advise(span, libc::MADV_DONTNEED))?;
            }
        }
        Ok(())
    }

    /// Whether it did them all: the kernel stops after 2 GiB.
    fn drop_at_once(&self, process: &OwnedFd, spans: &[Span]) -> bool {
        let ranges: Vec<_> = spans.iter().map(|&span| self.range(span)).collect();
        let (fd, advice) = (process.as_raw_fd(), libc::MADV_DONTNEED);
        // SAFETY: the array is as long as we say, and its ranges are in the reservation.
        let done = unsafe {
            libc::syscall(libc::SYS_process_madvise, fd, ranges.as_ptr(), ranges.len(), advice, 0)
        };
        done as u64 == spans.iter().map(|span| span.len()).sum()
    }

    pub fn advise(&self, span: Span, advice: i32) -> io::Result<()> {
        let range = self.range(span);
        // SAFETY: the range is in the reservation, where no Rust object lives.
        checked(unsafe { libc::madvise(range.iov_base, range.iov_len, advice) }).map(drop)
    }

    fn range(&self, span: Span) -> libc::iovec {
        let is_ours = self.span.covers(span) && span.start <= span.end;
        assert!(
            is_ours && span == span.page_aligned(),
            "{span:?} is not whole pages of the window"
        );
        libc::iovec { iov_base: span.start.0 as *mut c_void, iov_len: span.len() as usize }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        for range in self.pieces(self.span).map(|piece| self.range(piece)) {
            // SAFETY: we mapped it, and no reference into it was ever made.
            unsafe { libc::munmap(range.iov_base, range.iov_len) };
        }
    }
}

fn this_process() -> Option<OwnedFd> {
    // SAFETY: the call takes only numbers.
    let fd = checked(unsafe { libc::syscall(libc::SYS_pidfd_open, libc::getpid(), 0) }).ok()?;
    // SAFETY: the descriptor is new, so nothing else owns it.
    Some(unsafe { OwnedFd::from_raw_fd(fd as i32) })
}

/// Call this on the command that starts a worker.
///
/// Under `ulimit -s unlimited`, which is common on clusters, the kernel leaves so much room for the
/// stack that it loads libraries in the middle of the window.
pub fn leave_room_for_window(worker: &mut Command) {
    const LARGEST_STACK: u64 = 1 << 30;
    let limit_stack = || {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the pointer is to a live structure.
        checked(unsafe { libc::getrlimit(libc::RLIMIT_STACK, &mut limit) })?;
        limit.rlim_cur = limit.rlim_cur.min(LARGEST_STACK);
        // SAFETY: as above.
        checked(unsafe { libc::setrlimit(libc::RLIMIT_STACK, &limit) }).map(drop)
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor locks.
    unsafe { worker.pre_exec(limit_stack) };
}
