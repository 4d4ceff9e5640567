//! The home's list of who has copies of an extent's pages.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessellate_types::{NodeId, PageSet};

use super::message::{Done, Goal};

/// Owners are listed apart, so that a read need not look through a thousand sharers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Holders {
    /// In order of node, owners included.
    all: SmallVec<[Holder; 1]>,
    /// In order of node. There is at most one for each page.
    owners: SmallVec<[(NodeId, PageSet); 1]>,
    /// The last whose chained read was granted. It may have lost its copy since.
    pub chain_end: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Holder {
    pub node: NodeId,
    /// It may have dropped those that it does not own.
    pub copies: PageSet,
    /// What the reads that it is supplying weigh together.
    pub load: u32,
}

impl Holders {
    pub fn all(&self) -> &[Holder] {
        &self.all
    }

    /// Every holder once, starting at `node` or the next one above it.
    pub fn round_from(&self, node: NodeId) -> impl Iterator<Item = &Holder> {
        let (Ok(index) | Err(index)) = self.find(node);
        self.all[index..].iter().chain(&self.all[..index])
    }

    pub fn get(&self, node: NodeId) -> Option<&Holder> {
        self.find(node).ok().map(|index| &self.all[index])
    }

    pub fn load_mut(&mut self, node: NodeId) -> &mut u32 {
        let index = self.find(node).expect("a supplier stays listed until the read is done");
        &mut self.all[index].load
    }

    pub fn owners(&self) -> impl Iterator<Item = (NodeId, PageSet)> {
        self.owners.iter().copied()
    }

    /// The owner of any of these pages, and all that it owns.
    pub fn owner_of(&self, pages: PageSet) -> Option<(NodeId, PageSet)> {
        self.owners().find(|(_, owns)| owns.overlaps(pages))
    }

    pub fn owned_by(&self, node: NodeId) -> PageSet {
        let index = self.owners.binary_search_by_key(&node, |(owner, _)| *owner);
        index.map_or(PageSet::EMPTY, |index| self.owners[index].1)
    }

    pub fn untouched(&self) -> PageSet {
        PageSet::ALL - self.owners().map(|(_, owns)| owns).collect()
    }

    /// Takes note of what a transfer achieved.
    pub fn record(&mut self, requester: NodeId, goal: Goal, done: Done) {
        if goal != Goal::Read {
            self.take_away(done);
        }
        if goal == Goal::Discard {
            return;
        }
        match self.find(requester) {
            Ok(index) => self.all[index].copies |= done.gained,
            Err(index) => {
                self.all.insert(index, Holder { node: requester, copies: done.gained, load: 0 });
            }
        }
        if goal != Goal::Read {
            match self.owners.binary_search_by_key(&requester, |(owner, _)| *owner) {
                Ok(index) => self.owners[index].1 |= done.gained,
                Err(index) => self.owners.insert(index, (requester, done.gained)),
            }
        }
    }

    fn take_away(&mut self, done: Done) {
        for &(node, owns) in &self.owners {
            let index = self.find(node).expect("an owner has a copy");
            self.all[index].copies -= done.gained & owns;
        }
        self.owners.retain(|(_, owns)| {
            *owns -= done.gained;
            !owns.is_empty()
        });
        self.all.retain(|holder| {
            holder.copies -= done.sole;
            !holder.copies.is_empty()
        });
        if (self.all.len() + 1) * 4 < self.all.capacity() {
            self.all.shrink_to_fit();
        }
    }

    fn find(&self, node: NodeId) -> Result<usize, usize> {
        self.all.binary_search_by_key(&node, |holder| holder.node)
    }
}
