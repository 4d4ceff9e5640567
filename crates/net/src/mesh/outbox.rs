//! The sending half of a route.

use std::net::{Shutdown, TcpStream};
use std::sync::Arc;

use rustix::io::{Errno, retry_on_intr};
use rustix::net::{SendFlags, send};
use serde::Serialize;
use tessellate_types::JobTime;

use super::poller::Watch;
use crate::secure::frame::{self, Cipher};

/// An empty buffer keeps this much room, so that a large read or a few extents can be sent without
/// allocating.
const KEPT_CAPACITY: usize = 4 << 20;

#[derive(Default)]
pub struct Outbox {
    state: State,
    /// Whole frames. They are sealed if, and only if, the connection is open.
    frames: Vec<u8>,
    /// How much of `frames` the kernel has taken.
    written: usize,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Dialling,
    Open(Connection),
    Broken,
}

struct Connection {
    socket: Arc<TcpStream>,
    sealer: Cipher,
    /// Set once an I/O thread looks after the socket.
    watch: Option<Watch>,
    /// The socket was full, and the I/O thread will write when it has room.
    congested: bool,
}

impl Outbox {
    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle)
    }

    pub fn is_dialling(&self) -> bool {
        matches!(self.state, State::Dialling)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    /// Says whether the caller is the one who must dial.
    pub fn begin_dialling(&mut self) -> bool {
        let first = self.is_idle();
        if first {
            self.state = State::Dialling;
        }
        first
    }

    /// `stamp` is told the frame's size. It runs under the lock, so stamps follow the frames' order.
    pub fn push(&mut self, message: &impl Serialize, stamp: impl FnOnce(usize) -> JobTime) {
        if matches!(self.state, State::Broken) {
            return;
        }
        let frame = frame::append(&mut self.frames, message);
        frame::stamp(frame, stamp(frame.len()));
        if let State::Open(connection) = &mut self.state {
            connection.sealer.seal(frame);
            if !connection.congested {
                self.write();
            }
        }
    }

    pub fn open(&mut self, socket: Arc<TcpStream>, mut sealer: Cipher) {
        let mut waiting = &mut self.frames[..];
        while let Some(size) = frame::size(waiting).expect("we built these frames") {
            sealer.seal(waiting.split_off_mut(..size).expect("they are whole"));
        }
        self.state = State::Open(Connection { socket, sealer, watch: None, congested: false });
        self.write();
    }

    /// Puts an open connection in an I/O thread's care.
    pub fn watch(&mut self, watch: Watch) {
        if let State::Open(connection) = &mut self.state {
            watch.add(&connection.socket, connection.congested);
            connection.watch = Some(watch);
        }
    }

    /// Writes what the socket will take, and says whether nothing is left.
    pub fn write(&mut self) -> bool {
        if let State::Open(connection) = &mut self.state {
            if self.written < self.frames.len() {
                self.written += connection.send(&self.frames[self.written..]);
            }
            connection.set_congested(self.written < self.frames.len());
            self.compact();
        }
        self.frames.is_empty()
    }

    /// The receiving half will see the connection end, and report it.
    pub fn close(&mut self) {
        if let State::Open(connection) = &self.state {
            // This fails only if the connection is gone already.
            let _ = connection.socket.shutdown(Shutdown::Both);
        }
        *self = Outbox { state: State::Broken, ..Outbox::default() };
    }

    /// Moves a backlog only when that frees more than it copies.
    fn compact(&mut self) {
        if self.written > self.frames.len() / 2 {
            self.frames.drain(..self.written);
            self.written = 0;
        }
        if self.frames.is_empty() {
            self.frames.shrink_to(KEPT_CAPACITY);
        }
    }
}

impl Connection {
    /// Returns how many bytes are dealt with.
    fn send(&self, bytes: &[u8]) -> usize {
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        match retry_on_intr(|| send(&self.socket, bytes, flags)) {
            Ok(sent) => sent,
            Err(Errno::AGAIN) => 0,
            Err(_) => {
                // The receiving half reports the loss, after the peer's last words.
                let _ = self.socket.shutdown(Shutdown::Both);
                bytes.len()
            }
        }
    }

    fn set_congested(&mut self, congested: bool) {
        if let Some(watch) = self.watch.as_ref().filter(|_| congested != self.congested) {
            watch.change(&self.socket, congested);
        }
        self.congested = congested;
    }
}
