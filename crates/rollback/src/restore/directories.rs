//! Putting each directory back, which comes first and destroys nothing.
//!
//! One that the job has moved is moved back, with all that it holds and whoever owns that.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::{FileType, Mode, Statx, chmod};
use rustix::process::geteuid;
use tessellate_hostfs::{Attributes, Location, lost_mounts};

use super::Plan;
use super::content::has_directory;
use super::removal::IN_THE_WAY;
use crate::observer::Observer;
use crate::saved::Entry;

/// Where directories of the cut are, each with where it belongs; and the other way round.
#[derive(Default)]
struct Whereabouts {
    belongs: BTreeMap<Location, Location>,
    is_at: BTreeMap<Location, Location>,
}

impl Whereabouts {
    fn insert(&mut self, now: Location, home: Location) {
        self.is_at.insert(home.clone(), now.clone());
        self.belongs.insert(now, home);
    }

    fn has_moved(&mut self, from: &Location, to: &Location) {
        let inner = self.belongs.range(from.below()).map(|(name, _)| name.clone());
        for name in Vec::from_iter(inner.chain([from.clone()])) {
            if let Some(home) = self.belongs.remove(&name) {
                self.insert(name.moved(from, to), home);
            }
        }
    }
}

fn is_directory(status: &Statx) -> bool {
    FileType::from_raw_mode(status.stx_mode.into()).is_dir()
}

