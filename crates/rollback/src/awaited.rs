//! Files that the job had made since its checkpoint, and that others had open when a recovery took
//! them away. Those readers wait for bytes that the job has yet to write.
//!
//! One that the job was still writing is put by, and has its name again when the job makes that anew,
//! just as a second native run would find it. One that the job had closed stays whole for its readers.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use tessellate_hostfs::{Attributes, Inode, Location, Translation, examine, inode_of};

use crate::descriptors::Descriptor;
use crate::saved::Key;

#[derive(Default)]
pub struct Awaited {
    /// The files that the job had open when its last epoch ended.
    pub(crate) unfinished: Mutex<BTreeSet<Key>>,
    /// Each of these is by the name that the file has lost.
    put_by: Mutex<BTreeMap<Location, PutBy>>,
    closed: Mutex<BTreeMap<Location, Vec<(Inode, Descriptor)>>>,
}

pub(crate) struct PutBy {
    pub place: Location,
    /// The extended attributes that the job may have given it.
    pub attributes: BTreeSet<String>,
}

impl PutBy {
    /// Removing a directory moves it up. The user may have removed it, as a file that was set aside.
    fn find(&self) -> Option<PathBuf> {
        let last = self.place.file_name()?;
        self.place.ancestors().skip(1).map(|it| it.join(last)).find(|it| it.exists())
    }

    fn discard(self) {
        let _ = self.find().map(fs::remove_file);
    }
}

impl Awaited {
    pub(crate) fn put_by(&self, name: &Location, file: PutBy) {
        self.put_by.lock().insert(name.clone(), file).into_iter().for_each(PutBy::discard);
    }

    pub(crate) fn note_reader_of_closed(&self, name: &Location, inode: Inode, reader: Descriptor) {
        self.closed.lock().entry(name.clone()).or_default().push((inode, reader));
    }

    /// The job has just `made` a file at `path`, by an `open` with `flags`. Returns the one to give it.
    pub fn bring_back(&self, made: OwnedFd, path: &Path, flags: OFlags) -> Result<OwnedFd> {
        let found = take(&self.put_by, &made).and_then(|it| Some((it.find()?, it.attributes)));
        let Some((place, attributes)) = found else { return Ok(made) };
        let mut fresh =
            Attributes::of(&examine(&made)?, &Translation::default()).with_acls(&made)?;
        fresh.changed = attributes;
        fs::set_permissions(&place, Permissions::from_mode(0o600))?;
        File::options().write(true).truncate(true).open(&place)?;
        let former =
            rustix::fs::open(&place, flags - OFlags::CREATE - OFlags::EXCL, Mode::empty())?;
        fresh.apply(&former)?;
        fs::rename(&place, path)?;
        Ok(former)
    }

    /// The job has opened an existing file to write. It fails if a reader would miss that.
    pub fn check_readers(&self, file: impl AsFd) -> Result<()> {
        for (inode, reader) in take(&self.closed, &file).into_iter().flatten() {
            ensure!(
                reader.find().and_then(inode_of) != Some(inode),
                "process {} has the {} from before a recovery open, and would miss what the program \
                 now writes there; go on with `tessellate resume`, and have it open the file again",
                reader.process,
                Location::shown(&file).display()
            );
        }
        Ok(())
    }

    /// For the end of the job, which has not made these again.
    pub(crate) fn discard(&self) {
        std::mem::take(&mut *self.put_by.lock()).into_values().for_each(PutBy::discard);
    }
}

fn take<T>(all: &Mutex<BTreeMap<Location, T>>, file: impl AsFd) -> Option<T> {
    let mut all = all.lock();
    if all.is_empty() { None } else { all.remove(&Location::of(file)?) }
}
