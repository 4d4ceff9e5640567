//! Blocking signals, and waiting for them.

use tessellate_types::{Addr, JobTime};
use zerocopy::IntoBytes;

use super::check_set_size;
use crate::Errno;
use crate::calls::{ProcessCall, SigSet, Taken};
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::time::TimeFormat;

impl Context<'_> {
    /// Puts the mask at `from`, if any, in force until this call ends, as `ppoll` does.
    pub fn use_temporary_mask(&mut self, from: Option<Addr>, size: u64) -> SysResult<()> {
        let Some(from) = from else { return Ok(()) };
        check_set_size(size)?;
        self.thread.signals.set_temporary_mask(self.machine.read_value(from)?);
        // No new poke will come for a signal that was pending already.
        if self.thread.signals.should_ask(SigSet::EMPTY) && !self.is_last_try() {
            return Err(Stop::Interrupted(Restart::Never));
        }
        Ok(())
    }

    /// Keeps handlers from running until this call ends, so that it can be interrupted half done.
    pub fn hold_signals(&mut self) {
        self.thread.signals.set_temporary_mask(SigSet::ALL);
    }

    /// The thread may know that its timer has expired before the poke for that has come.
    pub fn notice_own_timer(&mut self) -> SysResult<()> {
        let due = self.thread.signals.timer_due.take_if(|due| *due <= self.machine.now());
        due.map_or(Ok(()), |_| look_for_pending(self).map(drop))
    }

    /// A sleep that any signal handler ends.
    pub fn sleep_until(&mut self, deadline: Option<JobTime>) -> SysResult<()> {
        self.machine.sleep_until(deadline).map_err(|_| Stop::Interrupted(Restart::Never))
    }
}

pub fn sigprocmask(
    cx: &mut Context,
    how: i32,
    set: Option<Addr>,
    old: Option<Addr>,
    size: u64,
) -> SysResult {
    check_set_size(size)?;
    let previous = cx.thread.signals.mask;
    cx.notice_own_timer()?;
    if let Some(set) = cx.machine.read_optional(set)? {
        cx.thread.signals.set_mask(match how {
            libc::SIG_BLOCK => previous | set,
            libc::SIG_UNBLOCK => previous - set,
            libc::SIG_SETMASK => set,
            _ => return Err(Errno::EINVAL.into()),
        });
    }
    cx.machine.write_optional(old, &previous)?;
    Ok(0)
}

fn look_for_pending(cx: &mut Context) -> SysResult<SigSet> {
    let pending: SigSet = cx.query(ProcessCall::Pending { blocked: cx.thread.signals.mask })?;
    // The poke for one of these may still be on its way.
    cx.thread.signals.maybe_pending |= pending;
    Ok(pending)
}

pub fn sigpending(cx: &mut Context, to: Addr, size: usize) -> SysResult {
    let blocked = look_for_pending(cx)? & cx.thread.signals.mask;
    cx.machine.write(to, blocked.as_bytes().get(..size).ok_or(Errno::EINVAL)?)?;
    Ok(0)
}

pub fn pause(cx: &mut Context) -> SysResult {
    if cx.thread.separate_child.is_some() {
        cx.query::<()>(ProcessCall::Pause)?;
    }
    sleep_for_ever(cx)
}

fn sleep_for_ever(cx: &mut Context) -> SysResult {
    loop {
        cx.sleep_until(None)?;
    }
}

pub fn sigsuspend(cx: &mut Context, mask: Addr, size: u64) -> SysResult {
    cx.use_temporary_mask(Some(mask), size)?;
    sleep_for_ever(cx)
}

pub fn sigtimedwait(
    cx: &mut Context,
    set: Addr,
    info_at: Option<Addr>,
    timeout: Option<Addr>,
    size: u64,
) -> SysResult {
    check_set_size(size)?;
    let wanted = cx.machine.read_value::<SigSet>(set)? - SigSet::UNCATCHABLE;
    let timeout = timeout.map(|from| TimeFormat::Timespec.read(cx.machine, from)).transpose()?;
    let deadline = timeout.map(|timeout| cx.deadline_after(timeout));
    // A wanted signal is then not delivered when it interrupts the sleep, but found by the restart.
    cx.thread.signals.set_temporary_mask(cx.thread.signals.mask | wanted);
    cx.thread.signals.awaited = wanted;

    let Taken { signal, left, .. } = cx.query(ProcessCall::Accept(wanted))?;
    cx.thread.signals.maybe_pending = left;
    match signal {
        Some((info, _)) => {
            cx.machine.write_optional(info_at, &info.padded())?;
            Ok(info.signal as u64)
        }
        None if cx.thread.signals.should_ask(SigSet::EMPTY) => {
            Err(Stop::Interrupted(Restart::Never))
        }
        None => {
            cx.sleep_until(deadline)?;
            Err(Errno::EAGAIN.into())
        }
    }
}
