use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, NodeId, PageSet};

use crate::Ticket;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Waiter {
    pub node: NodeId,
    pub ticket: Ticket,
    pub word: Addr,
    pub bitset: u32,
    /// How many times it has been requeued.
    pub hops: u32,
}

/// The waiters on words of one extent, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Queue(Vec<Waiter>);

impl Queue {
    pub fn push(&mut self, waiter: Waiter) {
        self.0.push(waiter);
    }

    pub fn append(&mut self, mut other: Queue) {
        self.0.append(&mut other.0);
    }

    /// Takes out the oldest `count` waiters on `word` that share a bit with `bitset`.
    pub fn take(&mut self, word: Addr, bitset: u32, count: u32) -> Vec<Waiter> {
        let matches = |waiter: &mut Waiter| waiter.word == word && waiter.bitset & bitset != 0;
        self.0.extract_if(.., matches).take(count as usize).collect()
    }

    pub fn take_pages(&mut self, pages: PageSet) -> Queue {
        Queue(self.0.extract_if(.., |waiter| pages.contains(waiter.word.page().slot())).collect())
    }

    pub fn remove(&mut self, node: NodeId, ticket: Ticket) -> Option<Waiter> {
        let index = self.0.iter().position(|waiter| (waiter.node, waiter.ticket) == (node, ticket));
        index.map(|index| self.0.remove(index))
    }

    pub fn into_waiters(self) -> Vec<Waiter> {
        self.0
    }
}
