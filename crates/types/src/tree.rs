use std::iter;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Who passes on what is said to all nodes, and merges their answers. The launcher is the root.
///
/// Nodes fill it level by level, so a parent always has a lower number than its children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tree {
    nodes: u16,
    fan_out: u16,
}

impl Tree {
    /// A late heartbeat can cost a second of a lease at each level.
    pub const MOST_LEVELS: u32 = 4;

    /// The fan-out is raised if the tree would be too deep.
    pub fn new(nodes: u16, fan_out: u16) -> Tree {
        let last = NodeId(nodes.saturating_sub(1));
        let mut trees = (fan_out.max(1)..=u16::MAX).map(|fan_out| Tree { nodes, fan_out });
        trees.find(|tree| tree.depth(last) <= Tree::MOST_LEVELS).expect("the widest is flat")
    }

    pub fn parent(self, node: NodeId) -> NodeId {
        (node.0 / self.fan_out).checked_sub(1).map_or(NodeId::LAUNCHER, NodeId)
    }

    pub fn children(self, node: NodeId) -> impl ExactSizeIterator<Item = NodeId> + Clone {
        let (fan_out, nodes) = (u32::from(self.fan_out), u32::from(self.nodes));
        let first = u32::from(node.0.wrapping_add(1)) * fan_out;
        (first.min(nodes) as u16..(first + fan_out).min(nodes) as u16).map(NodeId)
    }

    /// The node and all below it, parents first.
    pub fn branch(self, node: NodeId) -> Vec<NodeId> {
        iter::once(node).chain(self.children(node).flat_map(|child| self.branch(child))).collect()
    }

    /// One for the launcher's own children.
    pub fn depth(self, node: NodeId) -> u32 {
        self.lineage(node).count() as u32
    }

    /// Zero for a leaf.
    pub fn height(self, node: NodeId) -> u32 {
        self.children(node).next().map_or(0, |eldest| self.height(eldest) + 1)
    }

    /// The child of `from` that `to` is, or is below.
    pub fn towards(self, from: NodeId, to: NodeId) -> Option<NodeId> {
        self.lineage(to).find(|&node| self.parent(node) == from)
    }

    /// The way between two nodes that leaves the launcher out: its children talk to each other.
    pub fn next_hop(self, from: NodeId, to: NodeId) -> NodeId {
        let upwards = Some(self.parent(from)).filter(|&parent| parent != NodeId::LAUNCHER);
        let next = self.towards(from, to).or(upwards).or(self.towards(NodeId::LAUNCHER, to));
        next.filter(|_| from != to).unwrap_or(to)
    }

    pub fn are_neighbours(self, one: NodeId, other: NodeId) -> bool {
        let is_below = |child, parent| child != NodeId::LAUNCHER && self.parent(child) == parent;
        is_below(one, other) || is_below(other, one)
    }

    /// The node and those above it, without the launcher.
    fn lineage(self, node: NodeId) -> impl Iterator<Item = NodeId> {
        iter::successors(Some(node), move |&it| Some(self.parent(it)))
            .take_while(|&it| it != NodeId::LAUNCHER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_is_reached_once_by_the_way_that_its_answers_come() {
        for (nodes, fan_out) in [(1, 1), (4, 1), (5, 1), (7, 2), (33, 32), (1000, 2), (9, 65535)] {
            let tree = Tree::new(nodes, fan_out);
            let mut reached = tree.branch(NodeId::LAUNCHER).split_off(1);
            reached.sort();
            assert!(reached.into_iter().eq(NodeId::all(nodes)));
            assert!(tree.height(NodeId::LAUNCHER) <= Tree::MOST_LEVELS);
            for node in NodeId::all(nodes) {
                assert!(tree.children(tree.parent(node)).any(|child| child == node));
                let head = tree.towards(NodeId::LAUNCHER, node).unwrap();
                assert!(tree.branch(head).contains(&node));
                assert_eq!(tree.towards(node, node), None);
                let hops = 0..2 * Tree::MOST_LEVELS - 1;
                assert_eq!(hops.fold(NodeId(nodes - 1), |at, _| tree.next_hop(at, node)), node);
            }
        }
    }

    #[test]
    fn a_thousand_nodes_take_two_levels_and_thirty_two_take_one() {
        let levels = |nodes, fan_out| Tree::new(nodes, fan_out).height(NodeId::LAUNCHER);
        assert_eq!([levels(32, 32), levels(1000, 32), levels(4, 1)], [1, 2, 4]);
    }
}
