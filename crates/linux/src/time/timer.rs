//! Timers. They run at the origin, which holds the signals that they send.

use std::time::Duration;

use tessellate_types::{Addr, Tid};
use zerocopy::{FromBytes, IntoBytes};

use super::TimeFormat::{Timespec, Timeval};
use super::{Clock, TimeFormat};
use crate::Errno;
use crate::calls::{
    CpuClocks, LAST_SIGNAL, ProcessCall, TimerClock, TimerId, TimerNotice, TimerReading,
    TimerSetting,
};
use crate::context::{Context, SysResult};

/// `itimerval` or `itimerspec`: the interval, then the time until the next expiry.
type TimerRecord = [[i64; 2]; 2];

/// The start of `struct sigevent`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct SigEvent {
    value: u64,
    signal: i32,
    how: i32,
    thread: i32,
    padding: u32,
}

pub fn decode_timer(
    format: TimeFormat,
    [interval, first]: TimerRecord,
) -> Result<TimerSetting, Errno> {
    let (first, interval) = (format.decode(first)?, format.decode(interval)?);
    Ok(TimerSetting { first, is_absolute: false, interval })
}

pub fn encode_timer(format: TimeFormat, reading: TimerReading) -> TimerRecord {
    [reading.interval, reading.left].map(|time| format.encode(time))
}

fn swap(cx: &mut Context, timer: TimerId, new: Option<TimerSetting>) -> SysResult<TimerReading> {
    match cx.query(ProcessCall::SwapTimer { timer, new, clocks: None }) {
        Err(Errno(libc::ENODATA)) => {
            // An old reading would make it expire early.
            let (process, thread) = (cx.machine.usage().cpu, cx.machine.thread_cpu_time());
            let clocks = Some(CpuClocks { process, thread });
            Ok(cx.query(ProcessCall::SwapTimer { timer, new, clocks })?)
        }
        reading => {
            if let Some(new) = new.filter(|new| !new.is_absolute && !new.first.is_zero()) {
                cx.thread.signals.timer_due = Some(cx.machine.now() + new.first);
            }
            Ok(reading?)
        }
    }
}

/// The origin cannot read CPU clocks, so it asks when a timer on one may be due.
pub fn tell_clocks(cx: &mut Context) {
    let [process, thread] = [Clock::ProcessCpu, Clock::ThreadCpu].map(|it| it.read(cx.machine));
    let told = cx.query::<()>(ProcessCall::TellClocks(CpuClocks { process, thread }));
    told.expect("it cannot fail");
}

pub fn alarm(cx: &mut Context, seconds: u32) -> SysResult {
    let setting = decode_timer(Timeval, [[0, 0], [seconds.into(), 0]])?;
    let left = swap(cx, TimerId::Alarm, Some(setting))?.left;
    // To the nearest second, but zero would mean that there was no alarm.
    Ok((left + Duration::from_millis(500)).as_secs().max(u64::from(!left.is_zero())))
}

pub fn setitimer(cx: &mut Context, which: i32, new: Option<Addr>, old: Option<Addr>) -> SysResult {
    let setting = decode_timer(Timeval, cx.machine.read_optional(new)?.unwrap_or_default())?;
    swap_itimer(cx, which, Some(setting), old)
}

pub fn getitimer(cx: &mut Context, which: i32, to: Addr) -> SysResult {
    swap_itimer(cx, which, None, Some(to))
}

fn swap_itimer(
    cx: &mut Context,
    which: i32,
    new: Option<TimerSetting>,
    old: Option<Addr>,
) -> SysResult {
    let timer = match which {
        libc::ITIMER_REAL => TimerId::Alarm,
        libc::ITIMER_VIRTUAL => TimerId::Virtual,
        libc::ITIMER_PROF => TimerId::Profile,
        _ => return Err(Errno::EINVAL.into()),
    };
    let previous = encode_timer(Timeval, swap(cx, timer, new)?);
    cx.machine.write_optional(old, &previous)?;
    Ok(0)
}

pub fn create(cx: &mut Context, clock: i32, event: Option<Addr>, id_at: Addr) -> SysResult {
    let clock = match Clock::from_id(cx, clock)? {
        Clock::Realtime => TimerClock::Realtime,
        Clock::Monotonic => TimerClock::Monotonic,
        Clock::ProcessCpu => TimerClock::ProcessCpu,
        Clock::ThreadCpu => TimerClock::ThreadCpu(cx.thread.tid),
    };
    let notice = match cx.machine.read_optional(event)? {
        Some(event) => notice(event)?,
        None => TimerNotice::Signal { signal: libc::SIGALRM, value: None, thread: None },
    };
    let id: i32 = cx.query(ProcessCall::NewTimer { clock, notice })?;
    cx.machine.write_value(id_at, &id)?;
    Ok(0)
}

fn notice(event: SigEvent) -> Result<TimerNotice, Errno> {
    let thread = match event.how {
        libc::SIGEV_NONE => return Ok(TimerNotice::Nothing),
        libc::SIGEV_SIGNAL | libc::SIGEV_THREAD => None,
        libc::SIGEV_THREAD_ID => Some(Tid(event.thread)),
        _ => return Err(Errno::EINVAL),
    };
    if !(1..=LAST_SIGNAL).contains(&event.signal) {
        return Err(Errno::EINVAL);
    }
    Ok(TimerNotice::Signal { signal: event.signal, value: Some(event.value), thread })
}

pub fn settime(cx: &mut Context, id: i32, flags: i32, new: Addr, old: Option<Addr>) -> SysResult {
    let mut setting = decode_timer(Timespec, cx.machine.read_value(new)?)?;
    setting.is_absolute = flags & libc::TIMER_ABSTIME != 0;
    let previous = swap(cx, TimerId::Posix(id), Some(setting))?;
    cx.machine.write_optional(old, &encode_timer(Timespec, previous))?;
    Ok(0)
}

pub fn gettime(cx: &mut Context, id: i32, to: Addr) -> SysResult {
    let reading = swap(cx, TimerId::Posix(id), None)?;
    cx.machine.write_value(to, &encode_timer(Timespec, reading))?;
    Ok(0)
}

pub fn getoverrun(cx: &mut Context, id: i32) -> SysResult {
    Ok(swap(cx, TimerId::Posix(id), None)?.overrun.into())
}

pub fn delete(cx: &mut Context, id: i32) -> SysResult {
    cx.query::<()>(ProcessCall::DeleteTimer(id))?;
    Ok(0)
}
