use std::sync::LazyLock;
use std::{fs, process};

use serde::{Deserialize, Serialize};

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
        let is_gone = match fs::read_to_string(format!("/proc/{}/stat", self.pid)) {
            Ok(stat) => stat.contains(") Z "),
            Err(error) => error.kind() == std::io::ErrorKind::NotFound,
        };
        self.home.is_some() && self.home == home() && is_gone
    }
}

fn home() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{} {}", boot.trim(), fs::read_link("/proc/self/ns/pid").ok()?.display()))
}
