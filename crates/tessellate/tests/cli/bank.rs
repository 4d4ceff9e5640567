//! `guests/accounts.c` as a job that can be hurt, resumed, and then checked.

use std::fs::{self, File};
use std::io::{self, PipeWriter, pipe};
use std::process::{Command, Stdio};
use std::thread::{self, JoinHandle};

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::live::signal;
use crate::support::{
    Daemon, KeyFile, NoPanicIn, Owned, TESSELLATE, eventually, guest, tessellate,
};

/// Checkpoints are on, but taken only when a test asks.
pub const BY_HAND: &str = "--checkpoint-every 1000h";

pub struct Bank {
    pub launcher: Owned,
    pub job_dir: String,
    /// Every launcher's standard output is this one pipe.
    output: PipeWriter,
    reader: JoinHandle<u64>,
    _stderr: NoPanicIn,
    scratch: TempDir,
}

impl Bank {
    /// `options` are separated by spaces.
    pub fn open(options: &str) -> Bank {
        let (scratch, (mut from_job, output)) = (TempDir::new().unwrap(), pipe().unwrap());
        let job_dir = format!("{}/job", scratch.path().display());
        let program = guest("accounts").display().to_string();
        let run = format!("run --placement spread --job-dir {job_dir} {options}");
        let words = format!("{run} --stats stats {program} log");
        let launcher = Owned(launcher(&scratch, &output, &words).spawn().unwrap());
        let mut received = File::create(scratch.path().join("received")).unwrap();
        let reader = thread::spawn(move || io::copy(&mut from_job, &mut received).unwrap());
        let _stderr = NoPanicIn(scratch.path().join("stderr"));
        let mut bank = Bank { launcher, job_dir, output, reader, _stderr, scratch };
        bank.await_progress();
        bank
    }

    pub fn start_resuming(&self, options: &str) -> Owned {
        Owned(self.resumption(options).spawn().unwrap())
    }

    pub fn resumption(&self, options: &str) -> Command {
        let words = format!("resume {} --stats stats {options}", self.job_dir);
        launcher(&self.scratch, &self.output, &words)
    }

    pub fn resume(&mut self, options: &str) {
        self.launcher = self.start_resuming(options);
        self.await_own_epoch();
    }

    pub fn kill_launcher(&mut self) {
        self.launcher.0.kill().and_then(|()| self.launcher.0.wait()).unwrap();
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&tessellate(["status", &self.job_dir, "--json"]).stdout).unwrap()
    }

    pub fn nodes(&self) -> Vec<Value> {
        self.status()["nodes"].as_array().unwrap().clone()
    }

    /// `which` is [`DAEMON`](crate::live::DAEMON) or [`WORKER`](crate::live::WORKER).
    pub fn pid(&self, node: usize, which: usize) -> u32 {
        self.nodes()[node]["pids"][which].as_u64().unwrap() as u32
    }

    /// `checkpoint`, `drain 1` and the like.
    #[track_caller]
    pub fn order(&self, words: &str) {
        let mut words = Vec::from_iter(words.split(' '));
        words.insert(1, &self.job_dir);
        let outcome = tessellate(words);
        assert!(outcome.succeeded(), "{outcome}\n{}", self.read("stderr"));
    }

    pub fn received(&self) -> usize {
        self.read("received").len()
    }

    pub fn audits(&self) -> usize {
        self.read("log").lines().count()
    }

    #[track_caller]
    pub fn await_progress(&mut self) {
        let before = self.audits();
        self.await_that("progress", |bank| bank.audits() > before + 2);
    }

    #[track_caller]
    pub fn await_recoveries(&mut self, count: u64) {
        self.await_that("a recovery", |bank| bank.status()["recoveries"] == count);
        self.await_progress();
    }

    #[track_caller]
    pub fn await_own_epoch(&mut self) {
        let pid = self.launcher.0.id();
        self.await_that("the takeover", |bank| {
            // A launcher that is paused would keep us waiting.
            let noted = fs::read(format!("{}/status.json", bank.job_dir)).unwrap_or_default();
            let status: Value = serde_json::from_slice(&noted).unwrap_or_default();
            status["launcher_pid"] == pid && status["state"] == "running"
        });
        self.await_progress();
    }

    #[track_caller]
    pub fn await_that(&mut self, what: &str, holds: impl Fn(&Bank) -> bool) {
        eventually(what, || {
            let ended = self.launcher.0.try_wait().unwrap();
            assert!(ended.is_none(), "{ended:?}: {}", self.read("stderr"));
            holds(self).then_some(())
        });
    }

    #[track_caller]
    pub fn assert_halts(&mut self, words: &str) {
        let status = eventually("the launcher to exit", || self.launcher.0.try_wait().unwrap());
        let stderr = self.read("stderr");
        assert_eq!(status.code(), Some(125), "{stderr}");
        assert!(stderr.lines().last().unwrap().contains(words), "{stderr}");
    }

    /// Lets the program end, checks all that it wrote, and returns the statistics.
    #[track_caller]
    pub fn close(self) -> Value {
        signal(self.launcher.0.id(), Signal::USR2);
        self.await_end()
    }

    #[track_caller]
    pub fn await_end(mut self) -> Value {
        let status = eventually("the launcher to exit", || self.launcher.0.try_wait().unwrap());
        assert_eq!(status.code(), Some(0), "{}", self.read("stderr"));
        let (log, stats) = (self.read("log"), self.read("stats"));
        let expected: String = (1..=self.audits()).map(|number| format!("{number}\n")).collect();
        drop(self.output);
        self.reader.join().unwrap();
        let received = fs::read_to_string(self.scratch.path().join("received")).unwrap();
        assert_eq!((&log, &received), (&expected, &expected));
        serde_json::from_str(&stats).unwrap()
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.scratch.path().join(name)).unwrap_or_default()
    }
}

fn launcher(scratch: &TempDir, output: &PipeWriter, words: &str) -> Command {
    let stderr = File::options().create(true).append(true).open(scratch.path().join("stderr"));
    let mut command = Command::new(TESSELLATE);
    command.args(words.split_whitespace()).current_dir(scratch).stdin(Stdio::null());
    command.stdout(output.try_clone().unwrap()).stderr(stderr.unwrap());
    command
}

/// Daemons that each count as a machine.
pub struct Machines {
    pub key: KeyFile,
    pub daemons: Vec<Daemon>,
}

impl Machines {
    pub fn start(count: usize) -> Machines {
        let key = KeyFile::generate();
        Machines { daemons: (0..count).map(|_| Daemon::start(&key)).collect(), key }
    }

    /// The options that name these of them.
    pub fn hosts(&self, chosen: impl IntoIterator<Item = usize>) -> String {
        let addresses = Vec::from_iter(chosen.into_iter().map(|it| &*self.daemons[it].address));
        format!("--key {} --hosts {}", self.key.path, addresses.join(","))
    }
}
