//! `fcntl`, `ioctl` and locks.

use libc::*;
use tessellate_types::Addr;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::ask::answer;
use crate::Errno;
use crate::calls::{Fd, FileCall, FileReply, RangeLock};
use crate::context::{Context, SysResult};
use crate::memory::around_lock;

pub fn fcntl(cx: &mut Context, fd: Fd, command: i32, argument: u64) -> SysResult {
    let number = argument as u32;
    match command {
        F_DUPFD | F_DUPFD_CLOEXEC => {
            let close_on_exec = command == F_DUPFD_CLOEXEC;
            cx.forward(FileCall::Duplicate { fd, lowest: number, close_on_exec })
        }
        F_SETFL if number as i32 & O_ASYNC != 0 => cx.refuse("O_ASYNC", Errno::EINVAL),
        F_GETFD | F_SETFD | F_GETFL | F_SETFL | F_GETPIPE_SZ | F_SETPIPE_SZ | F_GET_SEALS
        | F_ADD_SEALS => cx.forward(FileCall::Control { fd, command, argument: number }),
        // These locks belong to a process, and to the kernel the child is still its parent.
        F_GETLK | F_SETLK | F_SETLKW if cx.thread.is_in_child() => {
            cx.refuse("a record lock in a child that has not called execve", Errno(ENOLCK))
        }
        F_GETLK | F_SETLK | F_SETLKW | F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW => {
            lock_range(cx, fd, command, Addr(argument))
        }
        _ => cx.refuse(&format!("command {command}"), Errno::EINVAL),
    }
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Flock {
    kind: i16,
    whence: i16,
    _gap: u32,
    start: i64,
    len: i64,
    pid: i32,
    _tail: u32,
}

fn lock_range(cx: &mut Context, fd: Fd, command: i32, at: Addr) -> SysResult {
    let asked @ Flock { kind, whence, start, len, pid, .. } = cx.machine.read_value(at)?;
    let lock = RangeLock { kind, whence, start, len, pid };
    let call = FileCall::LockRange { fd, command, lock };
    if !matches!(command, F_GETLK | F_OFD_GETLK) {
        return around_lock(cx, fd, kind != F_UNLCK as i16, |cx| cx.ask_blocking(call).map(|_| 0));
    }
    let reply = cx.ask_blocking(call)?;
    let RangeLock { kind, whence, start, len, pid } = answer!(reply, FileReply::Lock(lock) => lock);
    cx.machine.write_value(at, &Flock { kind, whence, start, len, pid, ..asked })?;
    Ok(0)
}

pub fn flock(cx: &mut Context, fd: Fd, operation: i32) -> SysResult {
    let call = FileCall::LockFile { fd, operation };
    around_lock(cx, fd, operation & LOCK_UN == 0, |cx| cx.forward_blocking(call))
}

pub fn ioctl(cx: &mut Context, fd: Fd, request: u32, at: Addr) -> SysResult {
    /// The sizes of the kernel's `termios` and `termios2`, which are not the C library's.
    const TERMIOS: usize = 36;
    const TERMIOS2: usize = 44;
    let (taken, given) = match u64::from(request) {
        FIOCLEX => return fcntl(cx, fd, F_SETFD, FD_CLOEXEC as u64),
        FIONCLEX => return fcntl(cx, fd, F_SETFD, 0),
        // Only ever tried before an ordinary copy.
        FICLONE => return Err(Errno::EOPNOTSUPP.into()),
        FIOASYNC if cx.machine.read_value::<i32>(at)? != 0 => {
            return cx.refuse("O_ASYNC", Errno::ENOTTY);
        }
        TCGETS => (0, TERMIOS),
        TCSETS | TCSETSW | TCSETSF => (TERMIOS, 0),
        TCGETS2 => (0, TERMIOS2),
        TCSETS2 | TCSETSW2 | TCSETSF2 => (TERMIOS2, 0),
        TIOCGWINSZ => (0, size_of::<winsize>()),
        TIOCSWINSZ => (size_of::<winsize>(), 0),
        SIOCGIFCONF => return super::socket::list_interfaces(cx, fd, at),
        SIOCGIFNAME | SIOCGIFFLAGS | SIOCGIFADDR | SIOCGIFDSTADDR | SIOCGIFBRDADDR
        | SIOCGIFNETMASK | SIOCGIFMETRIC | SIOCGIFMTU | SIOCGIFHWADDR | SIOCGIFINDEX
        | SIOCGIFTXQLEN | SIOCGIFMAP => (size_of::<ifreq>(), size_of::<ifreq>()),
        TIOCGPGRP | FIONREAD | TIOCOUTQ => (0, size_of::<i32>()),
        TIOCSPGRP | FIONBIO => (size_of::<i32>(), 0),
        _ => return cx.refuse(&format!("request {request:#x}"), Errno::ENOTTY),
    };
    let argument = cx.machine.read_bytes(at, taken)?.into();
    let reply = cx.ask_blocking(FileCall::Device { fd, request, argument })?;
    cx.machine.write(at, &answer!(reply, FileReply::Bytes(bytes) => bytes)[..given])?;
    Ok(0)
}
