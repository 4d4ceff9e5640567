//! What was in a directory of inputs when the job listed it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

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

    pub fn additions(&self, directory: &Location) -> Vec<Location> {
        let now = Listing::of(directory);
        now.0.difference(&self.0).map(|name| directory.join(name).into()).collect()
    }
}
