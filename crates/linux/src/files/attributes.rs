//! Setting and removing extended attributes, which include access lists.

use tessellate_types::Addr;

use super::paths::{FOLLOW, NO_FOLLOW};
use crate::Errno;
use crate::calls::{Change, Fd, FileCall, Subject};
use crate::context::{Context, SysResult};

const LONGEST_VALUE: usize = 1 << 16;

pub fn setxattr(
    cx: &mut Context,
    path: Addr,
    name: Addr,
    value: Addr,
    len: usize,
    flags: u32,
) -> SysResult {
    let subject = cx.subject(Fd::CWD, path, FOLLOW)?;
    set(cx, subject, name, Some((value, len)), flags)
}

pub fn removexattr(cx: &mut Context, path: Addr, name: Addr) -> SysResult {
    let subject = cx.subject(Fd::CWD, path, FOLLOW)?;
    set(cx, subject, name, None, 0)
}

pub fn lsetxattr(
    cx: &mut Context,
    path: Addr,
    name: Addr,
    value: Addr,
    len: usize,
    flags: u32,
) -> SysResult {
    let subject = cx.subject(Fd::CWD, path, NO_FOLLOW)?;
    set(cx, subject, name, Some((value, len)), flags)
}

pub fn lremovexattr(cx: &mut Context, path: Addr, name: Addr) -> SysResult {
    let subject = cx.subject(Fd::CWD, path, NO_FOLLOW)?;
    set(cx, subject, name, None, 0)
}

pub fn fsetxattr(
    cx: &mut Context,
    fd: Fd,
    name: Addr,
    value: Addr,
    len: usize,
    flags: u32,
) -> SysResult {
    set(cx, Subject::Open(fd), name, Some((value, len)), flags)
}

pub fn fremovexattr(cx: &mut Context, fd: Fd, name: Addr) -> SysResult {
    set(cx, Subject::Open(fd), name, None, 0)
}

fn set(
    cx: &mut Context,
    subject: Subject,
    name: Addr,
    value: Option<(Addr, usize)>,
    flags: u32,
) -> SysResult {
    let name = cx.machine.read_path(name)?.into();
    let value = match value {
        Some((_, len)) if len > LONGEST_VALUE => return Err(Errno(libc::E2BIG).into()),
        Some((from, len)) => Some(cx.machine.read_bytes(from, len)?.into()),
        None => None,
    };
    cx.forward(FileCall::Change(Change::Attribute { subject, name, value, flags }))
}
