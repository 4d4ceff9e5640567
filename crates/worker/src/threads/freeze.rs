//! Stopping all of the job's threads but one.
//!
//! One node takes turns for everybody and sends both `Freeze` and `Thaw`, so that every node sees
//! them in the same order.

use std::sync::atomic::Ordering::SeqCst;

use tessellate_protocol::mapping::Asker;
use tessellate_types::{NodeId, Tid};

use super::{Attention, Roster, State};
use crate::node::Node;
use crate::peer::{Peer, Response};

pub(super) enum Freeze {
    /// `confirm_to` hears when the others have stopped.
    Except { tid: Tid, confirm_to: Option<Asker> },
    /// The job has ended.
    ForGood,
}

impl Node {
    pub const FORK_TURNS: NodeId = NodeId(0);

    pub fn begin_fork(&'static self, asker: Asker, tid: Tid) {
        let mut taken = self.roster.fork_turn_taken.lock();
        if std::mem::replace(&mut *taken, true) {
            return self.respond(asker, Response::Busy);
        }
        self.all().for_each(|node| self.tell(node, Peer::Freeze(asker, tid)));
    }

    pub fn end_fork(&'static self) {
        let mut taken = self.roster.fork_turn_taken.lock();
        self.all().for_each(|node| self.tell(node, Peer::Thaw));
        *taken = false;
    }

    pub fn freeze(&'static self, asker: Asker, tid: Tid) {
        let mut state = self.roster.state.lock();
        if state.freeze.is_none() {
            state.begin(Freeze::Except { tid, confirm_to: Some(asker) });
            state.confirm_freeze(self);
        }
    }
}

impl Roster {
    pub fn stop_for_good(&self) {
        self.state.lock().begin(Freeze::ForGood);
    }

    pub fn thaw(&self) {
        let mut state = self.state.lock();
        state.freeze.take_if(|freeze| matches!(freeze, Freeze::Except { .. }));
        self.thawed.notify_all();
    }

    /// Called by a thread that was told to stop. Returns when it may go on.
    pub fn park(&self, node: &'static Node, attention: &Attention) {
        let mut state = self.state.lock();
        state.parked += 1;
        state.confirm_freeze(node);
        self.thawed.wait_while(&mut state, |state| state.freeze.is_some());
        state.parked -= 1;
        attention.must_stop.store(false, SeqCst);
    }
}

impl Freeze {
    fn exempts(&self, thread: Tid) -> bool {
        matches!(self, Freeze::Except { tid, .. } if *tid == thread)
    }
}

impl State {
    fn begin(&mut self, freeze: Freeze) {
        let others = self.threads.iter().filter(|(tid, _)| !freeze.exempts(**tid));
        others.for_each(|(_, thread)| thread.raise(&thread.must_stop));
        self.freeze = Some(freeze);
    }

    /// A thread that arrives after this parks before it runs.
    pub(super) fn confirm_freeze(&mut self, node: &'static Node) {
        if let Some(Freeze::Except { tid, confirm_to }) = &mut self.freeze
            && self.parked + usize::from(self.threads.contains_key(tid)) == self.threads.len()
            && let Some(asker) = confirm_to.take()
        {
            node.respond(asker, Response::Ack);
        }
    }
}
