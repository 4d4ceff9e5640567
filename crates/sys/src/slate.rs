//! Memory that two processes write in turn.

use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::{io, ptr, slice};

use crate::checked;

/// The first bytes of a message share its cache line, so a short one is seen in one miss.
#[repr(C)]
struct Header {
    len: AtomicUsize,
    /// The side that may touch the text.
    turn: AtomicU32,
    is_asleep: [AtomicU32; 2],
}

/// One side's view. Each side trusts the other to keep its hands off out of turn.
pub struct Slate {
    start: *mut Header,
    room: usize,
    side: u32,
}

// SAFETY: the mapping belongs to the process, and not to the thread that made it.
unsafe impl Send for Slate {}

impl Slate {
    /// Returns the side that writes second, and the file that [`Slate::open`] makes the other from.
    /// Only what is written takes memory.
    pub fn new(room: usize) -> io::Result<(Slate, OwnedFd)> {
        // SAFETY: the name is a C string.
        let fd = checked(unsafe { libc::memfd_create(c"slate".as_ptr(), libc::MFD_CLOEXEC) })?;
        // SAFETY: the descriptor is new, so nothing else owns it.
        let file = unsafe { File::from_raw_fd(fd) };
        file.set_len((size_of::<Header>() + room) as u64)?;
        Ok((Slate::map(&file, 1)?, file.into()))
    }

    pub fn open(file: OwnedFd) -> io::Result<Slate> {
        Slate::map(&file.into(), 0)
    }

    fn map(file: &File, side: u32) -> io::Result<Slate> {
        let len = file.metadata()?.len() as usize;
        let room = len.checked_sub(size_of::<Header>()).ok_or(io::ErrorKind::InvalidData)?;
        let (prot, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: without `MAP_FIXED` it replaces nothing.
        let start = unsafe { libc::mmap(ptr::null_mut(), len, prot, libc::MAP_SHARED, fd, 0) };
        checked(start as i64)?;
        Ok(Slate { start: start.cast(), room, side })
    }

    pub fn is_our_turn(&self) -> bool {
        self.header().turn.load(SeqCst) == self.side
    }

    /// What the other side last wrote. It must be our turn.
    pub fn read(&mut self) -> &[u8] {
        let len = self.header().len.load(SeqCst);
        &self.text()[..len]
    }

    /// Ends our turn. `fill` says how much it wrote. Returns whether the other side must be woken.
    /// If `fill` fails so does this, and the turn stays ours.
    pub fn write(&mut self, fill: impl FnOnce(&mut [u8]) -> Option<usize>) -> Option<bool> {
        let len = fill(self.text())?;
        let (header, other) = (self.header(), self.side ^ 1);
        header.len.store(len, SeqCst);
        header.turn.store(other, SeqCst);
        Some(header.is_asleep[other as usize].swap(0, SeqCst) != 0)
    }

    /// Runs `sleep` unless it is our turn. If that comes meanwhile, the writer is told to wake us.
    pub fn sleep_unless_our_turn<T>(&self, sleep: impl FnOnce() -> T) -> Option<T> {
        let is_asleep = &self.header().is_asleep[self.side as usize];
        is_asleep.store(1, SeqCst);
        let result = (!self.is_our_turn()).then(sleep);
        is_asleep.store(0, SeqCst);
        result
    }

    fn header(&self) -> &Header {
        // SAFETY: the mapping starts with one, which is all atomics and valid as any bits.
        unsafe { &*self.start }
    }

    fn text(&mut self) -> &mut [u8] {
        assert!(self.is_our_turn());
        // SAFETY: the mapping is that long. The other side leaves it alone until `write` ends our
        // turn, which the borrow puts off.
        unsafe { slice::from_raw_parts_mut(self.start.add(1).cast(), self.room) }
    }
}

impl Drop for Slate {
    fn drop(&mut self) {
        // SAFETY: we mapped it, and no borrow of it is left.
        unsafe { libc::munmap(self.start.cast(), size_of::<Header>() + self.room) };
    }
}
