//! Tells whether a process has ended, to whoever shares its kernel.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;
use std::{fs, io, process};

use rustix::process::getuid;

/// Names this kernel, namespace and user. `/proc` may hide another user's processes.
pub fn pid_space() -> Option<u64> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let (namespace, user) = (fs::read_link("/proc/self/ns/pid").ok()?, getuid().as_raw());
    let is_our_proc = fs::read_link("/proc/self").ok()? == Path::new(&process::id().to_string());
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    is_our_proc.then(|| hasher.hash_one((boot, namespace, user)))
}

/// False if that cannot be told from here.
pub fn is_known_dead(pid: u32, space: Option<u64>) -> bool {
    let is_gone = match fs::read_to_string(format!("/proc/{pid}/stat")) {
        Ok(stat) => stat.contains(") Z "),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    };
    is_gone && space.is_some() && space == pid_space()
}
