//! Whose turn it is to show that the launcher can reach it directly.
//!
//! Heartbeats go over the tree, so a split between the launcher and an idle node below its children
//! would go unnoticed. It would delay checkpoints, and make a double failure of the next loss.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use tessellate_types::{NodeId, Tree};

pub struct Rota {
    tree: Tree,
    /// Those that have started, and whose heartbeats another node passes on.
    distant: BTreeSet<NodeId>,
    last: Option<NodeId>,
}

impl Rota {
    pub fn new(tree: Tree) -> Rota {
        Rota { tree, distant: BTreeSet::new(), last: None }
    }

    pub fn hear(&mut self, nodes: &[NodeId]) {
        let is_distant = |node: &&NodeId| self.tree.parent(**node) != NodeId::LAUNCHER;
        self.distant.extend(nodes.iter().filter(is_distant));
    }

    pub fn take_turn(&mut self) -> Option<NodeId> {
        let mut later = self.distant.range((self.last.map_or(Unbounded, Excluded), Unbounded));
        self.last = later.next().or(self.distant.first()).copied();
        self.last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distant_nodes_take_turns_once_they_have_started() {
        let mut rota = Rota::new(Tree::new(4, 1));
        assert_eq!(rota.take_turn(), None);
        rota.hear(&Vec::from_iter(NodeId::all(3)));
        assert_eq!([(); 3].map(|()| rota.take_turn()), [1, 2, 1].map(|it| Some(NodeId(it))));
    }
}
