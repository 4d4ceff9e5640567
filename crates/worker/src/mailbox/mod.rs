//! How a thread waits: for the answer to what it asked, or for anything else.
//!
//! A guest thread gives up its core only through its [`Mailbox`], so this is the one place that
//! knows which of them are awake.

mod status;
mod wait_state;

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use antidote::{Mutex, MutexGuard};
pub use status::{Interrupt, Status};
use tessellate_linux::Interrupted;
use tessellate_linux::calls::Reply;
use tessellate_net::Line;
use tessellate_protocol::coherence::Outcome;
use tessellate_protocol::mapping::Asker;
use tessellate_protocol::{Ticket, futex};
use tessellate_sys::{self as sys, idle};
use tessellate_trace::{self as trace, Event};
use tessellate_types::JobTime;
pub use wait_state::{WaitSample, WaitState};

use crate::link::Link;
use crate::messages::{PeerReply, unpack};

/// A ticket's low bits say which mailbox it belongs to, and the rest count up.
const SLOT_BITS: u32 = u16::BITS;
/// Slots are made this many at a time, and never move, so finding one takes no lock.
const ROW: usize = 256;
/// A cancellation goes through the mesh, and is ignored if it gets there before its call.
const CANCEL_AGAIN: Duration = Duration::from_millis(5);

#[derive(Debug)]
pub enum Mail {
    Pages(Outcome),
    Futex(futex::Answer),
    Peer(PeerReply),
    Origin(Result<Reply, Interrupted>),
    /// A lender has spoken, so a call on a lent file is worth trying again.
    Loan,
}

/// Whether a wait ends early when the thread is wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Patience {
    UntilWanted,
    UntilDone,
}

/// All of a node's mailboxes.
pub struct Mailboxes {
    link: &'static Link,
    rows: Vec<OnceLock<Vec<Slot>>>,
    vacant: Mutex<Vec<u16>>,
    /// How many guest threads are running, or waiting for a core.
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
    sleeper: Option<Arc<Status>>,
}

impl Mailboxes {
    pub fn new(link: &'static Link) -> Mailboxes {
        let rows = (0..(1 << SLOT_BITS) / ROW).map(|_| OnceLock::new()).collect();
        Mailboxes {
            link,
            rows,
            vacant: Mutex::new((0..=u16::MAX).rev().collect()),
            awake: 0.into(),
        }
    }

    /// A mailbox for the calling thread.
    pub fn open(&'static self) -> Mailbox {
        self.open_weighing(0)
    }

    /// The same, for a thread that [`Mailboxes::is_crowded`] counts.
    pub fn open_for_guest(&'static self) -> Mailbox {
        self.open_weighing(1)
    }

    fn open_weighing(&'static self, weight: usize) -> Mailbox {
        let index = self.vacant.lock().pop().expect("too many threads on one node");
        let status = Arc::new(Status::of_this_thread(weight));
        let mailbox = Mailbox { status, all: self, index, queue: self.queue(index) };
        self.awake.fetch_add(weight, Relaxed);
        mailbox.ticket();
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
        self.wake(&mut queue)
    }

    /// Whether guest threads are waiting for a core at this moment.
    pub fn is_crowded(&self) -> bool {
        self.awake.load(Relaxed) > self.link.cores.len()
    }

    fn wake(&self, queue: &mut MailQueue) -> Option<Thread> {
        let sleeper = queue.sleeper.take()?;
        sleeper.dozing.store(false, Relaxed);
        self.awake.fetch_add(sleeper.weight, Relaxed);
        Some(sleeper.thread.clone())
    }

    fn queue(&self, index: u16) -> &Mutex<MailQueue> {
        let new_row = || (0..ROW).map(|_| Slot::default()).collect();
        &self.rows[usize::from(index) / ROW].get_or_init(new_row)[usize::from(index) % ROW].0
    }
}

/// One thread's mail. It awaits answers to one ticket at a time.
pub struct Mailbox {
    pub status: Arc<Status>,
    all: &'static Mailboxes,
    index: u16,
    queue: &'static Mutex<MailQueue>,
}

