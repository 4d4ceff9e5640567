//! Files that the job read and did not write. A checkpoint holds only enough to recognise them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use anyhow::{Result, ensure};
use rustix::fs::{Stat, fstat, stat};
use serde::{Deserialize, Serialize};

use super::identity::Translation;
use super::saved::Location;
use crate::files::{Inode, Kind};

/// Enough for programs and libraries, whose times differ between machines. Hashing all of a large
/// input would hold up the first checkpoint, and every resume.
const LARGEST_HASHED: u64 = 256 << 20;
const MOST_NAMED: usize = 8;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Identity {
    stamp: Stamp,
    hash: Option<[u8; 32]>,
    /// The real one. A copy may take its place.
    inode: Inode,
    /// Whether it was open or mapped at the cut.
    pub is_open: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Stamp {
    len: u64,
    modified: (i64, u64),
}

impl Stamp {
    fn of(status: &Stat) -> Stamp {
        Stamp { len: status.st_size as u64, modified: (status.st_mtime, status.st_mtime_nsec) }
    }
}

impl Identity {
    pub fn of(status: &Stat) -> Identity {
        Identity { stamp: Stamp::of(status), hash: None, inode: Inode::of(status), is_open: false }
    }

    pub fn refresh(&mut self, status: &Stat) {
        self.learn(&Identity::of(status), true);
        self.inode = Inode::of(status);
    }

    /// Returns whether there is still a file at the name.
    pub fn look_again(&mut self, location: &Location) -> bool {
        let status = stat(&**location).ok().filter(|it| matches!(Kind::of(it), Kind::Regular(_)));
        status.inspect(|status| self.refresh(status)).is_some()
    }

    /// Lets the guest know the file that is at the name now as it knew the one `before`.
    pub fn translate(&mut self, location: &Location, before: &Translation, now: &mut Translation) {
        if let Ok(status) = stat(&**location) {
            let known = before.inode(std::mem::replace(&mut self.inode, Inode::of(&status)));
            now.assign_inode(self.inode, known);
        }
    }

    /// Takes the other's hash if it is of the same version, or else the other itself if newer.
    pub fn learn(&mut self, other: &Identity, is_newer: bool) {
        if self.stamp == other.stamp {
            self.hash = self.hash.or(other.hash);
        } else if is_newer {
            *self = *other;
        }
    }

    /// Does nothing if the file has changed since.
    pub fn add_hash(&mut self, location: &Location) {
        let is_same = |status: rustix::io::Result<Stat>| {
            status.is_ok_and(|status| Stamp::of(&status) == self.stamp)
        };
        if self.hash.is_none() && self.stamp.len <= LARGEST_HASHED && is_same(stat(&**location)) {
            let Ok(file) = File::open(&**location) else { return };
            self.hash = hash(&file).ok().filter(|_| is_same(fstat(&file)));
        }
    }

    fn complaint(&self, location: &Location, trusts_times: bool) -> Option<&'static str> {
        let Ok(status) = stat(&**location) else { return Some("is missing") };
        let is_same = match self.hash {
            _ if status.st_size as u64 != self.stamp.len => false,
            _ if trusts_times && Stamp::of(&status) == self.stamp => true,
            Some(known) => match File::open(&**location).and_then(|file| hash(&file)) {
                Ok(found) => found == known,
                Err(_) => return Some("cannot be read"),
            },
            None => Stamp::of(&status) == self.stamp,
        };
        (!is_same).then_some("has changed")
    }
}

fn hash(file: &File) -> io::Result<[u8; 32]> {
    Ok(blake3::Hasher::new().update_reader(file)?.finalize().into())
}

/// Files that are closed count too, as the job may read them again, unless they only describe the
/// machine, or a child that will run again may have changed them.
pub fn check(
    inputs: &BTreeMap<Location, Identity>,
    child_ran: bool,
    trusts_times: bool,
) -> Result<()> {
    let mut complaints = Vec::new();
    for (location, identity) in inputs {
        if identity.is_open || !(child_ran || location.starts_with("/etc")) {
            let complaint = identity.complaint(location, trusts_times);
            complaints.extend(complaint.map(|what| format!("{} {what}", location.display())));
        }
    }
    if complaints.len() > MOST_NAMED {
        let rest = complaints.split_off(MOST_NAMED);
        complaints.push(format!("and {} more", rest.len()));
    }
    ensure!(
        complaints.is_empty(),
        "the job's inputs are not as they were: {}",
        complaints.join(", ")
    );
    Ok(())
}
