//! A descriptor's page in `/proc/PID/fdinfo`, which `procfs` does not parse.

use std::os::fd::AsRawFd;
use std::path::Path;
use std::{fs, io};

pub struct FdInfo(String);

impl FdInfo {
    pub fn at(path: impl AsRef<Path>) -> io::Result<FdInfo> {
        fs::read_to_string(path).map(FdInfo)
    }

    pub fn of(file: &impl AsRawFd) -> io::Result<FdInfo> {
        FdInfo::at(format!("/proc/thread-self/fdinfo/{}", file.as_raw_fd()))
    }

    /// The rest of each line that starts with `label`.
    pub fn values(&self, label: &str) -> impl Iterator<Item = &str> {
        self.0.lines().filter_map(move |line| line.strip_prefix(label)).map(str::trim)
    }

    /// As for `open`, with `O_CLOEXEC`.
    pub fn flags(&self) -> io::Result<i32> {
        let flags = self.values("flags:").find_map(|it| i32::from_str_radix(it, 8).ok());
        flags.ok_or(io::ErrorKind::InvalidData.into())
    }

    pub fn has_lock(&self) -> bool {
        self.values("lock:").next().is_some()
    }
}
