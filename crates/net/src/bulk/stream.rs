//! A long run of bytes on a connection of its own.
//!
//! The sender sends [`Piece`]s, as far ahead as its [`Flow`] allows. The receiver answers each with a
//! [`Receipt`] once it has dealt with it, so a slow disk there holds the sender back as a slow link does.

use std::marker::PhantomData;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use super::{Flow, Priority};
use crate::{Error, Session};

/// The length of each piece but the last.
pub const PIECE_BYTES: usize = 1 << 20;

/// The next bytes, or `None` after the last.
pub type Piece = Option<ByteBuf>;

#[derive(Serialize, Deserialize)]
pub enum Receipt<E> {
    /// This many bytes in all.
    Arrived(u64),
    /// The last word. Only a failure comes before the end.
    Over(Result<(), E>),
}

/// The sending end. `E` is how the receiver fails.
pub struct Stream<E> {
    session: Session,
    flow: Flow,
    piece: Vec<u8>,
    failure: PhantomData<E>,
}

impl<E: DeserializeOwned + From<Error>> Stream<E> {
    /// The other end of `session` must be in [`take_in`].
    pub fn new(session: Session, priority: Priority) -> Stream<E> {
        Stream { session, flow: Flow::new(priority), piece: Vec::new(), failure: PhantomData }
    }

    pub fn flow(&self) -> &Flow {
        &self.flow
    }

    /// Waits for credit whenever a piece is full.
    pub fn write(&mut self, mut bytes: &[u8]) -> Result<(), E> {
        while !bytes.is_empty() {
            let (fits, rest) = bytes.split_at(bytes.len().min(PIECE_BYTES - self.piece.len()));
            self.piece.extend_from_slice(fits);
            bytes = rest;
            if self.piece.len() == PIECE_BYTES {
                self.send_piece()?;
            }
        }
        Ok(())
    }

    /// Sends what is left, and says that no more will come.
    pub fn end(&mut self) -> Result<(), E> {
        if !self.piece.is_empty() {
            self.send_piece()?;
        }
        Ok(self.session.send(&Piece::None)?)
    }

    /// Waits until another piece has arrived.
    pub fn await_receipt(&mut self) -> Result<(), E> {
        next_receipt(&mut self.session).map(|total| self.flow.note_arrived(total))
    }

    /// After [`Stream::end`]: waits for the receiver's last word.
    pub fn confirm(&mut self) -> Result<(), E> {
        loop {
            if let Receipt::Over(outcome) = self.session.receive()? {
                return outcome;
            }
        }
    }

    fn send_piece(&mut self) -> Result<(), E> {
        // So a failure is heard of at once.
        while has_news(&self.session) {
            self.await_receipt()?;
        }
        self.flow.admit(self.piece.len() as u64, || next_receipt::<E>(&mut self.session))?;
        self.session.send(&Some(Bytes::new(&self.piece)))?;
        self.piece.clear();
        Ok(())
    }
}

fn next_receipt<E: DeserializeOwned + From<Error>>(session: &mut Session) -> Result<u64, E> {
    match session.receive()? {
        Receipt::Arrived(total) => Ok(total),
        Receipt::Over(Err(failure)) => Err(failure),
        Receipt::Over(Ok(())) => Err(Error::Malformed.into()),
    }
}

/// Whether the other end has begun to say something, or has hung up.
pub fn has_news(session: &Session) -> bool {
    poll(&mut [PollFd::new(session, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

/// The receiving end. It gives each piece to `take`, and then calls `finish` with the same `sink`.
/// The sender hears how those went. After a failure the session is of no more use.
pub fn take_in<S, E: Serialize>(
    session: &mut Session,
    sink: S,
    take: impl Fn(&S, &[u8]) -> Result<(), E>,
    finish: impl FnOnce(S) -> Result<(), E>,
) -> Result<(), Error> {
    let mut total = 0;
    while let Some(piece) = session.receive::<Piece>()? {
        if let Err(failure) = take(&sink, &piece) {
            drop(sink);
            session.send(&Receipt::Over(Err(failure)))?;
            // Hanging up on unread pieces would reset the connection, and lose the reason.
            loop {
                session.receive::<Piece>()?;
            }
        }
        total += piece.len() as u64;
        session.send(&Receipt::<E>::Arrived(total))?;
    }
    session.send(&Receipt::Over(finish(sink)))
}
