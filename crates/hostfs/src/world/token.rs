//! Fresh tokens on file systems where a file of ours would be in the program's way. Each is an extended
//! attribute of a directory.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

/// Launchers share so many names, since one that is killed never takes its own away.
const NAMES: u64 = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tokens {
    pub(super) value: u64,
    /// Without links.
    pub(super) places: Vec<OsString>,
}

impl Tokens {
    /// Does nothing unless the directory is the user's alone, and can have one.
    pub(super) fn leave_in(&mut self, place: &Path) {
        let is_own = |it: std::fs::Metadata| {
            it.uid() == geteuid().as_raw() && it.mode() & libc::S_ISVTX == 0
        };
        if place.metadata().is_ok_and(is_own)
            && setxattr(place, self.name(), &self.value.to_le_bytes(), XattrFlags::empty()).is_ok()
        {
            self.places.push(place.into());
        }
    }

    /// The places that show theirs to this machine.
    pub(super) fn found(&self) -> impl Iterator<Item = &OsString> {
        self.places.iter().filter(|&place| {
            let mut value = [0; 8];
            getxattr(place, self.name(), &mut value).is_ok() && value == self.value.to_le_bytes()
        })
    }

    pub fn remove(&self) {
        self.found().for_each(|place| _ = removexattr(place, self.name()));
    }

    fn name(&self) -> String {
        format!("user.tessellate.shared.{}", self.value % NAMES)
    }
}
