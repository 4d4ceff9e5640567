//! Several messages for the price of one system call, and of one packet.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use antidote::MutexGuard;
use serde::Serialize;
use tessellate_types::{JobTime, NodeId};

use super::outbox::{Outbox, write_unlocked};
use super::{Channel, Lane, Mesh, Route, monotonic_now};

const WORD: usize = u64::BITS as usize;
const NEVER: u64 = u64::MAX;

/// The channels on which messages have been queued and not yet written.
pub(super) struct Unsent {
    ready: Channels,
    /// Those that wait for their [pace](super::queueing), and when the first of them is due.
    held: Channels,
    due: AtomicU64,
    set_alarm: OnceLock<Box<dyn Fn(Duration) + Send + Sync>>,
}

/// A bit for each.
struct Channels(Vec<AtomicU64>);

impl Channels {
    fn add(&self, index: usize) {
        self.0[index / WORD].fetch_or(1 << (index % WORD), SeqCst);
    }

    fn drain(&self, mut take: impl FnMut(usize)) {
        for (number, word) in self.0.iter().enumerate() {
            let mut bits = if word.load(SeqCst) == 0 { 0 } else { word.swap(0, SeqCst) };
            while bits != 0 {
                take(number * WORD + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
    }
}

impl Unsent {
    pub fn new(channels: usize) -> Unsent {
        let none = || Channels((0..channels.div_ceil(WORD)).map(|_| 0.into()).collect());
        Unsent { ready: none(), held: none(), due: NEVER.into(), set_alarm: OnceLock::new() }
    }

    fn due(&self) -> Option<JobTime> {
        Some(self.due.load(SeqCst)).filter(|&due| due != NEVER).map(JobTime)
    }

    fn keep_alarm_set(&self) {
        if let Some((due, set_alarm)) = self.due().zip(self.set_alarm.get()) {
            set_alarm(due.since(monotonic_now()));
        }
    }
}

impl Mesh {
    /// As [`Mesh::send`], but the message need not leave before somebody calls [`Mesh::send_queued`].
    pub fn queue(&self, to: NodeId, lane: Lane, message: &impl Serialize) {
        let route = Route { peer: to, lane };
        drop(self.append(route, message));
        self.0.unsent.ready.add(self.0.index(route));
    }

    /// From now on, what is queued on a congested route may be held for a moment. `set_alarm` must
    /// have [`Mesh::send_queued`] called within the time that it is given.
    pub fn pace(&self, set_alarm: impl Fn(Duration) + Send + Sync + 'static) {
        assert!(self.0.unsent.set_alarm.set(Box::new(set_alarm)).is_ok(), "a second alarm");
    }

    /// As [`Mesh::send`], but it may be held as if it were queued.
    pub fn send_at_pace(&self, to: NodeId, lane: Lane, message: &impl Serialize) {
        let route = Route { peer: to, lane };
        self.write_or_hold(self.0.index(route), self.append(route, message));
        self.0.unsent.keep_alarm_set();
    }

    /// Writes once to each route on which any thread has queued anything, unless that is held.
    pub fn send_queued(&self) {
        let unsent @ Unsent { ready, held, due, .. } = &self.0.unsent;
        if unsent.due().is_some_and(|due| due <= monotonic_now()) {
            // Whoever holds a route sets its bit first and this afterwards, so none is forgotten.
            due.store(NEVER, SeqCst);
            held.drain(|index| ready.add(index));
        }
        ready.drain(|index| self.write_or_hold(index, self.0.channels[index].outbox.lock()));
        unsent.keep_alarm_set();
    }

    fn write_or_hold<'a>(&'a self, index: usize, mut outbox: MutexGuard<'a, Outbox>) {
        if !outbox.has_unwritten() {
            return;
        }
        let (Unsent { held, due, set_alarm, .. }, now) = (&self.0.unsent, monotonic_now());
        if let Some(until) = set_alarm.get().and_then(|_| outbox.hold_until(self.nodes() - 1, now))
        {
            held.add(index);
            due.fetch_min(until.0, SeqCst);
            return;
        }
        let Channel { outbox: lock, tally, .. } = &self.0.channels[index];
        outbox.add_timing(tally, now);
        write_unlocked(lock, outbox);
    }
}
