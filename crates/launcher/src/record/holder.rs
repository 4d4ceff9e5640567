use std::sync::LazyLock;
use std::{fs, process};

use serde::{Deserialize, Serialize};
use tessellate_sys::process::is_gone;

/// The launcher that holds the record.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub token: u64,
    pid: u32,
    /// The kernel and namespace in which `pid` means something.
    home: Option<String>,
}

impl Holder {
    pub fn this() -> Holder {
        static TOKEN: LazyLock<u64> = LazyLock::new(rand::random);
        Holder { token: *TOKEN, pid: process::id(), home: home() }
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
