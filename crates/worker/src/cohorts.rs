//! Stopping a thread at a lock until its [cohort](tessellate_policy::cohorts) has gathered.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use antidote::{Mutex, MutexGuard};
use tessellate_figures::Doing;
use tessellate_linux::Interrupted;
use tessellate_policy::cohorts::{self, Stretch, quorum};
use tessellate_policy::prefetch::shuffles_are_sparse;
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Addr, Extent, JobTime, Tid};

use crate::cores::Wake;
use crate::link::Link;
use crate::mailbox::{Mailbox, Patience};
use crate::memory::Memory;
use crate::messages::PeerReply;

/// A thread waits as long for a cohort as it has for pages. It gives one part in so many of that to all later stops,
const STOPS_SHARE: u32 = 2;
/// to any one of them,
const STOP_SHARE: u32 = 8;
/// and to each look at whether the node is still busy.
const LOOK_SHARE: u32 = 64;
const SHORTEST_LOOK: Duration = Duration::from_millis(1);
const LONGEST_LOOK: Duration = Duration::from_millis(25);
/// A member that takes longer from one lock to the next has gone to compute.
const LONGEST_STOP: Duration = Duration::from_millis(150);
/// Gathering ends when so many looks in a row have found it idle.
const IDLE_LOOKS: u32 = 3;
const SITES: usize = 32;

type Cohort = Arc<Mutex<cohorts::Cohort<Asker>>>;

pub struct Cohorts {
    link: &'static Link,
    memory: &'static Memory,
    threads: AtomicUsize,
    /// By a hash of the instruction.
    sites: [Mutex<Site>; SITES],
}

/// An instruction that threads miss at. Those that have, gather with each other.
#[derive(Default)]
struct Site {
    last_miss: Option<(Addr, Tid)>,
    newest: Option<Cohort>,
}

impl Cohorts {
    pub fn new(link: &'static Link, memory: &'static Memory) -> Cohorts {
        Cohorts { link, memory, threads: 0.into(), sites: Default::default() }
    }

    fn site(&self, instruction: Addr) -> MutexGuard<'_, Site> {
        self.sites[(Extent(instruction.0).hash() >> u32::BITS) as usize % SITES].lock()
    }

    /// Whether threads queue for cores, or more than so many pages for each are on their way.
    fn is_busy(&self, pages_each: usize) -> bool {
        self.link.cores.is_crowded()
            || self.memory.frames.awaited() > (pages_each * self.threads.load(Relaxed)) as u64
    }

    fn join(&self, instruction: Addr, thread: Tid) -> Cohort {
        let newest = &mut self.site(instruction).newest;
        newest.take_if(|it| !it.lock().join(thread));
        let found = || {
            let mut cohort = cohorts::Cohort::new(quorum(self.threads.load(Relaxed)));
            cohort.join(thread);
            Mutex::new(cohort).into()
        };
        newest.get_or_insert_with(found).clone()
    }

    fn wake(&self, threads: Vec<Asker>) {
        threads.into_iter().for_each(|it| self.link.reply(it, PeerReply::Ack));
    }
}

/// One thread's side.
pub struct Member {
    all: &'static Cohorts,
    mailbox: Rc<Mailbox>,
    thread: Tid,
    stretch: Stretch,
    /// That of its last miss.
    instruction: Addr,
    seat: Option<Seat>,
}

struct Seat {
    cohort: Cohort,
    has_gathered: bool,
    /// The one that made the thread join.
    stretch: Stretch,
    /// All its waits end by then.
    end: JobTime,
}

impl Member {
    pub fn new(all: &'static Cohorts, mailbox: Rc<Mailbox>, thread: Tid) -> Member {
        all.threads.fetch_add(1, Relaxed);
        Member {
            all,
            mailbox,
            thread,
            stretch: Stretch::default(),
            instruction: Addr::NULL,
            seat: None,
        }
    }

    /// It has waited for a page of an array, which nodes do not fight over.
    pub fn on_miss(&mut self, instruction: Addr, waited: Duration, is_shared: bool) {
        if !shuffles_are_sparse(self.all.link.plan.nodes) {
            return;
        }
        let last = self.all.site(instruction).last_miss.replace((instruction, self.thread));
        let is_in_company = last.is_some_and(|it| it.0 == instruction && it.1 != self.thread);
        self.stretch.on_miss(waited, is_in_company, is_shared || self.all.is_busy(2));
        self.instruction = instruction;
        if self.stretch.is_long() {
            self.leave();
        }
    }

    pub fn may_stop(&self) -> bool {
        self.seat.is_some() || !self.stretch.waited.is_zero()
    }

    /// It has missed at the lock `word`.
    pub fn stop(&mut self, word: Addr) -> Result<(), Interrupted> {
        let (all, thread, stretch) = (self.all, self.thread, std::mem::take(&mut self.stretch));
        if stretch.is_worth_stopping() {
            let (cohort, end) =
                (all.join(self.instruction, thread), all.link.now() + stretch.waited);
            self.seat = Some(Seat { cohort, has_gathered: false, stretch, end });
        }
        let Some(mut seat) = self.seat.take() else { return Ok(()) };

        let ready = seat.cohort.lock().stop(thread, word, self.mailbox.asker());
        all.wake(ready);
        let outcome = self.wait(&seat, word);
        let rest = seat.cohort.lock().give_up(thread);
        all.wake(rest);

        if !std::mem::replace(&mut seat.has_gathered, true) {
            seat.end = all.link.now() + seat.stretch.waited / STOPS_SHARE;
        }
        let is_over = outcome.is_err() || all.link.now() >= seat.end;
        self.seat = Some(seat);
        if is_over {
            self.leave();
        }
        outcome
    }

    fn wait(&self, seat: &Seat, word: Addr) -> Result<(), Interrupted> {
        let (link, status, waited) = (self.all.link, &self.mailbox.status, seat.stretch.waited);
        let _waiting = (status.stall(), status.show(Doing::Page, word));
        let is_woken = |time: Duration| {
            let deadline = Some((link.now() + time).min(seat.end));
            Ok(self.mailbox.next(Wake::Reply, Patience::UntilWanted, deadline)?.is_some())
        };
        if seat.has_gathered {
            return is_woken(LONGEST_STOP.min(waited / STOP_SHARE)).map(drop);
        }
        let (look, mut idle_looks) = ((waited / LOOK_SHARE).clamp(SHORTEST_LOOK, LONGEST_LOOK), 0);
        while idle_looks < IDLE_LOOKS && link.now() < seat.end && !is_woken(look)? {
            idle_looks = if self.all.is_busy(0) { 0 } else { idle_looks + 1 };
        }
        Ok(())
    }

    fn leave(&mut self) {
        if let Some(seat) = self.seat.take() {
            let ready = seat.cohort.lock().leave(self.thread);
            self.all.wake(ready);
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.leave();
        self.all.threads.fetch_sub(1, Relaxed);
    }
}
