//! A listening port that lets in only those who hold the key.
//!
//! One thread serves all visitors without blocking on any. Until it is authenticated, a visitor
//! gets one descriptor, a fixed buffer and [`VISIT_LIMIT`] of time, and the oldest is turned out
//! when there is no more [`room`]. So idle connections cannot keep a real peer out.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Resource, getrlimit};

use super::frame;
use super::handshake::{Ciphers, GREETING_BYTES, Greeting, begins_greeting};
use super::session::send_all;
use crate::{Credentials, Error, Purpose, Session};

const FEWEST_VISITORS: u64 = 8;
const MOST_VISITORS: u64 = 512;
/// Enough for the daemon of a small job.
const OWN_DESCRIPTORS: u64 = 128;
const VISIT_LIMIT: Duration = Duration::from_secs(10);
/// Every other node of a large cluster may dial at once.
const BACKLOG: i32 = 4096;

pub struct Gate {
    listener: TcpListener,
    credentials: Credentials,
    /// Oldest first.
    visitors: VecDeque<Visitor>,
}

struct Visitor {
    socket: TcpStream,
    deadline: Instant,
    buffer: Greeting,
    filled: usize,
    /// Set once its greeting has been answered.
    claim: Option<(Purpose, Ciphers)>,
}

impl Gate {
    pub fn new(listener: TcpListener, credentials: Credentials) -> io::Result<Gate> {
        listener.set_nonblocking(true)?;
        rustix::net::listen(&listener, BACKLOG)?;
        Ok(Gate { listener, credentials, visitors: VecDeque::new() })
    }

    /// Waits for the next peer that proves itself. It is waiting for a first message.
    pub fn admit(&mut self) -> io::Result<(Purpose, Session)> {
        loop {
            let (knocked, speakers) = self.wait()?;
            // Newest first, so that removing one leaves the others' places as they were.
            for place in speakers.into_iter().rev() {
                match self.visitors[place].advance(&self.credentials) {
                    Ok(false) => {}
                    Ok(true) => return self.visitors.remove(place).expect("in range").enter(),
                    Err(_) => drop(self.visitors.remove(place)),
                }
            }
            let now = Instant::now();
            self.visitors.retain(|visitor| visitor.deadline > now);
            if knocked {
                self.accept();
            }
        }
    }

    /// Whether someone new is at the port, and which visitors have sent something.
    fn wait(&self) -> io::Result<(bool, Vec<usize>)> {
        let sockets = self.visitors.iter().map(|visitor| &visitor.socket);
        let mut watched: Vec<_> =
            sockets.map(|socket| PollFd::new(socket, PollFlags::IN)).collect();
        watched.push(PollFd::new(&self.listener, PollFlags::IN));
        let timeout = self.visitors.front().and_then(|oldest| {
            oldest.deadline.saturating_duration_since(Instant::now()).try_into().ok()
        });
        retry_on_intr(|| poll(&mut watched, timeout.as_ref()))?;
        let ready = |place: &usize| !watched[*place].revents().is_empty();
        Ok((ready(&self.visitors.len()), (0..self.visitors.len()).filter(ready).collect()))
    }

    /// Takes one at a time, so that a flood cannot turn out a visitor before it has been heard.
    fn accept(&mut self) {
        match self.listener.accept().and_then(|(socket, _)| Visitor::new(socket)) {
            Ok(visitor) => self.visitors.push_back(visitor),
            Err(error) if Errno::from_io_error(&error) == Some(Errno::MFILE) => {
                self.visitors.pop_front();
            }
            // It left while it was in the queue.
            Err(_) => {}
        }
        if self.visitors.len() > Gate::room() {
            self.visitors.pop_front();
        }
    }

    /// How many visitors may wait. Most of the process's descriptors are kept for its work.
    pub fn room() -> usize {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        (limit.saturating_sub(OWN_DESCRIPTORS) / 4).clamp(FEWEST_VISITORS, MOST_VISITORS) as usize
    }
}

impl Visitor {
    fn new(socket: TcpStream) -> io::Result<Visitor> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        let deadline = Instant::now() + VISIT_LIMIT;
        Ok(Visitor { socket, deadline, buffer: [0; GREETING_BYTES], filled: 0, claim: None })
    }

    /// Reads what has come, and says whether the visitor has now proved itself.
    fn advance(&mut self, credentials: &Credentials) -> Result<bool, Error> {
        let wanted = if self.claim.is_none() { GREETING_BYTES } else { frame::OVERHEAD_BYTES };
        self.filled += match self.socket.read(&mut self.buffer[self.filled..wanted]) {
            Ok(0) => return Err(Error::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            count => count?,
        };
        match &mut self.claim {
            None if !begins_greeting(&self.buffer[..self.filled]) => Err(Error::Stranger),
            _ if self.filled < wanted => Ok(false),
            None => self.answer(credentials).map(|()| false),
            Some((_, ciphers)) => ciphers.opener.open(&mut self.buffer[..wanted]).map(|_| true),
        }
    }

    /// A new socket always has room for one greeting.
    fn answer(&mut self, credentials: &Credentials) -> Result<(), Error> {
        match credentials.answer(&self.buffer) {
            Ok((answer, purpose, ciphers)) => {
                (self.claim, self.filled) = (Some((purpose, ciphers)), 0);
                send_all(&self.socket, &answer)
            }
            Err(error) => send_all(&self.socket, &credentials.refusal()).and(Err(error)),
        }
    }

    fn enter(self) -> io::Result<(Purpose, Session)> {
        let (purpose, ciphers) = self.claim.expect("it has proved its claim");
        self.socket.set_nonblocking(false)?;
        Ok((purpose, Session::new(self.socket, ciphers)))
    }
}
