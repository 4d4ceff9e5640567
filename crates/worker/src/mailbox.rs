//! How a waiting thread hears the answer to what it asked.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use antidote::{Mutex, MutexGuard};
use tessellate_linux::Interrupted;
use tessellate_linux::calls::Reply;
use tessellate_protocol::coherence::Outcome;
use tessellate_protocol::{Ticket, futex};
use tessellate_trace::{self as trace, Event};

use crate::network::peer::PeerReply;

/// A ticket's low bits say which mailbox it belongs to, and the rest count up.
const SLOT_BITS: u32 = u16::BITS;
/// Slots are made this many at a time, and never move, so finding one takes no lock.
const ROW: usize = 256;

#[derive(Debug)]
pub enum Mail {
    Pages(Outcome),
    Futex(futex::Answer),
    Peer(PeerReply),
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
pub struct Mailboxes {
    rows: Vec<OnceLock<Vec<Slot>>>,
    vacant: Mutex<Vec<u16>>,
    awake: AtomicUsize,
}

/// Aligned so that two threads' slots share no cache line.
#[derive(Default)]
#[repr(align(128))]
struct Slot(Mutex<MailQueue>);

#[derive(Default)]
struct MailQueue {
    /// It outlasts the slot's owner, so the next one never gets mail that was meant for the last.
    serial: u64,
    mail: VecDeque<Mail>,
    /// The owner, while it dozes.
    sleeper: Option<Thread>,
    /// Cleared by the sender, so that a thread which only lacks a core counts as awake.
    dozing: Arc<AtomicBool>,
    /// What the owner adds to the count of those awake.
    weight: usize,
}

impl Default for Mailboxes {
    fn default() -> Mailboxes {
        let rows = (0..(1 << SLOT_BITS) / ROW).map(|_| OnceLock::new()).collect();
        Mailboxes { rows, vacant: Mutex::new((0..=u16::MAX).rev().collect()), awake: 0.into() }
    }
}

impl Mailboxes {
    /// A mailbox for the calling thread.
    pub fn open(&self) -> Mailbox<'_> {
        let index = self.vacant.lock().pop().expect("too many threads on one node");
        let mailbox = Mailbox { office: self, index, queue: self.queue(index) };
        mailbox.ticket();
        mailbox
    }

    /// The same, for a thread that [`Mailboxes::awake`] counts.
    pub fn open_for_guest(&self) -> Mailbox<'_> {
        let mailbox = self.open();
        mailbox.queue.lock().weight = 1;
        self.awake.fetch_add(1, Ordering::Relaxed);
        mailbox
    }

    /// Mail for a ticket that its thread has moved on from is dropped.
    pub fn deliver(&self, ticket: Ticket, mail: Mail) {
        self.leave(ticket, mail).inspect(Thread::unpark);
    }

    /// The same, but it is for the caller to unpark the thread that this returns.
    #[must_use]
    pub fn leave(&self, ticket: Ticket, mail: Mail) -> Option<Thread> {
        let mut queue = self.queue(ticket.0 as u16).lock();
        if queue.serial != ticket.0 >> SLOT_BITS {
            return None;
        }
        trace::emit(|| Event::Wake { ticket: ticket.0 });
        queue.mail.push_back(mail);
        self.rouse(&mut queue)
    }

    /// How many guest threads are running, or waiting for a core.
    pub fn awake(&self) -> usize {
        self.awake.load(Ordering::Relaxed)
    }

    fn rouse(&self, queue: &mut MailQueue) -> Option<Thread> {
        queue.dozing.store(false, Ordering::Relaxed);
        queue.sleeper.take().inspect(|_| _ = self.awake.fetch_add(queue.weight, Ordering::Relaxed))
    }

    fn queue(&self, index: u16) -> &Mutex<MailQueue> {
        let new_row = || (0..ROW).map(|_| Slot::default()).collect();
        &self.rows[usize::from(index) / ROW].get_or_init(new_row)[usize::from(index) % ROW].0
    }
}

/// One thread's mail. It awaits answers to one ticket at a time.
pub struct Mailbox<'a> {
    office: &'a Mailboxes,
    index: u16,
    queue: &'a Mutex<MailQueue>,
}

impl Mailbox<'_> {
    /// Starts a new operation, and loses interest in the last.
    pub fn ticket(&self) -> Ticket {
        let mut queue = self.queue.lock();
        queue.serial += 1;
        queue.mail.clear();
        Ticket(queue.serial << SLOT_BITS | u64::from(self.index))
    }

    pub fn take(&self) -> Option<Mail> {
        self.queue.lock().mail.pop_front()
    }

    /// For mail that should come soon: may save the thread from sleeping for it.
    pub fn linger(&self) {
        if self.queue.lock().mail.is_empty() {
            tessellate_sys::idle::poll(&mut || !self.queue.lock().mail.is_empty());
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

    pub fn response(&self) -> PeerReply {
        unpack!(self.wait(), Mail::Peer(response) => response)
    }

    /// Sleeps until there is mail, the thread is unparked or `limit` passes. May return early.
    pub fn doze(&self, limit: Option<Duration>) {
        let queue = self.queue.lock();
        if queue.mail.is_empty() {
            self.doze_in(queue, || limit.map_or_else(thread::park, thread::park_timeout));
        }
    }

    /// The thread counts as dozing during a sleep that is not for mail.
    pub fn doze_elsewhere<T>(&self, sleep: impl FnOnce() -> T) -> T {
        self.doze_in(self.queue.lock(), sleep)
    }

    fn doze_in<T>(&self, mut queue: MutexGuard<MailQueue>, sleep: impl FnOnce() -> T) -> T {
        queue.sleeper = Some(thread::current());
        queue.dozing.store(true, Ordering::Relaxed);
        self.office.awake.fetch_sub(queue.weight, Ordering::Relaxed);
        drop(queue);
        let result = sleep();
        self.office.rouse(&mut self.queue.lock());
        result
    }

    pub fn dozing(&self) -> Arc<AtomicBool> {
        self.queue.lock().dozing.clone()
    }
}

impl Drop for Mailbox<'_> {
    fn drop(&mut self) {
        let weight = std::mem::take(&mut self.queue.lock().weight);
        self.office.awake.fetch_sub(weight, Ordering::Relaxed);
        self.office.vacant.lock().push(self.index);
    }
}
