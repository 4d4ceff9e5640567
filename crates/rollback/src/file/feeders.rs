//! Finds the deleted files that other processes can still write, or that unseen ones have open.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use rustix::fs::{OFlags, fcntl_getfl};
use tessellate_hostfs::disk::may_be_remote;
use tessellate_hostfs::{Location, Sharers, reopen};
use tessellate_sys::lease::Lease;

use crate::descriptors::{Descriptors, is_of_this_job};
use crate::file::{State, Tracked};
use crate::saved::Key;

/// Marks each deleted file that others are writing. They last only as long as the launcher.
pub type FedFiles = BTreeMap<Key, Arc<OwnedFd>>;

/// What one cut has seen of other processes.
#[derive(Default)]
pub struct Feeders(Option<Descriptors>, Sharers, Option<BTreeMap<PathBuf, usize>>);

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

    /// Whether the guest can write a deleted file by `open`, and no descriptor that we can see explains
    /// why it cannot have a lease.
    pub fn has_hidden_user(&mut self, state: &mut State, open: impl AsFd) -> Result<bool> {
        let can_write = fcntl_getfl(&open)?.intersects(OFlags::ACCMODE);
        if state.has_no_other_user || state.watch.is_mapped || !can_write || may_be_remote(&open) {
            return Ok(false);
        }
        let refusal = Lease::take(open.as_fd()).err().map(|it| it.kind());
        state.has_no_other_user = refusal.is_none();
        let name = Location::shown(&open);
        Ok(refusal == Some(ErrorKind::WouldBlock)
            && self.2.get_or_insert_with(count_own_descriptors).get(&*name) == Some(&1)
            && !self.0.get_or_insert_with(Descriptors::list).0.contains_key(&*name))
    }
}

/// By their files' names, but for those that only mark a file.
fn count_own_descriptors() -> BTreeMap<PathBuf, usize> {
    let links = fs::read_dir("/proc/thread-self/fd").into_iter().flatten().flatten();
    let open = links.filter(|it| it.metadata().is_ok_and(|it| it.mode() & libc::S_IRWXU != 0));
    let mut counts = BTreeMap::new();
    for name in open.filter_map(|it| fs::read_link(it.path()).ok()) {
        *counts.entry(name).or_default() += 1;
    }
    counts
}
