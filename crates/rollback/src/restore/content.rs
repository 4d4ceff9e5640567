//! Getting each file's content ready, before anything is destroyed.
//!
//! A file goes back in its own inode, and so keeps its owner, its other links and whoever has it
//! open. It gets a new one only if that has gone, if an earlier launcher might still write to it,
//! or if it cannot be cut while others may be appending.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{MemfdFlags, Mode, OFlags, SealFlags, fcntl_add_seals, fstat, memfd_create};
use rustix::io::Errno;
use tessellate_hostfs::{
    Attributes, FileIdentity, Inode, Kind, Location, Time, disk, is_set_aside, reopen,
};
use tessellate_identity::PUT_BACK;

use super::patch::{Patch, sync_restored};
use super::shorten::InUse;
use super::survey::{Survivor, regular};
use super::{Plan, Wanted};
use crate::bulk::Source;
use crate::log::kept::{self, Form};
use crate::log::remove_if_there;
use crate::observer::Observer;
use crate::saved::{Key, SavedFile};
use crate::tracker::cut::parents;

/// The way to a file. There may be more files than we can have open.
pub enum Way {
    /// A temporary name, which its first real name replaces.
    Draft(PathBuf),
    Name(PathBuf),
    Open(Arc<dyn AsFd + Send + Sync>),
}

pub struct Staged {
    pub inode: Inode,
    pub way: Way,
    /// The launcher's descriptor that leads to it.
    pub given: Option<i32>,
    /// The file that is to have its names, if that is another.
    pub twin: Option<Box<Staged>>,
    /// Where it is, if that is none of the names that it is to have.
    pub stray: Option<Location>,
    /// What has yet to be written to it.
    pub patch: Option<Patch>,
    /// Whether the inode that it replaces stays whole, under another name.
    pub keeps_old: bool,
}

impl Staged {
    pub fn new(way: Way) -> Result<Staged> {
        let inode = Inode::of(&fstat(way.open()?)?);
        Ok(Staged {
            inode,
            way,
            given: None,
            twin: None,
            stray: None,
            patch: None,
            keeps_old: false,
        })
    }

    /// A file server may free a deleted file that is only marked.
    pub fn held_open(file: impl AsFd + Send + Sync + 'static) -> Result<Staged> {
        Staged::new(Way::Open(Arc::new(file)))
    }
}

impl Way {
    /// It only marks the file.
    pub fn open(&self) -> rustix::io::Result<OwnedFd> {
        match self {
            Way::Draft(path) | Way::Name(path) => rustix::fs::open(
                path,
                OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC,
                Mode::empty(),
            ),
            Way::Open(file) => reopen(file, OFlags::PATH),
        }
    }
}

