//! Runs a script natively, and hands each run of a chosen binary inside it to Tessellate.
//!
//! Scripts find their binaries in every way there is, so we watch for the `exec` itself. The process
//! that made it becomes the launcher. It keeps its id, descriptors, directory and environment, so the
//! script waits for it, pipes to it and signals it as it would the binary.
//!
//! A run that stops, halts or is refused has not failed: natively, the script would have been ended with it. So the script
//! gets `SIGTERM` before it can see that run's end, and `make` deletes the target that is half made.

mod choice;
mod runs;
mod signals;
mod suspension;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::{env, fs};

use anyhow::{Context, Result};
pub use choice::Choice;
use parking_lot::Mutex;
use rustix::process::{self, Pid, Signal, WaitOptions};
pub use suspension::follow_suspensions;
use tessellate_sys::process::Stat;
use tessellate_sys::trace::{self, Stop, Tracee};

use crate::runs::{Run, Runs};
use crate::signals::Audience;

const STOPPED: u8 = 128 + libc::SIGTERM as u8;

pub struct Outcome {
    /// The script's, as a shell would give it.
    pub status: u8,
    /// That of a stop if it was told to stop, or else that of the first run that was left unfinished.
    pub status_after_stop: Option<u8>,
    pub runs: u32,
    /// The names of the other binaries that it ran.
    pub others: BTreeSet<String>,
}

/// What a run of the binary becomes.
pub trait StandIn {
    /// Tessellate's arguments for this run. The binary's own, with its name first, will follow them.
    /// It must report to `inbox`, or it counts as unfinished.
    fn arguments(&mut self, binary: &Path, number: u32, pid: i32, inbox: &str) -> Vec<OsString>;

    /// A run has finished, which the script has yet to see, and no other is under way.
    fn tidy(&self, choice: &Choice);
}

/// Returns when all that the script started has ended.
pub fn run(
    script: &[OsString],
    choice: &Choice,
    stop_signals: &[i32],
    stand_in: &mut impl StandIn,
) -> Result<Outcome> {
    let (tessellate, script) = (env::current_exe()?, start(script)?);
    let audience = Arc::new(Mutex::new(Audience::new(script, stop_signals)));
    signals::pass_on(audience.clone(), stop_signals)?;
    let mut outcome =
        Outcome { status: 0, status_after_stop: None, runs: 0, others: BTreeSet::new() };
    let (runs, mut held) = (Runs::listen()?, Vec::new());
    while let Some((tracee, stop)) = trace::next_stop()? {
        let stop = match stop {
            Stop::Signalled(signal)
                if signals::must_wait(&audience, tracee, signal, stop_signals) =>
            {
                Stop::Other
            }
            stop => stop,
        };
        let mut audience = audience.lock();
        audience.everyone.insert(tracee);
        // These fail only if it has just been killed, which we will hear of.
        let _ = match stop {
            Stop::Ended(status) => {
                // A kill may pass over `Ending`.
                if let Some(run) = runs.remove(tracee).filter(|it| is_unfinished(it, status)) {
                    audience.note_stop(tracee, as_a_shell_gives_it(status), run);
                }
                audience.forget(tracee);
                if tracee == script {
                    outcome.status = as_a_shell_gives_it(status);
                }
                Ok(())
            }
            Stop::Ending(status) => {
                if let Some(run) = runs.remove(tracee).filter(|it| is_unfinished(it, status)) {
                    audience.note_stop(tracee, as_a_shell_gives_it(status), run);
                    held.push(tracee);
                    Ok(())
                } else {
                    // If another of its threads has called `exec`, we hear no more of it.
                    audience.forget(tracee);
                    if audience.launchers.is_empty() {
                        stand_in.tidy(choice);
                    }
                    tracee.resume(0)
                }
            }
            Stop::Executed => {
                let binary = fs::read_link(format!("/proc/{}/exe", tracee.0)).unwrap_or_default();
                // A run has turned itself into a script.
                if binary != tessellate && runs.remove(tracee).is_some() {
                    let _ = tracee.follow_again();
                    audience.remove_launcher(tracee);
                }
                if binary != tessellate && choice.matches(&binary) {
                    outcome.runs += 1;
                    divert(
                        tracee,
                        &tessellate,
                        &stand_in.arguments(&binary, outcome.runs, tracee.0, &runs.inbox_name),
                    )?;
                    runs.add(tracee);
                    audience.add_launcher(tracee);
                } else {
                    outcome.others.extend(binary.file_name().map(|it| it.display().to_string()));
                }
                tracee.resume(0)
            }
            Stop::Signalled(signal) => tracee.resume(signal),
            Stop::Suspended => tracee.leave_suspended(),
            Stop::AtCall | Stop::Other => tracee.resume(0),
        };
        if audience.launchers.is_empty() {
            held.drain(..).for_each(|launcher| _ = launcher.resume(0));
        }
    }
    // So the script itself may not have been waited for.
    if let Ok(Some((_, status))) = process::waitpid(Pid::from_raw(script.0), WaitOptions::empty()) {
        outcome.status = as_a_shell_gives_it(ExitStatus::from_raw(status.as_raw()));
    }
    outcome.status_after_stop = audience.lock().status_after_stop;
    Ok(outcome)
}

/// A job that cannot be stopped passes `SIGTERM` on to its program.
fn is_unfinished(run: &Run, status: ExitStatus) -> bool {
    !run.has_finished && !status.success() || as_a_shell_gives_it(status) == STOPPED
}

fn as_a_shell_gives_it(status: ExitStatus) -> u8 {
    status.code().or(status.signal().map(|signal| 128 + signal)).expect("it has ended") as u8
}

/// Starts [`await_tracer`], so that not even the script's own `exec` is missed.
fn start(script: &[OsString]) -> Result<Tracee> {
    let mut command = Command::new("/proc/self/exe");
    let child = command.arg0("tessellate").args(["await-tracer", "--"]).args(script).spawn()?;
    let pid = Pid::from_child(&child);
    process::waitpid(Some(pid), WaitOptions::UNTRACED)?;
    let tracee = Tracee::seize(child.id()).context(
        "--binary needs ptrace, which is not allowed here: have the script itself call \
         `tessellate run -- BINARY`",
    )?;
    process::kill_process(pid, Signal::CONT)?;
    Ok(tracee)
}

/// For `tessellate await-tracer`.
pub fn await_tracer(script: &[OsString]) -> Result<Infallible> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    process::kill_process(process::getpid(), Signal::STOP)?;
    let error = Command::new(&script[0]).args(&script[1..]).exec();
    Err(error).with_context(|| format!("cannot run {}", script[0].display()))
}

fn divert(tracee: Tracee, tessellate: &Path, arguments: &[OsString]) -> Result<()> {
    let words = [OsStr::new("tessellate")].into_iter().chain(arguments.iter().map(|it| &**it));
    let words = Vec::from_iter(words.map(OsStr::as_bytes));
    match tracee.divert(tessellate.as_os_str().as_bytes(), &words) {
        // It is half changed, and must not run. If it is not stopped, it has been killed.
        Err(error) if is_stopped(tracee) => Err(error).context("cannot take the binary over"),
        _ => Ok(()),
    }
}

fn is_stopped(tracee: Tracee) -> bool {
    Stat::of(tracee.0).is_some_and(|it| it.is_stopped_by_tracer())
}
