use std::time::Duration;

use tessellate_types::{Addr, JobTime, Tid};

use super::TimeFormat::{Timespec, Timeval};
use crate::context::{Context, SysResult};
use crate::{Errno, Machine};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Clock {
    Realtime,
    Monotonic,
    ProcessCpu,
    ThreadCpu,
}

impl Clock {
    pub(super) fn from_id(cx: &mut Context, id: i32) -> SysResult<Clock> {
        Ok(match id {
            libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE | libc::CLOCK_TAI => Clock::Realtime,
            libc::CLOCK_MONOTONIC
            | libc::CLOCK_MONOTONIC_COARSE
            | libc::CLOCK_MONOTONIC_RAW
            | libc::CLOCK_BOOTTIME => Clock::Monotonic,
            libc::CLOCK_PROCESS_CPUTIME_ID => Clock::ProcessCpu,
            libc::CLOCK_THREAD_CPUTIME_ID => Clock::ThreadCpu,
            // The two lowest bits say how the time is counted, and this value names a descriptor.
            ..0 if id & 3 != 3 => return Clock::from_owner(cx, Tid(!(id >> 3)), id & 4 != 0),
            _ => return Err(Errno::EINVAL.into()),
        })
    }

    /// A negative clock id holds the id of a thread or process, where zero means the caller.
    fn from_owner(cx: &mut Context, owner: Tid, is_thread: bool) -> SysResult<Clock> {
        let (own, clock) = if is_thread {
            (cx.thread.guest_tid(), Clock::ThreadCpu)
        } else {
            (cx.thread.pid, Clock::ProcessCpu)
        };
        if owner != Tid(0) && owner != own {
            return cx.refuse("the CPU clock of another thread or process", Errno::EINVAL);
        }
        Ok(clock)
    }

    /// A clock that can be waited on.
    fn wall_from_id(cx: &mut Context, id: i32) -> SysResult<Clock> {
        match Clock::from_id(cx, id)? {
            Clock::ProcessCpu | Clock::ThreadCpu => cx.refuse("a CPU clock", Errno::EINVAL),
            wall => Ok(wall),
        }
    }

    pub fn read(self, machine: &mut dyn Machine) -> Duration {
        match self {
            Clock::Realtime => machine.cluster().realtime_at_zero + Clock::Monotonic.read(machine),
            Clock::Monotonic => machine.now().since(JobTime(0)),
            Clock::ProcessCpu => machine.recent_usage().cpu,
            Clock::ThreadCpu => machine.thread_cpu_time(),
        }
    }

    /// When this wall clock reads `time`.
    pub fn deadline(self, machine: &dyn Machine, time: Duration) -> JobTime {
        match self {
            Clock::Realtime => machine.cluster().job_time_at(time),
            _ => JobTime(0) + time,
        }
    }
}

pub fn gettime(cx: &mut Context, id: i32, to: Addr) -> SysResult {
    let time = Clock::from_id(cx, id)?.read(cx.machine);
    Timespec.write(cx.machine, to, time)?;
    Ok(0)
}

pub fn getres(cx: &mut Context, id: i32, to: Option<Addr>) -> SysResult {
    Clock::from_id(cx, id)?;
    cx.machine.write_optional(to, &Timespec.encode(Duration::from_nanos(1)))?;
    Ok(0)
}

pub fn gettimeofday(cx: &mut Context, to: Option<Addr>, zone: Option<Addr>) -> SysResult {
    let time = Clock::Realtime.read(cx.machine);
    cx.machine.write_optional(to, &Timeval.encode(time))?;
    cx.machine.write_optional(zone, &[0_i32; 2])?;
    Ok(0)
}

pub fn time(cx: &mut Context, to: Option<Addr>) -> SysResult {
    let seconds = Clock::Realtime.read(cx.machine).as_secs();
    cx.machine.write_optional(to, &seconds)?;
    Ok(seconds)
}

pub fn nanosleep(cx: &mut Context, request: Addr, left_at: Option<Addr>) -> SysResult {
    clock_nanosleep(cx, libc::CLOCK_MONOTONIC, 0, request, left_at)
}

pub fn clock_nanosleep(
    cx: &mut Context,
    id: i32,
    flags: i32,
    request: Addr,
    left_at: Option<Addr>,
) -> SysResult {
    let clock = Clock::wall_from_id(cx, id)?;
    let time = Timespec.read(cx.machine, request)?;
    let deadline = if flags & libc::TIMER_ABSTIME != 0 {
        clock.deadline(cx.machine, time)
    } else {
        if let Some(to) = left_at {
            cx.report_time_left(to, Timespec);
        }
        cx.deadline_after(time)
    };
    cx.sleep_until(Some(deadline))?;
    Ok(0)
}
