//! Which words of a page each node missed on, which tells false sharing from true.
//!
//! Only the access that misses is seen. Those that follow it while the page is there are not.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tessellate_types::{Access, Addr, NodeId};

use super::Miss;

const WORD_BYTES: u64 = 8;

/// For each node, how many reads and writes.
#[derive(Default)]
pub struct Uses(BTreeMap<NodeId, [usize; 2]>);

impl Uses {
    fn count(&self) -> usize {
        self.0.values().flatten().sum()
    }

    fn is_truly_shared(&self) -> bool {
        self.0.len() > 1 && self.0.values().any(|[_, writes]| *writes > 0)
    }

    pub fn describe(&self) -> String {
        let by_node =
            self.0.iter().map(|(node, [reads, writes])| format!("n{} {reads}r {writes}w", node.0));
        by_node.collect::<Vec<_>>().join(", ")
    }
}

/// The words that were missed on, the most often missed first.
pub struct Words(pub Vec<(Addr, Uses)>);

impl Words {
    pub fn of<'a>(misses: impl Iterator<Item = &'a Miss<'a>>) -> Words {
        let mut words = BTreeMap::<_, Uses>::new();
        for miss in misses {
            let uses = words.entry(miss.addr - miss.addr.0 % WORD_BYTES).or_default();
            uses.0.entry(miss.entry.node).or_default()
                [usize::from(miss.access == Access::Write)] += 1;
        }
        let mut words = Vec::from_iter(words);
        words.sort_by_key(|(_, uses)| Reverse(uses.count()));
        Words(words)
    }

    /// The share of the misses that were for a word which one node writes and another uses.
    pub fn truly_shared(&self) -> f64 {
        let uses = self.0.iter().map(|(_, uses)| uses);
        let shared: usize = uses.clone().filter(|it| it.is_truly_shared()).map(Uses::count).sum();
        shared as f64 / uses.map(Uses::count).sum::<usize>() as f64
    }
}
