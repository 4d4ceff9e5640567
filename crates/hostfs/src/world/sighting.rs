//! For a file system that takes no [token](super::token). A directory's change time serves as one, until
//! the job starts and changes it. So each node looks at once, and the mounts that show it are noted.

use std::ffi::OsString;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT, utimensat};
use serde::{Deserialize, Serialize};

use super::token::{is_own, is_same_directory};
use super::{Volume, volume_of};
use crate::{FileIdentity, examine_at};

/// A directory that has just been touched.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sign {
    /// Without links.
    pub place: OsString,
    directory: FileIdentity,
}

/// One mount has shown a [`Sign`]. It holds until that machine restarts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sighting {
    pub(super) sign: Sign,
    volume: Volume,
}

impl Sign {
    /// `None` unless the directory is the user's alone, and then has a time that no other would.
    pub fn leave_in(place: &Path) -> Option<Sign> {
        let look = || examine_at(CWD, place, AtFlags::STATX_FORCE_SYNC).ok().filter(is_own);
        let [last_access, last_modification] =
            [UTIME_NOW, UTIME_OMIT].map(|tv_nsec| Timespec { tv_sec: 0, tv_nsec });
        let before = FileIdentity::of(&look()?);
        utimensat(CWD, place, &Timestamps { last_access, last_modification }, AtFlags::empty())
            .ok()?;
        let directory = FileIdentity::of(&look()?);
        let is_fresh = directory.changed != before.changed && directory.changed.1 != 0;
        is_fresh.then(|| Sign { place: place.into(), directory })
    }

    pub fn sight(&self, here: &[Volume]) -> Option<Sighting> {
        let found = self.directory_here().filter(|it| it.changed == self.directory.changed)?;
        let sign = Sign { directory: found, ..self.clone() };
        Some(Sighting { sign, volume: volume_of(here, self.place.as_ref())?.clone() })
    }

    fn directory_here(&self) -> Option<FileIdentity> {
        let status = examine_at(CWD, &self.place, AtFlags::STATX_FORCE_SYNC).ok()?;
        Some(FileIdentity::of(&status)).filter(|&it| is_same_directory(self.directory, it))
    }
}

impl Sighting {
    /// Whether it is this machine's, and that mount is still there.
    pub(super) fn holds(&self, here: &[Volume]) -> bool {
        volume_of(here, self.sign.place.as_ref()) == Some(&self.volume)
            && self.sign.directory_here().is_some()
    }
}
