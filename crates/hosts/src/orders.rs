//! What passes over a hired daemon's standard input and output: one line of JSON at a time.

use std::ffi::OsString;
use std::path::Path;

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use crate::Host;

/// Login scripts print things too.
const MARK: &str = "tessellate-says ";

/// The first line in. Slurm carries it as plain text, so the key comes sealed, in the second.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Orders {
    pub host: Host,
    pub shelf: Shelf,
    /// A file beside a shared store, which the launcher has locked.
    pub probe: Option<OsString>,
    /// The launcher wants to hear of these.
    pub signals: Vec<i32>,
}

/// Where a daemon keeps checkpoints.
#[derive(Clone, Serialize, Deserialize)]
pub enum Shelf {
    None,
    /// On a file system that all share, so that any machine can serve it later.
    Shared(OsString),
    /// On the machine's own disk.
    Own(OsString),
}

#[derive(Serialize, Deserialize)]
pub enum Report {
    /// The request of a [`Handover`](tessellate_net::Handover).
    WantsKey(Vec<u8>),
    /// At this `HOST:PORT`.
    Listening(String),
    Refused(String),
    Signalled(i32),
    Alive,
}

impl Shelf {
    /// All of a user's jobs share it, as they would a standing daemon's.
    pub fn own(disk: &Path, host: &Host) -> Shelf {
        Shelf::Own(disk.join(format!("tessellate-{}-{}", geteuid().as_raw(), host.name)).into())
    }
}

impl Report {
    pub fn to_line(&self) -> String {
        format!("{MARK}{}\n", serde_json::to_string(self).expect("it is plain data"))
    }

    pub fn from_line(line: &[u8]) -> Option<Report> {
        serde_json::from_str(String::from_utf8_lossy(line).split_once(MARK)?.1).ok()
    }
}
