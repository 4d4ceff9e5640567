//! Waiting for children.

use tessellate_types::{Addr, Tid};

use super::resources::usage_record;
use crate::calls::{Children, Copies, ProcessCall, Reaped, SigInfo};
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::{Errno, files, memory};

/// Options of both calls. All children signal `SIGCHLD`.
const COMMON_OPTIONS: i32 =
    libc::WNOHANG | libc::WUNTRACED | libc::WCONTINUED | libc::__WALL | libc::__WNOTHREAD;

pub fn wait4(
    cx: &mut Context,
    pid: i32,
    status_at: Option<Addr>,
    options: i32,
    usage_at: Option<Addr>,
) -> SysResult {
    if options & !COMMON_OPTIONS != 0 {
        return Err(Errno::EINVAL.into());
    }
    let children = match pid {
        -1 => Children::Any,
        1.. => Children::One(Tid(pid)),
        _ => Children::Group(Tid(pid.wrapping_neg())),
    };
    let Some(reaped) = wait(cx, children, options | libc::WEXITED, usage_at)? else { return Ok(0) };
    cx.machine.write_optional(status_at, &reaped.event.wait_status())?;
    Ok(reaped.child.0 as u64)
}

pub fn waitid(
    cx: &mut Context,
    kind: u32,
    id: Tid,
    info_at: Option<Addr>,
    options: i32,
    usage_at: Option<Addr>,
) -> SysResult {
    if options & !(COMMON_OPTIONS | libc::WEXITED | libc::WNOWAIT) != 0 {
        return Err(Errno::EINVAL.into());
    }
    if options & (libc::WEXITED | libc::WSTOPPED | libc::WCONTINUED) == 0 {
        return Err(Errno::EINVAL.into());
    }
    let children = match kind {
        libc::P_ALL => Children::Any,
        libc::P_PID => Children::One(id),
        libc::P_PGID => Children::Group(id),
        _ => return Err(Errno::EINVAL.into()),
    };
    let reaped = wait(cx, children, options, usage_at)?;
    let info = reaped.map(|reaped| SigInfo::from_child(reaped.child, reaped.uid, reaped.event));
    cx.machine.write_optional(info_at, &info.unwrap_or_default())?;
    Ok(0)
}

fn wait(
    cx: &mut Context,
    children: Children,
    options: i32,
    usage_at: Option<Addr>,
) -> SysResult<Option<Reaped>> {
    let reaped = if files::copies(cx.machine, cx.thread.caller(), Copies::All)?.is_empty() {
        ask(cx, children, options)?
    } else {
        // That step can be interrupted, so the child must still be there afterwards.
        let Some(seen) = ask(cx, children, options | libc::WNOWAIT)? else { return Ok(None) };
        memory::read_files_afresh(cx)?;
        let taken = ask(cx, Children::One(seen.child), options | libc::WNOHANG);
        // Another thread may have taken it.
        Some(taken.ok().flatten().ok_or(Stop::Interrupted(Restart::Always))?)
    };
    if let Some(reaped) = reaped {
        cx.machine.write_optional(usage_at, &usage_record(reaped.cpu, 0))?;
    }
    Ok(reaped)
}

fn ask(cx: &mut Context, children: Children, options: i32) -> SysResult<Option<Reaped>> {
    if cx.is_last_try() && options & libc::WNOHANG == 0 {
        let reaped = ask(cx, children, options | libc::WNOHANG)?;
        return reaped.map(Some).ok_or(Stop::Interrupted(Restart::IfAsked));
    }
    let call = ProcessCall::Wait { children, options };
    if options & libc::WNOHANG == 0 { cx.query_blocking(call) } else { Ok(cx.query(call)?) }
}
