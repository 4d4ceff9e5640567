//! Making a thread give up a blocking system call.

use std::sync::Once;
use std::time::Duration;
use std::{io, mem, ptr};

use crate::timer::Timer;
use crate::{checked, signals};

/// Once rung, it makes the blocking calls of the thread that made it fail with `EINTR`.
///
/// One signal could arrive just before the call and be missed, so it keeps ringing until dropped.
pub struct Alarm(Timer);

impl Alarm {
    /// The signal that alarms use, for the whole process.
    pub fn signal() -> i32 {
        libc::SIGRTMAX()
    }

    /// After this, no alarm changes the signal's handler.
    pub(crate) fn prepare() {
        static HANDLER: Once = Once::new();
        HANDLER.call_once(install_handler);
    }

    pub fn for_this_thread() -> io::Result<Alarm> {
        Alarm::prepare();
        signals::set_blocked(signals::bit(Alarm::signal()), false);
        Timer::for_this_thread(libc::CLOCK_MONOTONIC, Alarm::signal()).map(Alarm)
    }

    pub fn ring(&self) {
        self.ring_after(Duration::ZERO);
    }

    pub fn ring_after(&self, delay: Duration) {
        self.0.set(0, delay.max(Duration::from_nanos(1)), Duration::from_millis(1));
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
