//! Finds the deleted files that other processes can still write.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use anyhow::Result;
use rustix::fs::{OFlags, fcntl_getfl};
use tessellate_hostfs::{Location, Sharers, reopen};

use super::descriptors::{Descriptors, is_of_this_job};
use crate::file::{State, Tracked};
use crate::saved::Key;

/// Marks each deleted file that others are writing. They last only as long as the launcher.
pub type FedFiles = BTreeMap<Key, Arc<OwnedFd>>;

/// What one cut has seen of other processes.
#[derive(Default)]
pub struct Feeders(Option<Descriptors>, Sharers);

impl Feeders {
    /// Marks a deleted file if the guest can read it by `open`, and another process can write it.
    pub fn find(
        &mut self,
        file: &Tracked,
        state: &mut State,
        open: impl AsFd,
    ) -> Result<Option<Arc<OwnedFd>>> {
        // Scratch files are too common to search for. Nobody can open one that is deleted, so once is enough.
        let is_scratch =
            state.is_own && !state.watch.is_mapped && state.watch.others_wrote_in.is_none();
        if state.has_no_feeder
            || state.given.is_some()
            || is_scratch
            || fcntl_getfl(&open)?.contains(OFlags::WRONLY)
        {
            return Ok(None);
        }
        let all = self.0.get_or_insert_with(Descriptors::list).0.get(&*Location::shown(&open));
        let writers = all.into_iter().flatten().filter(|it| it.written() == Some(file.inode));
        let storers = state.watch.is_mapped.then(|| self.1.storers(file.inode));
        state.has_no_feeder =
            writers.map(|it| it.process).chain(storers.into_iter().flatten()).all(is_of_this_job);
        Ok((!state.has_no_feeder).then(|| reopen(open, OFlags::PATH)).transpose()?.map(Arc::new))
    }
}
