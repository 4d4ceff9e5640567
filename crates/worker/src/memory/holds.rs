//! Keeping a page for a while after its fault has been served.
//!
//! A hold is a pin with a deadline. Most are never contended, so they cost no timer: they are
//! released by whoever next locks their shard. A hold can be stretched, but only up to a limit set
//! when it began, so no wait that involves one can last.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tessellate_policy::LONGEST_VISIT;
use tessellate_policy::locks::LONGEST_SECTION;
use tessellate_protocol::Ticket;
use tessellate_types::{Extent, JobTime, Page, PageSet};

use super::shard::ShardState;
use super::{Locked, Memory};

/// How often to look at a lock that is keeping its page from another node.
const LOCK_POLL: Duration = Duration::from_micros(100);
/// The end of a hold that has been cut short.
const MOOT: JobTime = JobTime(0);

pub(super) struct Hold {
    extent: Extent,
    pages: PageSet,
    ticket: Ticket,
    until: JobTime,
    limit: JobTime,
    /// How far the limit has been put off, for time spent waiting for other pages.
    excused: Duration,
    alarm: Option<JobTime>,
    /// Threads that were woken to use the page, and are still waiting for a core.
    woken: u64,
}

impl Hold {
    fn end(&self) -> JobTime {
        if self.woken > 0 { self.until.max(self.limit) } else { self.until }
    }

    fn is_of(&self, page: Page) -> bool {
        (self.extent, self.pages) == (page.extent(), page.as_set())
    }
}

/// When to look at the holds that another node is waiting for.
#[derive(Default)]
pub(super) struct Alarms {
    due: Mutex<BinaryHeap<Reverse<(JobTime, Extent)>>>,
    earlier: Condvar,
}

/// The holds of a locked shard.
pub struct Holds<'a>(pub(super) &'a mut Locked);

