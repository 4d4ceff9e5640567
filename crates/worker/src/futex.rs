//! The calling thread's part in a futex operation: see [`tessellate_protocol::futex`].

use tessellate_figures::Doing;
use tessellate_linux::calls::DirectAccess;
use tessellate_linux::{Errno, Interrupted, WaitEnd, WakeStep};
use tessellate_policy::contention::marks_waiters;
use tessellate_policy::producer::Producer;
use tessellate_policy::scheduler::Section;
use tessellate_protocol::Ticket;
use tessellate_protocol::futex::{Answer, End, Op, Requeue, Sleeper, Step, Whom};
use tessellate_trace::{self as trace, Event};
use tessellate_types::{Addr, JobTime, Span, Tid};

use crate::cores::Wake;
use crate::faults::direct::{Declined, access_directly, access_word};
use crate::faults::{Faults, compare_exchange, copy_in};
use crate::link::Link;
use crate::mailbox::{Mail, Mailbox, Patience};
use crate::memory::Memory;
use crate::messages::unpack;
use crate::sections::Sections;

/// One thread's futex calls.
pub struct Futexes<'a> {
    pub tid: Tid,
    pub link: &'static Link,
    pub memory: &'static Memory,
    pub sections: &'static Sections,
    pub mailbox: &'a Mailbox,
    pub faults: &'a mut Faults,
}

