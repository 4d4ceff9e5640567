//! Files that the job had made since its checkpoint, and that others had open when a recovery took
//! them away. Those readers wait for bytes that the job has yet to write.
//!
//! One that the job was still writing is put by, and is what the job gets when it makes that file anew:
//! by the same name, after as many others of that name. One that the job had closed stays whole for its readers.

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
use crate::saved::{Key, Mark};

#[derive(Default)]
pub struct Awaited {
    /// The files that the job had open when its last epoch ended.
    pub(crate) unfinished: Mutex<BTreeSet<Key>>,
    /// By the names with which they were made.
    put_by: Mutex<BTreeMap<Location, Vec<PutBy>>>,
    /// The readers of those, until each file is back at the name that it has lost.
    parted: Readers,
    closed: Readers,
}

/// By the names that their files have lost.
type Readers = Mutex<BTreeMap<Location, Vec<(Inode, Descriptor)>>>;

pub(crate) struct PutBy {
    pub place: Location,
    /// The extended attributes that the job may have given it.
    pub attributes: BTreeSet<String>,
    /// The job had made so many others by its name since that cut, and has made so many again.
    pub cut: Mark,
    pub earlier: usize,
    pub passed: usize,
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
        self.put_by.lock().entry(name.clone()).or_default().push(file);
    }

    /// The job returns to that cut. Nothing says how many of the files that it has passed came before a later one.
    pub(crate) fn go_back(&self, cut: Mark, has_only_paused: bool) {
        for files in self.put_by.lock().values_mut() {
            let is_lost = |it: &mut PutBy| it.cut != cut && it.passed > 0 && !has_only_paused;
            files.extract_if(.., is_lost).for_each(PutBy::discard);
            for file in files {
                file.earlier -= if file.cut == cut { 0 } else { file.passed };
                (file.cut, file.passed) = (cut, 0);
            }
        }
    }

    pub(crate) fn note_reader(&self, name: &Location, inode: Inode, reader: Descriptor) {
        self.parted.lock().entry(name.clone()).or_default().push((inode, reader));
    }

    /// The job has put a file at that name.
    pub fn has_named(&self, name: &Location) {
        if let Some(readers) = self.parted.lock().get_mut(name) {
            readers.retain(|it| !name.leads_to(it.0));
        }
    }

    /// For the end of the job. It fails if a reader's file has not come back, and another has its name.
    pub fn check_parted_readers(&self) -> Result<()> {
        let parted = self.parted.lock();
        let mut replaced = parted.iter().filter(|it| it.0.is_file());
        replaced.try_for_each(|(name, readers)| ensure_gone(readers, name))
    }

    fn take_due(&self, made: &OwnedFd) -> Option<PutBy> {
        let mut all = self.put_by.lock();
        let name = (!all.is_empty()).then(|| Location::of(made))??;
        let files = all.get_mut(&name)?;
        let due = files.iter().position(|it| it.passed == it.earlier).map(|at| files.remove(at));
        files.iter_mut().for_each(|it| it.passed = it.earlier.min(it.passed + 1));
        if files.is_empty() {
            all.remove(&name);
        }
        due
    }

    pub(crate) fn note_reader_of_closed(&self, name: &Location, inode: Inode, reader: Descriptor) {
        self.closed.lock().entry(name.clone()).or_default().push((inode, reader));
    }

    /// The job has just `made` a file at `path`, by an `open` with `flags`. Returns the one to give it.
    pub fn bring_back(&self, made: OwnedFd, path: &Path, flags: OFlags) -> Result<OwnedFd> {
        let found = self.take_due(&made).and_then(|it| Some((it.find()?, it.attributes)));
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
        Location::of(&former).inspect(|it| self.has_named(it));
        Ok(former)
    }

    /// The job has opened an existing file to write. It fails if a reader would miss that.
    pub fn check_readers(&self, file: impl AsFd) -> Result<()> {
        let mut all = self.closed.lock();
        let name = (!all.is_empty()).then(|| Location::of(file)).flatten();
        name.and_then(|it| all.remove_entry(&it))
            .map_or(Ok(()), |(name, it)| ensure_gone(&it, &name))
    }

    /// For the end of the job, which has not made these again.
    pub(crate) fn discard(&self) {
        std::mem::take(&mut *self.put_by.lock()).into_values().flatten().for_each(PutBy::discard);
    }
}

fn ensure_gone(readers: &[(Inode, Descriptor)], name: &Location) -> Result<()> {
    for (inode, reader) in readers {
        ensure!(
            reader.find().and_then(inode_of) != Some(*inode),
            "process {} has the {} from before a recovery open, and would miss what the program \
             now writes there; go on with `tessellate resume`, and have it open the file again",
            reader.process,
            name.display()
        );
    }
    Ok(())
}
