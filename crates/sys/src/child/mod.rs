//! Real child processes, set up exactly as a guest arranged them.
//!
//! `std::process::Command` will not do: it searches `PATH`, reorders the environment, has no safe
//! way to pass descriptors beyond the first three, and gives a pid only once all that is known.

mod alias;
mod family;
mod helper;
mod line;
mod lost_pids;
mod observer;
mod own_place;
mod path_calls;
mod pipework;
mod placeholder;
mod postponed;
mod reserved;
mod shield;
mod shortage;
mod sweeper;
mod twin;

use std::time::Duration;
use std::{io, mem, ptr};

pub use family::{Mark, Reaper};
pub use helper::ask_at_a_distance;
pub(crate) use helper::await_input;
use helper::{close_all_but, fork_helper};
pub use line::{Bell, Process};
pub use observer::{Observer, Turnover};
pub use path_calls::{Sighting, Use, gains_rights};
pub use pipework::{ANY_PIPE, Leaver, Written, only_tidies_up};
pub use reserved::{Failure, News, Recipe, Reserved, Settings, Started};
use serde::{Deserialize, Serialize};
pub use shortage::Shortage;
pub use sweeper::Sweeper;
pub use twin::{Fate, is_twin};

use crate::checked;

const NOT_ENDING: i32 = libc::WSTOPPED | libc::WCONTINUED;

/// A signal, as its receiver sees it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Sent {
    pub signal: i32,
    pub code: i32,
    /// Zero if it is the kernel.
    pub sender: i32,
    pub uid: u32,
    pub value: u64,
    /// If it is for one thread of an adopted process.
    pub thread: Option<i32>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Exit {
    /// Whether `status` is a signal, and not an exit code.
    pub was_killed: bool,
    pub status: i32,
    pub user_cpu: Duration,
    pub system_cpu: Duration,
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    Exit(Exit),
    Stop(i32),
    Continuation,
}

/// Waits for a child to stop, go on or end. It is left a zombie, so that its pid stays taken until
/// [`reap`].
fn await_event(pid: i32) -> io::Result<Event> {
    loop {
        let (info, usage) = wait(Some(pid), NOT_ENDING | libc::WEXITED | libc::WNOWAIT)?;
        if ![libc::CLD_STOPPED, libc::CLD_CONTINUED].contains(&info.si_code) {
            return Ok(Event::Exit(exit(info, usage)));
        }
        // This time it is used up. It may have been overtaken by the child's end.
        if let Some((_, event)) = take_stop_or_continuation(Some(pid)) {
            return Ok(event);
        }
    }
}

/// Of this child or of any, with its pid.
fn take_stop_or_continuation(pid: Option<i32>) -> Option<(i32, Event)> {
    let (info, _) = wait(pid, NOT_ENDING | libc::WNOHANG).ok()?;
    let event = match info.si_code {
        libc::CLD_STOPPED => Event::Stop(status(&info)),
        libc::CLD_CONTINUED => Event::Continuation,
        _ => return None,
    };
    // SAFETY: `waitid` filled in the `SIGCHLD` member of the union.
    Some((unsafe { info.si_pid() }, event))
}

fn wait(pid: Option<i32>, options: i32) -> io::Result<(libc::siginfo_t, libc::rusage)> {
    let (kind, pid) = pid.map_or((libc::P_ALL, 0), |pid| (libc::P_PID, pid));
    // SAFETY: both are plain C structs, for which zeroes are valid.
    let (mut info, mut usage): (libc::siginfo_t, libc::rusage) = unsafe { mem::zeroed() };
    // SAFETY: the kernel writes only to `info` and `usage`.
    while let Err(error) = checked(unsafe {
        libc::syscall(libc::SYS_waitid, kind, pid, &raw mut info, options, &raw mut usage)
    }) {
        if error.kind() != io::ErrorKind::Interrupted {
            return Err(error);
        }
    }
    Ok((info, usage))
}

fn status(info: &libc::siginfo_t) -> i32 {
    // SAFETY: `waitid` filled in the `SIGCHLD` member of the union, or left zeroes.
    unsafe { info.si_status() }
}

fn exit(info: libc::siginfo_t, usage: libc::rusage) -> Exit {
    let duration =
        |time: libc::timeval| Duration::new(time.tv_sec as _, time.tv_usec as u32 * 1000);
    Exit {
        was_killed: info.si_code != libc::CLD_EXITED,
        status: status(&info),
        user_cpu: duration(usage.ru_utime),
        system_cpu: duration(usage.ru_stime),
    }
}

/// Frees the pid of a child that has ended, or is just about to.
fn reap(pid: i32) {
    // SAFETY: a null status is allowed.
    let wait = || checked(unsafe { libc::waitpid(pid, ptr::null_mut(), 0) });
    while wait().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted) {}
}

/// `kill`, for any signal, real-time ones and zero included.
pub fn kill(pid: i32, signal: i32) -> io::Result<()> {
    // SAFETY: it takes no pointers.
    checked(unsafe { libc::kill(pid, signal) }).map(drop)
}

/// Puts a child that has yet to run a program in a process group.
fn set_group(pid: i32, group: i32) -> io::Result<()> {
    // SAFETY: it takes no pointers.
    checked(unsafe { libc::setpgid(pid, group) }).map(drop)
}
