//! The directories that a rollback has [left standing](crate::SavedFiles::left_standing).

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tessellate_hostfs::{Location, Time, time};

/// A handle; clones share it. Each has its inode's number and birth, since others may make it anew.
#[derive(Clone, Default)]
pub struct Standing(Arc<Mutex<BTreeMap<Location, (u64, Time)>>>);

impl Standing {
    /// Unless what has the name was born after `known_at`.
    pub fn add(&self, name: &Location, known_at: Option<Time>) {
        if let Some(found) = identify(name).filter(|it| known_at.is_none_or(|at| it.1 <= at)) {
            self.0.lock().insert(name.clone(), found);
        }
    }

    pub fn remove(&self, name: &Location) {
        self.0.lock().remove(name);
    }

    pub fn has(&self, name: &Path) -> bool {
        let is_listed = self.0.lock().keys().any(|it| **it == *name);
        is_listed && self.all().contains(&name.into())
    }

    pub fn all(&self) -> BTreeSet<Location> {
        let mut all = self.0.lock();
        all.retain(|name, known| identify(name) == Some(*known));
        all.keys().cloned().collect()
    }
}

fn identify(name: &Location) -> Option<(u64, Time)> {
    name.examine().ok()?.map(|it| (it.stx_ino, time(it.stx_btime)))
}
