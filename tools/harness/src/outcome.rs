//! What a finished run left behind.

use std::fmt;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tempfile::TempDir;

use crate::stats::Stats;

pub(crate) const STATS_FILE: &str = "stats.json";
pub(crate) const WORKING_DIRECTORY: &str = "cwd";

/// How a run ended.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Status {
    /// The status as a shell shows it, and as Tessellate reports it: a fatal signal is 128 plus
    /// its number.
    Exited(i32),
    TimedOut,
}

impl From<ExitStatus> for Status {
    fn from(status: ExitStatus) -> Self {
        let code = status.code().or(status.signal().map(|signal| 128 + signal));
        Self::Exited(code.expect("a process that ended either exited or was killed"))
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Exited(code) => write!(f, "status {code}"),
            Self::TimedOut => f.write_str("timed out"),
        }
    }
}

/// A job gets over a worker's panic, so its answer no longer shows one. A test must still fail.
pub fn ensure_no_panic(stderr: &str) -> Result<()> {
    let is_panic = |line: &&str| line.contains("tessellate: ") && line.contains("internal error");
    stderr.lines().find(is_panic).map_or(Ok(()), |line| Err(anyhow!("{line}")))
}

/// A finished run. Displaying it gives the command, the status and the end of both streams.
#[derive(Debug)]
pub struct Outcome {
    pub command_line: String,
    pub status: Status,
    /// Bytes that are not UTF-8 are replaced, here and in `stderr`.
    pub stdout: String,
    pub stderr: String,
    pub wall: Duration,
    pub(crate) scratch: TempDir,
}

impl Outcome {
    pub fn succeeded(&self) -> bool {
        self.status == Status::Exited(0)
    }

    /// Where the program ran. It is deleted with this value.
    pub fn directory(&self) -> PathBuf {
        self.scratch.path().join(WORKING_DIRECTORY)
    }

    /// What a run under Tessellate wrote for `--stats`.
    pub fn stats(&self) -> Result<Stats> {
        let json = fs::read(self.scratch.path().join(STATS_FILE))
            .with_context(|| format!("no statistics from {self}"))?;
        serde_json::from_slice(&json).context("cannot understand the statistics")
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN_LINES: usize = 30;
        writeln!(f, "{}\n{} after {:.2?}", self.command_line, self.status, self.wall)?;
        for (stream, text) in [("stdout", &self.stdout), ("stderr", &self.stderr)] {
            let hidden = text.lines().count().saturating_sub(SHOWN_LINES);
            for line in text.lines().skip(hidden) {
                writeln!(f, "  {stream}| {line}")?;
            }
        }
        Ok(())
    }
}
