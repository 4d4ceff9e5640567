//! Making each name lead to what it did, once the directories are back and all content is ready.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::symlink;

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, Mode, RenameFlags, linkat, mknodat, renameat_with};
use rustix::io::Errno;

use super::Plan;
use super::content::{Staged, Way, has_directory};
use crate::Events;
use crate::files::{Inode, Kind, magic_link};
use crate::undo::saved::{Entry, Key, Location};

impl Plan<'_> {
    pub(super) fn place_all(
        &self,
        files: &mut BTreeMap<Key, Staged>,
        events: &dyn Events,
    ) -> Result<()> {
        self.gather_strays(files)?;
        // Symbolic links and FIFOs can have several names too.
        let (mut first_names, mut taken) = (BTreeMap::new(), BTreeSet::new());
        for (location, entry) in &self.names {
            let identity = match entry {
                Entry::Symlink(target, it) => Some((it.identity.inode, Some(target))),
                Entry::Special(_, it) => Some((it.identity.inode, None)),
                _ => None,
            };
            let placed = match identity.map(|it| *first_names.entry(it).or_insert(location)) {
                Some(first) if first != location => Staged::new(Way::Name(first.to_path_buf()))
                    .and_then(|mut it| self.place_file(location, &mut it, events)),
                Some(_) => self
                    .part_from(&taken, location, events)
                    .and_then(|()| self.place(location, entry, files, events))
                    .and_then(|()| Ok(location.status()?))
                    .map(|found| taken.extend(found.as_ref().map(Inode::of))),
                None => self.place(location, entry, files, events),
            };
            placed.with_context(|| format!("restoring {}", location.display()))?;
        }
        Ok(())
    }

    /// The job may have made it another name of a file that it was not at the cut.
    fn part_from(
        &self,
        taken: &BTreeSet<Inode>,
        name: &Location,
        events: &dyn Events,
    ) -> Result<()> {
        let is_taken = name.status()?.is_some_and(|it| taken.contains(&Inode::of(&it)));
        if is_taken { self.clear(name, events) } else { Ok(()) }
    }

    /// A file that the job has moved may be the only copy, and its name is about to be cleared.
    fn gather_strays(&self, files: &mut BTreeMap<Key, Staged>) -> Result<()> {
        let stray = |(&key, file): (&Key, &Staged)| {
            Some((key, file.stray.clone()?, self.draft(key, &self.files[&key])?))
        };
        let strays = Vec::from_iter(files.iter().filter_map(stray));
        self.scratch.will_make(strays.iter().map(|(.., draft)| draft.clone()))?;
        for (key, name, draft) in strays {
            let draft = self.fence.through(&draft);
            let moved = fs::rename(self.fence.through(&name), &draft);
            moved.with_context(|| format!("moving {} back", name.display()))?;
            files.get_mut(&key).expect("it was listed").way = Way::Draft(draft);
        }
        Ok(())
    }

    fn place(
        &self,
        location: &Location,
        entry: &Entry,
        files: &mut BTreeMap<Key, Staged>,
        events: &dyn Events,
    ) -> Result<()> {
        let (fenced, found) = (self.fence.through(location), location.status()?);
        let is_of_type =
            |mode: u32| found.is_some_and(|it| (it.st_mode ^ mode) & libc::S_IFMT == 0);
        match entry {
            Entry::Absent => self.clear(location, events)?,
            Entry::File(key) => {
                let staged = files.get_mut(key).expect("a file with a name is staged");
                self.place_file(location, staged, events)?;
            }
            Entry::Directory(_) => {}
            Entry::Symlink(target, it)
                if is_of_type(it.mode) && Location::from(fs::read_link(&fenced)?) == *target => {}
            Entry::Symlink(target, _) => {
                self.clear(location, events)?;
                symlink(&**target, fenced)?;
            }
            Entry::Special(_, it) if is_of_type(it.mode) => {}
            Entry::Special(device, it) => {
                self.clear(location, events)?;
                mknodat(CWD, fenced, it.file_type(), Mode::RUSR | Mode::WUSR, *device)?;
            }
        }
        Ok(())
    }

    fn place_file(&self, name: &Location, file: &mut Staged, events: &dyn Events) -> Result<()> {
        if let Some(twin) = &mut file.twin {
            return self.place_file(name, twin, events);
        }
        // One that was given to us has its own name, and the old one's directory is not here.
        let is_elsewhere = file.given.is_some() && !has_directory(name)?;
        if is_elsewhere || name.try_leads_to(file.inode)? {
            return Ok(());
        }
        self.clear(name, events)?;
        let fenced = self.fence.through(name);
        if let Way::Draft(draft) = &file.way {
            fs::rename(draft, &fenced)?;
            file.way = Way::Name(fenced);
        } else {
            let found = file.way.open()?;
            linkat(CWD, magic_link(&found), CWD, fenced, AtFlags::SYMLINK_FOLLOW)?;
        }
        Ok(())
    }

    /// Removes the name. What the job did not put in a directory is set aside, never deleted.
    fn clear(&self, location: &Location, events: &dyn Events) -> Result<()> {
        let Some(status) = location.status()? else { return Ok(()) };
        let fenced = self.fence.through(location);
        if Kind::of(&status) != Kind::Directory {
            return Ok(fs::remove_file(fenced)?);
        }
        self.unlock_directory(location)?;
        for entry in fs::read_dir(&fenced)?.collect::<Result<Vec<_>, _>>()? {
            let inner = Location::from(location.join(entry.file_name()));
            if self.names.contains_key(&inner) {
                self.clear(&inner, events)?;
            }
        }
        match rustix::fs::rmdir(&fenced) {
            Err(Errno::NOTEMPTY) => self.set_aside(location, events),
            removed => Ok(removed?),
        }
    }

    fn set_aside(&self, directory: &Location, events: &dyn Events) -> Result<()> {
        let number = directory.status()?.map_or(0, |status| status.st_ino);
        let aside = self.scratch.aside(directory, number);
        let (from, to) = (self.fence.through(directory), self.fence.through(&aside));
        renameat_with(CWD, from, CWD, to, RenameFlags::empty())?;
        events.warn(&format!(
            "{} held files that the job did not make, and is now {}",
            directory.display(),
            aside.display()
        ));
        Ok(())
    }
}
