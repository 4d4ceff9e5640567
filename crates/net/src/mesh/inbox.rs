//! The receiving half of a route. One thread at a time reads it.

use std::mem;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};

use super::clock::Stamp;
use super::header::{Header, Kind, Preamble};
use crate::secure::frame::{self, Cipher};
use crate::{Error, decode};

/// Enough to read a whole extent, and what follows it, in one call.
const READ_BYTES: usize = 512 << 10;
/// A new connection starts with bytes that may have come before. Up to so many of those prove nothing:
/// on a path that drops large packets they would come again at every attempt.
const ECHO_BYTES: u64 = 16 << 10;

/// What the receiving half tells the rest, without a lock. Positions and counts only grow.
#[derive(Default)]
pub struct Tally {
    /// In the peer's stream: the end of the last whole frame.
    pub received: AtomicU64,
    /// The same, once the handler has returned.
    pub handled: AtomicU64,
    /// Counts the reads that brought any of the peer's stream, other than an echo.
    pub heard: AtomicU64,
    /// Counts the arrivals that the peer is waiting to hear of.
    pub owed: AtomicU64,
    /// In our stream: what the peer has.
    pub acknowledged: AtomicU64,
    /// How many more bytes the frame that has begun to arrive says that it has.
    pub missing: AtomicU64,
    /// As its last frame said.
    pub is_peer_deaf: AtomicBool,
}

impl Tally {
    /// `owed`, and a `received` that is no older.
    pub fn to_acknowledge(&self) -> (u64, u64) {
        (self.owed.load(Acquire), self.received.load(Relaxed))
    }
}

/// One connection's receiving side.
pub struct Feed {
    number: u32,
    socket: Arc<TcpStream>,
    /// Opens the preamble, and is then gone.
    opener: Option<Cipher>,
    /// Bytes yet to come that an earlier connection brought.
    repeated: u64,
    /// Where in the stream it began.
    start: u64,
    /// The start of a frame whose end has not come.
    partial: Vec<u8>,
}

impl Feed {
    pub fn new(number: u32, socket: Arc<TcpStream>, opener: Cipher) -> Feed {
        Feed { number, socket, opener: Some(opener), repeated: 0, start: 0, partial: Vec::new() }
    }
}

#[derive(Default)]
pub struct Inbox {
    pub feed: Option<Feed>,
    /// The key that the peer's stream began with, and the cipher as it now stands.
    stream: Option<([u8; 32], Cipher)>,
    /// Those that have come of a large message.
    pieces: Vec<u8>,
    /// How far into the stream any connection has got.
    furthest: u64,
}

impl Inbox {
    pub fn is_fed_by(&self, connection: u32) -> bool {
        self.feed.as_ref().is_some_and(|feed| feed.number == connection)
    }

    /// Reads once, and delivers each new frame from where it was read. After an error the feed is
    /// gone, and another can take up the stream from the last whole frame.
    ///
    /// Returns whether it left bytes unread, for all it knows.
    ///
    /// `spare` is the reader's empty buffer. A feed keeps it only while it holds part of a
    /// frame, so a quiet connection has no buffer and a large frame is never copied together.
    pub fn read(
        &mut self,
        tally: &Tally,
        spare: &mut Vec<u8>,
        deliver: impl FnMut(Stamp, Kind, &[u8]),
    ) -> Result<bool, Error> {
        let mut feed = self.feed.take().expect("only a fed inbox is read");
        let mut buffer = mem::take(if feed.partial.is_empty() { spare } else { &mut feed.partial });
        let wanted = frame::size(&buffer)?.unwrap_or(0).max(READ_BYTES);
        buffer.reserve_exact(wanted - buffer.len());
        match recv(&feed.socket, spare_capacity(&mut buffer), RecvFlags::DONTWAIT) {
            Ok((0, _)) => return Err(Error::Closed),
            Ok(_) | Err(Errno::AGAIN | Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }

        let is_full = buffer.len() == buffer.capacity();
        let mut unread = &mut buffer[..];
        if self.greet(&mut feed, tally, &mut unread)? && !unread.is_empty() {
            let end = tally.received.load(Relaxed) - feed.repeated + unread.len() as u64;
            let is_echo = end <= self.furthest.min(feed.start + ECHO_BYTES);
            self.furthest = self.furthest.max(end);
            tally.heard.fetch_add((!is_echo).into(), Relaxed);
            let skipped = feed.repeated.min(unread.len() as u64);
            (unread, feed.repeated) = (&mut unread[skipped as usize..], feed.repeated - skipped);
            self.open_frames(tally, &mut unread, deliver)?;
            if !is_echo && (skipped > 0 || !unread.is_empty()) {
                // On a slow network the next whole frame can outlast the sender's patience.
                tally.owed.fetch_add(1, Release);
            }
        }
        let left = unread.len();
        let missing = frame::size(unread)?.map_or(0, |size| size.saturating_sub(left));
        tally.missing.store(missing as u64, Relaxed);
        buffer.drain(..buffer.len() - left);
        *(if left == 0 { spare } else { &mut feed.partial }) = buffer;
        self.feed = Some(feed);
        Ok(is_full)
    }

    /// Takes the preamble, and says whether that is done.
    fn greet(
        &mut self,
        feed: &mut Feed,
        tally: &Tally,
        unread: &mut &mut [u8],
    ) -> Result<bool, Error> {
        if let Some(opener) = &mut feed.opener {
            let Some(frame) = next_frame(unread)? else { return Ok(false) };
            let Preamble { key, position } = decode(opener.open(frame)?.1)?;
            let (known, _) = self.stream.get_or_insert_with(|| (key, Cipher::new(key)));
            // Otherwise it is not the process that we have been talking to.
            let repeated = tally.received.load(Relaxed).checked_sub(position);
            feed.repeated = repeated.filter(|_| *known == key).ok_or(Error::Forged)?;
            (feed.opener, feed.start) = (None, position);
        }
        Ok(true)
    }

    fn open_frames(
        &mut self,
        tally: &Tally,
        unread: &mut &mut [u8],
        mut deliver: impl FnMut(Stamp, Kind, &[u8]),
    ) -> Result<(), Error> {
        let (_, opener) = self.stream.as_mut().expect("the preamble gave the key");
        let mut position = tally.received.load(Relaxed);
        while let Some(frame) = next_frame(unread)? {
            position += frame.len() as u64;
            let (time, body) = opener.open(frame)?;
            let (Header { received, high_water, is_deaf, kind }, message) =
                postcard::take_from_bytes(body).expect("the same build sealed it");
            // Before the handler runs, so that its reply carries the acknowledgement.
            tally.acknowledged.store(received, Relaxed);
            tally.received.store(position, Relaxed);
            tally.is_peer_deaf.store(is_deaf, Relaxed);
            if kind.is_awaited() {
                tally.owed.fetch_add(1, Release);
            }
            let stamp = Stamp { time, high_water };
            match kind {
                Kind::Piece => {
                    let piece = postcard::from_bytes(message).expect("the same build sealed it");
                    self.pieces.extend_from_slice(piece);
                }
                _ if self.pieces.is_empty() => deliver(stamp, kind, message),
                _ => deliver(stamp, kind, &mem::take(&mut self.pieces)),
            }
            tally.handled.store(position, Release);
        }
        Ok(())
    }
}

fn next_frame<'a>(unread: &mut &'a mut [u8]) -> Result<Option<&'a mut [u8]>, Error> {
    Ok(frame::size(unread)?.and_then(|size| unread.split_off_mut(..size)))
}