impl Plan<'_> {
    /// Those above the job's files that it did not make, such as a scheduler's `TMPDIR`, and that have gone.
    pub(super) fn lost_parents(&self) -> Result<BTreeMap<&Location, &Option<Attributes>>> {
        let mut lost = BTreeMap::new();
        let Some(image) = self.image else { return Ok(lost) };
        let is_needed = |it: &Location| {
            !self.is_planned(it)
                && (self.idle.is_none() || self.names.range(it.below()).next().is_some())
        };
        for (directory, attributes) in image.parents.iter().filter(|it| is_needed(it.0)) {
            match directory.examine()? {
                Some(status) => ensure_not_taken(directory, &status, geteuid().as_raw())?,
                None if lost_mounts(&image.mounts)?
                    .iter()
                    .any(|it| directory.starts_with(&**it))
                    && !self.launch.settings.keep_new_files => {}
                None => drop(lost.insert(directory, attributes)),
            }
        }
        Ok(lost)
    }

    pub(super) fn make_parents(&self, observer: &dyn Observer) -> Result<()> {
        for (directory, attributes) in self.lost_parents()? {
            let made = DirBuilder::new().mode(0o700).create(self.fence.through(directory));
            made.with_context(|| {
                format!("{} is missing, and cannot be made", directory.display())
            })?;
            if let Some((mut attributes, found)) = attributes.clone().zip(directory.find()?) {
                attributes.mode |= libc::S_IRWXU;
                attributes.apply(found)?;
            }
            observer.warn(&format!("{} had gone, and has been made again", directory.display()));
        }
        Ok(())
    }

    /// Names on a disk that is away would pass for gone, and files be made again in its mount point.
    /// One that is not bare is an ordinary directory of this machine's.
    pub(super) fn check_mounts(&self) -> Result<()> {
        let Some(image) = self.image.filter(|_| !self.launch.settings.keep_new_files) else {
            return Ok(());
        };
        let is_given =
            |it: &Entry| matches!(it, Entry::File(key) if self.files[key].saved.given.is_some());
        for top in lost_mounts(&image.mounts)? {
            let is_needed = self.names.range(top.below()).any(|it| !is_given(it.1));
            ensure!(
                !is_needed || !fs::read_dir(&*top).is_ok_and(|mut it| it.next().is_none()),
                "the job's files were on a disk at {}; mount that, or add --keep-new-files to \
                 `tessellate resume` if it is lost",
                top.display()
            );
        }
        Ok(())
    }

    /// We follow no symbolic link, so a name behind a new one would pass for gone, and stay.
    pub(super) fn check_for_new_links(&self) -> Result<()> {
        for (name, _) in self.names.iter().filter(|(_, entry)| **entry == Entry::Absent) {
            ensure!(
                name.parent().is_none_or(|it| self.is_planned(it))
                    || has_directory(name)?
                    || name.symlink_metadata().is_err(),
                "a directory above {} has become a symbolic link; put the directory back, or \
                 remove that name, which was not there at the checkpoint",
                name.display()
            );
        }
        Ok(())
    }

    /// Whether the plan has it, or a name above it.
    fn is_planned(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.names.contains_key(&it.into()))
    }

    /// Lets us look into all that the plan has. Returns the modes that they had, the deepest first.
    pub(super) fn unlock_directories(&self) -> Result<Vec<(Location, Mode)>> {
        let mut modes = Vec::new();
        for name in self.names.keys() {
            let status = name.examine().with_context(|| format!("restoring {}", name.display()))?;
            let mode =
                status.filter(is_directory).map(|it| Mode::from_raw_mode(it.stx_mode.into()));
            if let Some(mode) = mode.filter(|it| !it.contains(Mode::RWXU)) {
                self.unlock_directory(name)?;
                modes.insert(0, (name.clone(), mode));
            }
        }
        Ok(modes)
    }

    pub(super) fn place_directories(&mut self) -> Result<()> {
        let directory = |(name, entry): (&Location, &Entry)| match entry {
            Entry::Directory(it) => Some((name.clone(), it.clone())),
            _ => None,
        };
        let wanted: BTreeMap<_, _> = self.names.iter().filter_map(directory).collect();
        let mut found = self.find_directories(&wanted)?;
        for (number, (name, attributes)) in wanted.iter().enumerate() {
            let placed = self.place_directory(name, attributes, number, &mut found);
            placed.with_context(|| format!("restoring {}", name.display()))?;
            name.find()?.inspect(|found| attributes.close_up(found));
        }
        Ok(())
    }

    fn find_directories(&self, wanted: &BTreeMap<Location, Attributes>) -> Result<Whereabouts> {
        let (mut found, mut strays) = (Whereabouts::default(), BTreeMap::<u64, Vec<_>>::new());
        for name in self.names.keys() {
            let status = name.examine().with_context(|| format!("restoring {}", name.display()))?;
            let Some(status) = status.filter(is_directory) else { continue };
            match wanted.get(name).filter(|it| it.are_of(&status, true)) {
                Some(_) => found.insert(name.clone(), name.clone()),
                None => strays.entry(status.stx_ino).or_default().push((name, status)),
            }
        }
        for (home, attributes) in wanted {
            let mut alike = strays.get(&attributes.real.inode.number).into_iter().flatten();
            // In a tree that has been unpacked again, another may have got its number.
            let may_have_moved = self.touched.contains(home) || !self.knows_every_change();
            let stray = alike.find(|(name, status)| {
                !found.belongs.contains_key(name)
                    && attributes.are_of(status, false)
                    && (may_have_moved || attributes.has_birth_of(status))
            });
            if let Some((name, _)) = stray.filter(|_| !found.is_at.contains_key(home)) {
                found.insert((*name).clone(), home.clone());
            }
        }
        Ok(found)
    }

    /// Those above it are in place.
    fn place_directory(
        &mut self,
        name: &Location,
        attributes: &Attributes,
        number: usize,
        found: &mut Whereabouts,
    ) -> Result<()> {
        if let Some(status) = name.examine()? {
            let is_it = found.is_at.get(name) == Some(name);
            let will_do = !found.is_at.contains_key(name) && !found.belongs.contains_key(name);
            // Only root can have given one away.
            if is_it && geteuid().is_root() {
                return Ok(());
            } else if is_it || will_do && is_directory(&status) {
                return ensure_not_taken(name, &status, attributes.user);
            }
            self.move_all(name, &self.scratch.draft(name, format!("{IN_THE_WAY}{number}")), found)?;
        }
        match found.is_at.get(name).cloned() {
            Some(now) => self.move_all(&now, name, found),
            None => Ok(DirBuilder::new().mode(0o700).create(self.fence.through(name))?),
        }
    }

    /// What the job has put under `from` gets names that are not yet in the plan.
    fn move_all(&mut self, from: &Location, to: &Location, found: &mut Whereabouts) -> Result<()> {
        let inner = self.names.range(from.below()).map(|(name, _)| name.moved(from, to));
        let new = inner.chain([to.clone()]).filter(|name| !self.names.contains_key(name));
        let new = Vec::from_iter(new);
        self.scratch.will_make(new.iter().cloned())?;
        self.names.extend(new.into_iter().map(|name| (name, Entry::Absent)));
        fs::rename(self.fence.through(from), self.fence.through(to))?;
        found.has_moved(from, to);
        let adrift = Vec::from_iter(self.adrift.extract_if(.., |it| from.below().contains(&it.0)));
        self.adrift.extend(adrift.into_iter().map(|(name, key)| (name.moved(from, to), key)));
        Ok(())
    }

    /// Its proper mode is set last of all.
    pub(super) fn unlock_directory(&self, directory: &Location) -> Result<()> {
        let mode = Mode::from_raw_mode(directory.status()?.map_or(0, |status| status.st_mode));
        if !mode.contains(Mode::RWXU) {
            // It may be somebody else's, and then the job did not lock it.
            let _ = chmod(self.fence.through(directory), mode | Mode::RWXU);
        }
        Ok(())
    }
}

/// Anyone can make a name in `/tmp` that has gone, and would get what we put there.
fn ensure_not_taken(directory: &Location, now: &Statx, user: u32) -> Result<()> {
    ensure!(
        [user, geteuid().as_raw(), 0].contains(&now.stx_uid),
        "{} now belongs to another user; have it removed",
        directory.display()
    );
    Ok(())
}
