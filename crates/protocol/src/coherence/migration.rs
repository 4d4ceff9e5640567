//! Directory migration: moving the directory to where the threads are.
//!
//! A home may hand all its entries to the [`CENTRAL`] node, which then does the home's work.
//! While the central node has every home's entries and every page, it runs as if it were alone.
//!
//! ```text
//! requester --Request--> home --Redirected--> central node --Recall--> ...
//! ```
//!
//! Only those two know of the arrangement. A home's entries are in exactly one place, or on their way
//! between the two, with the transfers that are under way inside them. Whichever of the two gets a
//! message for entries that it does not have passes it to the other. The rest of the protocol notices
//! only a delay, and it assumes nothing about delays.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_types::{Extent, NodeId};

use super::Shard;
use super::directory::Entry;

/// The only node that ever keeps another home's entries.
pub const CENTRAL: NodeId = NodeId(0);

/// One home's entries in one shard, on their way to or from the central node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HomeEntries {
    home: NodeId,
    entries: Vec<(Extent, Entry)>,
}

impl HomeEntries {
    pub fn entries(&self) -> usize {
        self.entries.len()
    }

    pub fn is_settled(&self) -> bool {
        self.entries.iter().all(|(_, entry)| entry.is_settled())
    }
}

/// The homes whose entries are here.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct ServedHomes(BTreeSet<NodeId>);

impl ServedHomes {
    pub fn of_own(me: NodeId) -> ServedHomes {
        ServedHomes([me].into())
    }
}

/// Where `me` sends what is meant for entries of `home` that it does not keep.
pub fn towards(home: NodeId, me: NodeId) -> NodeId {
    if home == me { CENTRAL } else { home }
}

impl<C> Shard<C> {
    /// Starts with the whole directory at the central node. Every node must do this, or none.
    pub fn centralized(self) -> Self {
        assert!(self.directory.is_empty());
        let homes = NodeId::all(self.nodes).filter(|_| self.me == CENTRAL);
        Shard { served_homes: ServedHomes(homes.collect()), ..self }
    }

    pub fn keeps(&self, home: NodeId) -> bool {
        self.served_homes.0.contains(&home)
    }

    /// The central node gives up other homes' entries, and any other node its own. Each batch must be
    /// taken to the node that it is paired with.
    pub fn hand_over(&mut self) -> Vec<(NodeId, HomeEntries)> {
        let (me, nodes) = (self.me, self.nodes);
        let leaving = self.served_homes.0.extract_if(.., |home| *home != CENTRAL);
        let mut batches: BTreeMap<_, _> = leaving.map(|home| (home, Vec::new())).collect();
        for entry in self.directory.extract_if(.., |extent, _| extent.home(nodes) != CENTRAL) {
            batches.get_mut(&entry.0.home(nodes)).expect("its home was served here").push(entry);
        }
        let address = |(home, entries)| (towards(home, me), HomeEntries { home, entries });
        batches.into_iter().map(address).collect()
    }

    pub fn take_over(&mut self, batch: HomeEntries) {
        assert!(self.me == CENTRAL || self.me == batch.home, "a batch went astray");
        assert!(self.served_homes.0.insert(batch.home), "a home's entries were in two places");
        self.directory.extend(batch.entries);
    }
}
