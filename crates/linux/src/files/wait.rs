//! Waiting for descriptors: `poll`, `select` and `epoll`.

use std::time::Duration;

use libc::{POLLERR, POLLHUP, POLLIN, POLLNVAL, POLLOUT, POLLPRI};
use tessellate_types::{Addr, JobTime};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::ask::answer;
use super::paths::allow_only;
use crate::calls::{EpollEvent, Fd, FileCall, FileReply};
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::time::TimeFormat;
use crate::{Errno, Interrupted};

/// Linux's default for `fs.nr_open`, which no process can pass.
const MOST_DESCRIPTORS: usize = 1 << 20;

#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct PollFd {
    fd: i32,
    wanted: u16,
    found: u16,
}

pub fn poll(cx: &mut Context, array: Addr, count: u32, timeout_ms: i32) -> SysResult {
    let deadline = deadline_in_ms(cx, timeout_ms);
    poll_array(cx, array, count as usize, deadline)
}

pub fn ppoll(
    cx: &mut Context,
    array: Addr,
    count: u32,
    timeout: Option<Addr>,
    mask: Option<Addr>,
    mask_size: u64,
) -> SysResult {
    counting_down(cx, timeout, TimeFormat::Timespec, |cx, deadline| {
        cx.use_temporary_mask(mask, mask_size)?;
        poll_array(cx, array, count as usize, deadline)
    })
}

fn poll_array(cx: &mut Context, array: Addr, count: usize, deadline: Option<JobTime>) -> SysResult {
    if count > MOST_DESCRIPTORS {
        return Err(Errno::EINVAL.into());
    }
    let mut entries = vec![PollFd::new_zeroed(); count];
    cx.machine.read(array, entries.as_mut_bytes())?;
    let watched = entries.iter().map(|entry| (Fd(entry.fd), entry.wanted)).collect();
    for (entry, found) in entries.iter_mut().zip(wait(cx, watched, deadline)?) {
        entry.found = found;
    }
    cx.machine.write_value(array, &entries[..])?;
    Ok(entries.iter().filter(|entry| entry.found != 0).count() as u64)
}

type Set = Option<Addr>;

pub fn select(
    cx: &mut Context,
    count: i32,
    readable: Set,
    writable: Set,
    urgent: Set,
    timeout: Option<Addr>,
) -> SysResult {
    counting_down(cx, timeout, TimeFormat::Timeval, |cx, deadline| {
        select_sets(cx, count, [readable, writable, urgent], deadline)
    })
}

pub fn pselect(
    cx: &mut Context,
    count: i32,
    readable: Set,
    writable: Set,
    urgent: Set,
    timeout: Option<Addr>,
    mask_and_size: Option<Addr>,
) -> SysResult {
    let [mask, size] = cx.machine.read_optional::<[u64; 2]>(mask_and_size)?.unwrap_or_default();
    counting_down(cx, timeout, TimeFormat::Timespec, |cx, deadline| {
        cx.use_temporary_mask((mask != 0).then_some(Addr(mask)), size)?;
        select_sets(cx, count, [readable, writable, urgent], deadline)
    })
}

fn select_sets(
    cx: &mut Context,
    count: i32,
    sets: [Set; 3],
    deadline: Option<JobTime>,
) -> SysResult {
    /// The events that put a descriptor in each of the three sets.
    const EVENTS: [i16; 3] = [POLLIN | POLLHUP | POLLERR, POLLOUT | POLLERR, POLLPRI];
    let count = usize::try_from(count).map_err(|_| Errno::EINVAL)?.min(MOST_DESCRIPTORS);
    let set_len = count.div_ceil(64) * 8;
    let mut members = Vec::new();
    for (set, at) in sets.into_iter().enumerate() {
        let Some(at) = at else { continue };
        let bits = cx.machine.read_bytes(at, set_len)?;
        let present = (0..count).filter(|fd| bits[fd / 8] & (1 << (fd % 8)) != 0);
        members.extend(present.map(|fd| (set, fd)));
    }
    let ready: Vec<(usize, usize)> = loop {
        let watched = members.iter().map(|&(set, fd)| (Fd(fd as i32), EVENTS[set] as u16));
        let found = wait(cx, watched.collect(), deadline)?;
        if found.iter().any(|&events| events as i16 & POLLNVAL != 0) {
            return Err(Errno::EBADF.into());
        }
        let answered = || members.iter().copied().zip(found.iter().map(|&events| events as i16));
        let is_ready = |&((set, _), events): &((usize, usize), i16)| events & EVENTS[set] != 0;
        if answered().any(|member| is_ready(&member)) || answered().all(|(_, events)| events == 0) {
            break answered().filter(is_ready).map(|(member, _)| member).collect();
        }
        // `poll` reports every hang-up, but `select` waits on through those it was not asked for.
        members = answered().filter(|(_, events)| *events == 0).map(|(member, _)| member).collect();
    };
    let mut bits = vec![vec![0_u8; set_len]; sets.len()];
    ready.iter().for_each(|&(set, fd)| bits[set][fd / 8] |= 1 << (fd % 8));
    for (at, bits) in sets.into_iter().zip(bits) {
        cx.machine.write_optional(at, &bits[..])?;
    }
    Ok(ready.len() as u64)
}

