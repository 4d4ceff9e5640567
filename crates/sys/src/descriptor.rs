//! The few calls on descriptors for which `rustix` has no safe form.

use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::{fs, io};

use libc::*;

use crate::checked;

/// Fails if a write to the file has, and this description has yet to hear of it. It waits for nothing.
pub fn take_write_error(file: BorrowedFd) -> io::Result<()> {
    let (far_off, flags) = (i64::MAX / 2, libc::SYNC_FILE_RANGE_WAIT_BEFORE);
    // SAFETY: it takes no pointers.
    checked(unsafe { libc::sync_file_range(file.as_raw_fd(), far_off, 1, flags) }).map(drop)
}

/// The same, once the file's dirty pages have been handed to its disk or server, which need not make them last.
pub fn write_out(file: BorrowedFd) -> io::Result<()> {
    let flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes no pointers.
    checked(unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) }).map(drop)
}

/// A descriptor that cannot be opened again through `/proc`.
pub(crate) fn blank() -> io::Result<OwnedFd> {
    // SAFETY: the descriptor is new, so it is ours alone.
    unsafe { Ok(OwnedFd::from_raw_fd(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))?)) }
}

/// Does `work` on a thread with a table of descriptors of its own, so that what it closes releases
/// none of this process's `fcntl` locks. It must use only descriptors that it opens, and return none.
pub fn with_own_table<T: Send>(work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, || {
            // SAFETY: it closes only this thread's copies, of which `work` uses none.
            checked(unsafe { syscall(SYS_close_range, 3, c_uint::MAX, CLOSE_RANGE_UNSHARE) })?;
            work()
        })?;
        thread.join().expect("a panic ends the process")
    })
}

/// Duplicates of the descriptors that this process was started with, by their numbers.
///
/// They are known by not being close-on-exec. Those above the standard three are replaced by
/// blanks, so that a pipe closes with its duplicate.
pub fn take_inherited() -> io::Result<Vec<(RawFd, OwnedFd)>> {
    let inherited = duplicate_inherited()?;
    let blank = blank()?;
    for &(number, _) in inherited.iter().filter(|(number, _)| *number > STDERR_FILENO) {
        // SAFETY: the number stays open, so it cannot come to mean some other file to code that
        // still holds it.
        unsafe {
            if let Err(error) = checked(dup3(blank.as_raw_fd(), number, O_CLOEXEC)) {
                if error.raw_os_error() != Some(EBADF) {
                    return Err(error);
                }
                // It is above our limit on descriptors, so no other file can get this number.
                libc::close(number);
            }
        }
    }
    Ok(inherited)
}

/// The same descriptors, which stay where they are too.
pub fn duplicate_inherited() -> io::Result<Vec<(RawFd, OwnedFd)>> {
    let names = fs::read_dir("/proc/thread-self/fd")?.collect::<Result<Vec<_>, _>>()?;
    let numbers = names.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    // SAFETY: asking for a descriptor's flags changes nothing, whoever owns it.
    let inherited: Vec<RawFd> = numbers.filter(|&fd| unsafe { fcntl(fd, F_GETFD) } == 0).collect();
    let duplicate = |number| {
        // SAFETY: the duplicate is new, so it is ours alone.
        Ok((number, unsafe { OwnedFd::from_raw_fd(checked(fcntl(number, F_DUPFD_CLOEXEC, 3))?) }))
    };
    inherited.into_iter().map(duplicate).collect()
}

/// As a close, but the number stays taken, by `/dev/null`, for whoever still has it.
pub fn close_in_place(file: BorrowedFd) -> io::Result<()> {
    let nowhere = fs::File::options().write(true).open("/dev/null")?;
    let flags = if file.as_raw_fd() > STDERR_FILENO { O_CLOEXEC } else { 0 };
    // SAFETY: the number is open throughout.
    checked(unsafe { dup3(nowhere.as_raw_fd(), file.as_raw_fd(), flags) }).map(drop)
}

/// Network file systems may report a failed write only now.
pub fn close(fd: OwnedFd) -> io::Result<()> {
    // SAFETY: we owned the descriptor, and it is not used again.
    checked(unsafe { libc::close(fd.into_raw_fd()) }).map(drop)
}

/// An `fcntl` on a `struct flock`.
pub fn lock_range(fd: BorrowedFd, command: i32, lock: &mut flock) -> io::Result<()> {
    let known = [F_GETLK, F_SETLK, F_SETLKW, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW];
    assert!(known.contains(&command), "fcntl {command} takes no lock");
    // SAFETY: these commands read and write one `flock`.
    checked(unsafe { fcntl(fd.as_raw_fd(), command, lock) }).map(drop)
}

/// More than the argument of any request that [`plain_ioctl`] allows.
pub const IOCTL_ROOM: usize = 64;

/// A terminal's `ioctl`, or another whose argument points at a few bytes that hold no pointer.
#[rustfmt::skip]
pub fn plain_ioctl(fd: BorrowedFd, request: u32, bytes: &mut [u8; IOCTL_ROOM]) -> io::Result<()> {
    let is_plain = matches!(
        request as Ioctl,
        TCGETS | TCSETS | TCSETSW | TCSETSF | TCGETS2 | TCSETS2 | TCSETSW2 | TCSETSF2
            | TIOCGWINSZ | TIOCSWINSZ | TIOCGPGRP | TIOCSPGRP | TIOCOUTQ | FIONREAD | FIONBIO
    );
    let describes_interface = matches!(
        c_ulong::from(request),
        SIOCGIFNAME | SIOCGIFFLAGS | SIOCGIFADDR | SIOCGIFDSTADDR | SIOCGIFBRDADDR | SIOCGIFNETMASK
            | SIOCGIFMETRIC | SIOCGIFMTU | SIOCGIFHWADDR | SIOCGIFINDEX | SIOCGIFTXQLEN | SIOCGIFMAP
    );
    if !is_plain && !describes_interface {
        return Err(io::Error::from_raw_os_error(ENOTTY));
    }
    // SAFETY: these requests touch no memory but their argument, which fits.
    checked(unsafe { ioctl(fd.as_raw_fd(), request as Ioctl, bytes.as_mut_ptr()) }).map(drop)
}

/// It opens nothing, so it releases none of this process's `fcntl` locks.
pub fn truncate_by_path(path: &str, len: u64) -> rustix::io::Result<()> {
    let path = std::ffi::CString::new(path).map_err(|_| rustix::io::Errno::INVAL)?;
    // SAFETY: the path is a C string that outlives the call.
    let outcome = checked(unsafe { truncate(path.as_ptr(), len as off_t) });
    outcome.map(drop).map_err(|it| rustix::io::Errno::from_io_error(&it).expect("the kernel's"))
}

/// Rust's start-up opens `/dev/null` on a standard descriptor that is closed, so that output would
/// vanish with no error. This comes first, and opens it the wrong way round: using it gives `EBADF`.
#[unsafe(link_section = ".init_array")]
#[used]
static KEEP_CLOSED_ONES_USELESS: extern "C" fn() = {
    extern "C" fn fill() {
        for (number, mode) in [(0, libc::O_WRONLY), (1, libc::O_RDONLY), (2, libc::O_RDONLY)] {
            // SAFETY: the path is a C string. There is one thread, so `open` takes that very number.
            unsafe {
                if libc::fcntl(number, libc::F_GETFD) == -1 {
                    libc::open(c"/dev/null".as_ptr(), mode);
                }
            }
        }
    }
    fill
};
