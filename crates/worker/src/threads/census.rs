//! Which threads are busy, and moving them at the placement controller's word.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use tessellate_figures::Doing;
use tessellate_policy::placement::Sample;
use tessellate_types::{Addr, JobTime, NodeId, Tid};

use super::{ThreadHandle, ThreadTable};
use crate::sampler::{WaitSample, WaitState, Waiting};

/// A thread is busy if it was not asleep at two of the last three ticks.
const RECENT_TICKS: u8 = 0b111;
/// A thread has had its turn on a node after this many waits for others, or this much CPU time.
const TURN_STALLS: u8 = 16;
const TURN_CPU_TIME: Duration = Duration::from_millis(1);

/// What one thread is doing, for others to see.
pub struct Activity {
    pub wait_state: WaitState,
    dozing: Arc<AtomicBool>,
    stalled: AtomicBool,
    /// A bit for each tick, with the latest lowest.
    history: AtomicU8,
    stalls_left_in_turn: AtomicU8,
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
    pub fn new(dozing: Arc<AtomicBool>, placed_by_hand: bool, moves: u64) -> Activity {
        Activity {
            wait_state: WaitState::default(),
            dozing,
            stalled: AtomicBool::new(false),
            history: AtomicU8::new(1),
            // At every other stop it may be moved on at once, which needs testing too.
            stalls_left_in_turn: AtomicU8::new(if moves % 2 == 1 { TURN_STALLS } else { 0 }),
            placed_by_hand: placed_by_hand.into(),
        }
    }

    /// For a wait that would not happen if the job were on one node.
    pub fn stall(&self) -> Stalled<'_> {
        self.stalled.store(true, Relaxed);
        let left = &self.stalls_left_in_turn;
        left.store(left.load(Relaxed).saturating_sub(1), Relaxed);
        Stalled(self)
    }

    fn is_busy(&self) -> bool {
        (self.history.load(Relaxed) & RECENT_TICKS).count_ones() >= 2
    }
}

impl ThreadHandle {
    /// The thread is waiting for `addr`, as far as reports are concerned.
    pub fn show(&self, doing: Doing, addr: Addr) -> Waiting<'_> {
        self.activity.wait_state.show(doing, addr)
    }

    fn is_movable(&self) -> bool {
        !self.activity.placed_by_hand.load(SeqCst) && !self.must_move.load(SeqCst)
    }
}

impl ThreadTable {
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

    /// A move gives up the fault in hand. So where a fault takes longer than the time between random
    /// moves, a thread would never get anywhere unless they waited for this.
    pub fn has_had_its_turn(&self, tid: Tid) -> bool {
        self.state.lock().threads.get(&tid).is_some_and(|thread| {
            let Activity { dozing, stalled, stalls_left_in_turn, .. } = &thread.activity;
            let is_asleep = dozing.load(Relaxed) && !stalled.load(Relaxed);
            is_asleep
                || stalls_left_in_turn.load(Relaxed) == 0
                || thread.cpu_time() >= TURN_CPU_TIME
        })
    }

    pub fn samples(&self, now: JobTime, cores: usize) -> Vec<(Tid, WaitSample)> {
        let state = self.state.lock();
        let threads = Vec::from_iter(state.threads.iter().map(|(&tid, thread)| {
            (tid, thread.activity.wait_state.sample(now), thread.activity.dozing.load(Relaxed))
        }));
        let (is_halted, is_forking) = (state.halted, state.fork.is_some());
        drop(state);
        // Where cores are short nobody polls, so one that is awake has its answer and lacks a core.
        let is_crowded = threads.iter().filter(|(.., dozing)| !dozing).count() > cores;
        let judge = |(tid, sample, dozing): (Tid, WaitSample, bool)| {
            let doing = match sample.doing {
                _ if is_halted => Doing::Checkpoint,
                Doing::Computing if dozing || is_forking => Doing::Runtime,
                _ if is_crowded && !dozing => Doing::Computing,
                doing => doing,
            };
            (tid, WaitSample { doing, ..sample })
        };
        threads.into_iter().map(judge).collect()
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

    pub fn send_idle(&self, here: NodeId, to: impl Fn(Tid) -> NodeId) {
        let mut idle = self.movable();
        idle.retain(|(tid, thread)| !thread.activity.is_busy() && to(*tid) != here);
        idle.iter().for_each(|(tid, thread)| thread.send(to(*tid)));
    }

    pub fn forget_hands(&self) {
        let state = self.state.lock();
        let settled = state.threads.values().filter(|thread| !thread.must_move.load(SeqCst));
        settled.for_each(|thread| thread.activity.placed_by_hand.store(false, SeqCst));
    }

    /// A copy, because threads that are told to go need the thread table to leave it.
    fn movable(&self) -> Vec<(Tid, Arc<ThreadHandle>)> {
        let state = self.state.lock();
        let movable = state.threads.iter().filter(|(_, thread)| thread.is_movable());
        movable.map(|(tid, thread)| (*tid, thread.clone())).collect()
    }
}
