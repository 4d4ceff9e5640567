//! The guest threads that are on this node, and stopping them: for a checkpoint, for good, or all
//! but one for a [`fork`].

mod fork;
mod handle;
pub mod remains;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, ThreadId};
use std::time::Duration;

pub use fork::Forks;
pub use handle::ThreadHandle;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_protocol::mapping::Asker;
use tessellate_types::{NodeId, Tid};
use tessellate_wire::{Busy, ThreadImage};

use crate::link::Link;
use crate::mailbox::{Interrupt, Mailbox};
use crate::messages::PeerReply;

pub struct ThreadTable {
    link: &'static Link,
    state: Mutex<State>,
    may_run: Condvar,
    fewer_running: Condvar,
    pub remains: Mutex<remains::Remains>,
}

#[derive(Default)]
struct State {
    threads: FxHashMap<Tid, Arc<ThreadHandle>>,
    /// Used by threads that have left.
    departed_cpu_time: Duration,
    /// The part of that which was no forked child's.
    departed_own_cpu_time: Duration,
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
    /// Those of separate children. They have memory of their own, so a fork need not stop them.
    in_children: FxHashSet<Tid>,
    /// Those of `threads` that have stopped, as they now are.
    parked: FxHashMap<Tid, ThreadImage>,
    /// Those that sit out a fork in a futex's queue.
    dozing: FxHashSet<Tid>,
    /// The runtime's threads that are fetching pages for visitors.
    errands: FxHashSet<ThreadId>,
    /// Those that were too late for a stop, and have not stopped since.
    late: FxHashSet<Actor>,
}

/// Whatever may use the program's memory.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Actor {
    Guest(Tid),
    Errand(ThreadId),
}

struct Fork {
    forker: Tid,
    /// Hears when the other threads here have stopped.
    confirm_to: Option<Asker>,
}

