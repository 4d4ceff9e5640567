//! What was in a directory of inputs when the job listed it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::file::Complaint;
use crate::undo::saved::Location;

#[derive(Clone, Serialize, Deserialize)]
pub struct Listing(Arc<BTreeSet<OsString>>);

impl Listing {
    /// Hidden names are left out, since we, NFS and editors make them.
    pub fn of(directory: &Location) -> Listing {
        let names = fs::read_dir(&**directory).into_iter().flatten().flatten();
        let names = names.map(|entry| entry.file_name());
        Listing(Arc::new(names.filter(|it| !it.as_encoded_bytes().starts_with(b".")).collect()))
    }

    /// For an entry that the job has touched, and may have removed.
    pub fn forget(&mut self, entry: &Location) {
        if let Some(name) = entry.file_name().filter(|it| self.0.contains(*it) && is_gone(entry)) {
            Arc::make_mut(&mut self.0).remove(name);
        }
    }

    /// None if the directory itself has gone, which may be the job's doing.
    pub fn changes(&self, directory: &Location) -> Vec<(Location, Complaint)> {
        let now = if directory.is_dir() { &Listing::of(directory) } else { self };
        let added = now.0.difference(&self.0).map(|name| (name, Complaint::Added));
        let lost = self.0.difference(&now.0).map(|name| (name, Complaint::Missing));
        added.chain(lost).map(|(name, what)| (directory.join(name).into(), what)).collect()
    }
}

fn is_gone(entry: &Location) -> bool {
    entry.symlink_metadata().is_err()
}
