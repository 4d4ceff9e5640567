use std::ffi::OsString;
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use tessellate_net::{Credentials, SlowLink};
use tessellate_wire::{Consistency, Placement};

/// What to run, and how.
pub struct Options {
    /// The executable, already found and checked.
    pub program: PathBuf,
    /// With the program's name first.
    pub args: Vec<OsString>,
    pub nodes: Nodes,
    pub credentials: Credentials,
    pub memory_per_node: Option<u64>,
    pub placement: Placement,
    pub consistency: Consistency,
    pub read_ahead: bool,
    pub migrate_every: Option<Duration>,
    pub job_dir: Option<PathBuf>,
    pub stats: Option<PathBuf>,
}

pub enum Nodes {
    /// Started on this host for this job.
    Local { count: NonZeroU16, cores_each: Option<NonZeroUsize>, slow_link: Option<SlowLink> },
    /// Running already, each at `HOST:PORT`.
    Hosts(Vec<String>),
}
