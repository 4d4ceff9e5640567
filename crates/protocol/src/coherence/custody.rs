//! Moving the directory to where the threads are.
//!
//! A home may put all its entries in the custody of the [`SEAT`], which then does the home's work.
//! While the seat has every home's entries and every page, it runs as if it were alone.
//!
//! ```text
//! requester --Request--> home --Forwarded--> seat --Recall--> ...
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
pub const SEAT: NodeId = NodeId(0);

/// One home's entries in one shard, on their way to or from the seat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ledger {
    home: NodeId,
    entries: Vec<(Extent, Entry)>,
}

impl Ledger {
    pub fn entries(&self) -> usize {
        self.entries.len()
    }

    pub fn is_settled(&self) -> bool {
        self.entries.iter().all(|(_, entry)| entry.is_settled())
    }
}

/// The homes whose entries are here.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Custody(BTreeSet<NodeId>);

impl Custody {
    pub fn of_own(me: NodeId) -> Custody {
        Custody([me].into())
    }
}

/// Where `me` sends what is meant for entries of `home` that it does not keep.
pub fn towards(home: NodeId, me: NodeId) -> NodeId {
    if home == me { SEAT } else { home }
}

impl<C> Shard<C> {
    /// Starts with the whole directory at the seat. Every node must do this, or none.
    pub fn seated(self) -> Self {
        assert!(self.directory.is_empty());
        let homes = NodeId::all(self.nodes).filter(|_| self.me == SEAT);
        Shard { custody: Custody(homes.collect()), ..self }
    }

    pub fn keeps(&self, home: NodeId) -> bool {
        self.custody.0.contains(&home)
    }

    /// The seat gives up other homes' entries, and any other node its own. Each ledger must be
    /// taken to the node that it is paired with.
    pub fn hand_over(&mut self) -> Vec<(NodeId, Ledger)> {
        let (me, nodes) = (self.me, self.nodes);
        let leaving = self.custody.0.extract_if(.., |home| *home != SEAT);
        let mut ledgers: BTreeMap<_, _> = leaving.map(|home| (home, Vec::new())).collect();
        for entry in self.directory.extract_if(.., |extent, _| extent.home(nodes) != SEAT) {
            ledgers.get_mut(&entry.0.home(nodes)).expect("it was in custody").push(entry);
        }
        let address = |(home, entries)| (towards(home, me), Ledger { home, entries });
        ledgers.into_iter().map(address).collect()
    }

    pub fn take_over(&mut self, ledger: Ledger) {
        assert!(self.me == SEAT || self.me == ledger.home, "a ledger went astray");
        assert!(self.custody.0.insert(ledger.home), "a home's entries were in two places");
        self.directory.extend(ledger.entries);
    }
}
