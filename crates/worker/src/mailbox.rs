//! How a waiting thread hears the answer to what it asked.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tessellate_linux::Interrupted;
use tessellate_linux::calls::Reply;
use tessellate_protocol::coherence::Outcome;
use tessellate_protocol::{Ticket, futex};

use crate::peer::Response;

/// A ticket's low bits say which mailbox it belongs to, and the rest count up.
const SLOT_BITS: u32 = 16;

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
#[derive(Default)]
pub struct PostOffice {
    slots: RwLock<Vec<Option<Arc<Slot>>>>,
    tickets_issued: AtomicU64,
}

struct Slot {
    owner: Thread,
    letters: Mutex<Letters>,
    /// Cleared by the sender, so that a thread which only lacks a core counts as awake.
    dozing: Arc<AtomicBool>,
}

#[derive(Default)]
struct Letters {
    awaited: Option<Ticket>,
    mail: VecDeque<Mail>,
}

impl PostOffice {
    /// A mailbox for the calling thread.
    pub fn open(&self) -> Mailbox<'_> {
        let (letters, dozing) = Default::default();
        let slot = Arc::new(Slot { owner: thread::current(), letters, dozing });
        let mut slots = self.slots.write();
        let index = slots.iter().position(Option::is_none).unwrap_or_else(|| {
            slots.push(None);
            slots.len() - 1
        });
        assert!(index < 1 << SLOT_BITS, "too many threads on one node");
        slots[index] = Some(slot.clone());
        Mailbox { office: self, index, slot }
    }

    /// Mail for a ticket that its thread has moved on from is dropped.
    pub fn deliver(&self, ticket: Ticket, mail: Mail) {
        let index = (ticket.0 % (1 << SLOT_BITS)) as usize;
        let Some(slot) = self.slots.read()[index].clone() else { return };
        let mut letters = slot.letters.lock();
        if letters.awaited == Some(ticket) {
            letters.mail.push_back(mail);
            drop(letters);
            slot.dozing.store(false, Ordering::Relaxed);
            slot.owner.unpark();
        }
    }
}

/// One thread's mail. It awaits answers to one ticket at a time.
pub struct Mailbox<'a> {
    office: &'a PostOffice,
    index: usize,
    slot: Arc<Slot>,
}

impl Mailbox<'_> {
    /// Starts a new operation, and loses interest in the last.
    pub fn ticket(&self) -> Ticket {
        let serial = self.office.tickets_issued.fetch_add(1, Ordering::Relaxed);
        let ticket = Ticket(serial << SLOT_BITS | self.index as u64);
        let mut letters = self.slot.letters.lock();
        letters.awaited = Some(ticket);
        letters.mail.clear();
        ticket
    }

    pub fn take(&self) -> Option<Mail> {
        self.slot.letters.lock().mail.pop_front()
    }

    pub fn wait(&self) -> Mail {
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
        self.slot.dozing.store(true, Ordering::Relaxed);
        match limit {
            Some(limit) => thread::park_timeout(limit),
            None => thread::park(),
        }
        self.slot.dozing.store(false, Ordering::Relaxed);
    }

    pub fn dozing(&self) -> Arc<AtomicBool> {
        self.slot.dozing.clone()
    }
}

impl Drop for Mailbox<'_> {
    fn drop(&mut self) {
        self.office.slots.write()[self.index] = None;
    }
}
