//! Making each name lead to what it did, once the directories are back and all content is ready.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, linkat};
use rustix::io::Errno;
use tessellate_hostfs::{Location, magic_link};

use super::Plan;
use super::content::{Staged, Way, has_directory};
use super::survey::regular;
use crate::observer::Observer;
use crate::saved::{Entry, Key};

impl Plan<'_> {
    pub(super) fn place_all(
        &self,
        files: &mut BTreeMap<Key, Staged>,
        observer: &dyn Observer,
    ) -> Result<()> {
        let with_draft = |(&key, file)| Some((file, self.draft(key, &self.files[&key])?));
        self.gather_strays(files.iter_mut().filter_map(with_draft))?;
        self.place_nodes(observer)?;
        for (location, entry) in &self.names {
            let placed = match entry {
                Entry::Absent => self.clear(location, observer),
                Entry::File(key) => {
                    let staged = files.get_mut(key).expect("a file with a name is staged");
                    let placed = self.place_file(location, staged, observer);
                    let has_just_gone = || {
                        matches!(&staged.way, Way::Name(it) if *it == **location)
                            && staged.way.open().err() == Some(Errno::NOENT)
                    };
                    let is_excused =
                        placed.is_err() && self.can_do_without(*key) && has_just_gone();
                    if is_excused { Ok(()) } else { placed }
                }
                Entry::Directory(_) | Entry::Symlink(..) | Entry::Special(..) => Ok(()),
            };
            placed.with_context(|| format!("restoring {}", location.display()))?;
        }
        Ok(())
    }

    /// A file that the job has moved may be the only copy, and its name is about to be cleared. So
    /// it goes to the draft's name that it comes with.
    pub(super) fn gather_strays<'a>(
        &self,
        files: impl Iterator<Item = (&'a mut Staged, Location)>,
    ) -> Result<()> {
        let strays = files.filter_map(|(file, draft)| Some((file.stray.take()?, file, draft)));
        let strays = Vec::from_iter(strays);
        self.scratch.will_make(strays.iter().map(|(.., draft)| draft.clone()))?;
        for (name, file, draft) in strays {
            let draft = self.fence.through(&draft);
            let moved = fs::rename(self.fence.through(&name), &draft);
            moved.with_context(|| format!("moving {} back", name.display()))?;
            file.way = Way::Draft(draft);
        }
        Ok(())
    }

    pub(super) fn place_file(
        &self,
        name: &Location,
        file: &mut Staged,
        observer: &dyn Observer,
    ) -> Result<()> {
        if let Some(twin) = &mut file.twin {
            return self.place_file(name, twin, observer);
        }
        // One that was given to us has its own name, and the old one's directory is not here.
        let is_elsewhere = file.given.is_some() && !has_directory(name)?;
        if is_elsewhere || name.try_leads_to(file.inode)? {
            return Ok(());
        }
        // A draft replaces a file in one step. Others would make a missing name again, to append.
        if !matches!(file.way, Way::Draft(_)) || regular(name)?.is_none() {
            self.clear(name, observer)?;
        } else {
            self.keep_for_readers(name, observer)?;
        }
        let fenced = self.fence.through(name);
        if let Way::Draft(draft) = &file.way {
            self.discard(name, observer, || {
                self.spare(name, observer)?;
                Ok(fs::rename(draft, &fenced)?)
            })?;
            file.way = Way::Name(fenced);
        } else {
            let found = file.way.open()?;
            linkat(CWD, magic_link(&found), CWD, fenced, AtFlags::SYMLINK_FOLLOW)?;
        }
        Ok(())
    }
}
