//! POSIX timers, which send a signal.

use std::time::Duration;
use std::{io, mem};

use libc::{c_int, clockid_t};

use crate::checked;

pub struct Timer {
    id: c_int,
}

pub fn timespec(time: Duration) -> libc::timespec {
    libc::timespec { tv_sec: time.as_secs() as i64, tv_nsec: time.subsec_nanos().into() }
}

impl Timer {
    pub fn for_this_thread(clock: clockid_t, signal: c_int) -> io::Result<Timer> {
        Timer::new(clock, signal, libc::SIGEV_THREAD_ID)
    }

    pub fn for_process(clock: clockid_t, signal: c_int) -> io::Result<Timer> {
        Timer::new(clock, signal, libc::SIGEV_SIGNAL)
    }

    fn new(clock: clockid_t, signal: c_int, notify: c_int) -> io::Result<Timer> {
        let mut id: c_int = 0;
        // SAFETY: zeroes are a valid `sigevent`, and every pointer is to a live local.
        checked(unsafe {
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = notify;
            event.sigev_signo = signal;
            event.sigev_notify_thread_id = libc::gettid();
            libc::syscall(libc::SYS_timer_create, clock, &event, &mut id)
        })?;
        Ok(Timer { id })
    }

    pub fn set(&self, flags: c_int, first: Duration, period: Duration) {
        let times = libc::itimerspec { it_value: timespec(first), it_interval: timespec(period) };
        // SAFETY: the kernel only reads `times`.
        let result = unsafe { libc::syscall(libc::SYS_timer_settime, self.id, flags, &times, 0) };
        checked(result).expect("a live timer can be set");
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer is ours, and no memory is involved.
        unsafe { libc::syscall(libc::SYS_timer_delete, self.id) };
    }
}
