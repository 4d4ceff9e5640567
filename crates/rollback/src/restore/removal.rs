//! The one way in which a restore frees a name. What is not provably the job's is set aside.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{FileType, Statx};
use rustix::io::Errno;
use tessellate_hostfs::{DRAFT, Inode, Location, is_silly_name, time};

use super::patch::Whose;
use super::scratch::with_dot;
use super::survey::regular;
use super::{Plan, Wanted};
use crate::given::Trust;
use crate::log::appends::Tail;
use crate::log::kept::TAKEN;
use crate::observer::Observer;
use crate::saved::{Entry, Key};
use crate::tracker::cut::parents;

/// In the label of a draft that is not of our making, but was in a directory's way.
pub const IN_THE_WAY: &str = "in-the-way-";

/// The files of the cut, by their inodes.
pub type Owners = BTreeMap<Inode, Key>;

impl Plan<'_> {
    pub(super) fn owners(&self) -> Owners {
        self.survivors.iter().map(|(&key, it)| (it.inode, key)).collect()
    }

    /// Whether to remove the name could lose something that the job did not write.
    pub(super) fn has_anothers_file(&self, name: &Location, owners: &Owners) -> Result<bool> {
        let Some(status) = name.examine()? else { return Ok(false) };
        let last = name.file_name().unwrap_or_default().to_string_lossy();
        let is_ours = match FileType::from_raw_mode(status.stx_mode.into()) {
            _ if last.starts_with(DRAFT) && !last.contains(IN_THE_WAY) => true,
            FileType::Directory => true,
            FileType::RegularFile => self.is_own_file(name, &status, owners)?,
            _ => self.is_own_node(name, &status),
        };
        Ok(!is_ours)
    }

    /// The same, where that would keep the name from going back. It must not be a copy of what the job
    /// left, by the user's word or by its length and time, nor what an older release made unlogged.
    pub(super) fn has_anothers_version(&self, name: &Location, owners: &Owners) -> Result<bool> {
        let settings = &self.launch.settings;
        let is_vouched = matches!(settings.trust, Trust::Vouched) && !settings.keep_new_files;
        let is_as_left = |now: Statx| self.stamps.contains(&(now.stx_size, time(now.stx_mtime)));
        let may_be_the_jobs = (!self.is_recovery || self.begins_anew())
            && (is_vouched && !self.is_recovery
                || self.is_of_older_release && !self.begins_anew() && self.touched.contains(name)
                || name.examine()?.is_some_and(is_as_left));
        Ok(!may_be_the_jobs && self.has_anothers_file(name, owners)?)
    }

    fn is_own_file(&self, name: &Location, status: &Statx, owners: &Owners) -> Result<bool> {
        let inode = Inode::of_statx(status);
        if let Some((key, _)) = self.made.get(&inode) {
            // What others have added to one that the job appends to has been copied.
            let is_unshared = |it: &Wanted| {
                (!it.others_wrote() || status.stx_size == 0) && !self.has_other_writer(name)
            };
            return Ok(self.new_files.get(key).is_none_or(is_unshared));
        } else if let Some(wanted) = owners.get(&inode).and_then(|it| self.files.get(it)) {
            return Ok(!wanted.names.is_empty() || wanted.saved.content.is_some());
        } else if status.stx_size == 0 && !self.is_recovery {
            // A shell's `>` has made it, or the job did as its launcher died.
            return Ok(true);
        }
        // An earlier restore may have built it.
        let Some(&Entry::File(key)) = self.names.get(name) else { return Ok(false) };
        let wanted = &self.files[&key];
        let (false, Ok(file)) = (wanted.is_only_copy(), self.open_named(name)) else {
            return Ok(false);
        };
        let has_front =
            self.compare(&file, key, wanted).is_ok_and(|it| it.first_change().is_none());
        let from = if has_front { wanted.saved.len } else { 0 };
        Ok(has_only_messages(&file, from)?)
    }

    fn is_own_node(&self, name: &Location, status: &Statx) -> bool {
        let is_as_wanted = match self.names.get(name) {
            Some(Entry::Symlink(target, _)) => {
                fs::read_link(&**name).is_ok_and(|it| it == **target)
            }
            Some(Entry::Special(_, it)) => {
                it.file_type() == FileType::from_raw_mode(status.stx_mode.into())
            }
            Some(Entry::Absent | Entry::File(_) | Entry::Directory(_)) | None => false,
        };
        let mut alike = self.known_nodes.get(&status.stx_ino).into_iter().flatten();
        is_as_wanted || alike.any(|it| it.are_of(status, true))
    }

    /// From then on the name can be removed or replaced, unless it is a directory's.
    pub(super) fn spare(&self, name: &Location, observer: &dyn Observer) -> Result<()> {
        if !self.has_anothers_file(name, &self.owners)? {
            return self.spare_if_unproven(name, observer);
        }
        // The job or its child may have made it unseen, and then it does not belong among the results.
        // An older release did not log which files the job made.
        let aside =
            self.set_aside(name, self.child_ran || !self.has_log || self.is_of_older_release)?;
        let (name, aside) = (name.display(), aside.display());
        observer.warn(&format!("{name} was not as the job had left it, and is now {aside}"));
        Ok(())
    }

    /// No length or time need show another's write to a file that the job has made.
    fn spare_if_unproven(&self, name: &Location, observer: &dyn Observer) -> Result<()> {
        let made = regular(name)?.filter(|it| it.stx_size > 0).as_ref().map(Inode::of_statx);
        let Some((inode, (key, wanted))) = made.and_then(|it| Some((it, self.made_file(it)?)))
        else {
            return Ok(());
        };
        let can_go = |name: &Location| {
            self.open_named(name).is_ok_and(|it| {
                self.is_proven(&it, key, wanted) && !self.has_late_writer(name, &it, inode)
            })
        };
        if !wanted.is_remote && can_go(name) {
            return Ok(());
        }
        let aside = self.move_out_of_sight(name, self.label_of_new(name))?;
        // On a server it is proved only once nobody can open it. Whoever appends may have it open.
        if wanted.is_remote && !wanted.is_appended && can_go(&aside) {
            return Ok(fs::remove_file(self.fence.through(&aside))?);
        }
        self.warn_of_new(&aside, observer);
        Ok(())
    }

    /// Whether a new file can go with no loss to others.
    pub(super) fn is_proven(&self, file: &File, key: Key, wanted: &Wanted) -> bool {
        let is_copied = self.files.contains_key(&key)
            && matches!(self.start_of_others_bytes(file, None, true, (key, wanted)), Ok(Some(0)));
        is_copied || self.has_own_end(file, key, 0)
    }

    pub(super) fn label_of_new(&self, name: &Location) -> String {
        let last: String =
            name.file_name().unwrap_or_default().to_string_lossy().chars().take(40).collect();
        format!("new-{last}-{}", self.scratch.next_label())
    }

    /// To the job's directory, or else near the name, where it keeps no directory from going.
    pub(super) fn move_out_of_sight(&self, name: &Location, label: String) -> io::Result<Location> {
        let goes = |it: &&Path| {
            it.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(DRAFT.as_bytes()))
                || self
                    .names
                    .get(&(*it).into())
                    .is_some_and(|it| !matches!(it, Entry::Directory(_)))
        };
        let top = name.ancestors().filter(goes).last().map_or(name.clone(), Location::from);
        let move_to = |aside: Location| {
            fs::rename(self.fence.through(name), self.fence.through(&aside)).map(|()| aside)
        };
        let in_job_dir = (self.fence.is_durable)
            .then(|| move_to(self.scratch.aside(&self.fence.directory().into(), &label)).ok());
        in_job_dir
            .flatten()
            .map_or_else(|| move_to(with_dot(&self.scratch.aside(&top, &label))), Ok)
    }

    pub(super) fn warn_of_new(&self, aside: &Location, observer: &dyn Observer) {
        if self.scratch.is_first_in_its_directory(aside) {
            let start = self.scratch.aside(aside, "");
            let is_hidden = aside.file_name().is_some_and(|it| it.as_encoded_bytes()[0] == b'.');
            observer.warn(&format!(
                "others may have written to files that the job has made, so those that go \
                 are kept as {}new-*",
                if is_hidden { with_dot(&start) } else { start }.display()
            ));
        }
    }

    /// Removes the name.
    pub(super) fn clear(&self, location: &Location, observer: &dyn Observer) -> Result<()> {
        if self.keep_for_readers(location, observer)? {
            return Ok(());
        }
        let Some(status) = location.status()? else { return Ok(()) };
        let fenced = self.fence.through(location);
        if !FileType::from_raw_mode(status.st_mode).is_dir() {
            return self.discard(location, observer, || {
                self.spare(location, observer)?;
                Ok(location.status()?.map_or(Ok(()), |_| fs::remove_file(fenced))?)
            });
        }
        self.unlock_directory(location)?;
        for entry in fs::read_dir(&fenced)?.collect::<Result<Vec<_>, _>>()? {
            let inner = Location::from(location.join(entry.file_name()));
            if self.names.contains_key(&inner) {
                self.clear(&inner, observer)?;
            }
        }
        if self.can_stand(location)? {
            self.launch.left_standing.add(location, None);
            return Ok(());
        }
        match rustix::fs::rmdir(&fenced) {
            Err(Errno::NOTEMPTY) => {}
            removed => return Ok(removed?),
        }
        let aside = self.set_aside(location, false)?;
        let (location, aside) = (location.display(), aside.display());
        observer
            .warn(&format!("{location} held files that the job did not make, and is now {aside}"));
        Ok(())
    }

    /// Whether the job will make the directory again, and others use it or have files in it that are no child's.
    fn can_stand(&self, directory: &Location) -> Result<bool> {
        let is_others = |it: fs::DirEntry| !is_silly_name(&it.file_name());
        Ok(self.knows_every_change()
            && self.names.get(directory) == Some(&Entry::Absent)
            && self.turns.made_directories.contains(directory)
            && (fs::read_dir(&**directory)?.flatten().any(is_others)
                || !self.is_final && self.is_open_in_others(directory)))
    }

    /// Returns its new name.
    fn set_aside(&self, name: &Location, is_likely_ours: bool) -> Result<Location> {
        let label = self.scratch.next_label();
        let move_beside = |other: &Location| {
            let aside = self.scratch.aside(other, &label);
            fs::rename(self.fence.through(name), self.fence.through(&aside)).map(|()| aside)
        };
        let in_job_dir = (is_likely_ours && self.fence.is_durable)
            .then(|| move_beside(&self.fence.directory().into()).ok());
        let aside = in_job_dir.flatten().map_or_else(|| move_beside(name), Ok)?;
        self.fence.sync_directories(&parents([&aside]).collect())?;
        Ok(aside)
    }

    /// Those that others made after the cut, and that the job has removed.
    pub(super) fn set_aside_taken_links(&self, observer: &dyn Observer) -> Result<()> {
        let target =
            |it: &Entry| if let Entry::Symlink(to, _) = it { Some(to.clone()) } else { None };
        let restored = BTreeSet::from_iter(self.names.values().filter_map(target));
        for (name, target) in &self.turns.taken_links {
            if restored.contains(target) || self.changed_by_children.contains(name) {
                continue;
            }
            let stays = |it: &&Path| it.parent().is_some_and(Path::is_dir);
            let beside = name.ancestors().find(stays).expect("the root is a directory");
            let aside = self.scratch.aside(&beside.into(), self.scratch.next_label());
            symlink(&**target, self.fence.through(&aside))?;
            self.fence.sync_directories(&parents([&aside]).collect())?;
            let (name, aside) = (name.display(), aside.display());
            observer
                .warn(&format!("the job had removed another's link {name}, which is now {aside}"));
        }
        Ok(())
    }

    /// What others had written to files that the job has since cut or deleted.
    pub(super) fn set_aside_taken(&self, observer: &dyn Observer) -> Result<()> {
        let since = self.mark().to_string();
        let taken = Vec::from_iter(self.fence.list(TAKEN)?.into_iter().filter(|it| *it >= since));
        for (key, wanted) in self.files.iter().chain(&self.new_files).filter(|_| !taken.is_empty())
        {
            for name in taken.iter().filter(|it| it[since.len() + 1..] == key.to_string()) {
                let path = self.fence.own(format!("{TAKEN}{name}"));
                let home = wanted.names.first().or(wanted.last_name.as_ref());
                let home = home.cloned().map_or_else(
                    || std::path::absolute("a deleted file").map(Location::from),
                    Ok,
                )?;
                let copy = |mut to: &File| io::copy(&mut File::open(&path)?, &mut to).map(drop);
                let (aside, _) =
                    (self.copy_aside(&home, self.scratch.next_label(), Whose::Others, copy))
                        .context("setting aside what the job has taken from others")?;
                observer.warn(&format!(
                    "others had written to {} before the job cut it or deleted it, and what went is kept in {}",
                    home.display(),
                    aside.display()
                ));
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

/// Whether nothing follows that offset but messages of ours, as with `>log 2>&1`.
pub fn has_only_messages(file: &File, from: u64) -> io::Result<bool> {
    let len = file.metadata()?.len();
    let tail = Tail::at(from).past_messages(len, |to, at| file.read_exact_at(to, at));
    Ok(!tail.would_lose(len, from))
}
