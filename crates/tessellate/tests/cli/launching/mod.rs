//! Nodes that the launcher starts elsewhere, jobs that stop and go on, and scripts around binaries.

mod batch;
mod container;
mod files;
mod housekeeping;
mod networks;
mod nightly;
mod piped_input;
mod slurm;
mod ssh;
mod stopping;
mod wrappers;

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tessellate_harness::{Build, repository};

use crate::live::signal;
use crate::support::{
    NoPanicIn, Owned, TESSELLATE, assert_one_line, eventually, guest, is_alive, tessellate,
};

/// For `guests/accounts.c`, which needs SIGUSR2 for itself.
const ACCOUNTS: &str =
    "--placement spread --checkpoint-every 1000h --stop-on TERM,USR1 -- accounts log";

/// A user's directory. It has a Tessellate of its own, by which its processes can be told from others.
struct Desk(TempDir);

impl Desk {
    fn new() -> Desk {
        let desk = Desk(TempDir::new().unwrap());
        fs::set_permissions(desk.path(""), Permissions::from_mode(0o777)).unwrap();
        desk.succeed("mkdir bin");
        desk.install(TESSELLATE.as_ref(), "tessellate");
        // A link would share its time of change with other tests', and so seem to have changed.
        desk.succeed(&format!("cp '{}' bin/accounts", guest("accounts").display()));
        desk
    }

    fn install(&self, program: &Path, name: &str) {
        let program = program.display();
        self.succeed(&format!("ln '{program}' bin/{name} || cp '{program}' bin/{name}"));
    }

    /// `reads/g_1.fq` and so on.
    fn simulate_reads(&self, options: &str) {
        let simreads = Build::new(repository().join("workloads/simreads.c")).compile().unwrap();
        self.succeed(&format!("mkdir reads; {} -o reads/g {options}", simreads.display()));
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    /// Has `command` run here, in a process group of its own. Its complaints go to `stderr`.
    fn prepare(&self, mut command: Command) -> Command {
        let search = format!("{}:/usr/bin:/bin", self.path("bin").display());
        command.current_dir(&self.0).env("PATH", search).env("HOME", self.0.path());
        command.env_remove("XDG_STATE_HOME").env("TESSELLATE_IGNORE", "end:stop");
        command.stdin(Stdio::null()).stdout(Stdio::null()).process_group(0);
        drop(NoPanicIn(self.path("stderr")));
        let _ = fs::remove_file(self.path("stderr"));
        command.stderr(File::create(self.path("stderr")).unwrap());
        command
    }

    fn shell(&self, line: &str) -> Command {
        // Under `nohup`, or in the background, the signals that we send would be ignored.
        let mut shell = Command::new("env");
        shell.args(["--default-signal", "bash", "-o", "pipefail", "-c", line]);
        self.prepare(shell)
    }

    fn start(&self, line: &str) -> Owned {
        Owned(self.shell(&format!("exec {line}")).spawn().unwrap())
    }

    #[track_caller]
    fn succeed(&self, line: &str) {
        self.assert_ends(Owned(self.shell(line).spawn().unwrap()), 0);
    }

    /// Its last line must have all of `words`.
    #[track_caller]
    fn assert_refuses(&self, line: &str, words: &[&str]) {
        self.assert_ends(Owned(self.shell(line).spawn().unwrap()), 125);
        assert_one_line(self.read("stderr").lines().last().unwrap(), words);
    }

    /// `status` is as a shell would give it.
    #[track_caller]
    fn assert_ends(&self, mut process: Owned, status: i32) {
        let ended = eventually("it to end", || process.0.try_wait().unwrap());
        let ended = ended.code().or(ended.signal().map(|signal| 128 + signal));
        assert_eq!(ended, Some(status), "{}", self.read("stderr"));
    }

    /// The only one in the default place.
    fn job_dir(&self) -> Option<PathBuf> {
        Some(fs::read_dir(self.path(".tessellate")).ok()?.next()?.ok()?.path())
    }

    fn status(&self) -> Value {
        let job_dir = self.job_dir().unwrap_or_default();
        let outcome = tessellate([OsStr::new("status"), job_dir.as_ref(), "--json".as_ref()]);
        serde_json::from_str(&outcome.stdout).unwrap_or_default()
    }

    fn launcher(&self) -> u32 {
        self.status()["launcher_pid"].as_u64().unwrap() as u32
    }

    fn pids(&self, node: usize) -> [u32; 2] {
        serde_json::from_value(self.status()["nodes"][node]["pids"].clone()).unwrap()
    }

    fn checkpoint(&self) {
        let outcome = tessellate([OsStr::new("checkpoint"), self.job_dir().unwrap().as_ref()]);
        assert!(outcome.succeeded(), "{outcome}");
    }

    fn audits(&self) -> usize {
        self.read("log").lines().count()
    }

    /// Waits until the accounts are being audited on this many nodes.
    #[track_caller]
    fn await_progress(&self, nodes: usize) {
        let runs =
            |it: Value| it["state"] == "running" && it["nodes"].as_array().unwrap().len() == nodes;
        eventually("the job to run", || runs(self.status()).then_some(()));
        let before = self.audits();
        eventually("an audit", || (self.audits() > before + 2).then_some(()));
    }

    /// Lets the accounts end. The program cannot have started again, as it refuses an existing log.
    #[track_caller]
    fn close_accounts(&self) {
        let launcher = self.launcher();
        signal(launcher, Signal::USR2);
        eventually("the launcher to exit", || (!is_alive(launcher)).then_some(()));
        let expected: String = (1..=self.audits()).map(|number| format!("{number}\n")).collect();
        assert_eq!(self.read("log"), expected);
        self.await_no_process();
    }

    /// Ours, and each `srun` and `ssh`.
    fn processes(&self) -> Vec<u32> {
        let ours = self.path("bin").display().to_string();
        let is_ours = |pid: &u32| {
            let runs =
                fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|it| it.starts_with(&ours));
            runs || fs::read_to_string(format!("/proc/{pid}/cmdline"))
                .is_ok_and(|it| it.contains(&ours))
        };
        let all = fs::read_dir("/proc").unwrap().flatten();
        all.filter_map(|it| it.file_name().to_str()?.parse().ok()).filter(is_ours).collect()
    }

    #[track_caller]
    fn await_no_process(&self) {
        eventually("every process to end", || self.processes().is_empty().then_some(()));
    }

    fn signal_every_process(&self, signal: Signal) {
        for pid in self.processes() {
            let _ = kill_process(Pid::from_raw(pid as i32).unwrap(), signal);
        }
    }

    /// Runs `start` once for each way in which a job can be cut short.
    fn assert_no_signal_leaves_strays(&self, nodes: usize, start: impl Fn() -> Owned) {
        for signal in [Signal::INT, Signal::HUP, Signal::QUIT, Signal::KILL] {
            let _ = fs::remove_file(self.path("log"));
            let process = start();
            self.await_progress(nodes);
            assert!(self.processes().len() > 2 * nodes);
            crate::live::signal(self.launcher(), signal);
            self.await_no_process();
            self.assert_ends(process, 128 + signal.as_raw());
        }
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        self.signal_every_process(Signal::KILL);
        if std::thread::panicking() {
            eprintln!("{}{}", self.read("stderr"), self.read("slurm.log"));
        }
        drop(["stderr", "slurm.log"].map(|name| NoPanicIn(self.path(name))));
    }
}
