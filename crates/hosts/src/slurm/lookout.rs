//! Keeps Slurm's warning of the time limit for the rest of the allocation.
//!
//! `--signal` reaches only a job's steps, and between a script's runs there are none. So the first run
//! leaves a step on the script's node, the *lookout*, which blocks the warnings. One that has come is
//! then pending for good, and each later run sees that in `/proc`.
//!
//! A script that acts on the status may still try again. Its run is then warned when half of the rest has passed.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::{self, Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use libc::{SIGUSR1, SIGUSR2};
use procfs::process::all_processes;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, geteuid};
use tessellate_sys::process::Handle;
use tessellate_sys::{descriptor, outsiders};

use super::{command, field, line_to_script, own_job, sole_id};
use crate::Host;
use crate::guard::is_tessellate;

const NAME: &str = "lookout";
/// With less left, a run would only be ended before it had stopped.
const LEAST_TIME_LEFT: Duration = Duration::from_secs(60);
/// So long Slurm gives a job that has no limit.
const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
const WARNINGS: [i32; 2] = [SIGUSR1, SIGUSR2];

/// Unless the batch script has one, or can start no other run. `wraps_script` is `--binary`.
pub fn post_lookout(wraps_script: bool) -> Result<()> {
    let Some(line) = line_to_script() else { return Ok(()) };
    let script = line.last().context("no script")?.pid;
    // An outer run has seen to it, and would wait for the end of whatever we start.
    let is_nested = line[1..].iter().any(|it| is_tessellate(it.pid));
    // So would a tracer, such as `strace -f`.
    let is_awaited = is_nested || tessellate_sys::process::status("thread-self")?.tracerpid != 0;
    if (line.len() > 1 || wraps_script) && !is_awaited && pending_signals(script).is_none() {
        let mut first = Command::new("/proc/self/exe");
        first.arg0("tessellate").args([NAME, "--detach", &script.to_string()]).process_group(0);
        first.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        // If Slurm starts no step, the run's own will say why.
        first.status().context("cannot start a process")?;
    }
    Ok(())
}

/// Whether Slurm has sent this job one of `stop_signals` since its first run began.
pub fn has_warned(stop_signals: &[i32]) -> bool {
    warning(stop_signals).is_some()
}

/// For a run that starts after the warning. False if there is no time for it to get one of its own.
pub fn have_warning_repeated(stop_signals: &[i32]) -> bool {
    let has_time = time_left().is_some_and(|it| it >= LEAST_TIME_LEFT);
    let Some(signal) = warning(stop_signals).filter(|_| has_time) else { return false };
    let mut first = repeater(process::id() as i32, signal);
    first.arg("--detach").process_group(0).status().is_ok_and(|it| it.success())
}

fn repeater(run: i32, signal: i32) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tessellate").args([NAME, &format!("--repeat={signal}"), &run.to_string()]);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).current_dir("/");
    command
}

/// For `tessellate lookout --repeat`. It has Slurm send the signal again, unless the run ends first.
pub fn repeat_warning(run: i32, signal: i32, detaches: bool) -> Result<()> {
    drop(descriptor::take_inherited()?);
    if detaches {
        return Ok(repeater(run, signal).spawn().map(drop)?);
    }
    let run = Handle::open(Pid::from_raw(run).context("no process")?)?;
    let half = time_left().unwrap_or(LEAST_TIME_LEFT) / 2;
    if poll(&mut [PollFd::new(&run, PollFlags::IN)], Some(&half.try_into()?)) != Ok(1) {
        let id =
            own_job().and_then(|it| sole_id(&it)).map_or_else(|| env::var("SLURM_JOB_ID"), Ok)?;
        Command::new("scancel").args([format!("--signal={signal}"), id]).status()?;
    }
    Ok(())
}

fn time_left() -> Option<Duration> {
    let job = own_job()?;
    let Ok(end) = field(&job, "EndTime")?.parse().map(Duration::from_secs) else {
        return (field(&job, "TimeLimit")? == "UNLIMITED").then_some(YEAR);
    };
    end.checked_sub(UNIX_EPOCH.elapsed().ok()?)
}

fn warning(stop_signals: &[i32]) -> Option<i32> {
    let pending = line_to_script().and_then(|line| pending_signals(line.last()?.pid)).unwrap_or(0);
    WARNINGS.into_iter().find(|it| stop_signals.contains(it) && pending & 1 << (it - 1) != 0)
}

/// `None` if the script has no lookout. Runs that start together may each post one.
fn pending_signals(script: i32) -> Option<u64> {
    let words = [NAME.to_owned(), script.to_string()];
    let all = all_processes().ok()?.flatten();
    all.filter(|it| it.uid().is_ok_and(|it| it == geteuid().as_raw()))
        .filter(|it| it.stat().is_ok_and(|it| it.num_threads == 1))
        .filter(|it| it.cmdline().is_ok_and(|it| it.get(1..) == Some(&words)))
        .filter_map(|it| Some(it.status().ok()?.shdpnd))
        .reduce(|all, it| all | it)
}

/// For `tessellate lookout`. It first starts the step and ends, since the launcher may wait for all of
/// its children.
pub fn serve_lookout(script: i32, detaches: bool) -> Result<()> {
    outsiders::leave_pending(&WARNINGS);
    drop(descriptor::take_inherited()?);
    if detaches {
        let host = Host { name: env::var("SLURMD_NODENAME")?, ..Host::default() };
        let mut srun = command(NAME, &host, &env::current_exe()?);
        return Ok(srun.args([NAME, &script.to_string()]).current_dir("/").spawn().map(drop)?);
    }
    let script = Handle::open(Pid::from_raw(script).context("no process")?)?;
    while poll(&mut [PollFd::new(&script, PollFlags::IN)], None) != Ok(1) {}
    Ok(())
}
