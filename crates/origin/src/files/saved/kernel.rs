//! Reading state that only the kernel has, without disturbing it.

use std::io;
use std::os::fd::AsRawFd;

use anyhow::{Context, Result};
use tessellate_linux::calls::EpollEvent;
use tessellate_sys::process::FdInfo;

use super::{Lock, Object};

/// A descriptor's page in `/proc/thread-self/fdinfo`.
pub struct Info(FdInfo);

impl Info {
    pub fn of(file: &impl AsRawFd) -> io::Result<Info> {
        FdInfo::of(&file.as_raw_fd()).map(Info)
    }

    /// The words of each line that starts with `label`.
    fn lines(&self, label: &str) -> impl Iterator<Item = Vec<&str>> {
        self.0.values(label).map(|line| line.split_whitespace().collect())
    }

    fn number(&self, label: &str) -> Option<u64> {
        u64::from_str_radix(self.lines(label).next()?.first()?, 16).ok()
    }

    pub fn counter(&self, is_semaphore: bool) -> Option<Object> {
        Some(Object::Counter { count: self.number("eventfd-count:")?, is_semaphore })
    }

    /// Each with the launcher's number for what is watched, and the number of its inode.
    pub fn watched(&self) -> Result<Vec<(i32, u64, EpollEvent)>> {
        let parse = |words: Vec<&str>| {
            let [real, "events:", events, "data:", data, _, inode, ..] = words[..] else {
                return None;
            };
            let events = u32::from_str_radix(events, 16).ok()?;
            let data = u64::from_str_radix(data, 16).ok()?;
            let inode = u64::from_str_radix(inode.strip_prefix("ino:")?, 16).ok()?;
            Some((real.parse().ok()?, inode, EpollEvent { events, data }))
        };
        self.lines("tfd:").map(parse).collect::<Option<_>>().context("an epoll set is unreadable")
    }

    pub fn locks(&self) -> Result<Vec<Lock>> {
        let parse = |words: Vec<&str>| {
            let [_, family, _, access, _, _, start, last] = words[..] else { return None };
            let command = match family {
                "FLOCK" => None,
                "POSIX" => Some(libc::F_SETLK),
                "OFDLCK" => Some(libc::F_OFD_SETLK),
                _ => return None,
            };
            let start: i64 = start.parse().ok()?;
            let len = if last == "EOF" { 0 } else { last.parse::<i64>().ok()? - start + 1 };
            Some(Lock { command, is_exclusive: access == "WRITE", start, len })
        };
        self.lines("lock:").map(parse).collect::<Option<_>>().context("a file's lock is unreadable")
    }
}
