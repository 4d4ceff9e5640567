//! Reading, writing and copying.

use tessellate_types::{Access, Addr, USER_SPACE};

use super::ask::answer;
use super::buffers::{Buffers, MOST_BYTES};
use super::{mapped, own_memory, own_use};
use crate::calls::{
    CHUNK, Call, Fd, FileCall, FileReply, Limit, Located, Position, ProcessCall, Reply,
};
use crate::context::{Context, Stop, SysResult};
use crate::{Errno, Machine};

pub fn read(cx: &mut Context, fd: Fd, to: Addr, len: u64) -> SysResult {
    receive(cx, fd, Position::Current, &Buffers::one(to, len))
}

pub fn pread(cx: &mut Context, fd: Fd, to: Addr, len: u64, offset: i64) -> SysResult {
    receive(cx, fd, Position::At(unsigned(offset)?), &Buffers::one(to, len))
}

pub fn readv(cx: &mut Context, fd: Fd, array: Addr, count: usize) -> SysResult {
    preadv2(cx, fd, array, count, -1, 0, 0)
}

pub fn preadv(cx: &mut Context, fd: Fd, array: Addr, count: usize, offset: i64) -> SysResult {
    unsigned(offset)?;
    preadv2(cx, fd, array, count, offset, 0, 0)
}

pub fn preadv2(
    cx: &mut Context,
    fd: Fd,
    array: Addr,
    count: usize,
    offset: i64,
    _offset_high: u64,
    flags: u32,
) -> SysResult {
    let at = vector_position(cx, offset, flags)?;
    let buffers = Buffers::vector(cx.machine, array, count)?;
    receive(cx, fd, at, &buffers)
}

pub fn write(cx: &mut Context, fd: Fd, from: Addr, len: u64) -> SysResult {
    send(cx, fd, Position::Current, &Buffers::one(from, len))
}

pub fn pwrite(cx: &mut Context, fd: Fd, from: Addr, len: u64, offset: i64) -> SysResult {
    send(cx, fd, Position::At(unsigned(offset)?), &Buffers::one(from, len))
}

pub fn writev(cx: &mut Context, fd: Fd, array: Addr, count: usize) -> SysResult {
    pwritev2(cx, fd, array, count, -1, 0, 0)
}

pub fn pwritev(cx: &mut Context, fd: Fd, array: Addr, count: usize, offset: i64) -> SysResult {
    unsigned(offset)?;
    pwritev2(cx, fd, array, count, offset, 0, 0)
}

pub fn pwritev2(
    cx: &mut Context,
    fd: Fd,
    array: Addr,
    count: usize,
    offset: i64,
    _offset_high: u64,
    flags: u32,
) -> SysResult {
    let at = vector_position(cx, offset, flags)?;
    let buffers = Buffers::vector(cx.machine, array, count)?;
    send(cx, fd, at, &buffers)
}

pub fn unsigned(offset: i64) -> Result<u64, Errno> {
    offset.try_into().map_err(|_| Errno::EINVAL)
}

fn vector_position(cx: &mut Context, offset: i64, flags: u32) -> SysResult<Position> {
    match (flags, offset) {
        (0, -1) => Ok(Position::Current),
        (0, _) => Ok(Position::At(unsigned(offset)?)),
        _ => cx.refuse(&format!("flags {flags:#x}"), Errno::EOPNOTSUPP),
    }
}

/// An error is reported only if nothing was transferred before it.
pub fn partial_or(done: u64, stop: Stop) -> SysResult {
    if done > 0 && matches!(stop, Stop::Failed(_)) { Ok(done) } else { Err(stop) }
}

