//! Runs timed commands and untimed scripts.

use std::env;
use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::{Deserialize, Serialize};
use tessellate_harness::{Status, ensure_no_panic};

use crate::milestones::{self, Milestone};
use crate::workload::Phase;

/// What `timeout` exits with when it had to stop the command.
const TIMED_OUT: i32 = 124;

/// What scripts may call, besides the programs of workloads/Makefile.
const PRELUDE: &str = r#"
set -euo pipefail
filled() { [ -s "$1" ] || { echo "$1 is missing or empty" >&2; return 1; }; }
bytes() { filled "$1" && md5sum "$1"; }
digest() { filled "$1" && digest.py "$1"; }
"#;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub wall_s: f64,
    /// User and system time of the process and the children that it waited for.
    pub cpu_s: f64,
    pub peak_resident_bytes: u64,
    /// What the workload's `measure` printed.
    pub measured: Vec<f64>,
    /// Empty unless phases were followed.
    #[serde(default)]
    pub milestones: Vec<Milestone>,
}

/// The error of a run that was stopped, with how far it had come.
#[derive(Debug, thiserror::Error)]
#[error("timed out after {timeout}")]
pub struct TimedOut {
    timeout: String,
    pub milestones: Vec<Milestone>,
}

/// Runs a command, with its streams in the files `stdout` and `stderr`. It must exit with 0.
pub fn time(
    words: &[String],
    directory: &Path,
    timeout: &str,
    phases: Option<&[Phase]>,
) -> Result<Usage> {
    fs::write(directory.join("command"), words.join(" ") + "\n")?;
    let mut command = Command::new("time");
    command
        .args(["--output=usage", "--format=%U %S %M"])
        // In the foreground, so that Ctrl-C reaches the command too.
        .args(["timeout", "--foreground", "--kill-after=60", timeout])
        .args(words)
        .current_dir(directory)
        .stdin(Stdio::null())
        .stdout(File::create(directory.join("stdout"))?)
        .stderr(File::create(directory.join("stderr"))?);
    let started = Instant::now();
    let mut child = command.spawn().context("cannot start GNU time")?;
    let follow = |phases| milestones::follow(&mut child, directory, phases);
    let milestones = phases.map(follow).transpose()?.unwrap_or_default();
    let status = Status::from(child.wait()?);
    let wall_s = started.elapsed().as_secs_f64();

    let stderr = fs::read(directory.join("stderr"))?;
    ensure_no_panic(&String::from_utf8_lossy(&stderr))?;
    match status {
        Status::Exited(0) => read_usage(&directory.join("usage"), wall_s, milestones),
        Status::Exited(TIMED_OUT) => bail!(TimedOut { timeout: timeout.into(), milestones }),
        _ => bail!("{status}: {}", last_line(&stderr)),
    }
}

fn read_usage(path: &Path, wall_s: f64, mut milestones: Vec<Milestone>) -> Result<Usage> {
    let text = fs::read_to_string(path)?;
    let [user, system, kibibytes] = text.split_whitespace().collect::<Vec<_>>()[..] else {
        bail!("GNU time wrote {text:?}");
    };
    let cpu_s = user.parse::<f64>()? + system.parse::<f64>()?;
    let peak_resident_bytes = kibibytes.parse::<u64>()? * 1024;
    // Those that were seen only after the command's end could not ask it for its CPU time.
    milestones.iter_mut().rev().take_while(|it| it.cpu_s == 0.0).for_each(|it| it.cpu_s = cpu_s);
    Ok(Usage { wall_s, cpu_s, peak_resident_bytes, measured: Vec::new(), milestones })
}

/// Runs a bash script, which must succeed, and returns what it printed.
pub fn script(text: &str, directory: &Path, programs: &Path, timeout: &str) -> Result<String> {
    let path = format!("{}:{}", programs.display(), env::var("PATH")?);
    let output = Command::new("timeout")
        .args([timeout, "bash", "-c", &format!("{PRELUDE}{text}")])
        .envs([("PATH", path.as_str()), ("LC_ALL", "C")])
        .current_dir(directory)
        .output()
        .context("cannot start a script")?;
    let status = Status::from(output.status);
    ensure!(output.status.success(), "`{text}` gave {status}: {}", last_line(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).split_whitespace().collect::<Vec<_>>().join(" "))
}

fn last_line(stream: &[u8]) -> String {
    String::from_utf8_lossy(stream).trim_end().lines().last().unwrap_or("no message").into()
}

/// The words that confine a command to the first `count` of the cores that we may use.
pub fn pinned_to(count: NonZeroUsize) -> Result<Vec<String>> {
    let allowed = sched_getaffinity(None)?;
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(count.get());
    let cores: Vec<_> = cores.map(|core| core.to_string()).collect();
    ensure!(cores.len() == count.get(), "cannot pin to {count} cores: there are {}", cores.len());
    Ok(vec!["taskset".into(), "--cpu-list".into(), cores.join(",")])
}
