//! Where each guest thread is, as far as the launcher has heard.

use std::collections::{BTreeMap, VecDeque};

use tessellate_types::{NodeId, Tid};

/// A report of a thread's arrival can be overtaken by its exit on the next node. Exits are
/// remembered for long enough to see that, and not for so long that the id is given out again.
const REMEMBERED_EXITS: usize = 256;

#[derive(Default)]
pub struct Roster {
    /// The node, and how many moves brought the thread there.
    places: BTreeMap<Tid, (NodeId, u64)>,
    recent_exits: VecDeque<Tid>,
}

impl Roster {
    pub fn arrived(&mut self, thread: Tid, node: NodeId, moves: u64) {
        let superseded = self.places.get(&thread).is_some_and(|&(_, known)| known > moves);
        if !superseded && !self.recent_exits.contains(&thread) {
            self.places.insert(thread, (node, moves));
        }
    }

    pub fn exited(&mut self, thread: Tid) {
        self.places.remove(&thread);
        self.recent_exits.push_front(thread);
        self.recent_exits.truncate(REMEMBERED_EXITS);
    }

    pub fn node_of(&self, thread: Tid) -> Option<NodeId> {
        self.places.get(&thread).map(|&(node, _)| node)
    }

    pub fn threads(&self) -> impl ExactSizeIterator<Item = (Tid, NodeId)> {
        self.places.iter().map(|(&thread, &(node, _))| (thread, node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_report_does_not_move_a_thread_back() {
        let mut roster = Roster::default();
        roster.arrived(Tid(7), NodeId(2), 2);
        roster.arrived(Tid(7), NodeId(1), 1);
        assert_eq!(roster.node_of(Tid(7)), Some(NodeId(2)));
    }

    #[test]
    fn a_late_report_does_not_revive_a_thread() {
        let mut roster = Roster::default();
        roster.exited(Tid(7));
        roster.arrived(Tid(7), NodeId(1), 1);
        assert_eq!(roster.threads().len(), 0);
    }
}