fn receive(cx: &mut Context, fd: Fd, at: Position, buffers: &Buffers) -> SysResult {
    let mut reply = cx.ask_blocking(FileCall::Read { fd, at, len: buffers.len() });
    let mut done = 0;
    if let Ok(FileReply::Located(located)) = &reply {
        done = receive_located(cx, located, buffers);
        reply = cx.ask(FileCall::ReadLocated { done });
    }
    loop {
        let (bytes, more) = match reply {
            Ok(FileReply::InMemory(start)) => {
                return own_memory::transfer(cx, (fd, at), start, buffers, 0, Access::Read);
            }
            Ok(reply) => answer!(reply, FileReply::Data { bytes, more } => (bytes, more)),
            Err(stop) => return partial_or(done, stop),
        };
        let stored = buffers.scatter(cx.machine, done, &bytes);
        done += stored as u64;
        if stored < bytes.len() {
            cx.ask(FileCall::Unread { fd, at, bytes: bytes[stored..].to_vec().into() })?;
            return partial_or(done, Errno::EFAULT.into());
        }
        if !more {
            return Ok(done);
        }
        reply = cx.ask(FileCall::ReadMore);
    }
}

/// Returns how many bytes it stored. Whatever goes wrong is left for the origin to meet again.
fn receive_located(cx: &mut Context, located: &Located, buffers: &Buffers) -> u64 {
    let (range, mut done) = (&located.range, 0);
    for start in range.clone().step_by(CHUNK as usize) {
        let piece = start..range.end.min(start + CHUNK);
        let Some(bytes) = cx.machine.read_located(located, piece) else { break };
        if buffers.scatter(cx.machine, done, &bytes) < bytes.len() {
            break;
        }
        done += bytes.len() as u64;
    }
    done
}

fn send(cx: &mut Context, fd: Fd, at: Position, buffers: &Buffers) -> SysResult {
    send_all(cx, buffers.len(), true, |cx, skip| send_some(cx, fd, at, buffers, skip))
}

/// A pipe or a socket takes what it has room for until the thread is interrupted. Unless that was
/// for a signal handler, the call goes on from there, perhaps on another node.
pub fn send_all(
    cx: &mut Context,
    len: u64,
    may_signal: bool,
    mut send_from: impl FnMut(&mut Context, u64) -> SysResult,
) -> SysResult {
    loop {
        match send_from(cx, cx.progress.done) {
            Ok(count) => {
                cx.progress.done += count;
                if count == 0 || cx.progress.done >= len {
                    return Ok(cx.progress.done);
                }
            }
            Err(stop) => {
                raise_if_broken(cx, &stop, may_signal);
                return partial_or(cx.progress.done, stop);
            }
        }
    }
}

fn send_some(cx: &mut Context, fd: Fd, at: Position, buffers: &Buffers, skip: u64) -> SysResult {
    let left = buffers.len().saturating_sub(skip);
    let bytes = buffers.gather(cx.machine, skip, left.min(CHUNK));
    let total = if (bytes.len() as u64) < left.min(CHUNK) { bytes.len() as u64 } else { left };
    if total == 0 && left > 0 {
        return Err(Errno::EFAULT.into());
    }
    let at = if let Position::At(offset) = at { Position::At(offset + skip) } else { at };
    let caller = cx.caller();
    let send_rest = |machine: &mut dyn Machine, mut reply| {
        while let Reply::File(FileReply::Written { count, more: true }) = reply {
            let bytes = buffers.gather(machine, skip + count, CHUNK.min(total - count));
            reply = machine.call(caller, Call::File(FileCall::WriteMore(bytes.into())));
        }
        reply
    };
    let write = FileCall::Write { fd, at, bytes: bytes.into(), total };
    match cx.ask_in_pieces(write, skip > 0, &send_rest)? {
        FileReply::InMemory(start) => {
            own_memory::transfer(cx, (fd, at), start, buffers, skip, Access::Write)
        }
        reply => Ok(answer!(reply, FileReply::Written { count, .. } => count)),
    }
}

pub fn raise_if_broken(cx: &mut Context, stop: &Stop, may_signal: bool) {
    if *stop == Stop::Failed(Errno::EPIPE) && may_signal {
        cx.raise(libc::SIGPIPE);
    }
    raise_if_too_large(cx, stop);
}

/// A write that only ends at the limit is cut short, with no signal.
pub fn raise_if_too_large(cx: &mut Context, stop: &Stop) {
    let limit = ProcessCall::SwapLimit { resource: libc::RLIMIT_FSIZE, new: None };
    if *stop == Stop::Failed(Errno(libc::EFBIG))
        && cx.progress.done == 0
        && cx.query(limit).is_ok_and(|[soft, _]: Limit| soft != libc::RLIM_INFINITY)
    {
        cx.raise(libc::SIGXFSZ);
    }
}

