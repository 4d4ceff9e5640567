//! Sees which files a child and its descendants use, by following their calls with `ptrace`.
//!
//! A seccomp filter would be quicker. But it stops `sudo` for good, cannot be taken off a child that
//! outlives us, and lets a signal fail any `open`. A tracer only has to end, and all is as it was.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::path_calls::{Sighting, program_of, sightings};
use super::placeholder::set_death_signal;
use super::reserved::{receive, send};
use super::shield::Shields;
use super::{fork_helper, kill, reap};
use crate::trace::{Stop, Tracee, next_stop};

/// A helper, since a tracer's threads would also hear of each stop when they wait for the child.
/// It ends with the thread that made it.
pub struct Observer {
    pid: i32,
    socket: UnixStream,
}

#[derive(Serialize, Deserialize)]
enum Report {
    Attached,
    Seen(Vec<Sighting>),
    AllEnded,
    /// With what a child does that we cannot follow.
    LostSight(String),
}

const FORBIDDEN: &str = "could not be traced";

impl Observer {
    /// For a process that waits for its program. An error completes "a child ...".
    pub fn new(child: i32, matters: fn(&Path) -> bool) -> Result<Observer, String> {
        let life = |socket| follow(&socket, child, matters);
        let (pid, socket) = fork_helper(life).map_err(|_| FORBIDDEN)?;
        let observer = Observer { pid, socket };
        match receive(&observer.socket) {
            Ok(Report::Attached) => Ok(observer),
            _ => Err(FORBIDDEN.into()),
        }
    }

    /// Whether one of this process's follows it.
    pub fn is_on(child: i32) -> bool {
        let field = |pid: u32, name| {
            let status = std::fs::read(format!("/proc/{pid}/status")).ok()?;
            let status = String::from_utf8_lossy(&status);
            status.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
        };
        let tracer = field(child as u32, "TracerPid:");
        tracer.and_then(|it| field(it, "PPid:")) == Some(std::process::id())
    }

    /// Each call waits until `see` has returned. After an error, the children go on unseen once this
    /// is dropped.
    pub fn watch(&self, mut see: impl FnMut(Sighting)) -> Result<(), String> {
        loop {
            match receive(&self.socket) {
                Ok(Report::Seen(all)) => all.into_iter().for_each(&mut see),
                Ok(Report::AllEnded) => return Ok(()),
                Ok(Report::LostSight(why)) => return Err(why),
                Ok(Report::Attached) | Err(_) => return Err(FORBIDDEN.into()),
            }
            let _ = (&self.socket).write_all(&[0]);
        }
    }
}

impl Drop for Observer {
    fn drop(&mut self) {
        if kill(self.pid, libc::SIGKILL).is_ok() {
            reap(self.pid);
        }
    }
}

fn follow(mut socket: &UnixStream, child: i32, matters: fn(&Path) -> bool) -> io::Result<()> {
    set_death_signal(libc::SIGKILL)?;
    Tracee::seize_calls(child)?;
    send(socket, &Report::Attached)?;
    let mut shields = Shields::default();
    while let Some((tracee, stop)) = next_stop()? {
        let mut seen = Ok(Vec::new());
        match stop {
            Stop::AtCall => match tracee.call() {
                Some(call) => {
                    shields.raise(tracee, &call);
                    seen = sightings(tracee.0, call);
                }
                None => shields.lower(tracee),
            },
            Stop::Executed => {
                shields.forget(tracee);
                seen = Ok(Vec::from_iter(program_of(tracee.0)));
            }
            Stop::Ended(_) => shields.forget(tracee),
            _ => {}
        }
        let seen = seen.map(|all| all.into_iter().filter(|it| matters(it.path.as_ref())).collect());
        let report = seen.map_or_else(|why| Report::LostSight(why.into()), Report::Seen);
        if !matches!(&report, Report::Seen(all) if all.is_empty()) {
            send(socket, &report)?;
            socket.read_exact(&mut [0])?;
        }
        // It may have been killed meanwhile.
        let _ = match stop {
            Stop::Ended(_) => Ok(()),
            Stop::Suspended => tracee.leave_suspended(),
            Stop::Signalled(signal) => tracee.resume_until_call(signal),
            _ => tracee.resume_until_call(0),
        };
    }
    send(socket, &Report::AllEnded)
}
