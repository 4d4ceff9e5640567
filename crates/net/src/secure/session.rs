//! An authenticated connection, used with blocking calls.

use std::io::{self, ErrorKind, Read};
use std::net::{TcpStream, ToSocketAddrs};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::thread;
use std::time::{Duration, Instant};

use rustix::io::retry_on_intr;
use rustix::net::{SendFlags, sockopt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use tessellate_types::JobTime;

use super::frame::{self, Cipher};
use super::handshake::{Ciphers, GREETING_BYTES, Greeting, Offer, begins_greeting};
use crate::{Credentials, Error, Hatch, Purpose, decode, encode};

/// A message that fits no frame goes in pieces, which have this stamp. An empty frame ends it.
const PIECE: JobTime = JobTime(1);
const PIECE_BYTES: usize = 1 << 20;

pub struct Session {
    pub(crate) socket: TcpStream,
    pub(crate) sealer: Cipher,
    pub(crate) opener: Cipher,
    reprieve: Option<Reprieve>,
}

/// Told how many waits in a row have run out, it says whether to wait once more.
type Reprieve = Box<dyn FnMut(u32) -> bool + Send + Sync>;

impl Session {
    pub(super) fn new(socket: TcpStream, Ciphers { sealer, opener }: Ciphers) -> Session {
        Session { socket, sealer, opener, reprieve: None }
    }

    /// Dials the gate at `HOST:PORT`, and returns the first message from whoever was asked for.
    ///
    /// A crowded gate hangs up on its oldest visitors, so a hang-up is retried while there is
    /// patience left.
    pub fn dial<T: DeserializeOwned>(
        address: &str,
        credentials: &Credentials,
        purpose: Purpose,
        patience: Duration,
    ) -> Result<(Session, T), Error> {
        let started = Instant::now();
        loop {
            match Session::dial_once(connect(address, patience)?, credentials, purpose, patience) {
                Err(Error::Closed) if started.elapsed() < patience => {
                    thread::sleep((started.elapsed() / 2).min(Duration::from_millis(250)));
                }
                outcome => return outcome,
            }
        }
    }

    pub(crate) fn dial_once<T: DeserializeOwned>(
        socket: TcpStream,
        credentials: &Credentials,
        purpose: Purpose,
        patience: Duration,
    ) -> Result<(Session, T), Error> {
        let (offer, greeting) = Offer::new(credentials, purpose);
        send_all(&socket, &greeting)?;
        let answer = await_greeting(&socket, patience)?;
        socket.set_read_timeout(Some(patience))?;
        let mut session = Session::new(socket, offer.conclude(&answer)?);
        session.send(&())?;
        let first = session.receive()?;
        Ok((session, first))
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<(), Error> {
        self.send_through(&mut Vec::new(), message)
    }

    /// The same, with a `buffer` that is used again and again.
    pub(crate) fn send_through(
        &mut self,
        buffer: &mut Vec<u8>,
        message: &impl Serialize,
    ) -> Result<(), Error> {
        buffer.clear();
        if let Some(whole) = frame::try_append(buffer, message) {
            return self.send_frame(whole);
        }
        for bytes in encode(message).chunks(PIECE_BYTES) {
            let piece = frame::append(buffer, &Bytes::new(bytes));
            frame::stamp(piece, PIECE);
            self.send_frame(piece)?;
            buffer.clear();
        }
        self.send_frame(frame::append(buffer, &()))
    }

    fn send_frame(&mut self, frame: &mut [u8]) -> Result<(), Error> {
        self.sealer.seal(frame);
        self.transfer(frame.len(), |socket, done| {
            Ok(rustix::net::send(socket, &frame[done..], SendFlags::NOSIGNAL)?)
        })
    }

    /// Reads one message and not a byte more, so the socket can change hands afterwards.
    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        self.receive_into(&mut Vec::new())
    }

    /// The same, for a message that may borrow from `buffer`.
    pub fn receive_into<'a, T: Deserialize<'a>>(
        &mut self,
        buffer: &'a mut Vec<u8>,
    ) -> Result<T, Error> {
        let mut pieces = Vec::new();
        loop {
            match self.receive_frame(buffer)? {
                (PIECE, piece) => pieces.extend_from_slice(decode(&buffer[piece])?),
                (_, message) if pieces.is_empty() => return decode(&buffer[message]),
                _ => {
                    *buffer = pieces;
                    return decode(buffer);
                }
            }
        }
    }

    /// Returns its stamp, and where its message is in `buffer`.
    fn receive_frame(&mut self, buffer: &mut Vec<u8>) -> Result<(JobTime, Range<usize>), Error> {
        let mut length = [0; frame::LENGTH_BYTES];
        self.fill(&mut length)?;
        let size = frame::size(&length)?.expect("the length was read");
        buffer.resize(size.max(buffer.len()), 0);
        buffer[..length.len()].copy_from_slice(&length);
        self.fill(&mut buffer[length.len()..size])?;
        let (stamp, message) = self.opener.open(&mut buffer[..size])?;
        Ok((stamp, frame::HEADER_BYTES..frame::HEADER_BYTES + message.len()))
    }

    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        self.transfer(bytes.len(), |mut socket, done| socket.read(&mut bytes[done..]))
    }

    /// Repeats `step`, which is told how many bytes are done, until all are.
    fn transfer(
        &mut self,
        len: usize,
        mut step: impl FnMut(&TcpStream, usize) -> io::Result<usize>,
    ) -> Result<(), Error> {
        let (mut done, mut lapses) = (0, 0);
        while done < len {
            match step(&self.socket, done) {
                Ok(0) => return Err(Error::Closed),
                Ok(count) => (done, lapses) = (done + count, 0),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    lapses += 1;
                    if !self.reprieve.as_mut().is_some_and(|it| it(lapses)) {
                        return Err(Error::Silent);
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// From now on, it is asked whenever the [patience](Self::set_patience) runs out.
    pub fn set_reprieve(&mut self, reprieve: Reprieve) {
        self.reprieve = Some(reprieve);
    }

    /// Bounds each later wait for bytes, or for room to send them.
    pub fn set_patience(&self, patience: Duration) -> io::Result<()> {
        let patience = Some(patience.max(Duration::from_millis(1)));
        self.socket.set_read_timeout(patience).and(self.socket.set_write_timeout(patience))
    }

    /// Has the kernel break the connection after this long without a sign of the other machine.
    /// It is at least five seconds. A process that is only paused still gives signs.
    pub fn keep_alive(&self, limit: Duration) -> io::Result<()> {
        // The kernel takes no longer times.
        let limit = limit.min(Duration::from_secs(20 * 3600));
        sockopt::set_tcp_keepidle(&self.socket, limit * 2 / 5)?;
        sockopt::set_tcp_keepintvl(&self.socket, limit / 5)?;
        sockopt::set_tcp_user_timeout(&self.socket, limit.as_millis() as u32)?;
        Ok(sockopt::set_socket_keepalive(&self.socket, true)?)
    }

    /// Gives the connection to the process at the other end of `hatch`.
    pub(crate) fn hand_over(self, hatch: &Hatch, label: &impl Serialize) -> Result<(), Error> {
        let parcel = (label, self.sealer.suspend(), self.opener.suspend());
        hatch.send(&parcel, Some(self.socket.as_fd()))
    }

    pub(crate) fn take_over<T: DeserializeOwned>(hatch: &Hatch) -> Result<(T, Session), Error> {
        let ((label, sealer, opener), socket) = hatch.receive()?;
        let socket = socket.ok_or_else(|| io::Error::other("no descriptor is free"))?.into();
        let (sealer, opener) = (Cipher::resume(sealer), Cipher::resume(opener));
        Ok((label, Session::new(socket, Ciphers { sealer, opener })))
    }
}

impl AsFd for Session {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Anyone may be at the other end, so the patience is for the whole of it, and not for each byte.
fn await_greeting(mut socket: &TcpStream, patience: Duration) -> Result<Greeting, Error> {
    let (mut greeting, mut filled, mut left) = ([0; GREETING_BYTES], 0, patience);
    while filled < GREETING_BYTES {
        let began = Instant::now();
        socket.set_read_timeout(Some(left.max(Duration::from_millis(1))))?;
        filled += match socket.read(&mut greeting[filled..]) {
            Ok(0) => return Err(Error::Closed),
            // We may have been paused, which is not the other end's fault.
            Err(error) if error.kind() == ErrorKind::Interrupted => {
                left = left.saturating_sub(began.elapsed().min(patience / 10));
                continue;
            }
            count => count?,
        };
        left = left.saturating_sub(began.elapsed());
        // Another kind of server may say little and then wait.
        if !begins_greeting(&greeting[..filled]) {
            return Err(Error::Stranger);
        }
    }
    Ok(greeting)
}

/// Tries each address that the name has.
pub(crate) fn connect(address: &str, patience: Duration) -> Result<TcpStream, Error> {
    let mut failure = io::Error::new(ErrorKind::NotFound, "the name has no address");
    for candidate in address.to_socket_addrs().map_err(|_| Error::Nameless)? {
        match TcpStream::connect_timeout(&candidate, patience) {
            Ok(socket) => {
                socket.set_nodelay(true)?;
                return Ok(socket);
            }
            Err(error) => failure = error,
        }
    }
    Err(failure.into())
}

pub(super) fn send_all(socket: &TcpStream, mut bytes: &[u8]) -> Result<(), Error> {
    while !bytes.is_empty() {
        let sent = retry_on_intr(|| rustix::net::send(socket, bytes, SendFlags::NOSIGNAL))?;
        bytes = &bytes[sent..];
    }
    Ok(())
}