pub fn lseek(cx: &mut Context, fd: Fd, offset: i64, whence: i32) -> SysResult {
    cx.forward(FileCall::Seek { fd, offset, whence })
}

/// A socket goes on after an interruption, as in [`send_all`]. A pipe is given only what fits.
pub fn sendfile(cx: &mut Context, to: Fd, from: Fd, offset: Option<Addr>, len: u64) -> SysResult {
    let len = len.min(MOST_BYTES);
    loop {
        let left = len.saturating_sub(cx.progress.done);
        let count = match copy(cx, [(from, offset), (to, None)], left, true) {
            Ok(count) => count,
            Err(stop) => return partial_or(cx.progress.done, stop),
        };
        cx.progress.done += count;
        let mut status = || own_use::status(cx.machine, cx.thread.caller(), to);
        let mut is_socket = || status().is_ok_and(|it| it.mode & libc::S_IFMT == libc::S_IFSOCK);
        if count == 0 || count == left || !is_socket() {
            return Ok(cx.progress.done);
        }
    }
}

pub fn copy_file_range(
    cx: &mut Context,
    from: Fd,
    from_offset: Option<Addr>,
    to: Fd,
    to_offset: Option<Addr>,
    len: u64,
    flags: u32,
) -> SysResult {
    if flags != 0 {
        return Err(Errno::EINVAL.into());
    }
    // An adoption may have cut it short.
    let done = cx.progress.done;
    let left = len.min(MOST_BYTES).saturating_sub(done);
    let rest = copy(cx, [(from, from_offset), (to, to_offset)], left, false);
    rest.map_or_else(|stop| partial_or(done, stop), |count| Ok(done + count))
}

/// The bytes never leave the launching machine.
fn copy(cx: &mut Context, ends: [(Fd, Option<Addr>); 2], len: u64, send: bool) -> SysResult {
    let mut with_offset = |(fd, at)| Ok::<_, Errno>((fd, cx.machine.read_optional::<u64>(at)?));
    let (from, to) = (with_offset(ends[0])?, with_offset(ends[1])?);
    let copy = FileCall::Copy { from, to, len: len.min(MOST_BYTES), send };
    let count = cx
        .forward_part(copy, cx.progress.done > 0)
        .inspect_err(|stop| raise_if_broken(cx, stop, true))?;
    for ((_, at), (_, offset)) in ends.into_iter().zip([from, to]) {
        cx.machine.write_optional(at, &(offset.unwrap_or(0) + count))?;
    }
    Ok(count)
}

/// C libraries give their callers no result of this, so a refusal would pass for success.
pub fn sync(cx: &mut Context) -> SysResult {
    sync_disks(cx, None)
}

pub fn syncfs(cx: &mut Context, fd: Fd) -> SysResult {
    sync_disks(cx, Some(fd))
}

fn sync_disks(cx: &mut Context, only_of: Option<Fd>) -> SysResult {
    let saved = mapped::write_back(cx.machine, cx.thread.caller(), USER_SPACE);
    cx.forward(FileCall::SyncDisks { only_of })?;
    Ok(saved.map(|()| 0)?)
}

pub fn fsync(cx: &mut Context, fd: Fd) -> SysResult {
    cx.forward(FileCall::Sync { fd, data_only: false })
}

pub fn fdatasync(cx: &mut Context, fd: Fd) -> SysResult {
    cx.forward(FileCall::Sync { fd, data_only: true })
}

pub fn fadvise(cx: &mut Context, fd: Fd, offset: u64, len: u64, advice: i32) -> SysResult {
    cx.forward(FileCall::Advise { fd, offset, len, advice })
}

pub fn readahead(cx: &mut Context, fd: Fd, offset: u64, len: u64) -> SysResult {
    fadvise(cx, fd, offset, len, libc::POSIX_FADV_WILLNEED)
}
