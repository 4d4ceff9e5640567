//! Making a thread give up a blocking system call.

use std::sync::Once;
use std::{io, mem, ptr};

use crate::checked;

/// Once rung, it makes the blocking calls of the thread that made it fail with `EINTR`.
///
/// One signal could arrive just before the call and be missed, so it keeps ringing until dropped.
pub struct Alarm {
    timer: libc::c_int,
}

impl Alarm {
    /// The signal that alarms use, for the whole process.
    pub fn signal() -> i32 {
        libc::SIGRTMAX()
    }

    pub fn for_this_thread() -> io::Result<Alarm> {
        static HANDLER: Once = Once::new();
        HANDLER.call_once(install_handler);
        let mut timer: libc::c_int = 0;
        // SAFETY: zeroes are valid for both structs, and every pointer is to a live local.
        unsafe {
            let mut only: libc::sigset_t = mem::zeroed();
            libc::sigaddset(&mut only, Alarm::signal());
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &only, ptr::null_mut());
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = Alarm::signal();
            event.sigev_notify_thread_id = libc::gettid();
            let clock = libc::CLOCK_MONOTONIC;
            checked(libc::syscall(libc::SYS_timer_create, clock, &event, &mut timer))?;
        }
        Ok(Alarm { timer })
    }

    pub fn ring(&self) {
        let after = |tv_nsec| libc::timespec { tv_sec: 0, tv_nsec };
        let times = libc::itimerspec { it_value: after(1), it_interval: after(1_000_000) };
        // SAFETY: the kernel only reads `times`.
        let result = unsafe { libc::syscall(libc::SYS_timer_settime, self.timer, 0, &times, 0) };
        checked(result).expect("a live timer can be set");
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        // SAFETY: the timer is ours, and no memory is involved.
        unsafe { libc::syscall(libc::SYS_timer_delete, self.timer) };
    }
}

/// Without `SA_RESTART`, which is the whole point.
fn install_handler() {
    extern "C" fn do_nothing(_: i32) {}
    // SAFETY: zeroes are a valid `sigaction`, and a handler that does nothing is always safe.
    let result = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = do_nothing as extern "C" fn(i32) as usize;
        libc::sigaction(Alarm::signal(), &action, ptr::null_mut())
    };
    checked(result).expect("a real-time signal can be handled");
}
