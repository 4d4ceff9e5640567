use std::io;
use std::time::Duration;

use crate::signals::KICK;
use crate::timer::Timer;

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
        Timer::for_this_thread(libc::CLOCK_BOOTTIME, KICK).map(Deadline)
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
        let timer = Timer::for_this_thread(libc::CLOCK_THREAD_CPUTIME_ID, KICK)?;
        timer.set(0, period, period);
        Ok(CpuTicker { _timer: timer })
    }
}
