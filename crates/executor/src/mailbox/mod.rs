//! How a thread waits: for the answer to what it asked, or for anything else.
//!
//! A guest thread gives up its core only through its [`Mailbox`]. Any wait may handle messages, so
//! no lock may be held across one.

mod status;
mod wait_state;

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::thread::{self};
use std::time::Duration;

use antidote::Mutex;
pub use status::{Interrupt, Status};
use tessellate_linux::Interrupted;
use tessellate_linux::calls::Reply;
use tessellate_net::Line;
use tessellate_protocol::coherence::Outcome;
use tessellate_protocol::mapping::Asker;
use tessellate_protocol::{Ticket, futex};
use tessellate_sys::{self as sys, Kicker};
use tessellate_trace::{self as trace, Event};
use tessellate_types::JobTime;
pub use wait_state::{WaitSample, WaitState};

use self::status::Waker;
use crate::cores::{Admission, Wake};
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
    /// The owner, while it waits, and what for.
    waiter: Option<(Arc<Status>, Wake)>,
}

impl Mailboxes {
    pub fn new(link: &'static Link) -> Mailboxes {
        let rows = (0..(1 << SLOT_BITS) / ROW).map(|_| OnceLock::new()).collect();
        Mailboxes { link, rows, vacant: Mutex::new((0..=u16::MAX).rev().collect()) }
    }

    /// A mailbox for the calling thread, which is one of the runtime's own.
    pub fn open(&'static self) -> Mailbox {
        self.open_for(Waker::Runtime(thread::current()), None)
    }

    /// For the calling thread, which has no core until it calls [`Admission::start`].
    pub fn open_for_guest(&'static self, kicker: Kicker) -> Mailbox {
        let admission = Admission::new(self.link.cores, kicker);
        self.open_for(Waker::Guest(self.link.cores, admission.task().clone()), Some(admission))
    }

    fn open_for(&'static self, waker: Waker, admission: Option<Admission>) -> Mailbox {
        let index = self.vacant.lock().pop().expect("too many threads on one node");
        let status = Arc::new(Status::new(waker));
        let mailbox = Mailbox { status, all: self, index, queue: self.queue(index), admission };
        mailbox.ticket();
        mailbox
    }

    /// Mail for a ticket that its thread has moved on from is dropped.
    pub fn deliver(&self, ticket: Ticket, mail: Mail) {
        let mut queue = self.queue(ticket.0 as u16).lock();
        if queue.serial != ticket.0 >> SLOT_BITS {
            return;
        }
        trace::emit(|| Event::Wake { ticket: ticket.0 });
        // A futex's waiter needs to know where it is queued only when it comes to leave.
        let can_wait = matches!(mail, Mail::Futex(futex::Answer::Queued { .. }));
        queue.mail.push_back(mail);
        let waiter = queue.waiter.take_if(|(_, why)| *why == Wake::Reply || !can_wait);
        drop(queue);
        waiter.inspect(|(status, _)| status.wake());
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
    /// Only a guest thread has one.
    admission: Option<Admission>,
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

    pub fn has_mail(&self) -> bool {
        !self.queue.lock().mail.is_empty()
    }

    pub fn take(&self) -> Option<Mail> {
        self.queue.lock().mail.pop_front()
    }

    /// For mail that should come soon.
    pub fn wait(&self) -> Mail {
        self.wait_with(Patience::UntilDone).expect("it cannot be interrupted")
    }

    pub fn wait_with(&self, patience: Patience) -> Result<Mail, Interrupted> {
        self.next(Wake::Reply, patience, None).map(|mail| mail.expect("there was no deadline"))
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
        self.next(Wake::Signal, patience, deadline)
    }

    /// The same, and `why` says how the thread asks for a core when it wakes.
    pub fn next(
        &self,
        why: Wake,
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
            self.doze(why, deadline.zip(now).map(|(end, now)| end.since(now)));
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
        self.admission().wait_briefly(|| line.has_message(), |time| _ = line.sleep(Some(time)));
        while !line.has_message() {
            // Before the look at the interrupts, so that any later one knocks.
            *self.status.knock.lock() = Some(line.knock());
            let limit = self.gives_up(patience).then(&cancel).map(|()| CANCEL_AGAIN);
            let slept = self.admission().without_core(Wake::Reply, || line.sleep(limit));
            *self.status.knock.lock() = None;
            slept.ok()?;
        }
        Some(())
    }

    /// For a sleep that is not for mail.
    pub fn block_on<T>(&self, sleep: impl FnOnce() -> T) -> T {
        self.admission().without_core(Wake::Resume, sleep)
    }

    pub fn is_guests(&self) -> bool {
        self.admission.is_some()
    }

    pub fn admission(&self) -> &Admission {
        self.admission.as_ref().expect("only guest threads are admitted to cores")
    }

    fn gives_up(&self, patience: Patience) -> bool {
        patience == Patience::UntilWanted && self.status.is_wanted()
    }

    /// Until there is mail, the thread is wanted or `limit` passes. May return early.
    fn doze(&self, why: Wake, limit: Option<Duration>) {
        let mut queue = self.queue.lock();
        if !queue.mail.is_empty() {
            return;
        }
        queue.waiter = Some((self.status.clone(), why));
        drop(queue);
        match &self.admission {
            Some(admission) => admission.sleep(why, limit),
            None => limit.map_or_else(thread::park, thread::park_timeout),
        }
        self.queue.lock().waiter = None;
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.all.vacant.lock().push(self.index);
    }
}
