//! Which node's heartbeats have stopped.
//!
//! Silence is counted in our own ticks, not read from a clock, so that a pause of the launcher
//! itself is not held against the nodes. Nor is a pause of the node that passes their heartbeats on.

use std::time::Duration;

use tessellate_types::{NodeId, Tree};
use tessellate_wire::HEARTBEAT;

/// A node that is in order can miss one tick, since its beat and ours drift.
const SUSPECT: Duration = HEARTBEAT.saturating_mul(2);

pub struct Silences {
    tree: Tree,
    allowed: Duration,
    /// For each node: how long it has been silent, and how long it may be.
    nodes: Vec<(Duration, Duration)>,
}

impl Silences {
    /// `at_first` is allowed until a node has been heard.
    pub fn new(tree: Tree, at_first: Duration, allowed: Duration) -> Silences {
        let nodes = vec![(Duration::ZERO, at_first); tree.branch(NodeId::LAUNCHER).len() - 1];
        Silences { tree, allowed, nodes }
    }

    pub fn hear(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|node| self.nodes[node.index()] = (Duration::ZERO, self.allowed));
    }

    /// For a node that is too busy to pass heartbeats on.
    pub fn excuse_branch(&mut self, head: NodeId) {
        self.tree.branch(head).iter().for_each(|it| self.nodes[it.index()].0 = Duration::ZERO);
    }

    /// Returns a node that is overdue, and what it was allowed.
    pub fn tick(&mut self) -> Option<(NodeId, Duration)> {
        // Children first, so that each goes by how its parent stood before this tick.
        for node in NodeId::all(self.nodes.len() as u16).collect::<Vec<_>>().into_iter().rev() {
            if !self.is_screened(node) {
                self.nodes[node.index()].0 += HEARTBEAT;
            }
        }
        let overdue = self.nodes.iter().position(|(silence, allowed)| silence > allowed)?;
        Some((NodeId(overdue as u16), self.nodes[overdue].1))
    }

    /// Those that have fallen silent, though whoever is above them has not.
    pub fn suspects(&self) -> impl Iterator<Item = NodeId> {
        let all = NodeId::all(self.nodes.len() as u16);
        all.filter(|&node| self.nodes[node.index()].0 == SUSPECT && !self.is_screened(node))
    }

    fn is_screened(&self, node: NodeId) -> bool {
        let parent = self.tree.parent(node);
        parent != NodeId::LAUNCHER
            && (self.nodes[parent.index()].0 >= SUSPECT || self.is_screened(parent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALLOWED: u32 = 9;

    /// Four nodes in a chain. In each tick, the first so many are heard.
    fn blamed(heard: impl IntoIterator<Item = u16>) -> Option<(usize, u16)> {
        let mut silences = Silences::new(Tree::new(4, 1), HEARTBEAT * 30, HEARTBEAT * ALLOWED);
        silences.hear(&Vec::from_iter(NodeId::all(4)));
        heard.into_iter().enumerate().find_map(|(tick, count)| {
            silences.hear(&Vec::from_iter(NodeId::all(count)));
            silences.tick().map(|(node, _)| (tick, node.0))
        })
    }

    #[test]
    fn the_highest_silent_node_is_blamed_as_soon_as_any_other_would_be() {
        (0..4).for_each(|node| assert_eq!(blamed([node; 20]), Some((ALLOWED as usize, node))));
    }

    #[test]
    fn a_child_whose_last_beat_died_with_its_parent_is_not_blamed() {
        assert_eq!(blamed([2, 2].into_iter().chain([1; 20])).map(|(_, node)| node), Some(1));
    }

    #[test]
    fn a_branch_has_time_to_be_heard_again_after_its_head_was_paused() {
        assert_eq!(blamed([0; 8].into_iter().chain([1, 2, 3, 4, 4])), None);
    }
}
