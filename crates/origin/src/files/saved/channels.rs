//! The job's own pipes and socket pairs: reading them without disturbing them, and making them again.

use std::os::fd::{AsFd, OwnedFd};

use anyhow::{Result, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::{ioctl_fionread, read, write};
use rustix::net::{
    self, AddressFamily, RecvFlags, SendFlags, Shutdown, SocketFlags, SocketType, sockopt,
};
use rustix::pipe::{self, PipeFlags, SpliceFlags};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_hostfs::reopen;

use crate::files::sockets::Options;

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedPipe {
    capacity: usize,
    bytes: ByteBuf,
}

impl SavedPipe {
    pub fn of(end: impl AsFd) -> Result<SavedPipe> {
        let capacity = pipe::fcntl_getpipe_size(&end)?;
        let mut bytes = vec![0; ioctl_fionread(&end)? as usize];
        if !bytes.is_empty() {
            let (copy, into_copy) = empty_pipe(capacity)?;
            let reader = reopen(&end, OFlags::RDONLY | OFlags::NONBLOCK)?;
            pipe::tee(reader, into_copy, bytes.len(), SpliceFlags::NONBLOCK)?;
            // A read stops at the end of a packet, and drops what it leaves of one.
            let (first, rest) = bytes.split_at_mut(1);
            let count = read(&copy, first)? + read(&copy, rest)?;
            let makes_packets = fcntl_getfl(&end)?.contains(OFlags::DIRECT);
            ensure!(count == bytes.len() && !makes_packets, "a pipe holds packets");
        }
        Ok(SavedPipe { capacity, bytes: bytes.into() })
    }

    /// Its reading end, and its writing end.
    pub fn make(&self) -> Result<(OwnedFd, OwnedFd)> {
        let (reader, writer) = empty_pipe(self.capacity)?;
        let count = write(&writer, &self.bytes)?;
        ensure!(count == self.bytes.len(), "a pipe has no room for what it held");
        Ok((reader, writer))
    }
}

fn empty_pipe(capacity: usize) -> Result<(OwnedFd, OwnedFd)> {
    let ends = pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
    pipe::fcntl_setpipe_size(&ends.0, capacity)?;
    Ok(ends)
}

/// One end of a pair.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedSocket {
    /// The number of the other end's inode.
    pub peer: u64,
    kind: u32,
    /// What is waiting to be read from it.
    bytes: ByteBuf,
    has_shut_reading: bool,
    pub has_shut_writing: bool,
    /// The other end was closed with bytes unread, and nobody has been told yet.
    is_reset: bool,
    pub options: Options,
}

impl SavedSocket {
    pub fn of(
        end: impl AsFd,
        peer: u64,
        has_shut_writing: bool,
        options: Options,
    ) -> Result<SavedSocket> {
        let kind = sockopt::socket_type(&end)?;
        let mut watched = [PollFd::new(&end, PollFlags::IN | PollFlags::RDHUP)];
        poll(&mut watched, Some(&Default::default()))?;
        let events = watched[0].revents();
        let has_shut_reading = events.contains(PollFlags::RDHUP);
        let mut bytes = vec![0; ioctl_fionread(&end)? as usize];
        if !bytes.is_empty() || (events.contains(PollFlags::IN) && !has_shut_reading) {
            ensure!(kind == SocketType::STREAM, "a socket holds datagrams");
            let (count, _) = net::recv(&end, &mut bytes, RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
            ensure!(count == bytes.len(), "a socket's content cannot be read");
        }
        let (kind, is_reset) = (kind.as_raw(), events.contains(PollFlags::ERR));
        let bytes = bytes.into();
        Ok(SavedSocket { peer, kind, bytes, has_shut_reading, has_shut_writing, is_reset, options })
    }

    /// This end, and the other. That must be closed if the job no longer had it.
    pub fn make(&self, peer: Option<&SavedSocket>) -> Result<(OwnedFd, OwnedFd)> {
        let kind = SocketType::from_raw(self.kind);
        let (own, other) = net::socketpair(AddressFamily::UNIX, kind, SocketFlags::CLOEXEC, None)?;
        let lost: &[u8] = if self.is_reset { b"?" } else { b"" };
        self.options.apply(&own)?;
        peer.map(|peer| peer.options.apply(&other)).transpose()?;
        send_all(&other, &self.bytes)?;
        send_all(&own, peer.map_or(lost, |peer| &peer.bytes))?;
        self.shut(&own)?;
        peer.map(|peer| peer.shut(&other)).transpose()?;
        Ok((own, other))
    }

    fn shut(&self, end: &OwnedFd) -> Result<()> {
        let ways =
            [(self.has_shut_reading, Shutdown::Read), (self.has_shut_writing, Shutdown::Write)];
        Ok(ways.into_iter().filter(|way| way.0).try_for_each(|way| net::shutdown(end, way.1))?)
    }
}

/// Linux checks the limit before each piece of a write, so how much a full socket holds depends on
/// how it was filled. It is always less than twice the limit.
fn send_all(from: &OwnedFd, bytes: &[u8]) -> Result<()> {
    if !bytes.is_empty() {
        // The kernel doubles what it is given.
        let limit = sockopt::socket_send_buffer_size(from)?;
        sockopt::set_socket_send_buffer_size(from, limit)?;
        let count = net::send(from, bytes, SendFlags::DONTWAIT)?;
        sockopt::set_socket_send_buffer_size(from, limit / 2)?;
        ensure!(count == bytes.len(), "a socket has no room for what it held");
    }
    Ok(())
}
