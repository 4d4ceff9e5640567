//! A job that keeps running while a test does things to it.

use std::fs::{self, File};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{
    NoPanicIn, Owned, TESSELLATE, assert_one_line, eventually, guest, is_alive, tessellate,
};

pub const DAEMON: usize = 0;
pub const WORKER: usize = 1;

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// `guests/tally.c`, spread over its nodes. The launcher leads a process group.
pub struct LiveJob {
    pub launcher: Owned,
    pub job_dir: String,
    /// Each node's daemon and worker.
    pub pids: Vec<[u32; 2]>,
    _stderr: NoPanicIn,
    scratch: TempDir,
}

impl LiveJob {
    pub fn on_three_nodes() -> LiveJob {
        LiveJob::start(&["--nodes", "3"])
    }

    pub fn without_checkpoints() -> LiveJob {
        LiveJob::start(&["--nodes", "3", "--checkpoint-every", "never"])
    }

    pub fn start(options: &[&str]) -> LiveJob {
        LiveJob::of("tally", options)
    }

    /// For another guest that says "ready", and then waits for its input to end.
    pub fn of(name: &str, options: &[&str]) -> LiveJob {
        LiveJob::with_variables(name, options, &[])
    }

    pub fn with_variables(name: &str, options: &[&str], variables: &[(&str, &str)]) -> LiveJob {
        let scratch = TempDir::new().unwrap();
        // Too long for a socket's address, as a workflow engine's often are.
        let job_dir = format!("{}/{}", scratch.path().display(), "deep/".repeat(30));
        let file = |name| File::create(scratch.path().join(name)).unwrap();
        let mut command = Command::new(TESSELLATE);
        command.args(["run", "--job-dir", &job_dir]).args(options).envs(variables.iter().copied());
        if !options.contains(&"--placement") {
            command.args(["--placement", "spread"]);
        }
        command.arg("--").arg(guest(name)).process_group(0);
        command.stdin(Stdio::piped()).stdout(file("stdout")).stderr(file("stderr"));
        let launcher = Owned(command.spawn().unwrap());

        let _stderr = NoPanicIn(scratch.path().join("stderr"));
        let mut job = LiveJob { launcher, job_dir, pids: Vec::new(), _stderr, scratch };
        job.await_output("ready\n");
        job.pids = job.of_each_node("pids");
        job
    }

    pub fn await_output(&mut self, expected: &str) {
        eventually(expected, || {
            let ended = self.launcher.0.try_wait().unwrap();
            assert!(ended.is_none(), "{ended:?}: {}", self.read("stderr"));
            (self.read("stdout") == expected).then_some(())
        });
    }

    pub fn status(&self) -> Value {
        let outcome = tessellate(["status", &self.job_dir, "--json"]);
        serde_json::from_str(&outcome.stdout).unwrap_or_else(|_| panic!("{outcome}"))
    }

    pub fn of_each_node<T: serde::de::DeserializeOwned>(&self, field: &str) -> Vec<T> {
        let status = self.status();
        let nodes = status["nodes"].as_array().unwrap().iter();
        nodes.map(|node| T::deserialize(&node[field]).unwrap()).collect()
    }

    /// The launcher's own exit code, or minus the signal that killed it.
    pub fn await_exit(&mut self) -> i32 {
        let status = eventually("the launcher to exit", || self.launcher.0.try_wait().unwrap());
        status.code().unwrap_or_else(|| -status.signal().unwrap())
    }

    /// Lets the program end, and checks its answer.
    pub fn assert_finishes(&mut self) {
        drop(self.launcher.0.stdin.take());
        assert_eq!((self.await_exit(), &*self.read("stderr")), (0, ""));
        assert!(self.read("stdout").ends_with("\nagreed\n"));
        assert!(!self.pids.iter().any(|node| is_alive(node[WORKER])));
    }

    pub fn assert_halts(&mut self, words: &[&str]) {
        assert_eq!(self.await_exit(), 125);
        assert_one_line(&self.read("stderr"), words);
        assert_eq!(self.read("stdout"), "ready\n");
        assert_eq!(self.status()["state"], "halted");
    }

    pub fn await_no_process(&self) {
        let all_gone = || !self.pids.iter().flatten().copied().any(is_alive);
        eventually("the nodes' processes to end", || all_gone().then_some(()));
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.scratch.path().join(name)).unwrap()
    }
}
