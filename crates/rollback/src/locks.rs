//! Keeps the program's file locks from one epoch to the next.
//!
//! A `flock` goes with the last descriptor of its description, and an `fcntl` lock with any descriptor
//! of its file. So between epochs, no descriptor of a locked file is closed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::process::{Resource, getrlimit};
use tessellate_hostfs::{Inode, Location, inode_of, reopen_as_owner};

use crate::saved::{Key, Mark};

/// A file that is a lock by being there says no more than who holds it.
pub(crate) const LONGEST_IN_NAME_LOCK: u64 = 256;

/// What a restore may open of one locked file, and cannot close.
const DESCRIPTORS_FOR_A_FILE: usize = 8;

pub type Unclosed = Arc<dyn AsFd + Send + Sync>;

#[derive(Clone, Default)]
pub struct LockedFile {
    pub unclosed: Vec<Unclosed>,
    /// The generation in which the program last took or released a lock on it.
    pub locked_in: Option<Mark>,
}

/// A handle; clones share it.
#[derive(Clone, Default)]
pub struct Locks {
    kept: Arc<Mutex<BTreeMap<Inode, LockedFile>>>,
    /// What the checkpoint has locks on, and others may have had locked since.
    pub lost: Arc<Mutex<Vec<Location>>>,
    /// The checkpoint's files that the program has had wholly to itself ever since.
    pub exclusive: Arc<Mutex<BTreeSet<Key>>>,
}

impl Locks {
    pub fn keep(&self, inode: Inode, locked_in: Option<Mark>) {
        let mut all = self.kept.lock();
        let file = all.entry(inode).or_default();
        file.locked_in = file.locked_in.max(locked_in);
    }

    /// Whether there are descriptors enough to keep one more file's, beside that many of the program's.
    /// Otherwise its locks are taken again once it is back.
    pub fn has_room(&self, programs: usize) -> bool {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        (self.kept.lock().len() + 1) * DESCRIPTORS_FOR_A_FILE + programs <= limit - limit / 8
    }

    pub fn are_kept_on(&self, inode: Inode) -> bool {
        self.kept.lock().contains_key(&inode)
    }

    /// It stays open for as long as the file's locks are kept.
    pub fn close(&self, inode: Inode, file: Unclosed) {
        self.kept.lock().entry(inode).and_modify(|it| it.unclosed.push(file));
    }

    pub fn files(&self) -> BTreeMap<Inode, LockedFile> {
        self.kept.lock().clone()
    }

    /// Each file's locks go when it is dropped.
    pub fn let_go(&self) -> BTreeMap<Inode, LockedFile> {
        std::mem::take(&mut self.kept.lock())
    }

    /// As [`reopen_as_owner`].
    pub(crate) fn reopen(&self, file: impl AsFd, access: OFlags) -> rustix::io::Result<Opened> {
        Ok(Opened(Some(reopen_as_owner(file, access)?.into()), self.clone()))
    }
}

/// A file that is closed by [`Locks::close`].
pub struct Opened(Option<File>, Locks);

impl Deref for Opened {
    type Target = File;

    fn deref(&self) -> &File {
        self.0.as_ref().expect("it is open until it is dropped")
    }
}

impl DerefMut for Opened {
    fn deref_mut(&mut self) -> &mut File {
        self.0.as_mut().expect("it is open until it is dropped")
    }
}

impl AsFd for Opened {
    fn as_fd(&self) -> BorrowedFd<'_> {
        (**self).as_fd()
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        if let Some((inode, file)) = inode_of(&*self).zip(self.0.take()) {
            self.1.close(inode, Arc::new(file));
        }
    }
}
