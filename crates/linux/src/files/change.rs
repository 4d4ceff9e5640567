//! Calls that change a name, or a file's size, owner, mode or times.

use libc::{AT_EMPTY_PATH, AT_REMOVEDIR, AT_SYMLINK_FOLLOW};
use tessellate_types::Addr;

use super::data::{raise_if_too_large, unsigned};
use super::paths::{FOLLOW, NO_FOLLOW, allow_only};
use crate::Errno;
use crate::calls::{Change, Fd, FileCall, Subject, Timestamp};
use crate::context::{Context, SysResult};

fn make(cx: &mut Context, change: Change) -> SysResult {
    cx.forward(FileCall::Change(change)).inspect_err(|stop| raise_if_too_large(cx, stop))
}

pub fn mkdir(cx: &mut Context, path: Addr, mode: u32) -> SysResult {
    mkdirat(cx, Fd::CWD, path, mode)
}

pub fn mkdirat(cx: &mut Context, from: Fd, path: Addr, mode: u32) -> SysResult {
    let path = cx.path(from, path)?;
    make(cx, Change::MakeDirectory { path, mode })
}

pub fn mknod(cx: &mut Context, path: Addr, mode: u32, device: u32) -> SysResult {
    mknodat(cx, Fd::CWD, path, mode, device)
}

pub fn mknodat(cx: &mut Context, from: Fd, path: Addr, mode: u32, device: u32) -> SysResult {
    let path = cx.path(from, path)?;
    make(cx, Change::MakeNode { path, mode, device: device.into() })
}

pub fn symlink(cx: &mut Context, target: Addr, path: Addr) -> SysResult {
    symlinkat(cx, target, Fd::CWD, path)
}

pub fn symlinkat(cx: &mut Context, target: Addr, from: Fd, path: Addr) -> SysResult {
    let target = cx.machine.read_path(target)?.into();
    let path = cx.path(from, path)?;
    make(cx, Change::Symlink { path, target })
}

pub fn link(cx: &mut Context, old: Addr, new: Addr) -> SysResult {
    linkat(cx, Fd::CWD, old, Fd::CWD, new, 0)
}

pub fn linkat(
    cx: &mut Context,
    old_from: Fd,
    old: Addr,
    new_from: Fd,
    new: Addr,
    flags: i32,
) -> SysResult {
    allow_only(flags, AT_SYMLINK_FOLLOW | AT_EMPTY_PATH)?;
    let follow = if flags & AT_SYMLINK_FOLLOW == 0 { NO_FOLLOW } else { FOLLOW };
    let existing = cx.subject(old_from, old, follow | (flags & AT_EMPTY_PATH))?;
    let path = cx.path(new_from, new)?;
    make(cx, Change::Link { existing, path })
}

pub fn rename(cx: &mut Context, old: Addr, new: Addr) -> SysResult {
    renameat(cx, Fd::CWD, old, Fd::CWD, new)
}

pub fn renameat(cx: &mut Context, old_from: Fd, old: Addr, new_from: Fd, new: Addr) -> SysResult {
    renameat2(cx, old_from, old, new_from, new, 0)
}

pub fn renameat2(
    cx: &mut Context,
    old_from: Fd,
    old: Addr,
    new_from: Fd,
    new: Addr,
    flags: u32,
) -> SysResult {
    let (from, to) = (cx.path(old_from, old)?, cx.path(new_from, new)?);
    make(cx, Change::Rename { from, to, flags })
}

pub fn unlink(cx: &mut Context, path: Addr) -> SysResult {
    unlinkat(cx, Fd::CWD, path, 0)
}

pub fn rmdir(cx: &mut Context, path: Addr) -> SysResult {
    unlinkat(cx, Fd::CWD, path, AT_REMOVEDIR)
}

pub fn unlinkat(cx: &mut Context, from: Fd, path: Addr, flags: i32) -> SysResult {
    allow_only(flags, AT_REMOVEDIR)?;
    let path = cx.path(from, path)?;
    make(cx, Change::Remove { path, directory: flags != 0 })
}

