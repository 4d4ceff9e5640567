//! Runs a guest with frequent checkpoints, and kills its nodes at random moments.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tessellate_harness::{Mode, Outcome, Run, tessellate_binary};

use crate::guest::Guest;

const INTERVAL_MS: u64 = 20;
const POLL: Duration = Duration::from_millis(2);
/// Kills in one run, unless `$KILLS` says otherwise. Most guests end sooner.
const KILLS: u32 = 3;

#[derive(Deserialize)]
struct Status {
    state: String,
    epoch: u32,
    checkpoints_committed: u64,
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    /// The daemon's and the worker's.
    pids: [i32; 2],
}

/// A guest may end before the first kill. This one waits until it has been restored.
pub fn restores(guest: &str) -> Result<()> {
    let cues = tempfile::tempdir()?;
    let run = Guest::named(guest)?.run()?.env("CUES", cues.path());
    let outcome = under_fire(run, Some(cues.path()))?;
    ensure!(outcome.succeeded(), "{outcome}");
    ensure!(outcome.stderr.contains("going on from checkpoint"), "it was not restored: {outcome}");
    Ok(())
}

/// With `cues`, kills begin once `ready` is there, and are followed by `done`.
pub fn under_fire(run: Run, cues: Option<&Path>) -> Result<Outcome> {
    let (scratch, tessellate) = (tempfile::tempdir()?, tessellate_binary()?);
    let (job_dir, interval) = (scratch.path().join("job"), format!("{INTERVAL_MS}ms"));
    let kills = std::env::var("KILLS").map_or(Ok(KILLS), |text| text.parse())?;
    let name = job_dir.to_string_lossy();
    let mut options = Mode::Spread.options("");
    options.extend(["--checkpoint-every", &interval, "--job-dir", &name]);

    let job = Watched { tessellate: &tessellate, job_dir: &job_dir, has_ended: false.into() };
    thread::scope(|scope| {
        scope.spawn(|| job.strike(kills, cues));
        let outcome = run.under_tessellate(options).finish();
        job.has_ended.store(true, Relaxed);
        outcome
    })
}

struct Watched<'a> {
    tessellate: &'a Path,
    job_dir: &'a Path,
    has_ended: AtomicBool,
}

impl Watched<'_> {
    /// Only the first kill may take a daemon, and with it one copy of the checkpoint.
    fn strike(&self, kills: u32, cues: Option<&Path>) -> Option<()> {
        let ready = self.await_running(|_| cues.is_none_or(|it| it.join("ready").exists()))?;
        if cues.is_some() {
            // The next commit may be of a cut that was made earlier.
            self.await_running(|it| it.checkpoints_committed >= ready.checkpoints_committed + 2)?;
        }
        let mut next_epoch = 0;
        for kill in 0..kills {
            let begun = self.await_running(|status| status.epoch >= next_epoch)?;
            // Otherwise the job may go back to its start, or to the same checkpoint again.
            if rand::random_ratio(3, 4) {
                self.await_running(|it| it.checkpoints_committed > begun.checkpoints_committed)?;
            }
            thread::sleep(Duration::from_millis(rand::random_range(0..INTERVAL_MS)));
            let status = self.await_running(|_| true)?;
            let [daemon, worker] = status.nodes.choose(&mut rand::rng())?.pids;
            let victim = if kill == 0 && rand::random() { daemon } else { worker };
            kill_process(Pid::from_raw(victim)?, Signal::KILL).ok()?;
            next_epoch = status.epoch + 1;
        }
        self.await_running(|status| status.epoch >= next_epoch)?;
        fs::write(cues?.join("done"), "").ok()
    }

    /// `None` once the job has ended.
    fn await_running(&self, is_ready: impl Fn(&Status) -> bool) -> Option<Status> {
        while !self.has_ended.load(Relaxed) {
            match self.status() {
                Some(status) if status.state == "running" && is_ready(&status) => {
                    return Some(status);
                }
                _ => thread::sleep(POLL),
            }
        }
        None
    }

    fn status(&self) -> Option<Status> {
        let mut command = Command::new(self.tessellate);
        let output = command.arg("status").arg(self.job_dir).arg("--json").output().ok()?;
        serde_json::from_slice(&output.stdout).ok()
    }
}
