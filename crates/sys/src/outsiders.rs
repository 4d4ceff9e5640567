//! Keeps helper processes alive through signals that are meant for the job as a whole.

use std::io;
use std::os::unix::process::{CommandExt, parent_id};
use std::process::{self, Command};

use libc::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};

use crate::checked;

/// What schedulers and workflow engines send to every process of a job.
pub const SIGNALS: [i32; 5] = [SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2];

pub fn ignore(signals: &[i32]) {
    for &signal in signals {
        // SAFETY: no handler is installed.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

/// For a process of one thread.
pub fn leave_pending(signals: &[i32]) {
    signals.iter().for_each(|&it| crate::signals::set_blocked(crate::signals::bit(it), true));
}

/// The child ignores [`SIGNALS`], and is killed when the thread that spawns it ends.
pub fn answer_only_to_parent(command: &mut Command) {
    let parent = process::id();
    let prepare = move || {
        ignore(&SIGNALS);
        crate::signals::replace_mask(0);
        // SAFETY: it takes no pointer.
        checked(unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) })?;
        if parent_id() == parent { Ok(()) } else { Err(io::Error::from_raw_os_error(libc::ESRCH)) }
    };
    // SAFETY: the closure only makes system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(prepare) };
}
