//! One input, and how to recognise it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;

use rustix::fs::{Stat, fstat, stat};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::{Inode, Location, Time, is_settled};
use tessellate_sys::descriptor::with_own_table;

use crate::hash::{Hash, PIECE, hash};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Input {
    pub version: Version,
    /// The real one. A copy may take its place.
    pub inode: Inode,
    pub usage: Usage,
    /// Whether it was open or mapped at the cut.
    pub is_open: bool,
    /// Its usage does not say so once a child has opened it to write.
    pub(crate) was_read_by_child: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Usage {
    /// It was found open, and may be for writing only.
    Held,
    /// The job has opened it to read, and has taken no byte of it yet.
    Opened,
    /// A child has read it. They read much that only the machine or the user's account is about.
    ByChild,
    /// A command names it, so it may have been read where we cannot see.
    Named,
    /// A child has written it, and left it so.
    Left,
    Read,
}

impl Usage {
    pub fn is_reading(self) -> bool {
        matches!(self, Usage::Opened | Usage::ByChild | Usage::Named | Usage::Read)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Version {
    stamp: Stamp,
    /// Its ctime. While that stands the bytes do too, but another proves nothing.
    changed: Time,
    digest: Digest,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Digest {
    /// An older release did not hash it, so only its stamp is known.
    Unknown,
    /// Not yet; or in a checkpoint, since it could not be read, or changed meanwhile.
    Unhashed,
    /// Made so soon after a change that another could leave its times as they are.
    Provisional(Hash),
    Hashed(Hash),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    len: u64,
    pub modified: (i64, u64),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Complaint {
    Missing,
    Unreadable,
    Changed,
    Unproven,
    Restamped,
    Reordered,
    OtherMode,
    OtherAttribute,
    Retargeted,
    Added,
}

impl fmt::Display for Complaint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Complaint::Missing => "is missing",
            Complaint::Unreadable => "cannot be read",
            Complaint::Changed => "has changed",
            Complaint::Unproven => "may have changed",
            Complaint::Restamped => "has changed in length or time",
            Complaint::Reordered => "has become newer than a file that it goes with",
            Complaint::OtherMode => "has changed in kind or permissions",
            Complaint::OtherAttribute => "has changed in an extended attribute",
            Complaint::Retargeted => "has been pointed elsewhere",
            Complaint::Added => "has been added",
        })
    }
}

impl Stamp {
    pub fn of(status: &Stat) -> Stamp {
        Stamp { len: status.st_size as u64, modified: (status.st_mtime, status.st_mtime_nsec) }
    }
}

fn ctime(status: &Stat) -> Time {
    (status.st_ctime, status.st_ctime_nsec as i64)
}

impl Input {
    pub fn new(status: &Stat, usage: Usage) -> Input {
        let (version, inode) = (Version::of(status), Inode::of(status));
        Input { version, inode, usage, is_open: false, was_read_by_child: false }
    }

    /// Its bytes may still have changed, which the next hash will show.
    pub fn is(&self, status: &Stat) -> bool {
        (self.version.stamp, self.inode) == (Stamp::of(status), Inode::of(status))
    }

    pub fn is_like(&self, other: &Input) -> bool {
        (self.version.stamp, self.inode) == (other.version.stamp, other.inode)
    }

    /// Nothing would tell of its first read after a restore.
    pub(crate) fn is_found_open(&mut self) {
        self.is_open = true;
        if self.usage == Usage::Opened {
            self.usage = Usage::Read;
        }
    }

    pub(crate) fn is_only_left(&self) -> bool {
        self.usage == Usage::Left && !self.is_open
    }

    pub fn is_small(&self) -> bool {
        self.version.stamp.len <= PIECE
    }

    pub fn has_hash(&self) -> bool {
        self.version.hash().is_some()
    }

    pub fn wants_hash(&self, status: &Stat) -> bool {
        self.is(status) && !self.version.is_proven(status)
    }

    /// `None` if nothing would tell it from the file that has taken its place.
    pub fn version_before(&self, successor: Option<&Stat>) -> Option<Version> {
        let looks_alike = successor.is_some_and(|it| Stamp::of(it) == self.version.stamp);
        Some(self.version).filter(|it| it.hash().is_some() || !looks_alike)
    }

    /// The file of that `status`, with its hash. It fails if the file changes meanwhile.
    pub fn hashed<F: AsFd>(
        status: &Stat,
        open: impl Fn() -> io::Result<F> + Sync,
    ) -> io::Result<Input> {
        let (mut input, is_settled) = (Input::new(status, Usage::Held), is_settled(status));
        let open_same = || {
            let file = open()?;
            let now = fstat(&file)?;
            let is_same = input.is(&now) && ctime(&now) == ctime(status);
            if is_same { Ok(file) } else { Err(io::Error::other("it is changing")) }
        };
        let hash = hash(input.version.stamp.len, open_same)?;
        open_same()?;
        input.version.digest =
            if is_settled { Digest::Hashed(hash) } else { Digest::Provisional(hash) };
        Ok(input)
    }

    /// Takes a later hash of the same file. If its bytes may have changed, returns how it was.
    pub fn learn(&mut self, hashed: &Input) -> Option<Option<Version>> {
        let (before, now) = (self.version, hashed.version);
        if !self.is_like(hashed) || now.hash().is_none() {
            return None;
        }
        self.version = now;
        match before.hash() {
            Some(known) => (Some(known) != now.hash()).then_some(Some(before)),
            None => {
                let may_differ = before.digest == Digest::Unhashed && before.changed != now.changed;
                may_differ.then_some(None)
            }
        }
    }

    /// The job has set its attributes, which leaves the bytes as they were.
    pub fn was_altered(&mut self, status: &Stat) {
        if Stamp::of(status).len != self.version.stamp.len || !self.has_hash() {
            self.version = Version::of(status);
        }
        (self.version.stamp, self.inode) = (Stamp::of(status), Inode::of(status));
    }
}

impl Version {
    pub fn of(status: &Stat) -> Version {
        Version { stamp: Stamp::of(status), changed: ctime(status), digest: Digest::Unhashed }
    }

    pub(crate) fn len_and_time(&self) -> (u64, Time) {
        (self.stamp.len, (self.stamp.modified.0, self.stamp.modified.1 as i64))
    }

    fn hash(&self) -> Option<Hash> {
        match self.digest {
            Digest::Provisional(hash) | Digest::Hashed(hash) => Some(hash),
            Digest::Unknown | Digest::Unhashed => None,
        }
    }

    /// Whether that file is longer, and no hash shows that it begins otherwise.
    pub fn may_be_start_of(&self, name: &Location) -> bool {
        let start = || with_own_table(|| hash(self.stamp.len, || File::open(&**name)));
        name.metadata().is_ok_and(|it| it.is_file() && it.len() > self.stamp.len)
            && self.hash().is_none_or(|known| start().is_ok_and(|it| it == known))
    }

    fn is_untouched(&self, status: &Stat) -> bool {
        (self.stamp, self.changed) == (Stamp::of(status), ctime(status))
    }

    fn is_proven(&self, status: &Stat) -> bool {
        matches!(self.digest, Digest::Hashed(_)) && self.is_untouched(status)
    }
}

/// Holds files against their versions, and reads each only once.
pub struct Comparer<'a> {
    /// Only within one launcher's life, since an image or an archive may give files any times.
    trusts_times: bool,
    /// Then a restore has put it back, or the job may have taken away the right to read it.
    is_the_jobs: &'a dyn Fn(&Location) -> bool,
    hashed: RefCell<BTreeMap<Location, Input>>,
}

