//! Stopping all of the job's threads: for a checkpoint, for good, or all but one for a fork.
//!
//! One node takes turns for forks and sends both `Freeze` and `Thaw`, so that every node sees them
//! in the same order.

use std::sync::atomic::Ordering::SeqCst;

use tessellate_protocol::mapping::Asker;
use tessellate_types::{NodeId, Tid};
use tessellate_wire::ThreadImage;

use super::{State, ThreadHandle, ThreadTable};
use crate::network::peer::{Peer, PeerReply};
use crate::node::Node;

pub(super) struct Fork {
    forker: Tid,
    /// Hears when the other threads here have stopped.
    confirm_to: Option<Asker>,
}

impl Node {
    pub const FORK_TURNS: NodeId = NodeId(0);

    pub fn begin_fork(&'static self, asker: Asker, tid: Tid) {
        let mut taken = self.threads.fork_turn_taken.lock();
        if std::mem::replace(&mut *taken, true) {
            return self.respond(asker, PeerReply::Busy);
        }
        self.all().for_each(|node| self.tell(node, Peer::Freeze(asker, tid)));
    }

    pub fn end_fork(&'static self) {
        let mut taken = self.threads.fork_turn_taken.lock();
        self.all().for_each(|node| self.tell(node, Peer::Thaw));
        *taken = false;
    }
}

impl ThreadTable {
    pub fn freeze(&self, node: &'static Node, asker: Asker, forker: Tid) {
        let mut state = self.state.lock();
        state.fork = Some(Fork { forker, confirm_to: Some(asker) });
        state.summon();
        self.note_fewer_running(node, &mut state);
    }

    pub fn thaw(&self) {
        self.state.lock().fork = None;
        self.may_run.notify_all();
    }

    /// Tells every thread to stop, without waiting for them.
    pub fn halt(&self) {
        let mut state = self.state.lock();
        state.halted = true;
        state.summon();
    }

    /// Waits until no thread runs here, and returns how many this node has sent to each node.
    pub fn stop_all(&self) -> Vec<u64> {
        self.halt();
        let mut state = self.state.lock();
        self.fewer_running.wait_while(&mut state, |state| !state.all_parked());
        state.sent.clone()
    }

    /// Threads that arrive during a stop park before they run.
    pub fn await_arrivals(&self, arrivals: u64) {
        let done = |state: &State| state.arrivals == arrivals && state.all_parked();
        self.fewer_running.wait_while(&mut self.state.lock(), |state| !done(state));
    }

    pub fn parked_threads(&self) -> Vec<ThreadImage> {
        let state = self.state.lock();
        assert!(state.all_parked());
        state.parked.values().cloned().collect()
    }

    pub fn resume_all(&self) {
        self.state.lock().halted = false;
        self.may_run.notify_all();
    }

    /// Called by a thread that was told to stop. Returns when it may go on.
    pub fn park(&self, node: &'static Node, attention: &ThreadHandle, image: ThreadImage) {
        let (mut state, tid) = (self.state.lock(), image.thread.tid);
        state.parked.insert(tid, image);
        self.note_fewer_running(node, &mut state);
        self.may_run.wait_while(&mut state, |state| state.stops(tid));
        state.parked.remove(&tid);
        attention.must_stop.store(false, SeqCst);
    }

    pub(super) fn note_fewer_running(&self, node: &'static Node, state: &mut State) {
        if state.all_parked() {
            self.fewer_running.notify_all();
        }
        let State { fork: Some(fork), threads, parked, .. } = state else { return };
        let forker_runs = threads.contains_key(&fork.forker) && !parked.contains_key(&fork.forker);
        if parked.len() + usize::from(forker_runs) == threads.len()
            && let Some(asker) = fork.confirm_to.take()
        {
            node.respond(asker, PeerReply::Ack);
        }
    }
}

impl State {
    pub(super) fn stops(&self, tid: Tid) -> bool {
        self.halted || self.fork.as_ref().is_some_and(|fork| fork.forker != tid)
    }

    fn all_parked(&self) -> bool {
        self.starting == 0 && self.parked.len() == self.threads.len()
    }

    fn summon(&self) {
        let stopping = self.threads.iter().filter(|(tid, _)| self.stops(**tid));
        stopping.for_each(|(_, thread)| thread.raise(&thread.must_stop));
    }
}