impl Futexes<'_> {
    /// When the thread is wanted, `can_stay` is asked whether it has seen to that from in the queue.
    pub fn wait_on(
        &mut self,
        word: Addr,
        expected: u32,
        bitset: u32,
        deadline: Option<JobTime>,
        can_stay: &mut dyn FnMut() -> bool,
    ) -> Result<WaitEnd, Errno> {
        self.faults.check_readable(word)?;
        let timeout = deadline.map(|it| it.since(self.link.now()));
        match access_directly(self.faults, word, DirectAccess::Wait { expected, bitset, timeout }) {
            Ok(_) => return Ok(WaitEnd::Woken),
            Err(Declined::Failed(Errno::ETIMEDOUT)) => return Ok(WaitEnd::TimedOut),
            Err(Declined::Failed(errno)) => return Err(errno),
            Err(Declined::Interrupted) => return Ok(WaitEnd::Interrupted),
            Err(Declined::NotDirect) => {}
        }
        let is_lock = marks_waiters(expected);
        self.faults.on_sleep(is_lock);
        let mut pins = None;
        loop {
            let ticket = self.mailbox.ticket();
            self.send_futex(ticket, word, Op::Wait { expected, bitset });
            drop(pins);
            let doing = if is_lock { Doing::Lock } else { Doing::Threads };
            let shown = self.mailbox.status.show(doing, word);
            let span =
                trace::span(|| Event::FutexWait { thread: self.tid, word, ticket: ticket.0 });
            let began = self.link.now();
            // Every node that wants a mutex waits while the thread that is to take it waits for a core.
            let is_shared = is_lock && self.sections.on_futex(word);
            let why = if is_shared { Wake::Lock } else { Wake::Signal };
            let outcome = self.sleep_in_queue(ticket, why, deadline, can_stay);
            if is_lock {
                self.faults.on_lock_wait(word, self.link.now().since(began));
            }
            drop((shown, span));
            match outcome {
                (End::Woken, _) => {
                    if !is_lock {
                        // It has been woken, even if it is wanted meanwhile.
                        let _ = self.faults.sit_out_lull();
                    }
                    return Ok(WaitEnd::Woken);
                }
                (End::Cancelled, why) => return Ok(why.expect("only a waiter cancels its wait")),
                (End::Mismatch, _) => return Err(Errno::EAGAIN),
                (End::Unpopulated, _) => pins = Some(self.faults.own(&[word])?),
            }
        }
    }

    /// Returns how the wait ended, and why the thread tried to leave, if it did.
    fn sleep_in_queue(
        &self,
        ticket: Ticket,
        why: Wake,
        deadline: Option<JobTime>,
        can_stay: &mut dyn FnMut() -> bool,
    ) -> (End, Option<WaitEnd>) {
        let (mut sleeper, mut why_leaving) = (Sleeper::default(), None);
        loop {
            let news = match why_leaving {
                None => match self.mailbox.next(why, Patience::UntilWanted, deadline) {
                    // Its word must not be compared with a forked child's store.
                    Err(Interrupted) if !sleeper.is_queued() => Ok(Some(self.mailbox.wait())),
                    Err(Interrupted) if can_stay() => continue,
                    news => news,
                },
                Some(_) => Ok(Some(self.mailbox.wait())),
            };
            let step = match news {
                // The call would be made again on its first word, and miss wakes of the word that it
                // was moved to. An early wake is allowed, and has its caller look for itself.
                Ok(Some(Mail::Futex(Answer::Cancelled { hops: 1.. })))
                    if why_leaving == Some(WaitEnd::Interrupted) =>
                {
                    Step::End(End::Woken)
                }
                Ok(Some(mail)) => sleeper.on_answer(unpack!(mail, Mail::Futex(answer) => answer)),
                Ok(None) => {
                    why_leaving = Some(WaitEnd::TimedOut);
                    sleeper.leave()
                }
                Err(Interrupted) => {
                    why_leaving = Some(WaitEnd::Interrupted);
                    sleeper.leave()
                }
            };
            match step {
                Step::Sleep => {}
                Step::Cancel(word) => self.send_futex(ticket, word.in_guest(), Op::Cancel),
                Step::End(end) => return (end, why_leaving),
            }
        }
    }

    pub fn wake(&mut self, word: Addr, count: u32, bitset: u32) -> u32 {
        match access_word(self.faults, word, DirectAccess::Wake { count, bitset }) {
            Err(Declined::NotDirect) => {}
            woken => return woken.unwrap_or(0) as u32,
        }
        let _span = trace::span(|| Event::FutexWake { thread: self.tid, word });
        let _stalled = self.mailbox.status.stall();
        let _shown = self.mailbox.status.show(Doing::Page, word);
        let (memory, ticket) = (self.memory, self.mailbox.ticket());
        if count == 1 && self.sections.on_futex(word) {
            self.mailbox.admission().note_section(Section::Over);
        }
        let is_convoy = memory
            .enter(word.page().extent(), |pager, cx| pager.wake(cx, ticket, word, count, bitset));
        let woken = self.await_wake();
        if woken == 1 && !is_convoy {
            self.faults.note(Producer::on_wake);
        }
        // A mutex wakes one waiter at a time, and on other nodes each would take a trip of its page.
        // One that is awake queues for the page instead, and wakes its neighbours when that comes.
        if woken > 0 && (is_convoy || self.sections.is_hosted(word)) {
            let rouse = Op::Wake { count: u32::MAX, bitset, whom: Whom::OneOfEachOther };
            self.send_futex(self.mailbox.ticket(), word, rouse);
            self.await_wake();
        }
        woken
    }

    fn await_wake(&self) -> u32 {
        unpack!(self.mailbox.wait(), Mail::Futex(Answer::Woke(woken)) => woken)
    }

    /// Two queues can change in one step only on one node, so this does bring both pages here.
    pub fn requeue(&mut self, requeue: Requeue, to: Addr) -> Result<u32, Errno> {
        if !self.has_queue(requeue.from) || !self.has_queue(to) {
            return self.wake_in_place_of(requeue);
        }
        let _pins = self.faults.own(&[requeue.from, to])?;
        let (source, target) = (requeue.from.page().extent(), to.page().extent());
        self.memory.with_actions(|actions| {
            let (mut first, mut second) = self.memory.two_shards(source, target);
            let begun = first.step(actions, |shard, host| shard.begin_requeue(host, requeue));
            let (woken, waiters) = begun.ok_or(Errno::EAGAIN)?;
            let moved = waiters.len() as u32;
            let second = second.as_mut().unwrap_or(&mut first);
            second.step(actions, |shard, host| shard.finish_requeue(host, to, waiters));
            Ok(woken + moved)
        })
    }

    /// `None` if it cannot be made one step, and nothing has been done.
    pub fn wake_op(&mut self, words: [Addr; 2], step: &WakeStep) -> Option<u32> {
        let (window, changed) = (self.memory.window, words[1]);
        let [one, other] = words.map(|word| word.page().extent());
        while words.iter().all(|&word| self.has_queue(word)) {
            compare_exchange(self.faults, Span::at(changed, 4), 0, 0).ok()?;
            let _pins = self.faults.own(&words).ok()?;
            let woken = self.memory.with_actions(|actions| {
                // No waiter can come or go while these are locked.
                let (mut first, mut second) = self.memory.two_shards(one, other);
                let mut seen = window.try_load_u32(changed).ok()?;
                while let found =
                    window.try_compare_exchange_u32(changed, seen, step(seen).0).ok()?
                    && found != seen
                {
                    seen = found;
                }
                let mut woken = 0;
                for (from, wake) in words.into_iter().zip(step(seen).1) {
                    let requeue = Requeue { from, expected: None, wake, limit: 0 };
                    let shard = second.as_mut().filter(|_| from == changed).unwrap_or(&mut first);
                    let done =
                        shard.step(actions, |shard, host| shard.begin_requeue(host, requeue));
                    woken += done.expect("no value was expected").0;
                }
                Some(woken)
            });
            if woken == Some(1) {
                self.faults.note(Producer::on_wake);
            }
            if woken.is_some() {
                return woken;
            }
        }
        None
    }

    /// Whether the word's waiters are those in its page's queue.
    fn has_queue(&mut self, word: Addr) -> bool {
        access_directly(self.faults, word, DirectAccess::Load(4)).is_err()
    }

    /// A waiter may always be woken early.
    fn wake_in_place_of(&mut self, requeue: Requeue) -> Result<u32, Errno> {
        let (mut found, count) = ([0; 4], requeue.wake.saturating_add(requeue.limit));
        copy_in(self.faults, requeue.from, &mut found)?;
        if requeue.expected.is_some_and(|it| it != u32::from_le_bytes(found)) {
            return Err(Errno::EAGAIN);
        }
        Ok(if count == 0 { 0 } else { self.wake(requeue.from, count, u32::MAX) })
    }

    fn send_futex(&self, ticket: Ticket, word: Addr, op: Op) {
        self.memory.enter(word.page().extent(), |pager, cx| pager.on_futex(cx, ticket, word, op));
    }
}