impl Holds<'_> {
    /// Releases the ticket's pin after `time`.
    pub fn hold(&mut self, extent: Extent, pages: PageSet, ticket: Ticket, time: Duration) {
        let now = self.0.memory.link.now();
        let (until, limit) = (now + time, now + LONGEST_VISIT);
        self.0.state.holds.push(Hold {
            extent,
            pages,
            ticket,
            until,
            limit,
            excused: Duration::ZERO,
            alarm: None,
            woken: 0,
        });
        self.watch_holds(extent);
    }

    /// Makes a hold end after `time`, or `grace` past its limit. Returns false if it has ended.
    pub fn reset_hold(&mut self, ticket: Ticket, time: Duration, grace: Duration) -> bool {
        let now = self.0.memory.link.now();
        let mut holds = self.0.state.holds.iter_mut();
        let Some(hold) = holds.find(|hold| hold.ticket == ticket && hold.end() > now) else {
            return false;
        };
        hold.until = (hold.limit + grace).min(now + time);
        let extent = hold.extent;
        self.watch_holds(extent);
        true
    }

    /// A critical section has waited this long for another page, which leaves the rest of the visit
    /// for the threads that queued behind it.
    pub fn excuse_hold(&mut self, ticket: Ticket, time: Duration) {
        if let Some(hold) = self.0.state.holds.iter_mut().find(|hold| hold.ticket == ticket) {
            let time = time.min(LONGEST_SECTION - hold.excused);
            (hold.limit, hold.excused) = (hold.limit + time, hold.excused + time);
        }
    }

    /// If the page is being held, keeps it until `woken` more threads have inherited the hold, or
    /// its limit comes.
    pub fn bequeath_hold(&mut self, page: Page, woken: u64) {
        let holds = self.0.state.holds.iter_mut().filter(|hold| hold.is_of(page));
        if let Some(hold) = holds.min_by_key(|hold| hold.until) {
            hold.woken += woken;
        }
    }

    /// If the page is being held, makes that last at least `time` longer, within its limit.
    /// Returns the hold that it chose: one that was bequeathed, or else the one nearest its end,
    /// which no other thread needs.
    pub fn inherit_hold(&mut self, page: Page, time: Duration) -> Option<Ticket> {
        let until = self.0.memory.link.now() + time;
        let holds = self.0.state.holds.iter_mut().filter(|hold| hold.is_of(page));
        let hold = holds.min_by_key(|hold| (hold.woken == 0, hold.until))?;
        hold.woken = hold.woken.saturating_sub(1);
        hold.until = hold.until.max(until.min(hold.limit));
        let ticket = hold.ticket;
        self.watch_holds(page.extent());
        Some(ticket)
    }

    /// For pages that nobody will want any more. The next step lets go of them.
    pub fn cut_holds_short(&mut self, extent: Extent, pages: PageSet) {
        let is_moot = |hold: &&mut Hold| hold.extent == extent && hold.pages.overlaps(pages);
        for hold in self.0.state.holds.iter_mut().filter(is_moot) {
            (hold.until, hold.woken) = (MOOT, 0);
        }
    }

    pub(super) fn release_expired_holds(&mut self) {
        if self.0.state.holds.is_empty() {
            return;
        }
        let (now, mut index) = (self.0.memory.link.now(), 0);
        while let Some(hold) = self.0.state.holds.get(index) {
            if hold.end() > now || self.guards_lock(index, now) {
                index += 1;
            } else {
                let Hold { extent, ticket, .. } = self.0.state.holds.swap_remove(index);
                self.0.drive(|shard, host| shard.release(host, extent, ticket));
            }
        }
    }

    /// A lock's page is held until it is asked for, since only then does the lock's state matter.
    pub(super) fn release_lingering_holds(&mut self, extent: Extent) {
        if self.0.locks(extent).is_some() && self.0.state.protocol.is_contended(extent) {
            self.release_expired_holds();
        }
    }

    /// Whether a hold that has expired should last a little longer, for a lock in its page.
    fn guards_lock(&mut self, index: usize, now: JobTime) -> bool {
        let ShardState { holds, notes, protocol, .. } = &mut *self.0.state;
        let Hold { extent, pages, until, limit, excused, .. } = holds[index];
        let Some(locks) = notes.locks.get_mut(&extent).filter(|_| until != MOOT) else {
            return false;
        };
        let alike = holds.iter().filter(|it| (it.extent, it.pages) == (extent, pages));
        if alike.count() > 1 || locks.ours(pages).next().is_none() {
            return false;
        }
        if !protocol.is_contended(extent) {
            return now < limit;
        }
        if !locks.ours(pages).any(|word| self.0.memory.is_locked(word)) {
            return false;
        }
        if now + excused >= limit + LONGEST_SECTION {
            locks.give_up(now);
            return false;
        }
        holds[index].until = now + LOCK_POLL;
        self.watch_holds(extent);
        true
    }

    pub(super) fn watch_holds(&mut self, extent: Extent) {
        if self.0.state.holds.is_empty() || !self.0.state.protocol.is_contended(extent) {
            return;
        }
        let now = self.0.memory.link.now();
        for hold in self.0.state.holds.iter_mut().filter(|hold| hold.extent == extent) {
            // An alarm that rings early sets the next.
            if hold.alarm.is_none_or(|alarm| alarm <= now || alarm > hold.end()) {
                hold.alarm = Some(hold.end());
                self.0.memory.alarms.set(hold.end(), extent);
            }
        }
    }
}

impl Alarms {
    fn set(&self, at: JobTime, extent: Extent) {
        let mut due = self.due.lock();
        due.push(Reverse((at, extent)));
        if due.peek() == Some(&Reverse((at, extent))) {
            self.earlier.notify_one();
        }
    }

    fn next(&self, memory: &Memory) -> Extent {
        let mut due = self.due.lock();
        loop {
            let now = memory.link.now();
            match due.peek() {
                Some(&Reverse((at, extent))) if at <= now => {
                    due.pop();
                    return extent;
                }
                Some(&Reverse((at, _))) => _ = self.earlier.wait_for(&mut due, at.since(now)),
                None => self.earlier.wait(&mut due),
            }
        }
    }
}

/// The thread that ends contended holds on time.
pub fn end_holds(memory: &'static Memory) {
    tessellate_sys::thread::mark_latency_critical();
    loop {
        let extent = memory.alarms.next(memory);
        memory.shard(extent).step(extent, |_, _| ());
    }
}
