//! Samples go up the launcher's tree and orders come down it, with the director in the launcher's
//! place. All orders take that way, so a node gets them in the order in which they were given.

use tessellate_policy::placement::{Move, Sample};
use tessellate_types::NodeId;

use super::{DIRECTOR, Message};
use crate::node::Node;

impl Node {
    /// With those that have come from below since the last tick.
    pub(super) fn send_samples(&'static self, own: Option<Sample>) {
        let mut reports = self.placer.reports.lock();
        reports.extend(own.map(|sample| (self.id, sample)));
        if self.id != DIRECTOR && !reports.is_empty() {
            let samples = Message::Samples(std::mem::take(&mut reports));
            drop(reports);
            let parent = self.mesh.tree().parent(self.id);
            self.tell_placer(if parent == NodeId::LAUNCHER { DIRECTOR } else { parent }, samples);
        }
    }

    pub(super) fn pass_width_down(&'static self, width: u16) {
        let tree = self.mesh.tree();
        let siblings = tree.children(NodeId::LAUNCHER).skip(1).filter(|_| self.id == DIRECTOR);
        for node in siblings.chain(tree.children(self.id)) {
            self.tell_placer(node, Message::Width(width));
        }
    }

    /// `order` is for another node.
    pub(super) fn pass_move_down(&'static self, order: Move) {
        self.tell_placer(self.mesh.tree().next_hop(self.id, order.from), Message::Move(order));
    }
}
