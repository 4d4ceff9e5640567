use std::time::Duration;
use std::{io, mem};

use crate::{checked, signals};

/// The time since boot. Unlike `Instant`, it goes on while the machine is suspended.
pub fn uptime() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live structure.
    checked(unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &mut time) })
        .expect("Linux has this clock");
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Has the kernel kick the thread that made it, at a given [`uptime`].
///
/// No other thread is involved. So if the whole process is paused past that time, the kick is
/// already waiting when it wakes, and the guest runs no further instruction.
pub struct Deadline {
    timer: libc::c_int,
}

impl Deadline {
    /// The thread must have a [`Vcpu`](crate::Vcpu).
    pub fn for_this_thread() -> io::Result<Deadline> {
        let mut timer: libc::c_int = 0;
        // SAFETY: zeroes are a valid `sigevent`, and every pointer is to a live local.
        checked(unsafe {
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = signals::KICK;
            event.sigev_notify_thread_id = libc::gettid();
            libc::syscall(libc::SYS_timer_create, libc::CLOCK_BOOTTIME, &event, &mut timer)
        })?;
        Ok(Deadline { timer })
    }

    pub fn set(&self, uptime: Duration) {
        let time = |time: Duration| libc::timespec {
            tv_sec: time.as_secs() as i64,
            tv_nsec: time.subsec_nanos().into(),
        };
        let times = libc::itimerspec { it_value: time(uptime), it_interval: time(Duration::ZERO) };
        // SAFETY: the kernel only reads `times`.
        let result = unsafe {
            libc::syscall(libc::SYS_timer_settime, self.timer, libc::TIMER_ABSTIME, &times, 0)
        };
        checked(result).expect("a live timer can be set");
    }
}

impl Drop for Deadline {
    fn drop(&mut self) {
        // SAFETY: the timer is ours, and no memory is involved.
        unsafe { libc::syscall(libc::SYS_timer_delete, self.timer) };
    }
}
