//! Absolute names, and finding what they lead to.

use std::ffi::{OsStr, OsString};
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{self, Mode, OFlags, ResolveFlags, Stat, Statx};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use crate::{Inode, examine, is_silly_name, magic_link};

/// As many as Linux follows in one path.
pub const MOST_LINKS: u32 = 40;

/// A path that can be saved whatever its encoding. A directory sorts before what is in it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Location(#[serde(with = "crate::scratch")] OsString);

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

    /// Whether it is behind a directory that is closed to us.
    pub fn is_out_of_reach(&self) -> bool {
        self.find().err() == Some(Errno::ACCESS)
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
