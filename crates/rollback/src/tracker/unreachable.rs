//! Files that the job was given open to write, in a directory that is closed to its user.
//!
//! The ledger knows them by no name. So it keeps a way to each, even once the job has closed it.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::fs::OFlags;
use tessellate_hostfs::{Location, disk, reopen};

use super::Tracker;
use super::cut::OpenFile;
use super::ledger::Ledger;
use super::targets::Target;
use crate::file::Tracked;
use crate::output::Output;

impl Ledger {
    pub fn note_unreachable(&mut self, file: &Arc<Tracked>, open: BorrowedFd) -> Result<()> {
        let mark = reopen(open, OFlags::PATH)?;
        self.unreachable.insert(file.inode, Arc::new(Target(file.clone(), mark)));
        Ok(())
    }

    /// The name by which the ledger knows an open file.
    pub(super) fn name_of(&self, open: impl AsFd) -> Option<Location> {
        Location::of(open).filter(|it| self.unreachable.is_empty() || !it.is_out_of_reach())
    }

    pub(super) fn unreachable_files(&self) -> impl Iterator<Item = Arc<dyn OpenFile>> {
        self.unreachable.values().map(|it| it.clone() as _)
    }
}

impl Tracker {
    /// For when the program has ended.
    pub(super) fn sync_unreachable(&self) -> Result<Vec<Output>> {
        let all = Vec::from_iter(self.ledger.lock().unreachable.values().cloned());
        let written = all.iter().filter(|it| it.0.state.lock().is_written);
        let sync = |it: &Arc<Target>| {
            let name = Location::shown(it);
            let output = it.0.state.lock().read(it, |file| {
                disk::sync(file).and_then(|()| Output::of(name.clone(), true, file))
            });
            output.with_context(|| format!("syncing {}", name.display()))
        };
        written.map(sync).collect()
    }
}
