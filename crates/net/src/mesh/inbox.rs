//! The receiving half of a route.

use std::mem;
use std::net::TcpStream;
use std::sync::Arc;

use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use tessellate_types::JobTime;

use crate::Error;
use crate::secure::frame::{self, Cipher};

/// Enough to read a whole extent, and what follows it, in one call.
const READ_BYTES: usize = 512 << 10;

pub struct Inbox {
    pub socket: Arc<TcpStream>,
    opener: Cipher,
    /// The start of a frame whose end has not come.
    partial: Vec<u8>,
}

impl Inbox {
    pub fn new(socket: Arc<TcpStream>, opener: Cipher) -> Inbox {
        Inbox { socket, opener, partial: Vec::new() }
    }

    /// Reads once, and delivers each message from where it was read.
    ///
    /// `spare` is the I/O thread's empty buffer. An inbox keeps it only while it holds part of a
    /// frame, so a quiet connection has no buffer and a large frame is never copied together.
    pub fn read(
        &mut self,
        spare: &mut Vec<u8>,
        mut deliver: impl FnMut(JobTime, &[u8]),
    ) -> Result<(), Error> {
        let mut buffer = mem::take(if self.partial.is_empty() { spare } else { &mut self.partial });
        let wanted = frame::size(&buffer)?.unwrap_or(0).max(READ_BYTES);
        buffer.reserve_exact(wanted - buffer.len());
        match recv(&self.socket, spare_capacity(&mut buffer), RecvFlags::DONTWAIT) {
            Ok((0, _)) => return Err(Error::Closed),
            Ok(_) | Err(Errno::AGAIN | Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }

        let mut unread = &mut buffer[..];
        while let Some(frame) = frame::size(unread)?.and_then(|size| unread.split_off_mut(..size)) {
            let (stamp, message) = self.opener.open(frame)?;
            deliver(stamp, message);
        }
        let left = unread.len();
        buffer.drain(..buffer.len() - left);
        *(if left == 0 { spare } else { &mut self.partial }) = buffer;
        Ok(())
    }
}
