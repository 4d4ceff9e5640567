//! Reading state that only the kernel has, without disturbing it.

use std::os::fd::AsRawFd;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::OFlags;
use rustix::io::ioctl_fionread;
use rustix::net::{RecvFlags, SocketType, recv, sockopt};
use rustix::pipe::{self, PipeFlags, SpliceFlags};
use tessellate_linux::calls::EpollEvent;

use super::{Lock, Object, SavedPipe};
use crate::files::{Description, reopen};

/// A descriptor's page in `/proc/self/fdinfo`.
pub struct Info(String);

impl Info {
    pub fn of(file: &Description) -> io::Result<Info> {
        fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).map(Info)
    }

    /// The words of each line that starts with `label`.
    fn lines(&self, label: &str) -> impl Iterator<Item = Vec<&str>> {
        let lines = self.0.lines().filter_map(move |line| line.strip_prefix(label));
        lines.map(|line| line.split_whitespace().collect())
    }

    fn number(&self, label: &str) -> Option<u64> {
        u64::from_str_radix(self.lines(label).next()?.first()?, 16).ok()
    }

    pub fn counter(&self, is_semaphore: bool) -> Option<Object> {
        Some(Object::Counter { count: self.number("eventfd-count:")?, is_semaphore })
    }

    /// Each with the launcher's number for what is watched.
    pub fn watched(&self) -> Result<Vec<(i32, EpollEvent)>> {
        let parse = |words: Vec<&str>| {
            let [real, "events:", events, "data:", data, ..] = words[..] else { return None };
            let events = u32::from_str_radix(events, 16).ok()?;
            let data = u64::from_str_radix(data, 16).ok()?;
            Some((real.parse().ok()?, EpollEvent { events, data }))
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

pub fn pipe_content(end: &Description) -> Result<SavedPipe> {
    let capacity = pipe::fcntl_getpipe_size(end)?;
    let mut bytes = vec![0; ioctl_fionread(end)? as usize];
    if !bytes.is_empty() {
        let (copy, into_copy) = pipe::pipe_with(PipeFlags::CLOEXEC)?;
        pipe::fcntl_setpipe_size(&copy, capacity)?;
        let reader = reopen(end, OFlags::RDONLY | OFlags::NONBLOCK)?;
        pipe::tee(reader, into_copy, bytes.len(), SpliceFlags::NONBLOCK)?;
        // A read stops at the end of a packet.
        ensure!(rustix::io::read(copy, &mut bytes)? == bytes.len(), "a pipe holds packets");
    }
    Ok(SavedPipe { capacity, bytes: bytes.into() })
}

pub fn socket(end: &Description, peer: u64) -> Result<Object> {
    let kind = sockopt::socket_type(end)?;
    let mut watched = [PollFd::new(end, PollFlags::IN | PollFlags::RDHUP)];
    poll(&mut watched, Some(&Default::default()))?;
    let is_shut = watched[0].revents().contains(PollFlags::RDHUP);
    let mut bytes = vec![0; ioctl_fionread(end)? as usize];
    let is_empty = bytes.is_empty() && (is_shut || !watched[0].revents().contains(PollFlags::IN));
    if !is_empty {
        ensure!(kind == SocketType::STREAM, "a socket holds datagrams");
        let (count, _) = recv(end, &mut bytes, RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
        ensure!(count == bytes.len(), "a socket's content cannot be read");
    }
    let own = end.inode.number;
    Ok(Object::Socket { own, peer, kind: kind.as_raw(), bytes: bytes.into(), is_shut })
}
