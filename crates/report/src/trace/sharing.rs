//! Which words of a page each node missed on, which tells false sharing from true.
//!
//! A miss is *true* if another node has written its word since this node last missed on it, or, for
//! a write, has read it. Only the access that misses is seen, and not those that follow it while the
//! page is there.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tessellate_types::{Access, Addr, JobTime, NodeId};

use super::Miss;

const WORD_BYTES: u64 = 8;

/// One node's misses on one word.
#[derive(Default)]
struct Use {
    reads: usize,
    writes: usize,
    true_misses: usize,
    /// When the last of each began.
    last_read: JobTime,
    last_write: JobTime,
    /// When the last miss ended, and whether it was true.
    last: (JobTime, bool),
}

#[derive(Default)]
pub struct Uses(BTreeMap<NodeId, Use>);

impl Uses {
    fn add(&mut self, Miss { entry, access, .. }: &Miss) {
        let is_write = *access == Access::Write;
        let others = self.0.iter().filter(|(node, _)| **node != entry.node).map(|(_, it)| it);
        let conflicts = others.map(|it| match is_write {
            true => it.last_write.max(it.last_read),
            false => it.last_write,
        });
        let conflict = conflicts.max().unwrap_or_default();
        let own = self.0.entry(entry.node).or_default();
        let (ended, was_true) = own.last;
        // Threads of one node that wait together share a transfer, and its cause.
        let is_true =
            conflict > own.last_read.max(own.last_write) || was_true && entry.record.at < ended;
        own.last = (entry.record.end(), is_true);
        own.true_misses += usize::from(is_true);
        match is_write {
            true => (own.writes, own.last_write) = (own.writes + 1, entry.record.at),
            false => (own.reads, own.last_read) = (own.reads + 1, entry.record.at),
        }
    }

    fn count(&self) -> usize {
        self.0.values().map(|it| it.reads + it.writes).sum()
    }

    pub fn describe(&self) -> String {
        let by_node =
            self.0.iter().map(|(node, it)| format!("n{} {}r {}w", node.0, it.reads, it.writes));
        by_node.collect::<Vec<_>>().join(", ")
    }
}

/// The words that were missed on, the most often missed first.
pub struct Words(pub Vec<(Addr, Uses)>);

impl Words {
    /// `misses` are in the order in which they began.
    pub fn of<'a>(misses: impl Iterator<Item = &'a Miss<'a>>) -> Words {
        let mut words = BTreeMap::<_, Uses>::new();
        for miss in misses {
            words.entry(miss.addr - miss.addr.0 % WORD_BYTES).or_default().add(miss);
        }
        let mut words = Vec::from_iter(words);
        words.sort_by_key(|(_, uses)| Reverse(uses.count()));
        Words(words)
    }

    /// The share of the misses that were true.
    pub fn truly_shared(&self) -> f64 {
        let uses = self.0.iter().map(|(_, uses)| uses);
        let shared: usize =
            uses.clone().flat_map(|it| it.0.values()).map(|it| it.true_misses).sum();
        shared as f64 / uses.map(Uses::count).sum::<usize>() as f64
    }
}
