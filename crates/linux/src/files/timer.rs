//! `timerfd`.

use tessellate_types::Addr;

use super::ask::answer;
use crate::Errno;
use crate::calls::{Fd, FileCall, FileReply, TimerSetting};
use crate::context::{Context, SysResult};
use crate::time::{TimeFormat::Timespec, decode_timer, encode_timer};

pub fn create(cx: &mut Context, clock: i32, flags: u32) -> SysResult {
    let is_realtime = match clock {
        libc::CLOCK_REALTIME => true,
        libc::CLOCK_MONOTONIC | libc::CLOCK_BOOTTIME => false,
        libc::CLOCK_REALTIME_ALARM | libc::CLOCK_BOOTTIME_ALARM => {
            return cx.refuse("a timer that wakes the machine", Errno::EPERM);
        }
        _ => return Err(Errno::EINVAL.into()),
    };
    cx.forward(FileCall::Timer { is_realtime, flags })
}

/// The job's clock is never set, so `TFD_TIMER_CANCEL_ON_SET` has nothing to do.
pub fn settime(cx: &mut Context, fd: Fd, flags: i32, new: Addr, old: Option<Addr>) -> SysResult {
    let mut setting = decode_timer(Timespec, cx.machine.read_value(new)?)?;
    if flags & !(libc::TFD_TIMER_ABSTIME | libc::TFD_TIMER_CANCEL_ON_SET) != 0 {
        return Err(Errno::EINVAL.into());
    }
    setting.is_absolute = flags & libc::TFD_TIMER_ABSTIME != 0;
    swap(cx, fd, Some(setting), old)
}

pub fn gettime(cx: &mut Context, fd: Fd, to: Addr) -> SysResult {
    swap(cx, fd, None, Some(to))
}

fn swap(cx: &mut Context, fd: Fd, new: Option<TimerSetting>, old: Option<Addr>) -> SysResult {
    let reply = cx.ask(FileCall::SwapTimer { fd, new })?;
    let reading = answer!(reply, FileReply::TimerReading(reading) => reading);
    cx.machine.write_optional(old, &encode_timer(Timespec, reading))?;
    Ok(0)
}
