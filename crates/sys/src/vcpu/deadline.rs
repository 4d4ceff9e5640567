use std::time::Duration;
use std::{io, mem};

use crate::{checked, signals};

/// The time since boot. Unlike `Instant`, it goes on while the machine is suspended.
pub fn uptime() -> Duration {
    crate::read_clock(libc::CLOCK_BOOTTIME).expect("Linux has this clock")
}

/// Has the kernel kick the thread that made it, at a given [`uptime`].
///
/// No other thread is involved. So if the whole process is paused past that time, the kick is
/// already waiting when it wakes, and the guest runs no further instruction.
pub struct Deadline(Timer);

impl Deadline {
    /// The thread must have a [`Vcpu`](crate::Vcpu).
    pub fn for_this_thread() -> io::Result<Deadline> {
        Timer::new(libc::CLOCK_BOOTTIME).map(Deadline)
    }

    pub fn set(&self, uptime: Duration) {
        self.0.set(libc::TIMER_ABSTIME, uptime, Duration::ZERO);
    }
}

/// Has the kernel kick the thread that made it, each time that it has used some more CPU time.
pub struct CpuTicker {
    _timer: Timer,
}

impl CpuTicker {
    /// The thread must have a [`Vcpu`](crate::Vcpu).
    pub fn for_this_thread(period: Duration) -> io::Result<CpuTicker> {
        let timer = Timer::new(libc::CLOCK_THREAD_CPUTIME_ID)?;
        timer.set(0, period, period);
        Ok(CpuTicker { _timer: timer })
    }
}

struct Timer {
    timer: libc::c_int,
}

impl Timer {
    fn new(clock: libc::clockid_t) -> io::Result<Timer> {
        let mut timer: libc::c_int = 0;
        // SAFETY: zeroes are a valid `sigevent`, and every pointer is to a live local.
        checked(unsafe {
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = signals::KICK;
            event.sigev_notify_thread_id = libc::gettid();
            libc::syscall(libc::SYS_timer_create, clock, &event, &mut timer)
        })?;
        Ok(Timer { timer })
    }

    fn set(&self, flags: libc::c_int, first: Duration, period: Duration) {
        let time = |time: Duration| libc::timespec {
            tv_sec: time.as_secs() as i64,
            tv_nsec: time.subsec_nanos().into(),
        };
        let times = libc::itimerspec { it_value: time(first), it_interval: time(period) };
        // SAFETY: the kernel only reads `times`.
        let result =
            unsafe { libc::syscall(libc::SYS_timer_settime, self.timer, flags, &times, 0) };
        checked(result).expect("a live timer can be set");
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer is ours, and no memory is involved.
        unsafe { libc::syscall(libc::SYS_timer_delete, self.timer) };
    }
}
