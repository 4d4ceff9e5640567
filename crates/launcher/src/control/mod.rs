//! The job directory, through which other commands reach a job.
//!
//! It holds `control.sock` while the launcher runs, and a connection to that carries one request and
//! one answer, in JSON. For afterwards, and for other machines that share the directory, the launcher
//! keeps leaving notes in `status.json` and `live.json`.

mod client;
mod server;
mod status;

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tessellate_sys::ours;
use tessellate_types::{NodeId, Tid};

pub use client::{
    checkpoint, drain, is_job, is_own_job, join, known_jobs, last_status, live, migrate, place,
    report, status,
};
pub use server::{Control, JobDir};
pub use status::{NodeStatus, State, Status};

/// Holds the directories of jobs that were given none.
pub const DEFAULT_JOB_DIRS: &str = ".tessellate";
const SOCKET: &str = "control.sock";
const LAST_STATUS: &str = "status.json";
const LAST_LIVE: &str = "live.json";

#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered with a [`Status`].
    Status,
    /// These two are answered in the forms of [`tessellate_report`].
    Live,
    Report,
    /// This and the rest are answered with a `Result<String, String>`, once done or given up.
    Migrate(Tid, NodeId),
    Place(u16),
    Checkpoint,
    Drain(NodeId),
    Join(Option<String>),
}

/// Whoever can write a job's directory chooses what it runs, so it must be ours alone.
pub fn check_job_dir(path: &Path) -> io::Result<()> {
    path.parent().filter(|it| it.ends_with(DEFAULT_JOB_DIRS)).map_or(Ok(()), ours::check)?;
    ours::check(path)
}

/// A directory named through its descriptor, because a socket's path must fit in 108 bytes and
/// workflow engines make deep directories.
struct Directory(File);

impl Directory {
    fn open(path: &Path) -> io::Result<Directory> {
        File::open(path).map(Directory)
    }

    fn join(&self, name: &str) -> PathBuf {
        format!("/proc/thread-self/fd/{}/{name}", self.0.as_raw_fd()).into()
    }
}
