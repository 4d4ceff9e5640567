//! Who the process is. It has the launcher's user, group, session and host name.

use tessellate_types::{Addr, Tid};

use crate::Errno;
use crate::calls::{Description, Detachment, ProcessCall};
use crate::context::{Context, SysResult};

/// As an id to set, this means "leave it".
const UNCHANGED: u32 = u32::MAX;
const SYSTEM_NAME_BYTES: usize = 65;

pub fn describe(cx: &mut Context) -> SysResult<Box<Description>> {
    Ok(cx.query(ProcessCall::Describe)?)
}

/// For calls that take a process id, where zero means the caller.
pub fn check_is_own_process(cx: &mut Context, process: Tid) -> SysResult<()> {
    if [Tid(0), cx.thread.pid].contains(&process) {
        return Ok(());
    }
    cx.refuse("naming another process", Errno::EPERM)
}

pub fn getpid(cx: &mut Context) -> SysResult {
    Ok(cx.thread.pid.0 as u64)
}

pub fn gettid(cx: &mut Context) -> SysResult {
    Ok(cx.thread.guest_tid().0 as u64)
}

pub fn getppid(cx: &mut Context) -> SysResult {
    Ok(describe(cx)?.parent.0 as u64)
}

pub fn getuid(cx: &mut Context) -> SysResult {
    Ok(describe(cx)?.uids[0].into())
}

pub fn geteuid(cx: &mut Context) -> SysResult {
    Ok(describe(cx)?.uids[1].into())
}

pub fn getgid(cx: &mut Context) -> SysResult {
    Ok(describe(cx)?.gids[0].into())
}

pub fn getegid(cx: &mut Context) -> SysResult {
    Ok(describe(cx)?.gids[1].into())
}

pub fn getresuid(cx: &mut Context, real: Addr, effective: Addr, saved: Addr) -> SysResult {
    let ids = describe(cx)?.uids;
    write_ids(cx, ids, [real, effective, saved])
}

pub fn getresgid(cx: &mut Context, real: Addr, effective: Addr, saved: Addr) -> SysResult {
    let ids = describe(cx)?.gids;
    write_ids(cx, ids, [real, effective, saved])
}

fn write_ids(cx: &mut Context, [real, effective]: [u32; 2], to: [Addr; 3]) -> SysResult {
    for (to, id) in to.into_iter().zip([real, effective, effective]) {
        cx.machine.write_value(to, &id)?;
    }
    Ok(0)
}

pub fn getgroups(cx: &mut Context, room: i32, to: Addr) -> SysResult {
    let groups = describe(cx)?.groups;
    if room != 0 {
        if room < groups.len() as i32 {
            return Err(Errno::EINVAL.into());
        }
        cx.machine.write_value(to, groups.as_slice())?;
    }
    Ok(groups.len() as u64)
}

pub fn setuid(cx: &mut Context, id: u32) -> SysResult {
    setreuid(cx, id, id)
}

pub fn setgid(cx: &mut Context, id: u32) -> SysResult {
    setregid(cx, id, id)
}

pub fn setreuid(cx: &mut Context, real: u32, effective: u32) -> SysResult {
    setresuid(cx, real, effective, UNCHANGED)
}

pub fn setregid(cx: &mut Context, real: u32, effective: u32) -> SysResult {
    setresgid(cx, real, effective, UNCHANGED)
}

pub fn setresuid(cx: &mut Context, real: u32, effective: u32, saved: u32) -> SysResult {
    let ids = describe(cx)?.uids;
    keep_ids(cx, ids, [real, effective, saved])
}

pub fn setresgid(cx: &mut Context, real: u32, effective: u32, saved: u32) -> SysResult {
    let ids = describe(cx)?.gids;
    keep_ids(cx, ids, [real, effective, saved])
}

fn keep_ids(cx: &mut Context, [real, effective]: [u32; 2], wanted: [u32; 3]) -> SysResult {
    let mut pairs = wanted.into_iter().zip([real, effective, effective]);
    if pairs.all(|(wanted, current)| wanted == UNCHANGED || wanted == current) {
        return Ok(0);
    }
    cx.refuse("changing the user or group", Errno::EPERM)
}

pub fn setfsuid(cx: &mut Context, id: u32) -> SysResult {
    let [_, effective] = describe(cx)?.uids;
    keep_file_system_id(cx, effective, id)
}

pub fn setfsgid(cx: &mut Context, id: u32) -> SysResult {
    let [_, effective] = describe(cx)?.gids;
    keep_file_system_id(cx, effective, id)
}

/// These calls have no errors: they give the old id, whether or not they were obeyed.
fn keep_file_system_id(cx: &mut Context, current: u32, wanted: u32) -> SysResult {
    let _ = keep_ids(cx, [current; 2], [wanted; 3]);
    Ok(current.into())
}

pub fn getpgrp(cx: &mut Context) -> SysResult {
    getpgid(cx, Tid(0))
}

pub fn getpgid(cx: &mut Context, process: Tid) -> SysResult {
    Ok(cx.query::<Tid>(ProcessCall::GroupOf { process, wants_session: false })?.0 as u64)
}

pub fn getsid(cx: &mut Context, process: Tid) -> SysResult {
    Ok(cx.query::<Tid>(ProcessCall::GroupOf { process, wants_session: true })?.0 as u64)
}

pub fn setpgid(cx: &mut Context, process: Tid, group: Tid) -> SysResult {
    let process = if process == Tid(0) { cx.thread.pid } else { process };
    match group.0 {
        ..0 => Err(Errno::EINVAL.into()),
        0 => detach(cx, process, Detachment::Group(process)),
        _ => detach(cx, process, Detachment::Group(group)),
    }
}

pub fn setsid(cx: &mut Context) -> SysResult {
    detach(cx, cx.thread.pid, Detachment::Session).and(Ok(cx.thread.pid.0 as u64))
}

fn detach(cx: &mut Context, process: Tid, how: Detachment) -> SysResult {
    if process == cx.thread.pid && !cx.thread.is_in_child() {
        cx.machine.warn("to other programs, the program stays in the launcher's process group");
    }
    cx.query::<()>(ProcessCall::Detach(process, how))?;
    Ok(0)
}

pub fn uname(cx: &mut Context, to: Addr) -> SysResult {
    let mut names = describe(cx)?.system_names;
    names.iter_mut().for_each(|name| name.resize(SYSTEM_NAME_BYTES, 0));
    cx.machine.write(to, &names.concat())?;
    Ok(0)
}
