//! The sending half of a route, and the connection that it has for now.

use std::net::{Shutdown, TcpStream};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use antidote::{Mutex, MutexGuard};
use rustix::io::{Errno, ioctl_fionread, retry_on_intr};
use rustix::net::{SendFlags, send};
use serde::Serialize;
use tessellate_types::JobTime;

use super::clock::Stamp;
use super::header::{Header, Kind};
use super::inbox::{Feed, Tally};
use super::poller::Watch;
use super::queueing::Queueing;
use super::stream::{Filling, Gap, Stream};
use crate::Session;
use crate::bulk::credits::Credits;
use crate::secure::frame::Cipher;

/// The next is made under the lock, or others could keep one thread writing for ever.
const UNLOCKED_WRITES: usize = 4;
/// Any more bytes are written from where they are.
const MOST_COPIED: usize = 64 << 10;
/// So many bytes nearly fill the largest packet, and gain nothing by waiting for more.
const MOST_HELD: u64 = 48 << 10;

#[derive(Default)]
pub struct Outbox {
    /// Made on first use.
    stream: Option<Stream>,
    /// Only on the bulk lane, with our part of them.
    credits: Option<Arc<Credits>>,
    charged: u64,
    /// Where the last frame ends that must be acknowledged.
    awaited: u64,
    /// [`Tally::owed`], when the last frame was made.
    answered: u64,
    connection: Option<Connection>,
    /// How many there have been. It tells news of this one from news of an earlier one.
    connections: u32,
    /// The peer is dead, or the mesh closed.
    pub is_closed: bool,
    /// Upkeep knows of the route.
    pub is_in_use: bool,
    /// See [`Header::is_deaf`].
    pub is_deaf: bool,
    pub dial: Dial,
    pub queueing: Queueing,
}

#[derive(Default)]
pub struct Dial {
    pub is_under_way: bool,
    /// Since a connection last brought something new.
    pub attempts: u32,
    /// [`Tally::received`] at the last break.
    received: u64,
    /// The connection may have died without a word. It is kept until there is another.
    pub is_suspect: bool,
}

struct Connection {
    socket: Arc<TcpStream>,
    /// Until the I/O thread takes it.
    opener: Option<Cipher>,
    /// Set once an I/O thread looks after the socket.
    watch: Option<Watch>,
    /// How far into the stream the kernel has got.
    written: u64,
    /// The socket was full, and the I/O thread will write when it has room.
    congested: bool,
    /// We have asked the peer to hang up.
    is_resting: bool,
    /// Room for [`write_unlocked`]. While that has it, nobody else writes, and it writes what they add.
    copy: Option<Vec<u8>>,
}

impl Outbox {
    pub fn new(credits: Option<Arc<Credits>>) -> Outbox {
        Outbox { credits, ..Outbox::default() }
    }

    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    pub fn needs_connection(&self) -> bool {
        !self.is_closed && (self.connection.is_none() || self.dial.is_suspect)
    }

    /// Where in the stream the last message ends.
    pub fn sent(&self) -> u64 {
        self.awaited
    }

    /// How many bytes of a bulk lane have yet to be acknowledged.
    pub fn charged(&self) -> u64 {
        self.charged
    }

    pub fn is_shut_out(&self) -> bool {
        let connection = self.connection.as_ref().filter(|_| self.charged > 0);
        connection.is_some_and(|it| tessellate_sys::socket::is_shut_out(it.socket.as_fd()))
    }

    /// Whether the kernel has bytes from the peer that nobody has read.
    pub fn has_unread(&self) -> bool {
        let count = self.connection.as_ref().map(|it| ioctl_fionread(&it.socket));
        matches!(count, Some(Ok(1..)))
    }

    pub fn is_waiting(&self, tally: &Tally) -> bool {
        !self.is_closed && tally.acknowledged.load(Relaxed) < self.awaited
    }

    /// Sends an acknowledgement by itself, if one is owed.
    pub fn acknowledge(&mut self, tally: &Tally) {
        if tally.owed.load(Relaxed) > self.answered {
            self.signal(tally, Kind::Ack);
        }
    }