impl<'a> Comparer<'a> {
    pub fn new(trusts_times: bool, is_the_jobs: &'a dyn Fn(&Location) -> bool) -> Comparer<'a> {
        Comparer { trusts_times, is_the_jobs, hashed: RefCell::default() }
    }

    pub fn complaint(&self, version: &Version, location: &Location) -> Option<Complaint> {
        let Ok(status) = stat(&**location) else { return Some(Complaint::Missing) };
        let by_stamp = (Stamp::of(&status) != version.stamp).then_some(Complaint::Changed);
        match version.digest {
            _ if status.st_size as u64 != version.stamp.len => Some(Complaint::Changed),
            _ if self.trusts_times && version.is_proven(&status) => None,
            Digest::Unknown => by_stamp,
            Digest::Unhashed if version.is_untouched(&status) => None,
            Digest::Unhashed if (self.is_the_jobs)(location) => by_stamp,
            Digest::Unhashed => by_stamp.or(Some(Complaint::Unproven)),
            Digest::Provisional(_) | Digest::Hashed(_) => match self.read(location, &status) {
                Ok(found) => (found.hash() != version.hash()).then_some(Complaint::Changed),
                Err(error) => match error.kind() {
                    ErrorKind::PermissionDenied if (self.is_the_jobs)(location) => by_stamp,
                    ErrorKind::Other => Some(Complaint::Unproven),
                    _ => Some(Complaint::Unreadable),
                },
            },
        }
    }

    fn read(&self, location: &Location, status: &Stat) -> io::Result<Version> {
        let mut all = self.hashed.borrow_mut();
        if !all.get(location).is_some_and(|it| it.is(status) && it.version.is_untouched(status)) {
            // To close a descriptor of our own table would release the guest's locks.
            let hashed = with_own_table(|| Input::hashed(status, || File::open(&**location)))?;
            all.insert(location.clone(), hashed);
        }
        Ok(all[location].version)
    }

    /// Those that have their old bytes need not be read again, whatever their times are now.
    pub fn update(&self, files: &mut BTreeMap<Location, Input>) {
        for (location, found) in &*self.hashed.borrow() {
            let is_same = |it: &&mut Input| it.version.hash() == found.version.hash();
            if let Some(input) = files.get_mut(location).filter(is_same) {
                input.version = found.version;
            }
        }
    }
}
