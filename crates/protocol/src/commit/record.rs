use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessellate_types::{Checkpoint, Epoch};

/// Epochs that one record may count through. A record that is rebuilt from the stores begins at
/// the next multiple, where the lost one could never catch up with it if it turned up again.
const GENERATION: u32 = 1_000_000;

/// The stores of one epoch's members.
pub type Roll<Store> = BTreeSet<Store>;

/// The one authority on where a job stands. A commit mark points to a copy of it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Record<Store: Ord, Block> {
    pub epoch: Epoch,
    /// Whoever supersedes this record must mark half of each. There are several only in passing.
    pub rolls: BTreeSet<Roll<Store>>,
    /// Stores that hold a second copy, since all the members' are in one place. No epoch needs them.
    /// Or the members of an epoch that has kept the rolls, which a later one need not mark either.
    pub mirrors: Roll<Store>,
    /// `None` stands for the start of the program.
    pub saved: Option<Saved<Block>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Saved<Block> {
    pub checkpoint: Checkpoint,
    pub manifest: Block,
}

impl<Store: Ord + Clone, Block: Clone> Record<Store, Block> {
    pub fn first(members: Roll<Store>) -> Self {
        Record { epoch: Epoch(0), rolls: [members].into(), mirrors: Roll::new(), saved: None }
    }

    /// Whoever swaps this in leads the next epoch.
    pub fn successor(&self) -> Self {
        let epoch = Epoch(self.epoch.0 + 1);
        assert!(!epoch.0.is_multiple_of(GENERATION), "the job has run out of epochs");
        Record { epoch, ..self.clone() }
    }

    /// Whether a leader may replace this record with `next`. A swap that was given up for lost may
    /// arrive after the next one.
    pub fn admits(&self, next: &Self) -> bool {
        self.epoch == next.epoch && self.checkpoint() <= next.checkpoint()
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.saved.as_ref().map_or(Checkpoint(0), |saved| saved.checkpoint)
    }

    pub fn stores(&self) -> Roll<Store> {
        self.rolls.iter().flatten().cloned().collect()
    }

    /// Whether `stores` meets every majority of every roll.
    pub fn has_half_in(&self, stores: &Roll<Store>) -> bool {
        self.rolls.iter().all(|roll| 2 * roll.intersection(stores).count() >= roll.len())
    }

    pub fn has_majority_in(&self, stores: &Roll<Store>) -> bool {
        self.rolls.iter().all(|roll| 2 * roll.intersection(stores).count() > roll.len())
    }
}

pub(super) fn generation_after(epoch: Epoch) -> Epoch {
    Epoch((epoch.0 / GENERATION + 1) * GENERATION)
}
