//! Making, duplicating and closing descriptors.

use libc::{O_CLOEXEC, O_CREAT, O_TRUNC, O_WRONLY};
use tessellate_types::Addr;

use super::ask::answer;
use super::paths::allow_only;
use crate::Errno;
use crate::calls::{Fd, FileCall, FileReply};
use crate::context::{Context, Stop, SysResult};

pub fn open(cx: &mut Context, path: Addr, flags: u32, mode: u32) -> SysResult {
    openat(cx, Fd::CWD, path, flags, mode)
}

pub fn creat(cx: &mut Context, path: Addr, mode: u32) -> SysResult {
    open(cx, path, (O_CREAT | O_WRONLY | O_TRUNC) as u32, mode)
}

pub fn openat(cx: &mut Context, from: Fd, path: Addr, flags: u32, mode: u32) -> SysResult {
    let path = cx.path(from, path)?;
    let opened = cx.forward_blocking(FileCall::Open { path, flags, mode });
    // The origin remembers who waits for a named pipe.
    cx.progress.is_cut_short = matches!(opened, Err(Stop::Interrupted(_)));
    opened
}

pub fn close(cx: &mut Context, fd: Fd) -> SysResult {
    cx.forward(FileCall::Close(fd))
}

pub fn close_range(cx: &mut Context, first: u32, last: u32, flags: u32) -> SysResult {
    allow_only(flags as i32, (libc::CLOSE_RANGE_CLOEXEC | libc::CLOSE_RANGE_UNSHARE) as i32)?;
    if first > last {
        return Err(Errno::EINVAL.into());
    }
    let unshare = flags & libc::CLOSE_RANGE_UNSHARE != 0;
    let only_on_exec = flags & libc::CLOSE_RANGE_CLOEXEC != 0;
    cx.forward(FileCall::CloseRange { first, last, only_on_exec, unshare })
}

pub fn dup(cx: &mut Context, fd: Fd) -> SysResult {
    cx.forward(FileCall::Duplicate { fd, lowest: 0, close_on_exec: false })
}

pub fn dup2(cx: &mut Context, fd: Fd, onto: Fd) -> SysResult {
    if fd != onto {
        return dup3(cx, fd, onto, 0);
    }
    cx.forward(FileCall::Control { fd, command: libc::F_GETFD, argument: 0 })?;
    Ok(onto.0 as u64)
}

pub fn dup3(cx: &mut Context, fd: Fd, onto: Fd, flags: i32) -> SysResult {
    allow_only(flags, O_CLOEXEC)?;
    if fd == onto {
        return Err(Errno::EINVAL.into());
    }
    cx.forward(FileCall::DuplicateOnto { fd, onto, close_on_exec: flags != 0 })
}

pub fn pipe(cx: &mut Context, to: Addr) -> SysResult {
    pipe2(cx, to, 0)
}

pub fn pipe2(cx: &mut Context, to: Addr, flags: u32) -> SysResult {
    make_pair(cx, FileCall::Pipe { flags }, to)
}

pub fn make_pair(cx: &mut Context, call: FileCall, to: Addr) -> SysResult {
    let ends = answer!(cx.ask(call)?, FileReply::Pair(first, second) => [first, second]);
    if let Err(errno) = cx.machine.write_value(to, &ends.map(|fd| fd.0)) {
        for end in ends {
            close(cx, end)?;
        }
        return Err(errno.into());
    }
    Ok(0)
}

pub fn eventfd(cx: &mut Context, initial: u32) -> SysResult {
    eventfd2(cx, initial, 0)
}

pub fn eventfd2(cx: &mut Context, initial: u32, flags: u32) -> SysResult {
    cx.forward(FileCall::EventCounter { initial, flags })
}

pub fn memfd_create(cx: &mut Context, name: Addr, flags: u32) -> SysResult {
    // Longer than the kernel allows, so that it is the one to object.
    let name = cx.machine.read_string(name, 256)?.into();
    cx.forward(FileCall::MemoryFile { name, flags })
}
