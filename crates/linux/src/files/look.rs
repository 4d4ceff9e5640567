//! Calls that learn about a file without changing it.

use tessellate_types::Addr;
use zerocopy::{Immutable, IntoBytes};

use super::ask::answer;
use super::paths::{FOLLOW, NO_FOLLOW};
use crate::Errno;
use crate::calls::{CHUNK, Fd, FileCall, FileReply, Path, Status, Subject, Timestamp};
use crate::context::{Context, SysResult};

/// Flags that say how hard to try, and which the origin can ignore.
const HINTS: i32 = libc::AT_NO_AUTOMOUNT | libc::AT_STATX_SYNC_TYPE;

#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct Stat {
    device: u64,
    inode: u64,
    links: u64,
    mode: u32,
    user: u32,
    group: u32,
    _gap: u32,
    special_device: u64,
    size: u64,
    block_size: u64,
    blocks: u64,
    times: [[i64; 2]; 3],
    _tail: [u64; 3],
}

#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct Statx {
    known: u32,
    block_size: u32,
    attributes: u64,
    links: u32,
    user: u32,
    group: u32,
    mode: u32,
    inode: u64,
    size: u64,
    blocks: u64,
    known_attributes: u64,
    times: [[i64; 2]; 4],
    special_device: [u32; 2],
    device: [u32; 2],
    _tail: [u64; 14],
}

const _: () = assert!(size_of::<Stat>() == size_of::<libc::stat>() && size_of::<Statx>() == 256);

fn words(time: Timestamp) -> [i64; 2] {
    [time.seconds, time.nanoseconds]
}

pub fn stat(cx: &mut Context, path: Addr, to: Addr) -> SysResult {
    fstatat(cx, Fd::CWD, path, to, FOLLOW)
}

pub fn lstat(cx: &mut Context, path: Addr, to: Addr) -> SysResult {
    fstatat(cx, Fd::CWD, path, to, NO_FOLLOW)
}

pub fn fstat(cx: &mut Context, fd: Fd, to: Addr) -> SysResult {
    store_stat(cx, Subject::Open(fd), to)
}

pub fn fstatat(cx: &mut Context, from: Fd, path: Addr, to: Addr, flags: i32) -> SysResult {
    let subject = cx.subject(from, path, flags & !HINTS)?;
    store_stat(cx, subject, to)
}

fn status(cx: &mut Context, subject: Subject) -> SysResult<Status> {
    Ok(answer!(cx.ask(FileCall::Status(subject))?, FileReply::Status(status) => *status))
}

fn store_stat(cx: &mut Context, subject: Subject, to: Addr) -> SysResult {
    let status = status(cx, subject)?;
    let number = |(major, minor)| libc::makedev(major, minor);
    let stat = Stat {
        device: number(status.device),
        inode: status.inode,
        links: status.links.into(),
        mode: status.mode,
        user: status.user,
        group: status.group,
        _gap: 0,
        special_device: number(status.special_device),
        size: status.size,
        block_size: status.block_size.into(),
        blocks: status.blocks,
        times: [status.accessed, status.modified, status.changed].map(words),
        _tail: [0; 3],
    };
    cx.machine.write_value(to, &stat)?;
    Ok(0)
}

pub fn statx(
    cx: &mut Context,
    from: Fd,
    path: Addr,
    flags: i32,
    _mask: u32,
    to: Addr,
) -> SysResult {
    let subject = cx.subject(from, path, flags & !HINTS)?;
    let status = status(cx, subject)?;
    let statx = Statx {
        known: status.known,
        block_size: status.block_size,
        attributes: 0,
        links: status.links,
        user: status.user,
        group: status.group,
        mode: status.mode,
        inode: status.inode,
        size: status.size,
        blocks: status.blocks,
        known_attributes: 0,
        times: [status.accessed, status.born, status.changed, status.modified].map(words),
        special_device: status.special_device.into(),
        device: status.device.into(),
        _tail: [0; 14],
    };
    cx.machine.write_value(to, &statx)?;
    Ok(0)
}

pub fn statfs(cx: &mut Context, path: Addr, to: Addr) -> SysResult {
    let subject = cx.subject(Fd::CWD, path, FOLLOW)?;
    store_statfs(cx, subject, to)
}

pub fn fstatfs(cx: &mut Context, fd: Fd, to: Addr) -> SysResult {
    store_statfs(cx, Subject::Open(fd), to)
}

fn store_statfs(cx: &mut Context, subject: Subject, to: Addr) -> SysResult {
    let reply = cx.ask(FileCall::FileSystem(subject))?;
    let words = answer!(reply, FileReply::FileSystem(words) => words);
    cx.machine.write_value(to, &[&words[..], &[0; 4]].concat()[..])?;
    Ok(0)
}

pub fn access(cx: &mut Context, path: Addr, mode: u32) -> SysResult {
    faccessat(cx, Fd::CWD, path, mode)
}

