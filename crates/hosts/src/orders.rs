//! What passes over a hired daemon's standard input and output: one line of JSON at a time.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::proof::Vouched;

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
    /// The same, with a mirror beside it if the machine has a disk of its own.
    Mirrored(OsString),
    /// On the machine's own disk.
    Own(OsString),
    /// Only in its mirror.
    Mirror,
}

/// One that has started.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Daemon {
    /// `HOST:PORT`.
    pub address: String,
    /// The same for its mirror, if it was to have one, or why it has none.
    pub mirror: Option<Result<String, String>>,
    /// Why it has no store on its own disk, if it was to have one. It can still run threads.
    pub store_failure: Option<String>,
    /// The job's directory is on this very machine.
    pub has_job_dir: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Report {
    /// The request of a [`Handover`](tessellate_net::Handover).
    WantsKey(Vouched),
    Listening(Daemon),
    Refused(String),
    Alive,
}

impl Daemon {
    /// Its mirror, unless that would be lost along with the job's directory. Hosts that `all` have
    /// that on their own disk only stand in for machines.
    pub fn mirror_among(&self, all: &[&Daemon]) -> Option<&str> {
        let is_file_server = self.has_job_dir && all.iter().any(|it| !it.has_job_dir);
        self.mirror.as_ref()?.as_deref().ok().filter(|_| !is_file_server)
    }
}

impl Shelf {
    pub fn own(disk: &Path, host: &Host) -> Shelf {
        Shelf::Own(own_directory(disk, host).into())
    }
}

/// All of a user's jobs share it, as they would a standing daemon's.
pub fn own_directory(disk: &Path, host: &Host) -> PathBuf {
    disk.join(format!("tessellate-{}-{}", geteuid().as_raw(), host.name))
}

impl Report {
    pub fn to_line(&self) -> String {
        format!("{MARK}{}\n", serde_json::to_string(self).expect("it is plain data"))
    }

    pub fn from_line(line: &[u8]) -> Option<Report> {
        serde_json::from_str(String::from_utf8_lossy(line).split_once(MARK)?.1).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::Daemon;

    #[test]
    fn the_file_servers_own_disk_is_no_second_machine() {
        let [server, client] = [true, false].map(|has_job_dir| Daemon {
            address: "a:1".into(),
            mirror: Some(Ok("a:2".into())),
            store_failure: None,
            has_job_dir,
        });
        let both = [&server, &client];
        assert_eq!(both.map(|it| it.mirror_among(&both)), [None, Some("a:2")]);
        assert_eq!(server.mirror_among(&[&server, &server]), Some("a:2"));
    }
}