    /// See [`Stream::push`].
    pub fn push(
        &mut self,
        tally: &Tally,
        stamp: Stamp,
        kind: Kind,
        message: &impl Serialize,
    ) -> Option<Gap> {
        if self.is_closed {
            return None;
        }
        self.trim(tally);
        let (owed, received) = tally.to_acknowledge();
        let header = Header { received, high_water: stamp.high_water, is_deaf: self.is_deaf, kind };
        let stream = self.stream();
        let gap = stream.push(stamp.time, header, message);
        if kind.is_awaited() {
            self.awaited = stream.end();
        }
        self.answered = owed;
        self.charge(tally);
        gap
    }

    /// The route may have been closed meanwhile.
    pub fn fill(&mut self, filling: Filling) {
        if let Some(stream) = &mut self.stream {
            stream.fill(filling);
        }
    }

    pub fn write_if_room(&mut self) {
        if self.connection.as_ref().is_some_and(|connection| !connection.congested) {
            self.write();
        }
    }

    /// Sends a frame with no message.
    pub fn signal(&mut self, tally: &Tally, kind: Kind) {
        self.push(tally, Stamp::default(), kind, &());
        self.write_if_room();
    }

    pub fn has_unwritten(&self) -> bool {
        self.unwritten() > 0
    }

    /// A new connection writes whatever there is.
    fn unwritten(&self) -> u64 {
        let both = self.connection.as_ref().zip(self.stream.as_ref());
        both.map_or(0, |(connection, stream)| stream.end() - connection.written)
    }

    /// Until when to put off the next write. If it need not be, it counts as made.
    pub fn hold_until(&mut self, peers: u16, now: JobTime) -> Option<JobTime> {
        (self.unwritten() < MOST_HELD).then(|| self.queueing.hold_until(peers, now))?
    }

    /// Comes just before a write.
    pub fn add_timing(&mut self, tally: &Tally, now: JobTime) {
        if self.credits.is_none()
            && self.is_connected()
            && let Some(timing) = self.queueing.timing(now)
        {
            self.push(tally, Stamp::default(), Kind::Timing(timing), &());
        }
    }

    pub fn trim(&mut self, tally: &Tally) {
        let needed_from = self.needed_from(tally);
        self.stream.iter_mut().for_each(|stream| stream.forget_before(needed_from));
        self.charge(tally);
    }

    /// For a route that has fallen quiet.
    pub fn shrink(&mut self, tally: &Tally) {
        let needed_from = self.needed_from(tally);
        if let Some(stream) = &mut self.stream {
            stream.forget_before(needed_from);
            stream.shrink(needed_from);
        }
    }

    /// A connection must go on from where it is, even through bytes that an earlier one delivered.
    fn needed_from(&self, tally: &Tally) -> u64 {
        let written = self.connection.as_ref().map_or(u64::MAX, |connection| connection.written);
        tally.acknowledged.load(Relaxed).min(written)
    }

    fn charge(&mut self, tally: &Tally) {
        self.set_charge(self.awaited.saturating_sub(tally.acknowledged.load(Relaxed)));
    }

    fn set_charge(&mut self, bytes: u64) {
        if let Some(credits) = self.credits.as_ref().filter(|_| bytes != self.charged) {
            credits.adjust(std::mem::replace(&mut self.charged, bytes), bytes);
        }
    }

    /// Has an idle connection closed, and says whether it is on its way to that.
    pub fn rest(&mut self, tally: &Tally) -> bool {
        let is_idle = !self.is_waiting(tally);
        let Some(connection) = self.connection.as_mut().filter(|_| is_idle) else { return false };
        if !std::mem::replace(&mut connection.is_resting, true) {
            self.signal(tally, Kind::Rest);
        }
        true
    }

