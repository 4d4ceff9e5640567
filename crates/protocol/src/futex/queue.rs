use std::collections::BTreeSet;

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

    /// Takes out `count` waiters on `word` that share a bit with `bitset`: those on the node
    /// `first`, and then the oldest.
    pub fn take(
        &mut self,
        word: Addr,
        bitset: u32,
        count: u32,
        first: Option<NodeId>,
    ) -> Vec<Waiter> {
        let matches = |waiter: &mut Waiter| waiter.word == word && waiter.bitset & bitset != 0;
        let is_first = |waiter: &mut Waiter| Some(waiter.node) == first && matches(waiter);
        let mut taken: Vec<_> = self.0.extract_if(.., is_first).take(count as usize).collect();
        let more = count as usize - taken.len();
        taken.extend(self.0.extract_if(.., matches).take(more));
        taken
    }

    /// The same, but only the oldest of each node other than `except`.
    pub fn take_one_of_each(
        &mut self,
        word: Addr,
        bitset: u32,
        count: u32,
        except: NodeId,
    ) -> Vec<Waiter> {
        let mut served = BTreeSet::from([except]);
        let is_due =
            |it: &mut Waiter| it.word == word && it.bitset & bitset > 0 && served.insert(it.node);
        self.0.extract_if(.., is_due).take(count as usize).collect()
    }

    pub fn count(&self, word: Addr, bitset: u32) -> u32 {
        self.0.iter().filter(|it| it.word == word && it.bitset & bitset > 0).count() as u32
    }

    pub fn waits_elsewhere(&self, word: Addr, here: NodeId) -> bool {
        self.0.iter().any(|waiter| waiter.word == word && waiter.node != here)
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
