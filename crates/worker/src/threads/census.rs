//! Which threads are busy, and moving them at the placement controller's word.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8};

use tessellate_policy::placement::Sample;
use tessellate_types::{NodeId, Tid};

use super::{Attention, Roster};

/// A thread is busy if it was not asleep at two of the last three ticks.
const RECENT_TICKS: u8 = 0b111;

/// What one thread is doing, for others to see.
pub struct Activity {
    dozing: Arc<AtomicBool>,
    stalled: AtomicBool,
    /// A bit for each tick, with the latest lowest.
    history: AtomicU8,
    /// It stays where the user put it until the layout next changes.
    pub placed_by_hand: AtomicBool,
}

/// The thread counts as stalled until this is dropped.
pub struct Stalled<'a>(&'a Activity);

impl Drop for Stalled<'_> {
    fn drop(&mut self) {
        self.0.stalled.store(false, Relaxed);
    }
}

impl Activity {
    pub fn new(dozing: Arc<AtomicBool>, placed_by_hand: bool) -> Activity {
        let (stalled, history) = (AtomicBool::new(false), AtomicU8::new(1));
        Activity { dozing, stalled, history, placed_by_hand: placed_by_hand.into() }
    }

    /// For a wait that would not happen if the job were on one node.
    pub fn stall(&self) -> Stalled<'_> {
        self.stalled.store(true, Relaxed);
        Stalled(self)
    }

    fn is_busy(&self) -> bool {
        (self.history.load(Relaxed) & RECENT_TICKS).count_ones() >= 2
    }
}

impl Attention {
    fn is_movable(&self) -> bool {
        !self.activity.placed_by_hand.load(SeqCst) && !self.must_move.load(SeqCst)
    }
}

impl Roster {
    /// Counts the threads as they are at this moment, unless they are being stopped.
    pub fn census(&self) -> Option<Sample> {
        let (state, mut sample) = (self.state.lock(), Sample::default());
        for thread in state.threads.values() {
            let activity = &thread.activity;
            let awake = !activity.dozing.load(Relaxed);
            let stalled = !awake && activity.stalled.load(Relaxed);
            let history = activity.history.load(Relaxed) << 1 | u8::from(awake || stalled);
            activity.history.store(history, Relaxed);
            sample.awake += f64::from(awake);
            sample.stalled += f64::from(stalled);
            sample.busy += u32::from(activity.is_busy() && !thread.must_move.load(SeqCst));
            sample.movable += u32::from(!activity.placed_by_hand.load(SeqCst));
        }
        (!state.halted && state.fork.is_none()).then_some(sample)
    }

    /// The youngest go. The oldest tend to be those that read, write and hand out work.
    pub fn send_busy(&self, count: u32, to: NodeId) {
        let mut busy = self.movable();
        busy.retain(|(_, thread)| thread.activity.is_busy());
        busy.sort_unstable_by_key(|(tid, _)| *tid);
        busy.iter().rev().take(count as usize).for_each(|(_, thread)| thread.send(to));
    }

    pub fn send_all(&self, to: impl Fn(Tid) -> NodeId) {
        self.movable().iter().for_each(|(tid, thread)| thread.send(to(*tid)));
    }

    pub fn forget_hands(&self) {
        let state = self.state.lock();
        let settled = state.threads.values().filter(|thread| !thread.must_move.load(SeqCst));
        settled.for_each(|thread| thread.activity.placed_by_hand.store(false, SeqCst));
    }

    /// A copy, because threads that are told to go need the roster to leave it.
    fn movable(&self) -> Vec<(Tid, Arc<Attention>)> {
        let state = self.state.lock();
        let movable = state.threads.iter().filter(|(_, thread)| thread.is_movable());
        movable.map(|(tid, thread)| (*tid, thread.clone())).collect()
    }
}
