//! Keeps a way to the outputs that the job's command names. Whoever gave the command may delete them
//! as it stops the job, and the stop's checkpoint must have them even if the job has closed them.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use rustix::fs::{OFlags, fstat};
use tessellate_hostfs::{Inode, Location, disk, reopen};

use super::cut::OpenFile;
use crate::file::{Held, Tracked};
use crate::saved::Key;

/// Each takes a descriptor, and keeps a deleted file's room until the next cut.
const MOST: usize = 32;

#[derive(Default)]
pub struct Targets {
    pub arguments: Vec<OsString>,
    marked: BTreeMap<Key, (Arc<Target>, Location)>,
}

/// A file, and a descriptor that marks it.
pub struct Target(pub Arc<Tracked>, pub OwnedFd);

pub type Deleted = (Held, Arc<dyn OpenFile>);

impl Targets {
    pub fn is_named(&self, name: &Location) -> bool {
        let last = name.file_name().unwrap_or_default().as_encoded_bytes();
        self.arguments.iter().any(|it| it.as_encoded_bytes().ends_with(last))
    }

    pub fn note_written(&mut self, file: &Arc<Tracked>, open: BorrowedFd, name: &Location) {
        if self.marked.len() < MOST
            && self.marked.get(&file.key).is_none_or(|it| it.1 != *name)
            && self.is_named(name)
            && !disk::may_be_remote(open)
            && let Ok(mark) = reopen(open, OFlags::PATH)
        {
            self.marked.insert(file.key, (Arc::new(Target(file.clone(), mark)), name.clone()));
        }
    }

    pub fn get(&self, key: Key) -> Option<BorrowedFd<'_>> {
        self.marked.get(&key).map(|it| it.0.as_fd())
    }

    pub fn forget(&mut self, key: Key) {
        self.marked.remove(&key);
    }

    pub fn forget_all(&mut self) {
        self.marked.clear();
    }

    /// While one is held, the ledger knows it without a name.
    pub fn take_deleted(&mut self) -> Vec<Deleted> {
        let deleted = self.marked.extract_if(.., |_, it| it.0.is_deleted());
        let with_name = |(target, name): (Arc<Target>, Location)| {
            // A search for it may have dropped the name that it had.
            if target.0.state.lock().names.is_empty() {
                target.0.add_name(&name);
            }
            (Held::new(target.0.clone()), target as _)
        };
        deleted.map(|it| with_name(it.1)).collect()
    }

    pub fn deleted_names(&self) -> impl Iterator<Item = &Location> {
        self.marked.values().filter(|it| it.0.is_deleted()).map(|it| &it.1)
    }

    pub fn name_of(&self, key: Key) -> Option<&Location> {
        self.marked.get(&key).map(|it| &it.1)
    }
}

impl Target {
    fn is_deleted(&self) -> bool {
        fstat(&self.1).is_ok_and(|it| it.st_nlink == 0)
    }
}

impl AsFd for Target {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.1.as_fd()
    }
}

impl OpenFile for Target {
    fn inode(&self) -> Inode {
        self.0.inode
    }

    fn shown_path(&self) -> io::Result<Vec<u8>> {
        Ok(Location::shown(self).as_os_str().as_encoded_bytes().to_vec())
    }
}