impl Plan<'_> {
    /// Leaves no draft behind if it fails.
    pub(super) fn stage_all(
        &self,
        mut source: Option<&mut (dyn Source + '_)>,
        observer: &dyn Observer,
    ) -> Result<BTreeMap<Key, Staged>> {
        let is_built = |key, wanted: &Wanted| {
            !wanted.is_only_copy() && (!self.is_alone || !self.survivors.contains_key(key))
        };
        let built = self.files.iter().filter(|(key, wanted)| is_built(key, wanted));
        self.scratch.will_make(built.filter_map(|(&key, wanted)| self.draft(key, wanted)))?;
        let mut staged = BTreeMap::new();
        let mut outcome = self.files.iter().try_for_each(|(&key, wanted)| {
            let file = self.stage(key, wanted, source.as_deref_mut(), observer);
            staged.extend(file.with_context(|| wanted.restoring())?.map(|it| (key, it)));
            anyhow::Ok(())
        });
        // All that is needed can be read, so now old content may go.
        let mut withdrawn = BTreeSet::new();
        outcome = outcome.and_then(|()| {
            // Nobody must open a file that is being cut by the name that said it was finished.
            let published = staged.iter_mut().filter_map(|(&key, file)| {
                let wanted = &self.files[&key];
                let is_plain =
                    !wanted.may_hold_others_writes() && !self.may_end_in_others_bytes(key, wanted);
                let draft = self
                    .draft(key, wanted)
                    .filter(|_| is_plain && file.stray.is_some() && file.patch.is_some())?;
                withdrawn.insert(key);
                Some((file, draft))
            });
            self.gather_strays(published)?;
            self.files.iter().try_for_each(|(key, wanted)| {
                match self.complete(*key, staged.get(key), source.as_deref_mut(), observer) {
                    Err(error) if error.is::<InUse>() => self
                        .replace_file_in_use(*key, source.as_deref_mut(), observer)
                        .map(|new| drop(staged.insert(*key, new))),
                    done => done,
                }
                .with_context(|| wanted.restoring())
            })
        });
        for (&key, wanted) in
            self.files.iter().filter(|it| outcome.is_err() && !withdrawn.contains(it.0))
        {
            let _ = self.draft(key, wanted).map(|it| fs::remove_file(self.fence.through(&it)));
        }
        outcome.map(|()| staged)
    }

    pub(super) fn draft(&self, key: Key, wanted: &Wanted) -> Option<Location> {
        wanted.names.first().map(|name| self.scratch.draft(name, key))
    }

    /// One that is nowhere else must still be there.
    pub(super) fn check_only_copy(&self, key: Key, wanted: &Wanted) -> Result<()> {
        let is_needed = |name: &Location| !name.file_name().is_some_and(is_set_aside);
        if !wanted.is_only_copy() || !wanted.names.iter().any(is_needed) {
            return Ok(());
        }
        let Some(survivor) = self.survivors.get(&key) else {
            let has_twin =
                |name| regular(name).is_ok_and(|it| it.is_some_and(|it| wanted.looks_like(&it)));
            ensure!(
                !wanted.names.iter().any(has_twin),
                "the job has moved several files of its length and time, and nothing tells them apart; \
                 put each back at its old name, and add --keep-new-files to `tessellate resume`"
            );
            bail!("it is missing; {PUT_BACK}");
        };
        let FileIdentity { inode, born, .. } = wanted.saved.attributes.real;
        // If others have moved it, the job may have met it anew, and written it.
        let is_others_doing = || {
            let is_it = |it: &Attributes| (it.real.inode, it.real.born) == (inode, born);
            let is_sure = !wanted.is_logged
                || survivor.inode.number == inode.number && born != Time::default();
            self.has_log
                && is_sure
                && !self.files.values().any(|it| it.has_copy() && it.sightings().any(is_it))
        };
        let may_differ = self.child_ran || wanted.is_left_to_user;
        // Another inode may be from a backup that is older than the job's rename. An input has a hash.
        let is_input =
            self.image.is_some_and(|it| wanted.names.iter().any(|name| it.inputs.has(name)));
        let is_trusted =
            may_differ || is_input || self.is_recovery || self.launch.settings.keep_new_files;
        let status =
            survivor.name.as_ref().filter(|_| !is_trusted).map(regular).transpose()?.flatten();
        let is_it = |now: rustix::fs::Statx| {
            wanted
                .sightings()
                .any(|it| it.are_of(&now, true) || it.modified.0 == now.stx_mtime.tv_sec)
        };
        ensure!(
            status.is_none_or(is_it),
            "it is not the file that the job left there; put that back, or add --keep-new-files to `tessellate resume`"
        );
        ensure!(
            survivor.len == wanted.saved.len || may_differ || is_others_doing(),
            "it has changed; {PUT_BACK}"
        );
        Ok(())
    }

    /// `None` if nothing needs the file.
    fn stage(
        &self,
        key: Key,
        wanted: &Wanted,
        mut source: Option<&mut (dyn Source + '_)>,
        observer: &dyn Observer,
    ) -> Result<Option<Staged>> {
        if wanted.is_new() {
            return Ok(None);
        }
        if let Some(staged) = self.stage_given(key, wanted, source.as_deref_mut(), observer)? {
            return Ok(Some(staged));
        }
        if let Some(file) = self.fed.get(&key) {
            return Staged::held_open(file.clone()).map(Some);
        }
        // One descriptor takes the other's place, since the program may have had nearly all.
        if let Some(file) = self.deleted.lock().remove(&key) {
            let staged = Staged::held_open(self.launch.locks.reopen(file, OFlags::RDONLY)?)?;
            if let Some(staged) = self.in_place(key, staged, source.as_deref_mut())? {
                return Ok(Some(staged));
            }
        }
        let has_no_use = wanted.names.is_empty() && wanted.saved.content.is_none();
        if has_no_use && !wanted.needs_own_inode() {
            return Ok(None);
        }
        let survivor = self.survivors.get(&key);
        if wanted.is_only_copy() {
            let survivor = survivor.context("it has just gone")?;
            if let Some(draft) = self.draft(key, wanted).filter(|_| survivor.name.is_none())
                && draft
                    .parent()
                    .and_then(|it| it.metadata().ok())
                    .is_some_and(|it| Ok(it.dev()) != self.fence.device().map_err(drop))
            {
                return self.copy_kept_link(key, wanted, draft).map(Some);
            }
            return self.stage_survivor(key, wanted, survivor).map(Some);
        }
        // An `O_TMPFILE` that has had a name since could never be given one again.
        let was_nameless = wanted.saved.links == 0 && wanted.names.is_empty();
        if let Some(survivor) = survivor.filter(|_| !was_nameless) {
            let staged = self.stage_survivor(key, wanted, survivor)?;
            if let Some(staged) = self.in_place(key, staged, source.as_deref_mut())? {
                return Ok(Some(staged));
            }
        }
        let built = self.build(key, wanted, source.as_deref_mut(), observer);
        if built.as_ref().err().and_then(errno).is_some_and(disk::is_full)
            && self.make_room(key, wanted, source.as_deref_mut(), observer)?
        {
            return self.build(key, wanted, source, observer).map(Some);
        }
        built.map(Some)
    }

    /// The job's directory has been moved to another file system, and the link with it.
    fn copy_kept_link(&self, key: Key, wanted: &Wanted, draft: Location) -> Result<Staged> {
        self.scratch.will_make([draft.clone()])?;
        let path = self.fence.through(&draft);
        let mut copy = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        std::io::copy(&mut File::open(kept::path(self.fence, key, Form::Link))?, &mut copy)?;
        // A later restore finds it by its time.
        wanted.saved.attributes.apply(&copy)?;
        disk::sync(&copy)?;
        self.fence.sync_directories(&parents([&draft]).collect())?;
        Staged::new(Way::Draft(path))
    }

    /// Removes the old file first, if the checkpoint has all of it and that would free its room.
    fn make_room(
        &self,
        key: Key,
        wanted: &Wanted,
        source: Option<&mut (dyn Source + '_)>,
        observer: &dyn Observer,
    ) -> Result<bool> {
        let old =
            self.survivors.get(&key).filter(|it| it.links == 1).and_then(|it| it.name.as_ref());
        let (Some(old), Some(draft), Some(blocks), Some(source)) =
            (old, self.draft(key, wanted), &wanted.saved.content, source)
        else {
            return Ok(false);
        };
        // One that is paused here would keep its room.
        self.end_earlier_launchers(observer)?;
        if self.launch.other_launchers()?.contains(&true) {
            return Ok(false);
        }
        remove_if_there(&self.fence.through(&draft))?;
        blocks.values().try_for_each(|block| source.read(block).map(drop))?;
        self.discard(old, observer, || {
            self.complete(key, None, None, observer)?;
            Ok(fs::remove_file(self.fence.through(old))?)
        })?;
        Ok(true)
    }

    fn stage_survivor(&self, key: Key, wanted: &Wanted, survivor: &Survivor) -> Result<Staged> {
        if survivor.name.is_none() && wanted.names.is_empty() && self.open.contains(&key) {
            return self.stage_without_name(key);
        }
        let link = || kept::path(self.fence, key, Form::Link);
        let way = Way::Name(survivor.name.as_ref().map_or_else(link, |it| it.to_path_buf()));
        let stray = survivor.name.clone().filter(|name| !wanted.names.contains(name));
        if stray.is_some() && wanted.names.is_empty() {
            // Its name is about to go.
            return Staged::held_open(self.launch.locks.reopen(way.open()?, OFlags::RDONLY)?);
        }
        let inode = match way.open() {
            Err(Errno::NOENT) if stray.is_none() && self.can_do_without(key) => survivor.inode,
            found => Inode::of(&fstat(found?)?),
        };
        Ok(Staged { inode, way, given: None, twin: None, stray, patch: None, keeps_old: false })
    }

    /// `None` if it needs a new inode after all.
    fn in_place(
        &self,
        key: Key,
        staged: Staged,
        source: Option<&mut (dyn Source + '_)>,
    ) -> Result<Option<Staged>> {
        let wanted = &self.files[&key];
        if wanted.stays {
            return Ok(Some(staged));
        }
        let is_safe = self.is_alone || self.is_out_of_reach(key);
        let open = |access| staged.way.open().and_then(|it| self.launch.locks.reopen(it, access));
        let (true, Ok(file)) = (is_safe, open(OFlags::RDONLY)) else { return Ok(None) };
        let patch = match self.compare(&file, key, wanted) {
            // A failed write may have left blocks that cannot be read.
            Err(error) if errno(&error) == Some(libc::EIO) => return Ok(None),
            patch => patch?,
        };
        if patch.is_empty() {
            // An attempt that was cut short may have written it.
            sync_restored(&file)?;
            return Ok(Some(staged));
        }
        // Whoever has opened it by the name that the job then gave it takes it for finished.
        let is_being_read = |name: &Location| {
            !wanted.needs_own_inode() && !wanted.saved.takes_turns && self.is_open_in_others(name)
        };
        if open(OFlags::RDWR).is_err() || staged.stray.as_ref().is_some_and(is_being_read) {
            return Ok(None);
        }
        self.fetch(&patch, (key, wanted), source, |_, _| Ok(()))?;
        Ok(Some(Staged { patch: Some(patch), ..staged }))
    }

    fn complete(
        &self,
        key: Key,
        staged: Option<&Staged>,
        source: Option<&mut (dyn Source + '_)>,
        observer: &dyn Observer,
    ) -> Result<()> {
        let wanted = &self.files[&key];
        if let Some(Staged { way, patch: Some(patch), .. }) = staged {
            let mut file = self.launch.locks.reopen(way.open()?, OFlags::RDWR)?;
            wanted.saved.attributes.close_up(&*file);
            return self.apply(patch, &mut file, (key, wanted), source, observer);
        }
        if self.is_unwritten(wanted) || wanted.is_remote && staged.is_some_and(|it| it.keeps_old) {
            return Ok(());
        }
        let survivor = self.survivors.get(&key).and_then(|it| it.name.as_ref());
        let has_others = self.may_end_in_others_bytes(key, wanted)
            || wanted.may_hold_others_writes() && !wanted.is_only_copy();
        let is_doubted = self.is_doubted(wanted);
        let Some(name) = survivor.filter(|_| has_others || is_doubted) else { return Ok(()) };
        let Some(old) = regular(name)?.as_ref().map(Inode::of_statx) else { return Ok(()) };
        if staged.is_none_or(|it| it.twin.as_deref().unwrap_or(it).inode != old) {
            let old = self.open_named(name)?;
            let may_be_rewritten =
                wanted.is_appended && !wanted.is_new() || wanted.may_hold_others_writes();
            let patch =
                match (may_be_rewritten || is_doubted).then(|| self.compare(&old, key, wanted)) {
                    Some(Err(_)) if !may_be_rewritten => None,
                    Some(Err(error)) if errno(&error) == Some(libc::EIO) => {
                        return self.keep_unreadable(name, key, observer).context(error);
                    }
                    patch => patch.transpose()?,
                };
            if let Some(patch) = &patch {
                self.spare_doubtful_bytes(&old, patch, false, (key, wanted), observer)?;
            }
            let len = old.metadata()?.len();
            // Those on other machines show only by what they have appended.
            let is_shared =
                staged.is_some() && self.tails.get(&key).is_some_and(|it| it.is_shared(len));
            let start = self.start_of_others_bytes(&old, patch.as_ref(), true, (key, wanted))?;
            self.spare_others_bytes(&old, start, (key, wanted), observer)?;
            let is_open = || wanted.saved.given.is_none() && self.has_other_writer(name);
            // Another machine may append a line just after the copy.
            let is_exposed = wanted.is_remote && staged.is_some();
            if wanted.is_appended && (is_shared || is_exposed || is_open()) {
                self.keep_for_others(name, key, observer)?;
            }
        }
        Ok(())
    }

    /// Others' bytes cannot be copied out of it, so all of it stays.
    fn keep_unreadable(&self, name: &Location, key: Key, observer: &dyn Observer) -> Result<()> {
        let aside = self.scratch.aside(name, format!("{key}-old"));
        fs::hard_link(self.fence.through(name), self.fence.through(&aside))?;
        let (name, aside) = (name.display(), aside.display());
        observer.warn(&format!(
            "{name} cannot be read, so a new file takes its name, and it stays as {aside}"
        ));
        self.fence.check()
    }

    /// The old inode stays whole, for those who have it open.
    pub(super) fn replace_file_in_use(
        &self,
        key: Key,
        source: Option<&mut (dyn Source + '_)>,
        observer: &dyn Observer,
    ) -> Result<Staged> {
        let new = self.build(key, &self.files[&key], source, observer).map_err(|error| {
            let advice = "make room for a second copy of it, and go on with `tessellate resume`";
            if errno(&error).is_some_and(disk::is_full) { error.context(advice) } else { error }
        });
        let new = new.context(InUse)?;
        if let Some(name) = self.survivors.get(&key).and_then(|it| it.name.as_ref()) {
            ensure!(self.keep_for_others(name, key, observer)?, InUse);
        }
        Ok(Staged { keeps_old: true, ..new })
    }

    /// A new inode, which no old writer has open.
    pub(super) fn build(
        &self,
        key: Key,
        wanted: &Wanted,
        source: Option<&mut (dyn Source + '_)>,
        observer: &dyn Observer,
    ) -> Result<Staged> {
        self.ensure_no_other_names(key, wanted)?;
        let draft = self.draft(key, wanted);
        self.scratch.will_make(draft.clone())?;
        if let Some(name) = &draft
            && !has_directory(name)?
        {
            bail!("{} is missing", name.parent().unwrap_or(name).display());
        }
        let draft = draft.map(|it| self.fence.through(&it));
        let mut options = File::options();
        let mut file = match &draft {
            None => self.nameless(&wanted.saved)?,
            Some(it) => options.read(true).write(true).create_new(true).mode(0o600).open(it)?,
        };
        self.fill(&mut file, key, wanted, source, observer)?;
        if let Some(seals) = wanted.saved.seals.filter(|_| draft.is_none()) {
            // A seal may fix the mode. Files on tmpfs have one already, and take no more.
            wanted.saved.attributes.apply(&file)?;
            let _ = fcntl_add_seals(&file, SealFlags::from_bits_retain(seals));
        }
        draft.map_or_else(|| Staged::held_open(file), |draft| Staged::new(Way::Draft(draft)))
    }

    /// They would go on leading to the old inode.
    fn ensure_no_other_names(&self, key: Key, wanted: &Wanted) -> Result<()> {
        let has_others = wanted.needs_own_inode()
            && (wanted.names.is_empty() || self.survivors.get(&key).is_none_or(|it| it.links > 1));
        let why = match self.is_alone {
            true => "it cannot be put back where they lead; restore them, and start afresh",
            false => {
                "an earlier launcher may still write to it; once that has gone for certain, remove \
                 launcher-* from the job's undo directory"
            }
        };
        ensure!(!has_others, "it has other hard links, or a name that is too long, and {why}");
        Ok(())
    }

    fn nameless(&self, saved: &SavedFile) -> Result<File> {
        let last_name = saved.last_name.as_ref();
        let text = last_name.map(|name| name.to_string_lossy()).unwrap_or_default();
        if let Some(label) = text.strip_prefix("/memfd:") {
            let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
            return Ok(memfd_create(label.trim_end_matches(" (deleted)"), flags)?.into());
        }
        // On the file system that it was on, if possible.
        let mut directories = last_name.into_iter().flat_map(|name| name.ancestors().skip(1));
        let mut flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        flags.set(OFlags::EXCL, !saved.can_be_linked);
        let made =
            directories.find(|it| it.is_dir()).map(|it| rustix::fs::open(it, flags, Mode::RWXU));
        Ok(made
            .and_then(Result::ok)
            .map_or_else(|| self.fence.scratch_file(), |it| Ok(it.into()))?)
    }
}

fn errno(error: &anyhow::Error) -> Option<i32> {
    error.downcast_ref().and_then(std::io::Error::raw_os_error)
}

pub fn has_directory(name: &Location) -> Result<bool> {
    let Some(parent) = name.parent().map(Location::from) else { return Ok(false) };
    Ok(parent.status()?.is_some_and(|it| Kind::of(&it) == Kind::Directory))
}
