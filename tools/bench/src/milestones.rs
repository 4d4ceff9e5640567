//! Watches a run from outside, to learn when the program says that each of its phases has ended.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Child;
use std::thread;
use std::time::{Duration, Instant};

use procfs::process::Process;
use serde::{Deserialize, Serialize};

use crate::workload::Phase;

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// What follows the last phase that a program announces.
const LAST_PHASE: &str = "end";

/// The end of a phase. Its figures are counted from the command's start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Milestone {
    pub phase: String,
    pub at_s: f64,
    /// Of the command and its descendants on this machine.
    pub cpu_s: f64,
    /// In the files that the run has made.
    pub output_bytes: u64,
}

/// Returns when the child has ended. The last milestone is that end, whose CPU time is not known.
pub fn follow(child: &mut Child, directory: &Path, phases: &[Phase]) -> io::Result<Vec<Milestone>> {
    let started = Instant::now();
    let mut stderr = BufReader::new(File::open(directory.join("stderr"))?);
    let (mut milestones, mut line) = (Vec::new(), Vec::new());
    let pid = child.id() as i32;
    let reach = |phase: &str| Milestone {
        phase: phase.into(),
        at_s: started.elapsed().as_secs_f64(),
        cpu_s: cpu_ticks(pid) as f64 / procfs::ticks_per_second() as f64,
        output_bytes: output_bytes(directory),
    };
    loop {
        let has_ended = child.try_wait()?.is_some();
        while stderr.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            let text = String::from_utf8_lossy(&line);
            if let Some(phase) = phases.get(milestones.len()).filter(|it| text.contains(&it.until))
            {
                milestones.push(reach(&phase.name));
            }
            line.clear();
        }
        if has_ended {
            let unfinished = phases.get(milestones.len());
            milestones.push(reach(unfinished.map_or(LAST_PHASE, |it| &it.name)));
            return Ok(milestones);
        }
        thread::sleep(LOOK_EVERY);
    }
}

/// Processes that have gone count for nothing, unless one of these has waited for them.
fn cpu_ticks(pid: i32) -> u64 {
    let count = || {
        let process = Process::new(pid)?;
        let stat = process.stat()?;
        let children = process.task_main_thread()?.children()?;
        let below: u64 = children.into_iter().map(|child| cpu_ticks(child as i32)).sum();
        procfs::ProcResult::Ok(stat.utime + stat.stime + (stat.cutime + stat.cstime) as u64 + below)
    };
    count().unwrap_or(0)
}

/// An input has a second link, in the directory that it was made in.
fn output_bytes(directory: &Path) -> u64 {
    let files = fs::read_dir(directory).into_iter().flatten().flatten();
    let made = files.filter_map(|it| it.metadata().ok()).filter(|it| it.is_file());
    made.filter(|it| it.nlink() == 1).map(|it| it.len()).sum()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn phases_of(script: &str) -> Vec<(String, u64)> {
        let directory = tempfile::tempdir().unwrap();
        let stderr = File::create(directory.path().join("stderr")).unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", script]).current_dir(&directory).stderr(stderr);
        let phases = [("load", "loaded"), ("first", "round"), ("second", "round")]
            .map(|(name, until)| Phase { name: name.into(), until: until.into() });
        let milestones = follow(&mut command.spawn().unwrap(), directory.path(), &phases).unwrap();
        assert!(milestones.is_sorted_by_key(|it| it.at_s));
        milestones.into_iter().map(|it| (it.phase, it.output_bytes)).collect()
    }

    #[test]
    fn phases_end_in_order_and_each_at_a_line_of_its_own() {
        let script =
            "exec >&2; echo round; printf load; sleep .05; echo ed; echo round; echo round";
        let seen = phases_of(&format!("{script}; head -c 1000 /dev/zero >out"));
        assert_eq!(Vec::from_iter(seen.iter().map(|it| &it.0)), ["load", "first", "second", "end"]);
        assert_eq!(seen[3].1, 1025);
    }

    #[test]
    fn a_run_that_stops_early_ends_in_the_phase_that_it_had_reached() {
        let seen = phases_of("echo loaded >&2");
        assert_eq!(Vec::from_iter(seen.iter().map(|it| &it.0)), ["load", "first"]);
    }
}