    pub fn is_resting(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.is_resting)
    }

    /// For upkeep, which forgets a route that has neither a connection nor a need of one.
    pub fn stays_in_use(&mut self, tally: &Tally) -> bool {
        self.is_in_use = self.is_connected() || self.is_waiting(tally) || self.dial.is_under_way;
        self.is_in_use
    }

    fn stream(&mut self) -> &mut Stream {
        self.stream.get_or_insert_with(|| Stream::new(self.credits.clone()))
    }

    /// Takes the place of any other connection, and starts again from the last acknowledgement.
    pub fn connect(&mut self, tally: &Tally, mut session: Session) {
        let written = tally.acknowledged.load(Relaxed);
        // A new socket has room. If it has broken already, the receiving half will find that out.
        let _ = session.send(&self.stream().preamble(written));
        let (socket, opener) = (Arc::new(session.socket), Some(session.opener));
        let (watch, congested, is_resting, copy) = (None, false, false, Some(Vec::new()));
        self.connection =
            Some(Connection { socket, opener, watch, written, congested, is_resting, copy });
        self.connections += 1;
        self.dial.is_suspect = false;
        self.write();
    }

    /// Puts the connection in an I/O thread's care. `watch` is told its number.
    pub fn watch(&mut self, watch: impl FnOnce(u32) -> Watch) {
        if let Some(connection) = self.connection.as_mut().filter(|it| it.watch.is_none()) {
            let watch = connection.watch.insert(watch(self.connections));
            watch.add(&connection.socket, connection.congested);
        }
    }

    /// The connection's receiving side, once.
    pub fn take_feed(&mut self) -> Option<Feed> {
        let connection = self.connection.as_mut()?;
        Some(Feed::new(self.connections, connection.socket.clone(), connection.opener.take()?))
    }

    /// The receiving half sees the break, and has another connection made.
    pub fn hang_up(&self) {
        // This fails only if the connection is gone already.
        self.connection.iter().for_each(|it| _ = it.socket.shutdown(Shutdown::Both));
    }

    /// Drops the connection of that number, unless it has been replaced.
    pub fn disconnect(&mut self, number: u32, received: u64) {
        if number == self.connections {
            self.connection = None;
        }
        if std::mem::replace(&mut self.dial.received, received) < received {
            self.dial.attempts = 0;
        }
    }

    /// `None` if there is nothing to write, no room, or too much to copy.
    fn begin_write(&mut self) -> Option<(Arc<TcpStream>, Vec<u8>)> {
        let (connection, stream) = (self.connection.as_mut()?, self.stream.as_ref()?);
        let is_ready = !connection.congested && connection.written < stream.sealed_end();
        let bytes = is_ready.then(|| stream.at(connection.written))?;
        let mut copy = connection.copy.take_if(|_| bytes.len() <= MOST_COPIED)?;
        bytes.clone_into(&mut copy);
        Some((connection.socket.clone(), copy))
    }

    /// Writes what the socket will take.
    pub fn write(&mut self) {
        let connection = self.connection.as_mut().filter(|it| it.copy.is_some());
        let Some((connection, stream)) = connection.zip(self.stream.as_ref()) else {
            return;
        };
        let mut is_full = false;
        while !is_full && connection.written < stream.sealed_end() {
            let bytes = stream.at(connection.written);
            let sent = send_some(&connection.socket, bytes);
            connection.written += sent as u64;
            is_full = sent < bytes.len();
        }
        connection.set_congested(is_full);
    }

    /// For good. Says whether it was open.
    pub fn close(&mut self) -> bool {
        (self.connection, self.stream, self.awaited) = (None, None, 0);
        self.set_charge(0);
        !std::mem::replace(&mut self.is_closed, true)
    }
}

/// As [`Outbox::write_if_room`], but other cores can add small messages during the system call.
pub fn write_unlocked<'a>(lock: &'a Mutex<Outbox>, mut outbox: MutexGuard<'a, Outbox>) {
    for _ in 0..UNLOCKED_WRITES {
        let Some((socket, copy)) = outbox.begin_write() else { break };
        let number = outbox.connections;
        drop(outbox);
        let sent = send_some(&socket, &copy);
        outbox = lock.lock();
        let is_same = number == outbox.connections;
        if let Some(connection) = outbox.connection.as_mut().filter(|_| is_same) {
            connection.written += sent as u64;
            connection.set_congested(sent < copy.len());
            connection.copy = Some(copy);
        }
    }
    outbox.write_if_room();
}

/// Returns how many bytes are dealt with.
fn send_some(socket: &TcpStream, bytes: &[u8]) -> usize {
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    match retry_on_intr(|| send(socket, bytes, flags)) {
        Ok(sent) => sent,
        Err(Errno::AGAIN) => 0,
        Err(_) => {
            // The receiving half sees the break, after the peer's last words.
            let _ = socket.shutdown(Shutdown::Both);
            bytes.len()
        }
    }
}

impl Connection {
    fn set_congested(&mut self, congested: bool) {
        if let Some(watch) = self.watch.as_ref().filter(|_| congested != self.congested) {
            watch.change(&self.socket, congested);
        }
        self.congested = congested;
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some(watch) = &self.watch {
            watch.remove(&self.socket);
        }
        // This fails only if the connection is gone already.
        let _ = self.socket.shutdown(Shutdown::Both);
    }
}
