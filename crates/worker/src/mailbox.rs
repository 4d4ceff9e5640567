//! How a waiting thread hears the answer to what it asked.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::Mutex;
use tessellate_linux::Interrupted;
use tessellate_linux::calls::Reply;
use tessellate_protocol::coherence::Outcome;
use tessellate_protocol::{Ticket, futex};

use crate::peer::Response;

/// A ticket's low bits say which mailbox it belongs to, and the rest count up.
const SLOT_BITS: u32 = u16::BITS;
/// Slots are made this many at a time, and never move, so finding one takes no lock.
const ROW: usize = 256;

#[derive(Debug)]
pub enum Mail {
    Pages(Outcome),
    Futex(futex::Answer),
    Peer(Response),
    Origin(Result<Reply, Interrupted>),
}

/// Takes apart mail, or a reply, that can only be of one kind.
macro_rules! unpack {
    ($mail:expr, $pattern:pat => $value:expr) => {
        match $mail {
            $pattern => $value,
            other => panic!("expected {}, but got {other:?}", stringify!($pattern)),
        }
    };
}
pub(crate) use unpack;

/// All of a node's mailboxes.
pub struct PostOffice {
    rows: Vec<OnceLock<Vec<Slot>>>,
    vacant: Mutex<Vec<u16>>,
}

/// Aligned so that two threads' slots share no cache line.
#[derive(Default)]
#[repr(align(128))]
struct Slot(Mutex<Letters>);

#[derive(Default)]
struct Letters {
    /// It outlasts the slot's owner, so the next one never gets mail that was meant for the last.
    serial: u64,
    mail: VecDeque<Mail>,
    /// The owner, while it dozes.
    sleeper: Option<Thread>,
    /// Cleared by the sender, so that a thread which only lacks a core counts as awake.
    dozing: Arc<AtomicBool>,
}

impl Letters {
    fn rouse(&mut self) -> Option<Thread> {
        self.dozing.store(false, Ordering::Relaxed);
        self.sleeper.take()
    }
}

impl Default for PostOffice {
    fn default() -> PostOffice {
        let rows = (0..(1 << SLOT_BITS) / ROW).map(|_| OnceLock::new()).collect();
        PostOffice { rows, vacant: Mutex::new((0..=u16::MAX).rev().collect()) }
    }
}

impl PostOffice {
    /// A mailbox for the calling thread.
    pub fn open(&self) -> Mailbox<'_> {
        let index = self.vacant.lock().pop().expect("too many threads on one node");
        let mailbox = Mailbox { office: self, index, letters: self.letters(index) };
        mailbox.ticket();
        mailbox
    }

    /// Mail for a ticket that its thread has moved on from is dropped.
    pub fn deliver(&self, ticket: Ticket, mail: Mail) {
        let mut letters = self.letters(ticket.0 as u16).lock();
        if letters.serial == ticket.0 >> SLOT_BITS {
            letters.mail.push_back(mail);
            let sleeper = letters.rouse();
            drop(letters);
            sleeper.inspect(Thread::unpark);
        }
    }

    fn letters(&self, index: u16) -> &Mutex<Letters> {
        let new_row = || (0..ROW).map(|_| Slot::default()).collect();
        &self.rows[usize::from(index) / ROW].get_or_init(new_row)[usize::from(index) % ROW].0
    }
}

/// One thread's mail. It awaits answers to one ticket at a time.
pub struct Mailbox<'a> {
    office: &'a PostOffice,
    index: u16,
    letters: &'a Mutex<Letters>,
}

impl Mailbox<'_> {
    /// Starts a new operation, and loses interest in the last.
    pub fn ticket(&self) -> Ticket {
        let mut letters = self.letters.lock();
        letters.serial += 1;
        letters.mail.clear();
        Ticket(letters.serial << SLOT_BITS | u64::from(self.index))
    }

    pub fn take(&self) -> Option<Mail> {
        self.letters.lock().mail.pop_front()
    }

    /// For mail that should come soon: may save the thread from sleeping for it.
    pub fn linger(&self) {
        if self.letters.lock().mail.is_empty() {
            tessellate_sys::idle::poll(&mut || !self.letters.lock().mail.is_empty());
        }
    }

    pub fn wait(&self) -> Mail {
        self.linger();
        loop {
            match self.take() {
                Some(mail) => return mail,
                None => self.doze(None),
            }
        }
    }

    pub fn response(&self) -> Response {
        unpack!(self.wait(), Mail::Peer(response) => response)
    }

    /// Sleeps until there is mail, the thread is unparked or `limit` passes. May return early.
    pub fn doze(&self, limit: Option<Duration>) {
        let mut letters = self.letters.lock();
        if !letters.mail.is_empty() {
            return;
        }
        letters.sleeper = Some(thread::current());
        letters.dozing.store(true, Ordering::Relaxed);
        drop(letters);
        match limit {
            Some(limit) => thread::park_timeout(limit),
            None => thread::park(),
        }
        self.letters.lock().rouse();
    }

    pub fn dozing(&self) -> Arc<AtomicBool> {
        self.letters.lock().dozing.clone()
    }
}

impl Drop for Mailbox<'_> {
    fn drop(&mut self) {
        self.office.vacant.lock().push(self.index);
    }
}
