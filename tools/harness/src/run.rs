//! Runs one command to its end, in a directory of its own and under a time limit.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, Signal, kill_process_group, pidfd_open};

use crate::outcome::{Outcome, STATS_FILE, Status, WORKING_DIRECTORY, ensure_no_panic};
use crate::paths::tessellate_binary;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);

/// A program with its arguments, and where to run it.
#[derive(Clone, Debug)]
pub struct Run {
    /// The options of `tessellate run`; `None` runs the program on plain Linux.
    options: Option<Vec<OsString>>,
    program: OsString,
    args: Vec<OsString>,
    env: Vec<(OsString, OsString)>,
    files: Vec<(PathBuf, Vec<u8>)>,
    stdin: Vec<u8>,
    timeout: Duration,
}

impl Run {
    pub fn native(program: impl AsRef<OsStr>) -> Self {
        Self {
            options: None,
            program: program.as_ref().into(),
            args: Vec::new(),
            env: Vec::new(),
            files: Vec::new(),
            stdin: Vec::new(),
            timeout: DEFAULT_TIMEOUT,
        }
    }

    /// `tessellate run OPTIONS --stats FILE -- PROGRAM`.
    pub fn tessellate(
        options: impl IntoIterator<Item: AsRef<OsStr>>,
        program: impl AsRef<OsStr>,
    ) -> Self {
        Self::native(program).under_tessellate(options)
    }

    /// The same program, arguments and input, moved under `tessellate run OPTIONS`.
    pub fn under_tessellate(mut self, options: impl IntoIterator<Item: AsRef<OsStr>>) -> Self {
        self.options = Some(options.into_iter().map(|option| option.as_ref().into()).collect());
        self
    }

    /// Adds arguments for the program. It starts in a new directory, so paths must be absolute.
    pub fn args(mut self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Self {
        self.args.extend(args.into_iter().map(|arg| arg.as_ref().into()));
        self
    }

    /// Has another program start it, which gets its command as arguments.
    pub fn behind(mut self, starter: Run) -> Self {
        let program = std::mem::replace(&mut self.program, starter.program);
        self.args.splice(..0, starter.args.into_iter().chain([program]));
        self
    }

    pub fn env(mut self, name: impl AsRef<OsStr>, value: impl AsRef<OsStr>) -> Self {
        self.env.push((name.as_ref().into(), value.as_ref().into()));
        self
    }

    /// Puts a file in the directory where the program starts.
    pub fn file(mut self, name: impl Into<PathBuf>, contents: impl Into<Vec<u8>>) -> Self {
        self.files.push((name.into(), contents.into()));
        self
    }

    pub fn stdin(mut self, bytes: impl Into<Vec<u8>>) -> Self {
        self.stdin = bytes.into();
        self
    }

    /// Replaces the default limit of one minute.
    pub fn timeout(mut self, timeout: Duration) -> Self {
        self.timeout = timeout;
        self
    }

    /// Runs it. A program that fails or runs out of time is an [`Outcome`], not an error.
    /// A panic in Tessellate is an error, even if the job got over it.
    pub fn finish(&self) -> Result<Outcome> {
        self.finish_with(|_| Ok(()), |_| None)
    }

    /// The same, with something to do `meanwhile` to its process. If there is a `sequel` to its status,
    /// that command goes on with the same directory and streams.
    pub fn finish_with(
        &self,
        meanwhile: impl FnOnce(Pid) -> Result<()>,
        sequel: impl FnOnce(Status) -> Option<Command>,
    ) -> Result<Outcome> {
        let scratch = tempfile::Builder::new().prefix("tessellate-test-").tempdir()?;
        let at = |name| scratch.path().join(name);
        fs::create_dir(at(WORKING_DIRECTORY))?;
        for (name, contents) in &self.files {
            fs::write(at(WORKING_DIRECTORY).join(name), contents)?;
        }
        fs::write(at("stdin"), &self.stdin)?;

        let command = self.command(&at(STATS_FILE))?;
        let command_line = format!("{command:?}");
        // Files, unlike pipes, never fill up, and a stray grandchild cannot hold them open on us.
        let (stdout, stderr) = (File::create(at("stdout"))?, File::create(at("stderr"))?);
        let start = |mut command: Command| {
            command
                .stdin(File::open(at("stdin"))?)
                .stdout(stdout.try_clone()?)
                .stderr(stderr.try_clone()?)
                .current_dir(at(WORKING_DIRECTORY))
                .process_group(0);
            command.spawn().with_context(|| format!("cannot start {command:?}"))
        };

        let started = Instant::now();
        let child = start(command)?;
        let done = meanwhile(Pid::from_child(&child));
        let mut status =
            wait_then_kill_group(child, if done.is_ok() { self.timeout } else { Duration::ZERO })?;
        done?;
        if let Some(command) = sequel(status) {
            status = wait_then_kill_group(start(command)?, self.timeout)?;
        }
        let wall = started.elapsed();
        let (stdout, stderr) = (read_text(&at("stdout"))?, read_text(&at("stderr"))?);
        ensure_no_panic(&stderr).with_context(|| format!("a panic in {command_line}"))?;
        Ok(Outcome { command_line, status, stdout, stderr, wall, scratch })
    }

    fn command(&self, stats: &Path) -> Result<Command> {
        let mut command = match &self.options {
            None => Command::new(&self.program),
            Some(options) => {
                let mut command = Command::new(tessellate_binary()?);
                command.arg("run").args(options).arg("--stats").arg(stats);
                command.arg("--").arg(&self.program);
                command
            }
        };
        command.args(&self.args).envs(self.env.iter().cloned());
        Ok(command)
    }
}

/// The child leads its own process group. It is reaped only after the group is killed, so until
/// then the group's id cannot pass to a stranger.
fn wait_then_kill_group(mut child: Child, timeout: Duration) -> Result<Status> {
    let leader = Pid::from_child(&child);
    let ended = ends_within(leader, timeout);
    kill_process_group(leader, Signal::KILL)?;
    let status = child.wait()?;
    Ok(if ended? { status.into() } else { Status::TimedOut })
}

fn ends_within(process: Pid, timeout: Duration) -> Result<bool> {
    let handle = pidfd_open(process, PidfdFlags::empty())?;
    let timeout = timeout.try_into()?;
    let ready = retry_on_intr(|| poll(&mut [PollFd::new(&handle, PollFlags::IN)], Some(&timeout)))?;
    Ok(ready > 0)
}

fn read_text(path: &Path) -> Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(path)?).into_owned())
}
