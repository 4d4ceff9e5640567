//! A forked child that runs beside its parent.
//!
//! It has a snapshot of its parent's memory, which is kept in the job's own, and threads that are
//! among the job's. So checkpoints and recoveries treat it just as they do its parent.

use tessellate_types::{Registers, Tid};

use super::clone::Request;
use crate::calls::{Caller, Layout, NewThread, ProcessCall};
use crate::context::{Context, Stop, SysResult, query};
use crate::restart::Restart;
use crate::{Machine, Thread, files};

/// Lets the child that the thread is playing go on by itself, and so ends the play.
pub(crate) fn separate<T>(cx: &mut Context) -> SysResult<T> {
    let stand_in = cx.thread.child.as_ref().expect("only a child that is played is separated");
    stand_in.warnings.iter().for_each(|warning| cx.machine.warn(warning));
    let layout = cx.machine.snapshot(&stand_in.unmapped);
    start(cx.machine, cx.thread.clone(), layout);
    Err(Stop::Exit)
}

/// The same, for a call that a stand-in cannot make.
pub fn and_call_again(cx: &mut Context) -> SysResult {
    cx.wind_back(Restart::Always);
    separate(cx)
}

/// A separate child's own children are separate from the start.
pub fn fork_again(cx: &mut Context, request: Request) -> SysResult {
    let (clear_handlers, blocked) = (request.clears_handlers(), cx.thread.signals.mask);
    let pid: Tid =
        cx.query(ProcessCall::Fork { clear_handlers, stops_job: false, dirty_bytes: 0, blocked })?;
    let caller = cx.caller();
    files::turn(cx.machine, caller, |machine| {
        let layout = machine.snapshot(&[]);
        // Linux ignores a bad address in either.
        if let Some(word) = request.id_in_child()
            && let Some(area) = layout.areas.iter().find(|area| area.region.span.contains(word))
            && area.has_room()
        {
            let _ = machine.job().write_value(area.kept_address(word), &pid.0);
        }
        let _ = machine.write_optional(request.id_in_parent(), &pid.0);
        let registers: Registers = request.child_registers(cx.thread.registers);
        let clear_on_exit = request.cleared_on_exit();
        let child =
            Thread { pid, registers, clear_on_exit, robust_list: None, ..cx.thread.clone() };
        start(machine, child, layout);
    });
    Ok(pid.0 as u64)
}

fn start(machine: &mut dyn Machine, played: Thread, layout: Layout) {
    let caller = Caller { process: played.pid, thread: played.tid };
    let NewThread { tid, ordinal, .. } =
        query(machine, caller, ProcessCall::Separate(layout)).expect("it cannot fail");
    let thread =
        Thread { tid, is_main: true, separate_child: Some(played.pid), child: None, ..played };
    machine.spawn(thread, machine.vector_state(), ordinal);
}