impl ThreadTable {
    pub fn new(link: &'static Link) -> ThreadTable {
        let state = Mutex::new(State { sent: vec![0; link.plan.nodes.into()], ..State::default() });
        let (may_run, fewer_running, remains) = Default::default();
        ThreadTable { link, state, may_run, fewer_running, remains }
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

    pub fn join(&self, tid: Tid, handle: Arc<ThreadHandle>, is_in_child: bool) {
        let mut state = self.state.lock();
        if is_in_child {
            state.in_children.insert(tid);
            handle.begin_child();
        }
        if state.stops(tid) {
            handle.status.raise(Interrupt::Stop);
        }
        state.starting -= 1;
        assert!(state.threads.insert(tid, handle).is_none(), "{tid} is here twice");
    }

    pub fn leave(&self, tid: Tid) {
        let mut state = self.state.lock();
        let handle = state.threads.remove(&tid).expect("it joined");
        state.departed_cpu_time += handle.cpu_time();
        state.departed_own_cpu_time += handle.split_cpu_time().0;
        state.in_children.remove(&tid);
        state.late.remove(&Actor::Guest(tid));
        self.note_fewer_running(&mut state);
    }

    pub fn is_alone(&self) -> bool {
        self.state.lock().threads.len() == 1
    }

    /// A copy, because threads that are told to go need the table to leave it.
    pub fn all(&self) -> Vec<(Tid, Arc<ThreadHandle>)> {
        self.state.lock().threads.iter().map(|(tid, thread)| (*tid, thread.clone())).collect()
    }

    /// For a checkpoint, or because the job has ended.
    pub fn is_halted(&self) -> bool {
        self.state.lock().halted
    }

    pub fn is_forking(&self) -> bool {
        self.state.lock().fork.is_some()
    }

    pub fn poke(&self, tid: Tid) {
        let mut state = self.state.lock();
        match state.threads.get(&tid) {
            Some(thread) => thread.raise(Interrupt::Poke),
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
            thread.placed_by_hand.store(true, SeqCst);
            thread.send(to);
        }
    }

    /// Likewise.
    pub fn keep_here(&self, tid: Tid) {
        if let Some(thread) = self.state.lock().threads.get(&tid) {
            thread.placed_by_hand.store(true, SeqCst);
            thread.take_destination();
        }
    }

    pub fn has_had_its_turn(&self, tid: Tid) -> bool {
        self.state.lock().threads.get(&tid).is_some_and(|thread| thread.has_had_its_turn())
    }

    /// All that guest threads have used on this node, with the runtime's work on their behalf.
    pub fn cpu_time(&self) -> Duration {
        let state = self.state.lock();
        state.departed_cpu_time + state.threads.values().map(|thread| thread.cpu_time()).sum()
    }

    /// The same, without the time of forked children.
    pub fn own_cpu_time(&self) -> Duration {
        let state = self.state.lock();
        state.departed_own_cpu_time + state.threads.values().map(|it| it.split_cpu_time().0).sum()
    }

    pub fn freeze(&self, asker: Asker, forker: Tid) {
        let mut state = self.state.lock();
        if state.late.iter().any(|&it| !state.spares(forker, it)) {
            return self.link.reply(asker, PeerReply::Late);
        }
        state.fork = Some(Fork { forker, confirm_to: Some(asker) });
        state.summon();
        self.note_fewer_running(&mut state);
    }

    /// Has any stop wait for `errand` as for a guest thread. During one, it is not done at all.
    pub fn unless_stopping<T>(&self, errand: impl FnOnce() -> T) -> Option<T> {
        let (mut state, id) = (self.state.lock(), thread::current().id());
        (state.fork.is_none() && !state.halted).then(|| {
            state.errands.insert(id);
            let result = MutexGuard::unlocked(&mut state, errand);
            state.errands.remove(&id);
            state.late.remove(&Actor::Errand(id));
            self.note_fewer_running(&mut state);
            result
        })
    }

    pub fn thaw(&self) {
        let mut state = self.state.lock();
        if let Some(Fork { forker, confirm_to: Some(_) }) = state.fork.take() {
            let late = Vec::from_iter(state.active().filter(|&it| !state.spares(forker, it)));
            state.late.extend(late);
        }
        self.may_run.notify_all();
    }

    /// Tells every thread to stop, without waiting for them.
    pub fn halt(&self) {
        let mut state = self.state.lock();
        state.halted = true;
        state.summon();
        if !state.dozing.is_empty() {
            self.may_run.notify_all();
        }
    }

    /// Waits until no thread runs here, and returns how many this node has sent to each node.
    pub fn stop_all(&self, patience: Option<Duration>) -> Result<Vec<u64>, Busy> {
        if patience.is_some() && !self.state.lock().late.is_empty() {
            return Err(Busy::Still);
        }
        self.halt();
        let (mut state, patience) = (self.state.lock(), patience.unwrap_or(Duration::MAX));
        self.fewer_running.wait_while_for(&mut state, |state| !state.is_quiet(None), patience);
        let late = Vec::from_iter(state.active());
        state.late.extend(late);
        state.is_quiet(None).then(|| state.sent.clone()).ok_or(Busy::Late)
    }

    /// Threads that arrive during a stop park before they run.
    pub fn await_arrivals(&self, arrivals: u64) {
        let done = |state: &State| state.arrivals == arrivals && state.is_quiet(None);
        self.fewer_running.wait_while(&mut self.state.lock(), |state| !done(state));
    }

    pub fn parked_threads(&self) -> Vec<ThreadImage> {
        let state = self.state.lock();
        assert!(state.is_quiet(None));
        state.parked.values().cloned().collect()
    }

    pub fn resume_all(&self) {
        self.state.lock().halted = false;
        self.may_run.notify_all();
    }

    /// Called by a thread that was told to stop. Returns when it may go on.
    pub fn park(&self, mailbox: &Mailbox, image: ThreadImage) {
        mailbox.block_on(|| {
            let (mut state, tid) = (self.state.lock(), image.thread.tid);
            state.parked.insert(tid, image);
            state.late.remove(&Actor::Guest(tid));
            self.note_fewer_running(&mut state);
            self.may_run.wait_while(&mut state, |state| state.stops(tid));
            state.parked.remove(&tid);
            mailbox.status.take(Interrupt::Stop);
        });
    }

    /// As [`ThreadTable::park`], for a thread that stays in a futex's queue. That will do for a fork,
    /// but not for a checkpoint. If this returns false, the thread must park, and may not touch the
    /// program's memory before that. It must have given up its core.
    pub fn doze(&self, mailbox: &Mailbox, tid: Tid) -> bool {
        let mut state = self.state.lock();
        if state.halted {
            return false;
        }
        state.dozing.insert(tid);
        state.late.remove(&Actor::Guest(tid));
        self.note_fewer_running(&mut state);
        self.may_run.wait_while(&mut state, |state| state.stops(tid) && !state.halted);
        state.dozing.remove(&tid);
        !state.halted && mailbox.status.take(Interrupt::Stop)
    }

    fn note_fewer_running(&self, state: &mut State) {
        if state.is_quiet(None) {
            self.fewer_running.notify_all();
        }
        if state.fork.as_ref().is_some_and(|fork| state.is_quiet(Some(fork.forker)))
            && let Some(asker) = state.fork.as_mut().and_then(|fork| fork.confirm_to.take())
        {
            self.link.reply(asker, PeerReply::Ack);
        }
    }
}

impl State {
    fn stops(&self, tid: Tid) -> bool {
        let is_spared = |fork: &Fork| fork.forker == tid || self.in_children.contains(&tid);
        self.halted || !self.fork.as_ref().is_none_or(is_spared)
    }

    /// Whether a fork need not wait for it.
    fn spares(&self, forker: Tid, actor: Actor) -> bool {
        matches!(actor, Actor::Guest(tid)
            if tid == forker || self.in_children.contains(&tid) || self.dozing.contains(&tid))
    }

    fn active(&self) -> impl Iterator<Item = Actor> {
        let guests = self.threads.keys().filter(|tid| !self.parked.contains_key(tid));
        guests.copied().map(Actor::Guest).chain(self.errands.iter().copied().map(Actor::Errand))
    }

    /// Whether nothing here uses the program's memory, but for this thread that forks.
    fn is_quiet(&self, forker: Option<Tid>) -> bool {
        // Or each of a thousand threads would look at the others as it stops.
        let at_most = self.parked.len() + self.dozing.len() + self.in_children.len() + 1;
        self.threads.len() <= at_most
            && match forker {
                Some(forker) => self.active().all(|it| self.spares(forker, it)),
                None => self.starting == 0 && self.active().next().is_none(),
            }
    }

    fn summon(&self) {
        let stopping = self.threads.iter().filter(|(tid, _)| self.stops(**tid));
        stopping.for_each(|(_, thread)| thread.raise(Interrupt::Stop));
    }
}
