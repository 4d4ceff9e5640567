//! Looks at what is waiting in a pipe or a socket without taking it. What the program never reads
//! must stay there for the next command, as in `while read name; do PROGRAM; done`.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::buffer::spare_capacity;
use rustix::event::PollFlags;
use rustix::fs::{FileType, fstat};
use rustix::io::{Errno, ioctl_fionread, read};
use rustix::net::sockopt::socket_type;
use rustix::net::{RecvFlags, SocketType, recv};
use rustix::pipe::{
    PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with, splice, tee,
};

use crate::events_now;

/// What a pipe holds.
pub const PIECE: u64 = 64 << 10;
/// What the largest does. A look finds all that is waiting, since less might end within a write.
const MOST_AT_ONCE: usize = 1 << 20;
/// Nothing tells us when a child reads. So we look this soon, and less often while it does not.
pub const SHORTEST_PAUSE: Duration = Duration::from_micros(50);

pub struct Tap {
    pub real: Arc<OwnedFd>,
    way: Way,
}

enum Way {
    /// With both ends of a pipe of ours to copy into.
    Pipe(OwnedFd, OwnedFd),
    Socket,
    /// To look is to take.
    Blind,
}

impl Tap {
    pub fn new(real: Arc<OwnedFd>) -> Result<Tap> {
        let way = if FileType::from_raw_mode(fstat(&real)?.st_mode).is_fifo() {
            let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
            Way::Pipe(reader, writer)
        } else if socket_type(&real) == Ok(SocketType::STREAM) {
            Way::Socket
        } else {
            Way::Blind
        };
        Ok(Tap { real, way })
    }

    pub fn is_blind(&self) -> bool {
        matches!(self.way, Way::Blind)
    }

    /// What follows the `seen` bytes that have not been taken yet. `None` if nothing ever will.
    pub fn look(&self, seen: u64) -> Result<Option<Vec<u8>>> {
        let events = events_now(&self.real, PollFlags::IN | PollFlags::RDHUP);
        if events.is_empty() {
            return Ok(Some(Vec::new()));
        }
        if seen > 0 && ioctl_fionread(&self.real)? <= seen {
            // Whether a socket ended well shows only after its last byte.
            let has_ended = events.contains(PollFlags::HUP) && matches!(self.way, Way::Pipe(..));
            return Ok((!has_ended).then(Vec::new));
        }
        let mut bytes = Vec::with_capacity(MOST_AT_ONCE);
        let count = match &self.way {
            Way::Pipe(reader, writer) => {
                // If it stays smaller, a look still ends where a buffer does.
                let _ = fcntl_setpipe_size(writer, fcntl_getpipe_size(&self.real)?);
                tee(&self.real, writer, MOST_AT_ONCE, SpliceFlags::NONBLOCK)
                    .and_then(|count| read_all(reader, count, &mut bytes))
            }
            Way::Socket => {
                let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT;
                recv(&self.real, spare_capacity(&mut bytes), flags).map(|it| it.0)
            }
            Way::Blind => read(&self.real, spare_capacity(&mut bytes)),
        };
        match count {
            Err(Errno::AGAIN | Errno::INTR) => Ok(Some(Vec::new())),
            count => Ok((count? > 0).then(|| bytes.split_off(bytes.len().min(seen as usize)))),
        }
    }

    /// Takes the bytes that were seen first.
    pub fn take(&self, seen: &[u8]) -> Result<()> {
        let mut bytes = Vec::with_capacity(seen.len());
        let count = match &self.way {
            // A read would throw away the rest of a packet.
            Way::Pipe(reader, writer) => {
                splice(&self.real, None, writer, None, seen.len(), SpliceFlags::NONBLOCK)
                    .and_then(|count| read_all(reader, count, &mut bytes))
            }
            _ => recv(&self.real, spare_capacity(&mut bytes), RecvFlags::DONTWAIT).map(|it| it.0),
        };
        let is_same = count != Err(Errno::AGAIN) && count? == seen.len() && bytes == seen;
        ensure!(is_same, "another process is reading it too: give the job an input of its own");
        Ok(())
    }
}

/// A pipe of packets gives only one at a time.
fn read_all(pipe: &OwnedFd, count: usize, bytes: &mut Vec<u8>) -> rustix::io::Result<usize> {
    while bytes.len() < count {
        read(pipe, spare_capacity(bytes))?;
    }
    Ok(count)
}
