//! How files and names are described, in the undo log and in images.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fmt;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{self, Mode, OFlags, ResolveFlags, Stat, Statx};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use tessellate_types::Block;

use super::absences::Absences;
use super::attributes::Attributes;
use super::identity::{Mounts, Time, Translation};
use super::inputs::Inputs;
use crate::files::{Inode, examine, magic_link};

/// Names a cut, and the generation of changes that follows it. An epoch starts with cut 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub epoch: u32,
    pub cut: u32,
}

/// Sorts as the mark does.
impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:010}-{:010}", self.epoch, self.cut)
    }
}

/// Names a regular file for the whole job, whatever its inode and names become.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub epoch: u32,
    pub serial: u64,
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.epoch, self.serial)
    }
}

/// A path that can be saved whatever its encoding. A directory sorts before what is in it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Location(OsString);

impl<T: Into<PathBuf>> From<T> for Location {
    fn from(path: T) -> Location {
        Location(path.into().into_os_string())
    }
}

impl std::ops::Deref for Location {
    type Target = Path;

    fn deref(&self) -> &Path {
        self.0.as_ref()
    }
}

impl Location {
    /// Marks what is at the name, if it can be reached without following a link.
    pub fn find(&self) -> Result<Option<OwnedFd>> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        match fs::openat2(fs::CWD, &**self, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::NAMETOOLONG) => Ok(None),
            found => found.map(Some),
        }
    }

    pub fn status(&self) -> Result<Option<Stat>> {
        self.find()?.map(fs::fstat).transpose()
    }

    pub fn examine(&self) -> Result<Option<Statx>> {
        self.find()?.map(examine).transpose()
    }

    /// All names under it, in a sorted map.
    pub fn below(&self) -> Range<Location> {
        let followed_by = |next: &str| Location(OsString::from_iter([&self.0, OsStr::new(next)]));
        followed_by("/")..followed_by("0")
    }

    /// What it is called once `from`, which it starts with, has become `to`.
    pub fn moved(&self, from: &Location, to: &Location) -> Location {
        let rest = self.strip_prefix(&**from).expect("it starts with that");
        PathBuf::from_iter(to.iter().chain(rest)).into()
    }

    pub fn leads_to(&self, inode: Inode) -> bool {
        self.try_leads_to(inode).unwrap_or(false)
    }

    /// For where it would do harm to take an error for a no.
    pub fn try_leads_to(&self, inode: Inode) -> Result<bool> {
        Ok(self.status()?.is_some_and(|status| Inode::of(&status) == inode))
    }

    /// Whether the file was opened by this name, and now has none. Of one that NFS keeps under a
    /// hidden name, only the directory is known.
    pub fn once_led_to(&self, file: impl AsFd) -> bool {
        let shown = Location::shown(&file);
        let is_hidden =
            shown.file_name().is_some_and(is_silly_name) && shown.parent() == self.parent();
        let before = shown.0.as_encoded_bytes().strip_suffix(b" (deleted)");
        is_hidden
            || before == Some(self.0.as_encoded_bytes())
                && fs::fstat(file).is_ok_and(|status| status.st_nlink == 0)
    }

    /// The name by which a file was opened, unless that has been removed or it never had one.
    pub fn of(file: impl AsFd) -> Option<Location> {
        let location = Location::shown(&file);
        let is_stale = location.0.as_encoded_bytes().ends_with(b" (deleted)")
            && location.status().ok()?.map(|it| it.st_ino) != Some(fs::fstat(file).ok()?.st_ino);
        let is_deleted = location.file_name().is_some_and(is_silly_name);
        (location.is_absolute() && !is_stale && !is_deleted).then_some(location)
    }

    /// What `/proc` calls a file, whether or not that is a name.
    pub fn shown(file: impl AsFd) -> Location {
        std::fs::read_link(magic_link(file)).unwrap_or_default().into()
    }

    /// Whether it is a view of the kernel, which is neither an input nor an output.
    pub fn is_kernels(&self) -> bool {
        self.starts_with("/proc") || self.starts_with("/sys")
    }
}

/// NFS cannot delete a file that is open. It renames it so, and deletes it when it is closed.
pub fn is_silly_name(name: &OsStr) -> bool {
    let digits = name.as_encoded_bytes().strip_prefix(b".nfs");
    digits.is_some_and(|it| it.len() == 24 && it.iter().all(u8::is_ascii_hexdigit))
}

/// What a name leads to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    Absent,
    File(Key),
    Directory(Attributes),
    Symlink(Location, Attributes),
    /// A FIFO, socket or device, with its number.
    Special(u64, Attributes),
}

/// By their index in the file. The rest is zeroes.
pub type Blocks = BTreeMap<u64, Block>;

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedFile {
    pub len: u64,
    pub attributes: Attributes,
    /// Whether the job had written it by then. If not, it may be the only copy of someone's data.
    pub is_written: bool,
    /// Whether the job had made it or emptied it. If not, others may be writing parts of it.
    pub is_own: bool,
    /// Whether the job had read it, mapped it or passed it on, by a descriptor that it was given.
    pub was_read: bool,
    pub content: Option<Arc<Blocks>>,
    /// Whether the job had only appended to it, as others may do too.
    pub is_appended: bool,
    /// Whether others may have added to it between the job's writes, though those were no appends.
    pub is_shared: bool,
    /// How many names it had, whether or not we know them.
    pub links: u32,
    /// The launcher's descriptor that it was given as.
    pub given: Option<i32>,
    /// What `/proc` called it, if it had no name.
    pub last_name: Option<Location>,
    /// Whether it came from `O_TMPFILE`, and Linux would still give it a name.
    pub can_be_linked: bool,
    /// A memfd's.
    pub seals: Option<u32>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedFiles {
    pub mark: Mark,
    /// By the clock that stamps files.
    pub cut_at: Time,
    /// Those that the job has touched, and that exist.
    pub names: BTreeMap<Location, Entry>,
    pub files: BTreeMap<Key, SavedFile>,
    /// The user's own directories above those names.
    pub parents: BTreeSet<Location>,
    /// The first names in the working directory, with their inodes' numbers. If the undo log is
    /// lost, they show what has only been moved.
    pub at_home: BTreeMap<Location, u64>,
    pub inputs: Inputs,
    pub absences: Absences,
    pub translation: Arc<Translation>,
    pub mounts: Mounts,
}

impl SavedFiles {
    pub fn blocks(&self) -> impl Iterator<Item = &Block> {
        self.files.values().flat_map(|file| &file.content).flat_map(|blocks| blocks.values())
    }
}