impl Mailbox {
    /// Starts a new operation, and loses interest in the last.
    pub fn ticket(&self) -> Ticket {
        let mut queue = self.queue.lock();
        queue.serial += 1;
        queue.mail.clear();
        Ticket(queue.serial << SLOT_BITS | u64::from(self.index))
    }

    /// A new ticket, as other nodes name it.
    pub fn asker(&self) -> Asker {
        self.all.link.asker(self.ticket())
    }

    pub fn take(&self) -> Option<Mail> {
        self.queue.lock().mail.pop_front()
    }

    /// For mail that should come soon.
    pub fn wait(&self) -> Mail {
        self.wait_with(Patience::UntilDone).expect("it cannot be interrupted")
    }

    pub fn wait_with(&self, patience: Patience) -> Result<Mail, Interrupted> {
        if self.queue.lock().mail.is_empty() {
            idle::poll(&mut || !self.queue.lock().mail.is_empty());
        }
        self.receive(patience, None).map(|mail| mail.expect("there was no deadline"))
    }

    pub fn peer_reply(&self) -> PeerReply {
        unpack!(self.wait(), Mail::Peer(reply) => reply)
    }

    /// The next mail, or `None` at the deadline.
    ///
    /// As on Linux, a deadline that has only just passed is still worth a sleep.
    pub fn receive(
        &self,
        patience: Patience,
        deadline: Option<JobTime>,
    ) -> Result<Option<Mail>, Interrupted> {
        let mut slack = sys::thread::TIMER_SLACK;
        loop {
            if let Some(mail) = self.take() {
                return Ok(Some(mail));
            }
            let (now, slack) = (deadline.map(|_| self.all.link.now()), std::mem::take(&mut slack));
            if deadline.zip(now).is_some_and(|(end, now)| end + slack <= now) {
                return Ok(None);
            }
            if self.gives_up(patience) {
                return Err(Interrupted);
            }
            let (queue, limit) =
                (self.queue.lock(), deadline.zip(now).map(|(end, now)| end.since(now)));
            if queue.mail.is_empty() {
                self.doze(queue, || limit.map_or_else(thread::park, thread::park_timeout));
            }
        }
    }

    pub fn sleep(&self, patience: Patience, deadline: Option<JobTime>) -> Result<(), Interrupted> {
        // Nobody knows this ticket, so no mail can come.
        self.ticket();
        self.receive(patience, deadline).map(drop)
    }

    /// Waits until `line` has a message, or returns `None` if it hangs up. While the thread is wanted
    /// and has no patience, `cancel` is called again and again.
    pub fn wait_on_line(&self, line: &Line, patience: Patience, cancel: impl Fn()) -> Option<()> {
        idle::poll(&mut || line.has_message());
        while !line.has_message() {
            // Before the look at the interrupts, so that any later one knocks.
            *self.status.knock.lock() = Some(line.knock());
            let limit = self.gives_up(patience).then(&cancel).map(|()| CANCEL_AGAIN);
            let slept = self.block_on(|| line.sleep(limit));
            *self.status.knock.lock() = None;
            slept.ok()?;
        }
        Some(())
    }

    /// For a sleep that is not for mail.
    pub fn block_on<T>(&self, sleep: impl FnOnce() -> T) -> T {
        self.doze(self.queue.lock(), sleep)
    }

    /// Lets another thread have the core, if one wants it.
    pub fn yield_now(&self) {
        thread::yield_now();
    }

    fn gives_up(&self, patience: Patience) -> bool {
        patience == Patience::UntilWanted && self.status.is_wanted()
    }

    fn doze<T>(&self, mut queue: MutexGuard<MailQueue>, sleep: impl FnOnce() -> T) -> T {
        queue.sleeper = Some(self.status.clone());
        self.status.dozing.store(true, Relaxed);
        self.all.awake.fetch_sub(self.status.weight, Relaxed);
        drop(queue);
        let result = sleep();
        self.all.wake(&mut self.queue.lock());
        result
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.all.awake.fetch_sub(self.status.weight, Relaxed);
        self.all.vacant.lock().push(self.index);
    }
}
