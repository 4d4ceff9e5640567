//! What a store accepts, given its fence and its commit mark.
//!
//! A store keeps one [`Ledger`] for each job. It takes one step at a time, and makes the ledger
//! durable before it acts or answers. Requests may be delayed without limit, and repeated.
//!
//! Once a store has answered [`Ledger::raise_fence`], no older epoch changes anything there. So the
//! mark in that answer is the last that an older epoch will ever get from it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessellate_types::{Block, Checkpoint, Epoch, Segment};

/// Says that the launcher of `epoch` committed `checkpoint`.
///
/// Marks are ordered by epoch first. A launcher that goes back to a checkpoint marks it again in
/// its own epoch, which outranks any later checkpoint that its predecessor had begun to mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Mark<Manifest = Block> {
    pub epoch: Epoch,
    pub checkpoint: Checkpoint,
    pub manifest: Manifest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ledger<Manifest = Block> {
    /// Older epochs are refused. `None` if no launcher has been here, or the disk has forgotten.
    pub fence: Option<Epoch>,
    /// The newest that was ever given.
    pub mark: Option<Mark<Manifest>>,
    /// The job is over, and all epochs are refused.
    pub closed: bool,
    /// The highest revision of the record that a launcher has reported.
    pub witnessed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    /// This newer epoch has begun.
    Fenced(Epoch),
    Closed,
}

/// An order to delete what is no longer needed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sweep {
    pub epoch: Epoch,
    /// The last checkpoint of `epoch` that has been committed or given up. The order may arrive
    /// long after later ones were written, and it spares those.
    pub through: Checkpoint,
    pub keep: BTreeSet<Segment>,
}

impl Sweep {
    pub fn condemns(&self, segment: &Segment) -> bool {
        (segment.epoch, segment.checkpoint) <= (self.epoch, self.through)
            && !self.keep.contains(segment)
    }
}

impl<Manifest> Default for Ledger<Manifest> {
    fn default() -> Self {
        Ledger { fence: None, mark: None, closed: false, witnessed: 0 }
    }
}

impl<Manifest: Copy> Ledger<Manifest> {
    /// Whether `epoch` may add a segment. What counts is the answer when the segment is complete.
    pub fn admit(&self, epoch: Epoch) -> Result<(), Refusal> {
        match self.fence {
            _ if self.closed => Err(Refusal::Closed),
            Some(fence) if fence > epoch => Err(Refusal::Fenced(fence)),
            _ => Ok(()),
        }
    }

    /// Returns the ledger as it was. If its fence was lower, this caller alone has raised it.
    /// A [`Sweep`] takes this step first.
    pub fn raise_fence(&mut self, epoch: Epoch) -> Result<Ledger<Manifest>, Refusal> {
        self.admit(epoch)?;
        let before = *self;
        self.fence = Some(epoch);
        Ok(before)
    }

    /// A mark that comes late is accepted, and changes nothing.
    pub fn record(&mut self, mark: Mark<Manifest>) -> Result<(), Refusal> {
        self.raise_fence(mark.epoch)?;
        let rank = |mark: &Mark<Manifest>| (mark.epoch, mark.checkpoint);
        if self.mark.is_none_or(|held| rank(&held) < rank(&mark)) {
            self.mark = Some(mark);
        }
        Ok(())
    }

    /// Whoever later comes with a lower revision has a record from the past.
    pub fn witness(&mut self, epoch: Epoch, revision: u64) -> Result<(), Refusal> {
        self.raise_fence(epoch)?;
        self.witnessed = self.witnessed.max(revision);
        Ok(())
    }

    /// After this every segment may be deleted.
    pub fn close(&mut self, epoch: Epoch) -> Result<(), Refusal> {
        if !self.closed {
            self.raise_fence(epoch)?;
            (self.mark, self.closed) = (None, true);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mark(epoch: u32, checkpoint: u64) -> Mark<()> {
        Mark { epoch: Epoch(epoch), checkpoint: Checkpoint(checkpoint), manifest: () }
    }

    #[test]
    fn a_late_mark_does_not_replace_a_newer_one() {
        let mut ledger = Ledger::default();
        assert_eq!([mark(0, 2), mark(0, 1)].map(|mark| ledger.record(mark)), [Ok(()); 2]);
        assert_eq!(ledger.mark, Some(mark(0, 2)));
    }

    #[test]
    fn a_newer_epoch_outranks_a_later_checkpoint_and_shuts_it_out() {
        let mut ledger = Ledger::default();
        assert_eq!([mark(0, 6), mark(1, 5)].map(|mark| ledger.record(mark)), [Ok(()); 2]);
        assert_eq!(ledger.record(mark(0, 7)), Err(Refusal::Fenced(Epoch(1))));
        assert_eq!(ledger.mark, Some(mark(1, 5)));
    }
}
