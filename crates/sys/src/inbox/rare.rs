//! Signals that cannot be blocked without changing what our own faults, writes, alarms and terminal do.
//!
//! A handler forwards one that another process has sent to the [inbox](crate::inbox). Any other does
//! what it would have done without the handler.

use std::sync::OnceLock;
use std::{io, process, ptr};

use libc::{SIGBUS, SIGSEGV, SIGTSTP, SIGTTIN, SIGTTOU, SIGXFSZ};

use super::{act_by_default, action_of, forward};
use crate::child::Sent;
use crate::signals::bit;
use crate::{Alarm, checked, file_view};

const ALARM: i32 = 64;
const SIGNALS: [i32; 7] = [SIGSEGV, SIGBUS, SIGXFSZ, SIGTSTP, SIGTTIN, SIGTTOU, ALARM];
pub const ALL: u64 = {
    let (mut set, mut index) = (0, 0);
    while index < SIGNALS.len() {
        (set, index) = (set | bit(SIGNALS[index]), index + 1);
    }
    set
};

/// Those of Rust's start-up, which report a stack that has overflowed.
static ON_SEGV: OnceLock<libc::sigaction> = OnceLock::new();
static ON_BUS: OnceLock<libc::sigaction> = OnceLock::new();

/// Returns the set of those that are ignored, and so get no handler. To block those changes nothing.
pub fn catch() -> io::Result<u64> {
    assert_eq!(Alarm::signal(), ALARM);
    Alarm::prepare();
    ON_SEGV.get_or_init(|| action_of(SIGSEGV));
    ON_BUS.get_or_init(|| action_of(SIGBUS));
    let mut ignored = 0;
    for signal in SIGNALS {
        match action_of(signal).sa_sigaction {
            // A fault cannot be ignored, and one in a view must reach the handler.
            libc::SIG_IGN if signal != SIGBUS => ignored |= bit(signal),
            _ => install(signal)?,
        }
    }
    Ok(ignored)
}

fn install(signal: i32) -> io::Result<()> {
    let mut action = action_of(signal);
    action.sa_sigaction = on_signal as *const () as usize;
    // An alarm is there to interrupt a call.
    let restart = if signal == ALARM { 0 } else { libc::SA_RESTART };
    action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | restart;
    // SAFETY: the handler has the `SA_SIGINFO` signature.
    checked(unsafe { libc::sigaction(signal, &action, ptr::null_mut()) }).map(drop)
}

extern "C" fn on_signal(signal: i32, info: &libc::siginfo_t, context: &mut libc::ucontext_t) {
    // SAFETY: each thread has an `errno`, and these fields are plain numbers whatever the code is.
    let (errno, sent) = unsafe {
        let (sender, uid, value) = (info.si_pid(), info.si_uid(), info.si_value().sival_ptr as u64);
        (
            *libc::__errno_location(),
            Sent { signal, code: info.si_code, sender, uid, value, thread: None },
        )
    };
    let own = process::id() as i32;
    match signal {
        _ if sent.code <= 0 && sent.code != libc::SI_TIMER && sent.sender != own => {
            let _ = forward(own, sent);
        }
        ALARM => {}
        SIGBUS if file_view::recover(&mut context.uc_mcontext) => {}
        SIGSEGV | SIGBUS => {
            let former = if signal == SIGSEGV { ON_SEGV.get() } else { ON_BUS.get() };
            // SAFETY: it was the action before. The instruction will fault again, and meet it.
            former.map(|former| unsafe { libc::sigaction(signal, former, ptr::null_mut()) });
        }
        _ => {
            act_by_default(signal);
            // Another thread may have been in there too, and have put the default back.
            let _ = install(signal);
        }
    }
    // SAFETY: as above.
    unsafe { *libc::__errno_location() = errno };
}
