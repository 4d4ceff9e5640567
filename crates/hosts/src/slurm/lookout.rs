//! Keeps Slurm's warning of the time limit for the rest of the allocation.
//!
//! `--signal` reaches only a job's steps, and between a script's runs there are none. So the first run
//! leaves a step on the script's node, the *lookout*, which blocks the warnings. One that has come is
//! then pending for good, and each later run sees that in `/proc`.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use libc::{SIGUSR1, SIGUSR2};
use procfs::process::all_processes;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, geteuid};
use tessellate_sys::process::Handle;
use tessellate_sys::{descriptor, outsiders};

use super::{command, line_to_script};
use crate::Host;
use crate::guard::is_tessellate;

const NAME: &str = "lookout";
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
    let pending = line_to_script().and_then(|line| pending_signals(line.last()?.pid)).unwrap_or(0);
    WARNINGS.iter().any(|it| stop_signals.contains(it) && pending & 1 << (it - 1) != 0)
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