pub fn chmod(cx: &mut Context, path: Addr, mode: u32) -> SysResult {
    fchmodat(cx, Fd::CWD, path, mode)
}

pub fn fchmod(cx: &mut Context, fd: Fd, mode: u32) -> SysResult {
    make(cx, Change::Mode { subject: Subject::Open(fd), mode })
}

pub fn fchmodat(cx: &mut Context, from: Fd, path: Addr, mode: u32) -> SysResult {
    let subject = cx.subject(from, path, FOLLOW)?;
    make(cx, Change::Mode { subject, mode })
}

pub fn chown(cx: &mut Context, path: Addr, user: u32, group: u32) -> SysResult {
    fchownat(cx, Fd::CWD, path, user, group, FOLLOW)
}

pub fn lchown(cx: &mut Context, path: Addr, user: u32, group: u32) -> SysResult {
    fchownat(cx, Fd::CWD, path, user, group, NO_FOLLOW)
}

pub fn fchown(cx: &mut Context, fd: Fd, user: u32, group: u32) -> SysResult {
    make(cx, owner(Subject::Open(fd), user, group))
}

pub fn fchownat(
    cx: &mut Context,
    from: Fd,
    path: Addr,
    user: u32,
    group: u32,
    flags: i32,
) -> SysResult {
    let subject = cx.subject(from, path, flags)?;
    make(cx, owner(subject, user, group))
}

fn owner(subject: Subject, user: u32, group: u32) -> Change {
    let [user, group] = [user, group].map(|id| (id != u32::MAX).then_some(id));
    Change::Owner { subject, user, group }
}

/// The times of last access and last change, each as seconds and nanoseconds.
type Times = [[i64; 2]; 2];

pub fn utime(cx: &mut Context, path: Addr, times: Option<Addr>) -> SysResult {
    let seconds = cx.machine.read_optional::<[i64; 2]>(times)?;
    set_times(cx, Fd::CWD, path, seconds.map(|both| both.map(|time| [time, 0])), FOLLOW)
}

pub fn utimes(cx: &mut Context, path: Addr, times: Option<Addr>) -> SysResult {
    futimesat(cx, Fd::CWD, path, times)
}

pub fn futimesat(cx: &mut Context, from: Fd, path: Addr, times: Option<Addr>) -> SysResult {
    let mut times = cx.machine.read_optional::<Times>(times)?;
    for [_, fraction] in times.iter_mut().flatten() {
        if !(0..1_000_000).contains(fraction) {
            return Err(Errno::EINVAL.into());
        }
        *fraction *= 1000;
    }
    set_times(cx, from, path, times, FOLLOW)
}

pub fn utimensat(
    cx: &mut Context,
    from: Fd,
    path: Addr,
    times: Option<Addr>,
    flags: i32,
) -> SysResult {
    let times = cx.machine.read_optional(times)?;
    set_times(cx, from, path, times, flags)
}

fn set_times(
    cx: &mut Context,
    from: Fd,
    path: Addr,
    times: Option<Times>,
    flags: i32,
) -> SysResult {
    let is_named = !path.is_null() || from == Fd::CWD;
    let subject = if is_named { cx.subject(from, path, flags)? } else { Subject::Open(from) };
    let times = times.unwrap_or([[0, libc::UTIME_NOW]; 2]);
    let [accessed, modified] =
        times.map(|[seconds, nanoseconds]| Timestamp { seconds, nanoseconds });
    make(cx, Change::Times { subject, accessed, modified })
}

pub fn truncate(cx: &mut Context, path: Addr, len: i64) -> SysResult {
    let subject = cx.subject(Fd::CWD, path, FOLLOW)?;
    make(cx, Change::Truncate { subject, len: unsigned(len)? })
}

pub fn ftruncate(cx: &mut Context, fd: Fd, len: i64) -> SysResult {
    make(cx, Change::Truncate { subject: Subject::Open(fd), len: unsigned(len)? })
}

pub fn fallocate(cx: &mut Context, fd: Fd, mode: u32, offset: i64, len: i64) -> SysResult {
    make(cx, Change::Allocate { fd, mode, offset: unsigned(offset)?, len: unsigned(len)? })
}
