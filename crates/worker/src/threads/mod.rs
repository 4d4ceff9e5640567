//! The guest threads that are on this node, and how others get their attention.

mod census;
mod stop;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

pub use census::Activity;
use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;
use stop::Fork;
use tessellate_net::Knock;
use tessellate_sys::Kicker;
use tessellate_types::{NodeId, Tid};
use tessellate_wire::ThreadImage;

use crate::node::Node;

pub struct ThreadTable {
    state: Mutex<State>,
    may_run: Condvar,
    fewer_running: Condvar,
    /// Only on the node that takes turns for forks.
    fork_turn_taken: Mutex<bool>,
}

#[derive(Default)]
struct State {
    threads: FxHashMap<Tid, Arc<ThreadHandle>>,
    /// Used by threads that have left.
    departed_cpu_time: Duration,
    /// How many threads this node has sent to each node, and how many it has received.
    sent: Vec<u64>,
    arrivals: u64,
    /// Host threads that have yet to join.
    starting: usize,
    /// New threads that the launcher already takes to be here, with `missed_pokes` from before it did.
    announced: FxHashMap<Tid, u64>,
    missed_pokes: u64,
    /// For a checkpoint, or because the job has ended.
    halted: bool,
    fork: Option<Fork>,
    /// Those of `threads` that have stopped, as they now are.
    parked: FxHashMap<Tid, ThreadImage>,
}

/// What others want of one thread. It looks whenever it is about to run guest code or to sleep.
pub struct ThreadHandle {
    pub activity: Activity,
    kicker: Kicker,
    sleeper: thread::Thread,
    /// Wakes it instead, while it sleeps on a line.
    knock: Mutex<Option<Knock>>,
    poked: AtomicBool,
    must_stop: AtomicBool,
    must_move: AtomicBool,
    destination: Mutex<Option<NodeId>>,
}

impl ThreadHandle {
    pub fn is_wanted(&self) -> bool {
        self.is_poked() || self.must_stop() || self.must_move.load(SeqCst)
    }

    pub fn is_poked(&self) -> bool {
        self.poked.load(SeqCst)
    }

    pub fn take_poke(&self) -> bool {
        self.poked.swap(false, SeqCst)
    }

    pub fn must_stop(&self) -> bool {
        self.must_stop.load(SeqCst)
    }

    pub fn take_destination(&self) -> Option<NodeId> {
        let must_move = self.must_move.load(SeqCst) && self.must_move.swap(false, SeqCst);
        must_move.then(|| self.destination.lock().take()).flatten()
    }

    pub fn cpu_time(&self) -> Duration {
        self.kicker.cpu_time()
    }

    fn send(&self, to: NodeId) {
        *self.destination.lock() = Some(to);
        self.raise(&self.must_move);
    }

    /// Raises a flag, and makes sure that the thread sees it, whether it is running or asleep.
    fn raise(&self, flag: &AtomicBool) {
        flag.store(true, SeqCst);
        self.kicker.kick();
        self.sleeper.unpark();
        self.knock.lock().iter().for_each(Knock::knock);
    }

    /// A flag that is raised during `sleep` knocks. It must look at them first.
    pub fn with_knock<T>(&self, knock: Knock, sleep: impl FnOnce() -> T) -> T {
        *self.knock.lock() = Some(knock);
        let result = sleep();
        *self.knock.lock() = None;
        result
    }
}

impl ThreadTable {
    pub fn new(nodes: u16) -> ThreadTable {
        ThreadTable {
            state: Mutex::new(State { sent: vec![0; nodes.into()], ..State::default() }),
            may_run: Condvar::new(),
            fewer_running: Condvar::new(),
            fork_turn_taken: Mutex::new(false),
        }
    }

    /// Called before the sender can park or leave, so that a stop accounts for every thread.
    pub fn note_sent(&self, to: NodeId) {
        self.state.lock().sent[to.index()] += 1;
    }

    /// A thread is about to join: one that some node sent, or one from the launcher.
    pub fn expect(&self, was_sent: bool) {
        let mut state = self.state.lock();
        state.starting += 1;
        state.arrivals += u64::from(was_sent);
    }

    /// Enrols the calling thread.
    pub fn join(&self, tid: Tid, kicker: Kicker, activity: Activity) -> Arc<ThreadHandle> {
        let mut state = self.state.lock();
        let attention = Arc::new(ThreadHandle {
            activity,
            kicker,
            sleeper: thread::current(),
            knock: Mutex::new(None),
            poked: AtomicBool::new(false),
            must_stop: AtomicBool::new(state.stops(tid)),
            must_move: AtomicBool::new(false),
            destination: Mutex::new(None),
        });
        state.starting -= 1;
        assert!(state.threads.insert(tid, attention.clone()).is_none(), "{tid} is here twice");
        attention
    }

    pub fn leave(&self, node: &'static Node, tid: Tid) {
        let mut state = self.state.lock();
        let cpu_time = state.threads.remove(&tid).expect("it joined").cpu_time();
        state.departed_cpu_time += cpu_time;
        self.note_fewer_running(node, &mut state);
    }

    pub fn poke(&self, tid: Tid) {
        let mut state = self.state.lock();
        match state.threads.get(&tid) {
            Some(thread) => thread.raise(&thread.poked),
            None => state.missed_pokes += 1,
        }
    }

    /// How many pokes have found no thread.
    pub fn missed_pokes(&self) -> u64 {
        self.state.lock().missed_pokes
    }

    /// The thread is about to start here.
    pub fn note_announced(&self, tid: Tid, missed_pokes: u64) {
        self.state.lock().announced.insert(tid, missed_pokes);
    }

    /// Whether a thread that has joined must tell the launcher, which will repeat any poke for it.
    pub fn must_report(&self, tid: Tid) -> bool {
        let mut state = self.state.lock();
        state.announced.remove(&tid) != Some(state.missed_pokes)
    }

    /// At the user's word.
    pub fn send_away(&self, tid: Tid, to: NodeId) {
        if let Some(thread) = self.state.lock().threads.get(&tid) {
            thread.activity.placed_by_hand.store(true, SeqCst);
            thread.send(to);
        }
    }

    /// All that guest threads have used on this node, with the runtime's work on their behalf.
    pub fn cpu_time(&self) -> Duration {
        let state = self.state.lock();
        state.departed_cpu_time + state.threads.values().map(|thread| thread.cpu_time()).sum()
    }
}
