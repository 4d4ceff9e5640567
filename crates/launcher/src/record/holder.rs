use std::sync::LazyLock;
use std::{fs, process};

use serde::{Deserialize, Serialize};
use tessellate_hosts::slurm::own_start;
use tessellate_sys::process::is_gone;

/// The launcher that holds the record.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub token: u64,
    pid: u32,
    /// The kernel and namespace in which `pid` means something.
    home: Option<String>,
    /// See [`own_start`].
    slurm_start: Option<(String, u32)>,
}

impl Holder {
    pub fn this() -> Holder {
        static TOKEN: LazyLock<u64> = LazyLock::new(rand::random);
        Holder { token: *TOKEN, pid: process::id(), home: home(), slurm_start: own_start() }
    }

    /// Whether Slurm has taken its allocation away, and started its job again as ours. One that is cut
    /// off does not know that, and cannot be killed.
    pub fn is_superseded(&self) -> bool {
        let starts = self.slurm_start.as_ref().zip(own_start());
        starts.is_some_and(|(theirs, ours)| theirs.0 == ours.0 && theirs.1 < ours.1)
    }

    /// In its place this deposes it, and tells a successor that it may live.
    pub fn shadow(&self) -> Holder {
        Holder { token: self.token, pid: 0, home: None, slurm_start: None }
    }

    /// False if that cannot be told from here.
    pub fn is_known_dead(&self) -> bool {
        self.home.is_some() && self.home == home() && is_gone(self.pid)
    }
}

fn home() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{} {}", boot.trim(), fs::read_link("/proc/self/ns/pid").ok()?.display()))
}