/// The events of each descriptor: none at all if time ran out.
fn wait(
    cx: &mut Context,
    watched: Vec<(Fd, u16)>,
    deadline: Option<JobTime>,
) -> SysResult<Vec<u16>> {
    // Waiting for nothing is a common way to sleep, and needs no message.
    let found = if watched.is_empty() {
        Vec::new()
    } else {
        let reply = ask_until(cx, deadline, |timeout| FileCall::Poll { watched, timeout })?;
        answer!(reply, FileReply::Events(found) => found)
    };
    if found.iter().all(|&events| events == 0) {
        sleep_out(cx, deadline)?;
    }
    Ok(found)
}

fn ask_until(
    cx: &mut Context,
    deadline: Option<JobTime>,
    call: impl FnOnce(Option<Duration>) -> FileCall,
) -> SysResult<FileReply> {
    if cx.is_last_try() {
        return cx.ask(call(Some(Duration::ZERO)));
    }
    let timeout = deadline.map(|deadline| deadline.since(cx.machine.now()));
    cx.ask_blocking(call(timeout)).map_err(|stop| match stop {
        Stop::Interrupted(_) => Stop::Interrupted(Restart::Never),
        stop => stop,
    })
}

/// The origin timed the wait by its own clock, which may run a little faster than the guest's.
fn sleep_out(cx: &mut Context, deadline: Option<JobTime>) -> SysResult<()> {
    if cx.is_last_try() {
        return Err(Stop::Interrupted(Restart::Never));
    } else if deadline.is_some_and(|deadline| deadline <= cx.machine.now()) {
        return Ok(());
    }
    cx.machine.sleep_until(deadline).map_err(|Interrupted| Stop::Interrupted(Restart::Never))
}

fn deadline_in_ms(cx: &mut Context, timeout_ms: i32) -> Option<JobTime> {
    let timeout = Duration::from_millis(timeout_ms.try_into().ok()?);
    Some(cx.deadline_after(timeout))
}

/// Runs a wait whose time-out the guest expects to be replaced by the time that was left.
fn counting_down(
    cx: &mut Context,
    timeout: Option<Addr>,
    format: TimeFormat,
    wait: impl FnOnce(&mut Context, Option<JobTime>) -> SysResult,
) -> SysResult {
    let Some(at) = timeout else { return wait(cx, None) };
    let timeout = format.read(cx.machine, at)?;
    let deadline = cx.deadline_after(timeout);
    cx.report_time_left(at, format);
    let count = wait(cx, Some(deadline))?;
    let left = deadline.since(cx.machine.now());
    // Linux too lets a time-out in read-only memory pass.
    let _ = format.write(cx.machine, at, left);
    Ok(count)
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct PackedEvent {
    events: u32,
    data: u64,
}

pub fn epoll_create(cx: &mut Context, size_hint: i32) -> SysResult {
    if size_hint > 0 { epoll_create1(cx, 0) } else { Err(Errno::EINVAL.into()) }
}

pub fn epoll_create1(cx: &mut Context, flags: i32) -> SysResult {
    allow_only(flags, libc::EPOLL_CLOEXEC)?;
    cx.forward(FileCall::Epoll { close_on_exec: flags != 0 })
}

pub fn epoll_ctl(cx: &mut Context, epoll: Fd, operation: i32, fd: Fd, event: Addr) -> SysResult {
    let PackedEvent { events, data } = match operation {
        libc::EPOLL_CTL_DEL => PackedEvent::new_zeroed(),
        _ => cx.machine.read_value(event)?,
    };
    cx.forward(FileCall::EpollControl { epoll, operation, fd, event: EpollEvent { events, data } })
}

pub fn epoll_wait(cx: &mut Context, epoll: Fd, to: Addr, most: i32, timeout_ms: i32) -> SysResult {
    let deadline = deadline_in_ms(cx, timeout_ms);
    collect_events(cx, epoll, to, most, deadline)
}

pub fn epoll_pwait(
    cx: &mut Context,
    epoll: Fd,
    to: Addr,
    most: i32,
    timeout_ms: i32,
    mask: Option<Addr>,
    mask_size: u64,
) -> SysResult {
    cx.use_temporary_mask(mask, mask_size)?;
    epoll_wait(cx, epoll, to, most, timeout_ms)
}

pub fn epoll_pwait2(
    cx: &mut Context,
    epoll: Fd,
    to: Addr,
    most: i32,
    timeout: Option<Addr>,
    mask: Option<Addr>,
    mask_size: u64,
) -> SysResult {
    let timeout = timeout.map(|at| TimeFormat::Timespec.read(cx.machine, at)).transpose()?;
    let deadline = timeout.map(|timeout| cx.deadline_after(timeout));
    cx.use_temporary_mask(mask, mask_size)?;
    collect_events(cx, epoll, to, most, deadline)
}

fn collect_events(
    cx: &mut Context,
    epoll: Fd,
    to: Addr,
    most: i32,
    deadline: Option<JobTime>,
) -> SysResult {
    let most = u32::try_from(most).ok().filter(|&most| most > 0).ok_or(Errno::EINVAL)?;
    let reply = ask_until(cx, deadline, |timeout| FileCall::EpollWait { epoll, most, timeout })?;
    let found = answer!(reply, FileReply::EpollEvents(found) => found);
    if found.is_empty() {
        sleep_out(cx, deadline)?;
    }
    let pack = |&EpollEvent { events, data }| PackedEvent { events, data };
    cx.machine.write_value(to, &found.iter().map(pack).collect::<Vec<_>>()[..])?;
    Ok(found.len() as u64)
}