pub fn faccessat(cx: &mut Context, from: Fd, path: Addr, mode: u32) -> SysResult {
    faccessat2(cx, from, path, mode, FOLLOW)
}

pub fn faccessat2(cx: &mut Context, from: Fd, path: Addr, mode: u32, flags: i32) -> SysResult {
    let subject = cx.subject(from, path, flags & !libc::AT_EACCESS)?;
    cx.forward(FileCall::Access { subject, mode, effective: flags & libc::AT_EACCESS != 0 })
}

pub fn readlink(cx: &mut Context, path: Addr, to: Addr, room: i32) -> SysResult {
    readlinkat(cx, Fd::CWD, path, to, room)
}

pub fn readlinkat(cx: &mut Context, from: Fd, path: Addr, to: Addr, room: i32) -> SysResult {
    let room = usize::try_from(room).ok().filter(|&room| room > 0).ok_or(Errno::EINVAL)?;
    let subject = match cx.path(from, path)? {
        Path { from, text } if text.is_empty() && from != Fd::CWD => Subject::Open(from),
        path => Subject::Named { path, follow: false },
    };
    let mut target = cx.ask_bytes(FileCall::ReadLink(subject))?;
    target.truncate(room);
    store(cx, to, &target)
}

fn store(cx: &mut Context, to: Addr, bytes: &[u8]) -> SysResult {
    cx.machine.write(to, bytes)?;
    Ok(bytes.len() as u64)
}

/// What `readdir` calls before glibc 2.28. It takes a failure for the directory's end.
pub fn getdents(cx: &mut Context, fd: Fd, to: Addr, room: u32) -> SysResult {
    list(cx, fd, to, room, KindAt::End)
}

pub fn getdents64(cx: &mut Context, fd: Fd, to: Addr, room: u32) -> SysResult {
    list(cx, fd, to, room, KindAt::Name)
}

/// The two calls' records are equally long, and differ only in where the entry's kind is.
#[derive(PartialEq)]
enum KindAt {
    /// Just before it.
    Name,
    End,
}

fn list(cx: &mut Context, fd: Fd, to: Addr, room: u32, kind_at: KindAt) -> SysResult {
    let reply = cx.ask(FileCall::List { fd, room: room.min(CHUNK as u32) })?;
    let mut records = Vec::new();
    for entry in answer!(reply, FileReply::Entries(entries) => entries) {
        let end = records.len() + entry.encoded_len();
        records.extend([entry.inode, entry.next].as_bytes());
        records.extend((entry.encoded_len() as u16).as_bytes());
        if kind_at == KindAt::Name {
            records.push(entry.kind);
        }
        records.extend(entry.name);
        records.resize(end, 0);
        if kind_at == KindAt::End {
            records[end - 1] = entry.kind;
        }
    }
    store(cx, to, &records)
}

pub fn getxattr(cx: &mut Context, path: Addr, name: Addr, to: Addr, room: usize) -> SysResult {
    let subject = cx.subject(Fd::CWD, path, FOLLOW)?;
    attribute(cx, subject, Some(name), to, room)
}

pub fn lgetxattr(cx: &mut Context, path: Addr, name: Addr, to: Addr, room: usize) -> SysResult {
    let subject = cx.subject(Fd::CWD, path, NO_FOLLOW)?;
    attribute(cx, subject, Some(name), to, room)
}

pub fn fgetxattr(cx: &mut Context, fd: Fd, name: Addr, to: Addr, room: usize) -> SysResult {
    attribute(cx, Subject::Open(fd), Some(name), to, room)
}

pub fn listxattr(cx: &mut Context, path: Addr, to: Addr, room: usize) -> SysResult {
    let subject = cx.subject(Fd::CWD, path, FOLLOW)?;
    attribute(cx, subject, None, to, room)
}

pub fn llistxattr(cx: &mut Context, path: Addr, to: Addr, room: usize) -> SysResult {
    let subject = cx.subject(Fd::CWD, path, NO_FOLLOW)?;
    attribute(cx, subject, None, to, room)
}

pub fn flistxattr(cx: &mut Context, fd: Fd, to: Addr, room: usize) -> SysResult {
    attribute(cx, Subject::Open(fd), None, to, room)
}

/// With no room at all, the guest is asking how much it needs.
fn attribute(
    cx: &mut Context,
    subject: Subject,
    name: Option<Addr>,
    to: Addr,
    room: usize,
) -> SysResult {
    let name = name.map(|name| cx.machine.read_path(name)).transpose()?.map(Into::into);
    let value = cx.ask_bytes(FileCall::Attribute { subject, name })?;
    match room {
        0 => Ok(value.len() as u64),
        _ if room < value.len() => Err(Errno::ERANGE.into()),
        _ => store(cx, to, &value),
    }
}
