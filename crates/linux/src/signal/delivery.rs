//! Acting on a signal: running its handler, returning from that, or dying.

use tessellate_types::{Addr, Exception, name_of_crash};

use super::frame;
use crate::calls::{Ending, Errand, ProcessCall, SigAction, SigInfo, SigSet, Taken};
use crate::context::{Context, Stop, SysResult};
use crate::memory::read_changed_files;
use crate::process::{dispatch, end_process, separate};
use crate::time::tell_clocks;

/// What Linux raises when it cannot write or read a signal frame.
const BAD_FRAME: Exception = Exception {
    signal: libc::SIGSEGV,
    code: libc::SI_KERNEL,
    addr: Addr::NULL,
    trap_number: 0,
    error_code: 0,
};

/// Stacks a frame for every pending signal that is not blocked. Fails only with `Stop::Exit`.
pub fn deliver_pending(cx: &mut Context) -> SysResult<()> {
    let flooding = Some(cx.thread.signals.flood.to_hold_back());
    let held_back =
        flooding.filter(|it| !it.is_empty() && cx.machine.poke_later()).unwrap_or_default();
    let stack = cx.thread.registers.rsp;
    let outcome = deliver_all_but(cx, held_back);
    cx.thread.signals.flood.on_resume(cx.thread.registers.rsp != stack);
    outcome
}

fn deliver_all_but(cx: &mut Context, held_back: SigSet) -> SysResult<()> {
    cx.notice_own_timer().map_err(|_| Stop::Exit)?;
    let mut has_tried = false;
    loop {
        if cx.machine.take_poke() {
            cx.thread.signals.recheck();
        }
        if !cx.thread.signals.should_ask(held_back) {
            return Ok(());
        } else if !std::mem::replace(&mut has_tried, true) && cx.finish_if_ready(dispatch) {
            continue;
        }
        let allowed = SigSet::ALL - cx.thread.signals.mask - held_back;
        let Taken { signal, left, errand } = cx
            .query(ProcessCall::Take { allowed, awaited: cx.thread.signals.awaited })
            .map_err(|_| Stop::Exit)?;
        cx.thread.signals.maybe_pending = left;
        cx.thread.is_stopped = errand == Some(Errand::Stop);
        cx.thread.affinity.take_if(|_| errand.is_some());
        match errand {
            Some(Errand::Separate) => return separate(cx),
            Some(Errand::ReadClocks) => {
                tell_clocks(cx);
                // The poke may have been for a signal too.
                cx.thread.signals.recheck();
            }
            Some(Errand::ForgetAffinity) => cx.thread.signals.recheck(),
            // It is poked again, and must first let another thread stop it.
            Some(Errand::ReadFiles) if !read_changed_files(cx) => return Ok(()),
            Some(Errand::ReadFiles | Errand::Stop) | None => {}
        }
        if let Some((info, action)) = signal {
            cx.thread.signals.flood.on_delivery(info);
            deliver(cx, info, action, None)?;
        }
    }
}

/// A fault cannot wait, so it is fatal if it is blocked or ignored.
pub fn deliver_fault(cx: &mut Context, fault: Exception) -> SysResult<()> {
    let action = if cx.thread.signals.mask.contains(fault.signal) {
        SigAction::DEFAULT
    } else {
        cx.query(ProcessCall::UseAction(fault.signal))?
    };
    deliver(cx, SigInfo::from_fault(fault.signal, fault.code, fault.addr), action, Some(fault))
}

fn deliver(
    cx: &mut Context,
    info: SigInfo,
    action: SigAction,
    fault: Option<Exception>,
) -> SysResult<()> {
    let signal = info.signal;
    if !action.is_handler() {
        return die(cx, signal, fault);
    }
    cx.end_unfinished_call(action.has_flag(libc::SA_RESTART));
    let mut mask_in_handler = cx.thread.signals.mask | action.mask;
    if !action.has_flag(libc::SA_NODEFER) {
        mask_in_handler |= SigSet::of(&[signal]);
    }
    cx.thread.signals.mask = cx.thread.signals.take_lasting_mask();
    match frame::push(cx, info, action, fault) {
        Ok(()) => cx.thread.signals.set_mask(mask_in_handler),
        Err(_) if signal == libc::SIGSEGV => return die(cx, signal, fault),
        Err(_) => deliver_fault(cx, BAD_FRAME)?,
    }
    Ok(())
}

fn die(cx: &mut Context, signal: i32, fault: Option<Exception>) -> SysResult<()> {
    if !cx.thread.is_in_child() && name_of_crash(signal).is_some() {
        cx.machine.note_crash(cx.thread, signal, fault);
    }
    end_process(cx, Ending::Killed(signal))
}

pub fn sigreturn(cx: &mut Context) -> SysResult {
    cx.thread.signals.flood.on_return();
    if frame::pop(cx).is_err() {
        deliver_fault(cx, BAD_FRAME)?;
    }
    Ok(cx.thread.registers.rax)
}
