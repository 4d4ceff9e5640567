//! Keeping a hot page until its thread has finished with it.
//!
//! A thread that takes a lock and then faults on the data under it would lose the lock's page
//! meanwhile. Other nodes would fetch that page only to find the lock taken, and the thread would
//! queue behind them all to release it. So the hold on a hot page stands still while its thread
//! waits for another page, and is stretched while the lock is handed from thread to thread.

use std::time::Duration;

use tessellate_policy::SHORTEST_HOLD;
use tessellate_policy::locks::{CONTENDED, FREE};
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_types::{Addr, Extent, JobTime, PageSet};

use super::pins::Pins;
use crate::link::Link;
use crate::memory::{Locked, Memory};

/// Time for a short critical section.
const SECTION: Duration = Duration::from_micros(100);

#[derive(Clone, Copy)]
struct Grip {
    extent: Extent,
    ticket: Ticket,
    hold: Duration,
    /// When the thread began to wait for another page while a lock was taken.
    stalled_at: Option<JobTime>,
}

/// One thread's holds. A `grace` is how far past its limit a hold may be stretched.
pub struct Grips {
    link: &'static Link,
    memory: &'static Memory,
    grip: Option<Grip>,
    /// Since its last wake, the thread has waited for a page while a hot lock was taken.
    pub stalled_with_lock: bool,
}

impl Grips {
    pub(super) fn new(link: &'static Link, memory: &'static Memory) -> Grips {
        Grips { link, memory, grip: None, stalled_with_lock: false }
    }

    /// The thread is about to wait for another page.
    pub fn tighten_grip(&mut self, grace: Duration) {
        self.grip = self.grip.and_then(|grip| {
            let mut shard = self.memory.shard(grip.extent);
            let Some(locks) = shard.locks(grip.extent) else { return Some(grip) };
            // Where the locks are known, the page need stay only if one of them is taken.
            let states = locks.ours(PageSet::ALL).map(|word| self.memory.is_locked(word));
            match states.max() {
                Some(true) => Some(Grip { stalled_at: Some(self.link.now()), ..grip }),
                Some(false) => None,
                None => Some(grip),
            }
        });
        self.reset_grip(grace, |_| Duration::MAX);
    }

    /// The thread is about to run again.
    pub fn loosen_grip(&mut self, grace: Duration) {
        if let Some(grip) = &mut self.grip
            && let Some(since) = grip.stalled_at.take()
        {
            self.memory
                .shard(grip.extent)
                .holds()
                .excuse_hold(grip.ticket, self.link.now().since(since));
            self.stalled_with_lock = true;
        }
        self.reset_grip(grace, |grip| grip.hold);
    }

    fn reset_grip(&mut self, grace: Duration, time: impl FnOnce(Grip) -> Duration) {
        let is_held = |grip: &Grip| {
            self.memory.shard(grip.extent).holds().reset_hold(grip.ticket, time(*grip), grace)
        };
        self.grip = self.grip.filter(is_held);
    }

    /// Lets the thread run with the page that it faulted for.
    pub fn hold(&mut self, pins: Pins, need: Need) {
        if !self.has_long_holds() {
            return pins.hold(SHORTEST_HOLD);
        }
        let bouncing = self.memory.shard(need.extent).heat(need.extent).bouncing();
        let mut hold = bouncing.hold(need.pages);
        if self.grip.is_none() && need.goal == Goal::Write && bouncing.hot_page() == need.pages {
            hold = hold.max(SECTION);
            self.grip = Some(Grip {
                extent: need.extent,
                ticket: pins.first_ticket(),
                hold,
                stalled_at: None,
            });
        }
        pins.hold(hold);
    }

    /// A lock that is handed round one node before it leaves costs one visit, not one for each thread.
    pub fn may_favour_neighbours(&self, shard: &mut Locked, extent: Extent) -> bool {
        self.has_long_holds() && shard.heat_mut(extent).may_favour_neighbours()
    }

    /// This thread has woken others on its own node, who will want the word next.
    pub fn hand_over(&self, shard: &mut Locked, word: Addr, woken: u64) {
        if self.has_long_holds() {
            shard.holds().bequeath_hold(word.page(), woken);
        }
    }

    /// This thread is about to wait for `word` to change from `value`.
    pub fn watch_lock(&self, word: Addr, value: u32) {
        if value == CONTENDED && self.link.plan.shortcuts.lock_holds && self.has_long_holds() {
            self.memory.shard(word.page().extent()).note_lock(word);
        }
    }

    /// Whether a wake of `word` is for a lock that has been released, in a page that all nodes want.
    pub fn releases_hot_lock(&self, shard: &mut Locked, word: Addr) -> bool {
        let extent = word.page().extent();
        let Some(locks) = shard.locks(extent).filter(|locks| locks.contains(word)) else {
            return false;
        };
        if self.memory.window.try_load_u32(word).ok() != Some(FREE) {
            return false;
        }
        locks.on_release(word);
        shard.is_hot(word.page())
    }

    /// This thread has been woken.
    pub fn take_over(&mut self, word: Addr) {
        if self.has_long_holds() {
            let extent = word.page().extent();
            let ticket = self.memory.shard(extent).holds().inherit_hold(word.page(), SECTION);
            self.grip =
                ticket.map(|ticket| Grip { extent, ticket, hold: SECTION, stalled_at: None });
        }
    }

    /// This thread is going to sleep, perhaps until another node has had the page.
    pub fn let_go(&mut self, grace: Duration) {
        self.reset_grip(grace, |_| SHORTEST_HOLD);
        self.grip = None;
    }

    fn has_long_holds(&self) -> bool {
        self.link.plan.shortcuts.long_holds && self.link.plan.nodes > 1
    }
}
