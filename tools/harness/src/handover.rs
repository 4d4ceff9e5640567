//! Runs a guest in a job that another process has begun: an earlier launcher, or the guest's own.

use std::fs;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::{Signal, kill_process};
use tempfile::TempDir;

use crate::{Build, Mode, Outcome, Run, Status, repository, tessellate_binary};

const STOPPED: Status = Status::Exited(143);
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(2);

/// Holds a guest back before its first instruction.
struct Gate(TempDir);

impl Gate {
    fn before(run: Run) -> Result<(Gate, Run)> {
        let gate = Gate(tempfile::tempdir()?);
        let program = Build::new(repository().join("tests/guests/gate.c")).compile()?;
        let starter = Run::native(&program).args([gate.at("ready"), gate.at("open")]);
        Ok((gate, run.behind(starter)))
    }

    fn at(&self, name: &str) -> String {
        self.0.path().join(name).to_string_lossy().into()
    }

    fn await_guest(&self) -> Result<()> {
        wait_until("the gate", || fs::exists(self.at("ready")).unwrap_or(false))
    }

    fn open(&self) -> Result<()> {
        Ok(fs::write(self.at("open"), "")?)
    }
}

fn wait_until(what: &str, mut is_there: impl FnMut() -> bool) -> Result<()> {
    let began = Instant::now();
    while !is_there() {
        ensure!(began.elapsed() < PATIENCE, "the job did not get to {what}");
        sleep(POLL);
    }
    Ok(())
}

/// The job is stopped when the guest has had its `head_start`, or else before it begins.
pub fn resumed(run: Run, head_start: Option<Duration>) -> Result<Outcome> {
    let (gate, run) = Gate::before(run)?;
    let (job, mut resume) = (gate.at("job"), Command::new(tessellate_binary()?));
    resume.args(["resume", &job]);
    let stop = |launcher| {
        gate.await_guest()?;
        if let Some(time) = head_start {
            gate.open()?;
            sleep(time);
        }
        Ok(kill_process(launcher, Signal::TERM)?)
    };
    let run = run.under_tessellate([Mode::Spread.options(""), vec!["--job-dir", &job]].concat());
    run.finish_with(stop, |status| {
        (status == STOPPED && (head_start.is_some() || gate.open().is_ok())).then_some(resume)
    })
}

pub fn adopted(run: Run) -> Result<Outcome> {
    let (gate, run) = Gate::before(run)?;
    let (log, mut launcher) = (gate.at("log"), None);
    let said = || fs::read_to_string(&log).unwrap_or_default();
    let adopt = |original: rustix::process::Pid| {
        gate.await_guest()?;
        let mut command = Command::new(tessellate_binary()?);
        command.args(["adopt", &original.as_raw_pid().to_string(), "--job-dir", &gate.at("job")]);
        command.args(Mode::Spread.options("")).stdin(Stdio::null()).stderr(fs::File::create(&log)?);
        let launcher = launcher.insert(command.spawn()?);
        let is_adopted = || said().contains("adopted process");
        wait_until("its adoption", || is_adopted() || !matches!(launcher.try_wait(), Ok(None)))?;
        ensure!(is_adopted(), "{}", said());
        gate.open()
    };
    let outcome = run.finish_with(adopt, |_| None);
    launcher.map(|mut it| it.wait()).transpose()?;
    let mut outcome = outcome?;
    outcome.stderr += &said();
    Ok(outcome)
}
