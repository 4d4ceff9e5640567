//! What a reader has seen of one store.
//!
//! Reads queue at its disk, and a long queue would make a slow disk look hung. So the bytes that are
//! asked for at once grow only while the answers are quick.

use std::time::{Duration, Instant};

use tessellate_net::Session;

/// For this long after a store failed to answer, it is asked last.
const SUSPICION: Duration = Duration::from_secs(60);
const QUICK: Duration = Duration::from_secs(2);
const FIRST_WINDOW_BYTES: u64 = 4 << 20;

pub struct Peer {
    pub idle: Vec<Session>,
    window_bytes: u64,
    asked_bytes: u64,
    failed_at: Option<Instant>,
    given_up_at: Option<Instant>,
}

/// The milder first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Suspicion {
    Late,
    Hung,
}

impl Default for Peer {
    fn default() -> Peer {
        let (idle, asked_bytes, failed_at, given_up_at) = Default::default();
        Peer { idle, window_bytes: FIRST_WINDOW_BYTES, asked_bytes, failed_at, given_up_at }
    }
}

impl Peer {
    /// Says whether it may begin now. One read always may.
    pub fn begin_read(&mut self, bytes: u64) -> bool {
        let fits = self.asked_bytes == 0 || self.asked_bytes + bytes <= self.window_bytes;
        self.asked_bytes += if fits { bytes } else { 0 };
        fits
    }

    pub fn end_read(&mut self, bytes: u64, took: Duration) {
        self.asked_bytes -= bytes;
        self.window_bytes = match took < QUICK {
            true => self.window_bytes + bytes,
            false => self.window_bytes.min(self.asked_bytes),
        };
        // Or one that is always this slow would be given too little time again.
        if took >= QUICK && self.suspicion().is_some() {
            self.suspect();
        }
    }

    pub fn suspect(&mut self) {
        self.failed_at = Some(Instant::now());
    }

    pub fn give_up(&mut self) {
        self.suspect();
        self.given_up_at = self.failed_at;
    }

    pub fn suspicion(&self) -> Option<Suspicion> {
        let kind = if self.given_up_at.is_some() { Suspicion::Hung } else { Suspicion::Late };
        self.failed_at.filter(|it| it.elapsed() < SUSPICION).map(|_| kind)
    }

    pub fn was_given_up_since(&self, time: Instant) -> bool {
        self.given_up_at.is_some_and(|it| it >= time)
    }

    /// A suspect must greet us anew, so that only a daemon that lives is waited for long.
    pub fn take_session(&mut self) -> Option<Session> {
        self.idle.pop().filter(|_| self.suspicion().is_none())
    }
}
