//! A long run of bytes on a connection of its own.
//!
//! The sender sends [`Piece`]s, as far ahead as its [`Flow`] allows. The receiver answers each with a
//! [`Receipt`] once it has dealt with it, so a slow disk there holds the sender back as a slow link does.

use std::marker::PhantomData;
use std::os::fd::AsFd;
use std::thread;
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::flow::Flow;
use super::gaps::gap_for_stream;
use crate::{Error, Session, monotonic_now};

/// So much stays in a core's cache while it is copied, sealed and sent.
const PIECE_BYTES: usize = 256 << 10;

/// The next bytes, or `None` after the last.
type Piece<'a> = Option<&'a Bytes>;

#[derive(Serialize, Deserialize)]
enum Receipt<E> {
    Arrived {
        is_behind: bool,
    },
    /// The last word. Only a failure comes before the end.
    Over(Result<(), E>),
}

/// The sending end. `E` is how the receiver fails.
pub struct Stream<E> {
    session: Session,
    flow: Flow,
    frame: Vec<u8>,
    /// When the last piece was due to leave.
    last_turn: Instant,
    has_given_way: bool,
    is_receiver_behind: bool,
    failure: PhantomData<E>,
}

impl<E: DeserializeOwned + From<Error>> Stream<E> {
    /// The other end of `session` must be in [`take_in`].
    pub fn new(session: Session) -> Stream<E> {
        Stream {
            session,
            flow: Flow::new(),
            frame: Vec::new(),
            last_turn: Instant::now(),
            has_given_way: false,
            is_receiver_behind: false,
            failure: PhantomData,
        }
    }

    /// Sends them at once, waiting for credit as it goes.
    pub fn write(&mut self, bytes: &[u8]) -> Result<(), E> {
        for piece in bytes.chunks(PIECE_BYTES) {
            self.await_turn(piece.len());
            // So a failure is heard of at once.
            while has_news(&self.session) || !self.flow.has_credit() {
                self.await_receipt()?;
            }
            self.flow.on_sent(piece.len() as u64, Instant::now());
            self.session.send_through(&mut self.frame, &Some(Bytes::new(piece)))?;
        }
        Ok(())
    }

    fn await_turn(&mut self, bytes: usize) {
        let queue = || tessellate_sys::socket::queueing(self.session.as_fd());
        let gap = gap_for_stream(queue, monotonic_now()).mul_f64(bytes as f64 / PIECE_BYTES as f64);
        let (turn, now) = (self.last_turn + gap, Instant::now());
        (self.last_turn, self.has_given_way) = (turn.max(now), turn > now);
        thread::sleep(turn.saturating_duration_since(now));
    }

    /// Straight after a write: whether the link is slower than both ends.
    pub fn is_link_behind(&self) -> bool {
        !self.is_receiver_behind && (self.has_given_way || self.flow.is_behind(Instant::now()))
    }

    pub fn is_receiver_behind(&self) -> bool {
        self.is_receiver_behind
    }

    /// Says that no more will come.
    pub fn end(&mut self) -> Result<(), E> {
        Ok(self.session.send(&Piece::None)?)
    }

    /// After [`Stream::end`]: waits for the receiver's last word.
    pub fn confirm(&mut self) -> Result<(), E> {
        loop {
            if let Receipt::Over(outcome) = self.session.receive()? {
                return outcome;
            }
        }
    }

    fn await_receipt(&mut self) -> Result<(), E> {
        match self.session.receive()? {
            Receipt::Arrived { is_behind } => self.is_receiver_behind = is_behind,
            Receipt::Over(Err(failure)) => return Err(failure),
            Receipt::Over(Ok(())) => return Err(Error::Malformed.into()),
        }
        self.flow.on_receipt(Instant::now());
        Ok(())
    }
}

/// Whether the other end has begun to say something, or has hung up.
fn has_news(session: &Session) -> bool {
    poll(&mut [PollFd::new(session, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

/// The receiving end. It gives each piece to `take`, and then calls `finish` with the same `sink`.
/// The sender hears how those went, and whether `take` said that it is behind.
/// After a failure the session is of no more use.
pub fn take_in<S, E: Serialize>(
    session: &mut Session,
    mut sink: S,
    take: impl Fn(&mut S, &[u8]) -> Result<bool, E>,
    finish: impl FnOnce(S) -> Result<(), E>,
) -> Result<(), Error> {
    let mut frame = Vec::new();
    while let Some(piece) = session.receive_into::<Piece>(&mut frame)? {
        match take(&mut sink, piece) {
            Ok(is_behind) => session.send(&Receipt::<E>::Arrived { is_behind })?,
            Err(failure) => {
                drop(sink);
                session.send(&Receipt::Over(Err(failure)))?;
                // Hanging up on unread pieces would reset the connection, and lose the reason.
                loop {
                    session.receive_into::<Piece>(&mut frame)?;
                }
            }
        }
    }
    session.send(&Receipt::Over(finish(sink)))
}
