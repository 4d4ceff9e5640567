//! Copies of this process that do one small thing, and hold none of its files.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use crate::checked;
use crate::signals::replace_mask;

/// Returns its pid and our end of a socket to it. It has every signal blocked, and nothing open but
/// that. `life` may take no lock but the C allocator's, which `fork` leaves usable.
pub fn fork_helper(
    life: impl FnOnce(UnixStream) -> io::Result<()>,
) -> io::Result<(i32, UnixStream)> {
    let (mut ours, mut theirs) = UnixStream::pair()?;
    // Or our handlers would run in it.
    let mask = replace_mask(u64::MAX);
    // SAFETY: see above.
    let forked = checked(unsafe { libc::fork() });
    if let Ok(0) = forked {
        let closed = close_all_but(&[theirs.as_fd()]);
        let _ = closed.and_then(|()| theirs.write_all(&[0])).and_then(|()| life(theirs));
        // SAFETY: `_exit` runs none of the parent's clean-up.
        unsafe { libc::_exit(127) }
    }
    replace_mask(mask);
    drop(theirs);
    let pid = forked?;
    // Until it speaks, it keeps all of our descriptors open.
    ours.read_exact(&mut [0]).inspect_err(|_| super::reap(pid))?;
    Ok((pid, ours))
}

/// Has a helper answer, since a thread that was stuck on a disk would keep our process from ending.
/// `question` may take no lock but the C allocator's.
pub fn ask_at_a_distance(question: impl FnOnce() -> bool) -> io::Result<bool> {
    let (pid, mut socket) = fork_helper(|mut socket| socket.write_all(&[question().into()]))?;
    let mut answer = [0];
    let answered = socket.read_exact(&mut answer);
    super::reap(pid);
    answered.map(|()| answer != [0])
}

/// Only for a forked copy, where no other descriptor has an owner that will use it again.
pub fn close_all_but(kept: &[BorrowedFd]) -> io::Result<()> {
    let mut kept = Vec::from_iter(kept.iter().map(|it| it.as_raw_fd() as u32));
    kept.sort_unstable();
    let mut first = 0;
    for end in kept.into_iter().chain([u32::MAX]) {
        if first < end {
            // SAFETY: see above.
            checked(unsafe { libc::syscall(libc::SYS_close_range, first, end - 1, 0) })?;
        }
        first = end.saturating_add(1);
    }
    Ok(())
}

/// Says which can be read.
pub fn await_input<const N: usize>(files: [BorrowedFd; N]) -> io::Result<[bool; N]> {
    let events = libc::POLLIN;
    let mut watched = files.map(|file| libc::pollfd { fd: file.as_raw_fd(), events, revents: 0 });
    // SAFETY: the array is as long as we say.
    checked(unsafe { libc::poll(watched.as_mut_ptr(), N as _, -1) })?;
    Ok(watched.map(|it| it.revents != 0))
}
