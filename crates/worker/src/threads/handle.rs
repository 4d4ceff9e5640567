//! One guest thread, as the node's other threads see it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use parking_lot::Mutex;
use tessellate_sys::Kicker;
use tessellate_types::NodeId;

use crate::mailbox::{Interrupt, Status};

/// A thread is busy if it was not asleep at two of the last three ticks.
const RECENT_TICKS: u8 = 0b111;
/// A thread has had its turn on a node after this many waits for others, or this much CPU time.
const TURN_STALLS: u8 = 16;
const TURN_CPU_TIME: Duration = Duration::from_millis(1);

pub struct ThreadHandle {
    pub status: Arc<Status>,
    /// It stays where the user put it until the layout next changes.
    pub placed_by_hand: AtomicBool,
    /// It is here only for one critical section, so placement leaves it alone.
    pub is_staying: AtomicBool,
    /// Where such a thread was to go back to, when it last stopped.
    pub home: Mutex<Option<NodeId>>,
    pub owes_portrait: AtomicBool,
    kicker: Kicker,
    moves: u64,
    destination: Mutex<Option<NodeId>>,
    /// A bit for each tick, with the latest lowest.
    history: AtomicU8,
    lent: Mutex<Lent>,
}

/// The CPU time that a thread has spent as a forked child.
#[derive(Default)]
struct Lent {
    /// Those for which it stands now, each the child of the one before.
    parts: Vec<Part>,
    earlier: Duration,
}

struct Part {
    /// The thread's clock when this child began.
    since: Duration,
    of_children: Duration,
}

impl ThreadHandle {
    pub fn new(
        status: Arc<Status>,
        kicker: Kicker,
        placed_by_hand: bool,
        moves: u64,
    ) -> ThreadHandle {
        let (destination, history) = (Mutex::new(None), AtomicU8::new(1));
        ThreadHandle {
            status,
            placed_by_hand: placed_by_hand.into(),
            is_staying: false.into(),
            home: Mutex::new(None),
            owes_portrait: false.into(),
            kicker,
            moves,
            destination,
            history,
            lent: Mutex::default(),
        }
    }

    pub fn cpu_time(&self) -> Duration {
        self.kicker.cpu_time()
    }

    pub fn begin_child(&self) {
        let mut lent = self.lent.lock();
        lent.parts.push(Part { since: self.cpu_time(), of_children: Duration::ZERO });
    }

    pub fn end_child(&self) {
        let mut lent = self.lent.lock();
        let used = self.cpu_time() - lent.parts.pop().expect("it has begun").since;
        match lent.parts.last_mut() {
            Some(parent) => parent.of_children += used,
            None => lent.earlier += used,
        }
    }

    /// That of the innermost child, without its children's.
    pub fn played_cpu_time(&self) -> Option<Duration> {
        self.lent.lock().parts.last().map(|it| self.cpu_time() - it.since - it.of_children)
    }

    /// Its own, which stands still while it is a child, and what it has used as that.
    pub fn split_cpu_time(&self) -> (Duration, Option<Duration>) {
        let (lent, now) = (self.lent.lock(), self.cpu_time());
        match lent.parts.first() {
            None => (now - lent.earlier, None),
            Some(&Part { since, .. }) => (since - lent.earlier, Some(now - since)),
        }
    }

    /// It leaves the guest's code, if it is in that.
    pub fn kick(&self) {
        self.kicker.kick();
    }

    /// Makes sure that the thread sees it, whether it is running or asleep.
    pub(super) fn raise(&self, interrupt: Interrupt) {
        self.status.raise(interrupt);
        self.kicker.kick();
    }

    pub fn send(&self, to: NodeId) {
        *self.destination.lock() = Some(to);
        self.raise(Interrupt::Move);
    }

    pub fn take_destination(&self) -> Option<NodeId> {
        self.status.take(Interrupt::Move).then(|| self.destination.lock().take()).flatten()
    }

    pub fn is_leaving(&self) -> bool {
        self.status.is_raised(Interrupt::Move)
    }

    pub fn is_movable(&self) -> bool {
        !self.placed_by_hand.load(SeqCst) && !self.is_staying.load(Relaxed) && !self.is_leaving()
    }

    pub fn on_tick(&self, is_active: bool) {
        self.history.store(self.history.load(Relaxed) << 1 | u8::from(is_active), Relaxed);
    }

    pub fn is_busy(&self) -> bool {
        (self.history.load(Relaxed) & RECENT_TICKS).count_ones() >= 2
            && !self.is_staying.load(Relaxed)
    }

    /// A move gives up the fault in hand. So where a fault takes longer than the time between random
    /// moves, a thread would never get anywhere unless they waited for this.
    pub(super) fn has_had_its_turn(&self) -> bool {
        let is_asleep = self.status.is_dozing() && !self.status.is_stalled();
        // At every other stop it may be moved on at once, which needs testing too.
        self.moves.is_multiple_of(2)
            || is_asleep
            // The origin tries every call at least once, even one that is cancelled.
            || self.status.wait_state.is_in_call()
            || self.status.stalls() >= TURN_STALLS
            || self.cpu_time() >= TURN_CPU_TIME
    }
}
