//! What the job's user has been told, and the promises about that.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use tessellate_types::Segment;

use super::Record;
use super::stores::Stores;

/// A checkpoint, named by the one segment that it adds. `None` is the start of the program.
pub type State = Option<Segment>;

pub const FORKED: &str = "two confirmed checkpoints contradict each other";
pub const WENT_BACK: &str = "an epoch began from before a confirmed checkpoint";
pub const LOST: &str = "part of the record's checkpoint has too few copies";

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    /// The state from which the program ran to reach each checkpoint.
    parents: BTreeMap<Segment, State>,
    /// The committed checkpoint to which each adds its changes.
    bases: BTreeMap<Segment, State>,
    pub confirmed: State,
    pub violation: Option<&'static str>,
}

pub fn state_of(record: &Record) -> State {
    record.saved.map(|saved| saved.manifest)
}

impl History {
    pub fn ran(&mut self, from: State, base: State, to: Segment) {
        self.bases.insert(to, base);
        self.parents.insert(to, from);
    }

    /// Checkpoints are incremental: each needs its base's segment, but no older one.
    pub fn needs(&self, state: State) -> BTreeSet<Segment> {
        successors(state, |segment| self.bases[segment]).take(2).collect()
    }

    pub fn confirm(&mut self, state: State) {
        if self.follows(state, self.confirmed) {
            self.confirmed = state;
        } else if !self.follows(self.confirmed, state) {
            self.violation = Some(FORKED);
        }
    }

    /// `floor` was confirmed before the restoring launcher started.
    pub fn restore(&mut self, state: State, floor: State) {
        if !self.follows(state, floor) {
            self.violation = Some(WENT_BACK);
        }
    }

    /// Each failure of a disk may cost one of the two copies, and nothing else may.
    pub fn audit(&mut self, stores: &Stores, failed_disks: usize) {
        let record = stores.directories.iter().max_by_key(|record| record.epoch);
        let needs = self.needs(record.and_then(state_of));
        if needs.into_iter().any(|segment| stores.copies(segment) + failed_disks < 2) {
            self.violation = Some(LOST);
        }
    }

    fn ancestry(&self, state: State) -> impl Iterator<Item = Segment> {
        successors(state, |segment| self.parents[segment])
    }

    fn follows(&self, later: State, earlier: State) -> bool {
        earlier.is_none_or(|earlier| self.ancestry(later).any(|segment| segment == earlier))
    }
}
