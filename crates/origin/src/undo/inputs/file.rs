//! One input, and how to recognise it.

use std::fmt;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;

use rustix::fs::{Stat, fstat, stat};
use rustix::io::{pread, retry_on_intr};
use serde::{Deserialize, Serialize};

use crate::files::{Inode, is_settled};
use crate::undo::saved::Location;

/// Enough for programs and libraries, whose times differ between machines. Hashing all of a large
/// input would hold up the first checkpoint, and every resume.
const LARGEST_HASHED: u64 = 256 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Input {
    pub version: Version,
    /// The real one. A copy may take its place.
    pub inode: Inode,
    pub usage: Usage,
    /// Whether it was open or mapped at the cut.
    pub is_open: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Usage {
    /// It was found open, and may be for writing only.
    Held,
    /// A child has read it. They read much that only the machine or the user's account is about.
    ByChild,
    /// A command names it, so it may have been read where we cannot see.
    Named,
    Read,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Version {
    stamp: Stamp,
    hash: Option<[u8; 32]>,
    /// The hash was made so soon after a change that another could leave the stamp as it is.
    is_provisional: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Stamp {
    len: u64,
    modified: (i64, u64),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Complaint {
    Missing,
    Unreadable,
    Changed,
    Retargeted,
    Added,
}

impl fmt::Display for Complaint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Complaint::Missing => "is missing",
            Complaint::Unreadable => "cannot be read",
            Complaint::Changed => "has changed",
            Complaint::Retargeted => "has been pointed elsewhere",
            Complaint::Added => "has been added",
        })
    }
}

impl Stamp {
    fn of(status: &Stat) -> Stamp {
        Stamp { len: status.st_size as u64, modified: (status.st_mtime, status.st_mtime_nsec) }
    }
}

impl Input {
    pub fn new(status: &Stat, usage: Usage) -> Input {
        let (version, inode) = (Version::of(status), Inode::of(status));
        Input { version, inode, usage, is_open: false }
    }

    /// Another small file may have the same size and time. A large one is known by those alone.
    pub fn is(&self, status: &Stat) -> bool {
        let is_large = self.version.stamp.len > LARGEST_HASHED;
        self.version.stamp == Stamp::of(status) && (is_large || self.inode == Inode::of(status))
    }

    /// `None` if nothing would tell it from the file that has taken its place.
    pub fn version_before(&self, successor: Option<&Stat>) -> Option<Version> {
        let looks_alike = successor.is_some_and(|it| Stamp::of(it) == self.version.stamp);
        Some(self.version).filter(|it| it.hash.is_some() || !looks_alike)
    }

    /// Takes the other's hash, if it is of the same version.
    pub fn learn(&mut self, other: &Input) {
        let is_same = (self.version.stamp, self.inode) == (other.version.stamp, other.inode);
        if is_same && self.version.wants_hash() && other.version.hash.is_some() {
            self.version = other.version;
        }
    }

    /// Through a descriptor that is open already, so that no lock is released.
    pub fn hash_through(&mut self, file: impl AsFd) {
        let Ok(status) = fstat(&file) else { return };
        if self.version.wants_hash()
            && let Ok(hash) = hash(&file)
            && fstat(&file).is_ok_and(|it| self.is(&it))
        {
            (self.version.hash, self.version.is_provisional) = (Some(hash), !is_settled(&status));
        }
    }

    /// Does nothing if the stamp has changed since. If only the content has, returns how it was.
    pub fn add_hash(&mut self, location: &Location) -> Option<Version> {
        let before = self.version;
        let if_same = |status: rustix::io::Result<Stat>| status.ok().filter(|it| self.is(it));
        let status = before.wants_hash().then(|| if_same(stat(&**location)))??;
        let is_provisional = !is_settled(&status);
        let file = File::open(&**location).ok()?;
        let hash = hash(&file).ok()?;
        if_same(fstat(&file))?;
        self.version = Version { hash: Some(hash), is_provisional, ..before };
        before.hash.is_some_and(|known| known != hash).then_some(before)
    }
}

impl Version {
    pub fn of(status: &Stat) -> Version {
        Version { stamp: Stamp::of(status), hash: None, is_provisional: false }
    }

    fn wants_hash(&self) -> bool {
        (self.hash.is_none() || self.is_provisional) && self.stamp.len <= LARGEST_HASHED
    }

    /// `may_be_sealed` if the job itself may have taken away the right to read it.
    pub fn complaint(
        &self,
        location: &Location,
        trusts_times: bool,
        may_be_sealed: impl Fn() -> bool,
    ) -> Option<Complaint> {
        let Ok(status) = stat(&**location) else { return Some(Complaint::Missing) };
        let has_same_stamp = Stamp::of(&status) == self.stamp;
        let is_same = match self.hash {
            _ if status.st_size as u64 != self.stamp.len => false,
            _ if trusts_times && has_same_stamp && !self.is_provisional => true,
            Some(known) => match File::open(&**location).and_then(|file| hash(&file)) {
                Ok(found) => found == known,
                Err(it) if it.kind() == ErrorKind::PermissionDenied && may_be_sealed() => {
                    has_same_stamp
                }
                Err(_) => return Some(Complaint::Unreadable),
            },
            None => has_same_stamp,
        };
        (!is_same).then_some(Complaint::Changed)
    }
}

/// It leaves the offset alone.
fn hash(file: impl AsFd) -> io::Result<[u8; 32]> {
    let (mut hasher, mut bytes) = (blake3::Hasher::new(), vec![0; 64 << 10]);
    loop {
        match retry_on_intr(|| pread(&file, &mut bytes[..], hasher.count()))? {
            0 => return Ok(hasher.finalize().into()),
            count => hasher.update(&bytes[..count]),
        };
    }
}
