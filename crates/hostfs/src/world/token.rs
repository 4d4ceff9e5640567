//! Fresh tokens on file systems where a file of ours would be in the program's way. Each is an extended
//! attribute of a directory.

use std::ffi::OsString;
use std::path::Path;

use rustix::fs::{Statx, XattrFlags, getxattr, removexattr, setxattr};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use crate::{FileIdentity, Location};

/// Launchers share so many names, since one that is killed never takes its own away. Only if none
/// is free is another's taken.
const NAMES: u64 = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tokens {
    value: u64,
    left: Vec<Token>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Token {
    /// Without links.
    place: OsString,
    name: String,
    value: u64,
    /// A copy of the directory has the token too, but not this.
    directory: FileIdentity,
}

impl Tokens {
    /// It keeps those that this machine is not shown, and so cannot renew.
    pub(super) fn succeeded_by(&self, value: u64) -> Tokens {
        Tokens { value, left: self.left.iter().filter(|it| !it.is_shown()).cloned().collect() }
    }

    /// Does nothing unless the directory is the user's alone, and can have one.
    pub(super) fn leave_in(&mut self, place: &Path) {
        let Some(status) = status_of(place).filter(is_own) else { return };
        let free = (0..NAMES).map(|it| (it, XattrFlags::CREATE));
        let name =
            free.chain([(self.value % NAMES, XattrFlags::empty())]).find_map(|(slot, how)| {
                let name = format!("user.tessellate.shared.{slot}");
                setxattr(place, &name, &self.value.to_le_bytes(), how).ok().and(Some(name))
            });
        let directory = FileIdentity::of(&status);
        self.left.extend(name.map(|name| Token {
            place: place.into(),
            name,
            value: self.value,
            directory,
        }));
    }

    pub(super) fn places(&self) -> impl Iterator<Item = &Path> {
        self.left.iter().map(|it| it.place.as_ref())
    }

    /// Those that this machine is shown.
    pub(super) fn found(&self) -> Tokens {
        let left = self.left.iter().filter(|it| it.is_shown());
        Tokens { value: self.value, left: left.cloned().collect() }
    }

    pub fn remove(&self) {
        self.found().left.iter().for_each(|it| _ = removexattr(&it.place, &it.name));
    }
}

impl Token {
    fn is_shown(&self) -> bool {
        let mut found = [0; 8];
        getxattr(&self.place, &self.name, &mut found).is_ok()
            && found == self.value.to_le_bytes()
            && status_of(self.place.as_ref())
                .is_some_and(|it| is_same_directory(self.directory, FileIdentity::of(&it)))
    }
}

pub(super) fn is_own(status: &Statx) -> bool {
    status.stx_uid == geteuid().as_raw() && u32::from(status.stx_mode) & libc::S_ISVTX == 0
}

/// As opposed to a copy. A file server may show its clients no times of birth.
pub(super) fn is_same_directory(then: FileIdentity, now: FileIdentity) -> bool {
    match [then.born, now.born].contains(&(0, 0)) {
        true => then.inode.number == now.inode.number,
        false => then.born == now.born,
    }
}

fn status_of(place: &Path) -> Option<Statx> {
    Location::from(place).examine().ok()?
}
