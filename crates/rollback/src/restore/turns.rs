//! Keeps a rollback from mixing the job's turns under a lock with those of other processes.
//!
//! A *guard* is a lock that stands for other files, and nothing says which: one on a directory or on
//! a short text, or a name that only one process can make.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::os::fd::AsFd;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use tessellate_hostfs::{Attributes, Inode, Location, time};
use tessellate_sys::descriptor::lock_range;

use super::others::MOVE_IT;
use super::survey::regular;
use super::wanted::Writer;
use super::{Plan, Wanted};
use crate::locks::{LONGEST_IN_NAME_LOCK, Opened};
use crate::log::imprint::Imprint;
use crate::log::notes::Note;
use crate::log::{Deed, Record};
use crate::saved::{Entry, Key};

const LONGEST_GUARD: u64 = 64 << 10;
/// For others to end their turns.
const PATIENCE: Duration = Duration::from_secs(3);
const IF_NO_GUARD: &str =
    "if that lock does not guard it, add --keep-new-files to `tessellate resume`";

/// What the log says of the job's turns since the cut.
#[derive(Default)]
pub struct Turns {
    /// Each as the job first found it.
    pub locked: BTreeMap<Location, Imprint>,
    pub wholly_locked: BTreeSet<Location>,
    released: BTreeSet<Location>,
    /// Those of them that are still the job's, since their removal never reached the disk.
    revived: BTreeSet<Location>,
    pub made_directories: BTreeSet<Location>,
    /// Those of them of which the log does not say what was made.
    pub unknown_directories: BTreeSet<Location>,
    /// What it has made at each name, or moved there.
    pub placed_directories: BTreeMap<Location, Vec<Attributes>>,
    /// The names and targets of the links that it has removed, and had not made.
    pub taken_links: Vec<(Location, Location)>,
}

impl Turns {
    pub fn need_undoing(&self) -> bool {
        !self.locked.is_empty() || !self.taken_links.is_empty()
    }

    pub fn note(&mut self, record: &Record) {
        if let Record::Locked { name, is_whole, found } = record {
            self.locked.entry(name.clone()).or_insert(*found);
            self.wholly_locked.extend(is_whole.then(|| name.clone()));
        } else if let Record::Released(name, removed) = record {
            if removed.as_ref().is_some_and(|it| it.is_back_at(name)) {
                self.revived.insert(name.clone());
            }
            self.released.insert(name.clone());
        } else if let Record::Name(name, _) = record {
            self.released.remove(name);
        } else if let Record::MadeDirectory(name) = record {
            self.made_directories.insert(name.clone());
            self.unknown_directories.insert(name.clone());
        } else if let Record::PlacedDirectory(name, attributes) = record {
            self.unknown_directories.remove(name);
            self.placed_directories.entry(name.clone()).or_default().push(attributes.clone());
        } else if let Record::TookLink { name, target } = record {
            self.taken_links.push((name.clone(), target.clone()));
        } else if let Record::NotMade(name) = record {
            self.taken_links.pop_if(|it| it.0 == *name);
        } else if let Record::TurnsUndone = record {
            (self.locked, self.wholly_locked, self.taken_links) = Default::default();
        }
    }
}

impl Plan<'_> {
    pub(super) fn is_vouched_for(&self) -> bool {
        self.launch.settings.keep_new_files && !self.is_recovery
    }

    /// Whether the command has been given again, so that its script may have prepared files anew.
    pub(super) fn follows_script(&self) -> bool {
        self.launch.settings.is_rerun && !self.is_recovery
    }

    /// Whether the script may have made it again, as it had before the job first came to that name.
    fn may_be_scripts(&self, name: &Location) -> bool {
        let was_found_since = self.names.get(name) != Some(&Entry::Absent)
            && self.image.is_none_or(|it| !it.names.contains_key(name));
        self.follows_script()
            && (was_found_since || self.image.is_some_and(|it| it.inputs.cleared.contains(name)))
    }

    /// Those that the job has given back, and that no child of its own may have made again.
    fn released_names(&self) -> impl Iterator<Item = &Location> {
        self.turns
            .released
            .difference(&self.turns.revived)
            .filter(|it| !self.changed_by_children.contains(it))
    }

    /// A database or an HDF5 file is locked for its own sake.
    pub(super) fn is_guard(&self, name: &Location) -> bool {
        let is_text = |file: Opened| {
            let mut bytes = Vec::new();
            (&*file).read_to_end(&mut bytes).is_ok() && !bytes.contains(&0)
        };
        match regular(name).ok().flatten().map(|it| it.stx_size) {
            None => name.is_dir(),
            Some(len) => len <= LONGEST_GUARD && self.open_named(name).is_ok_and(is_text),
        }
    }

    /// Keeps others out of the turns that are about to be undone, for as long as the result lasts.
    pub(super) fn take_guards(&self) -> Result<Vec<Opened>> {
        let (mut held, deadline) = (Vec::new(), Instant::now() + PATIENCE);
        if self.is_vouched_for() {
            return Ok(held);
        }
        let wait_for = |guard: &Location, is_free: &dyn Fn() -> bool| {
            let changed = if is_free() { None } else { self.first_rewritten_by_job()? };
            while let Some(name) = changed.filter(|_| !is_free()) {
                ensure!(
                    Instant::now() < deadline,
                    "another process holds the lock {}, and the job has changed {}; go on once that \
                     has let go or, {IF_NO_GUARD}",
                    guard.display(),
                    name.display()
                );
                sleep(Duration::from_millis(2));
            }
            Ok(())
        };
        for guard in self.turns.wholly_locked.iter().filter(|it| self.is_guard(it)) {
            let (Some(status), Ok(file)) = (guard.examine()?, self.open_named(guard)) else {
                continue;
            };
            let inode = Inode::of_statx(&status);
            if self.launch.locks.are_kept_on(inode) || self.launch.given.has(inode) {
                continue;
            }
            let is_launchers = || !self.is_alone && !self.is_in_use_by_others(guard, &status);
            wait_for(guard, &|| keep_writers_out(&file) || is_launchers())?;
            // The job may have locked more files than we can have open.
            held.extend((!self.made.contains_key(&inode) && held.len() < 64).then_some(file));
        }
        for guard in self
            .released_names()
            .filter(|it| self.names.get(it) == Some(&Entry::Absent) && !self.may_be_scripts(it))
        {
            wait_for(guard, &|| guard.symlink_metadata().is_err())?;
        }
        Ok(held)
    }

    /// A file of the cut to which the job has done more than to add.
    fn first_rewritten_by_job(&self) -> Result<Option<&Location>> {
        let guarded = self.files.iter().filter(|it| it.1.is_logged && may_be_guarded(it.1));
        for (key, wanted) in guarded.filter(|it| !self.needs_no_lock(it.1)) {
            let is_rewritten = match self.survivors.get(key).and_then(|it| it.name.as_ref()) {
                None => true,
                Some(_) if wanted.last_writer.is_none() || wanted.is_only_copy() => false,
                Some(name) => self.has_other_front(name, *key, wanted)?,
            };
            if let Some(name) = wanted.names.first().filter(|_| is_rewritten) {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Whether the job has written it since the cut, and only while it had no lock at all.
    fn needs_no_lock(&self, file: &Wanted) -> bool {
        file.last_writer.is_some()
            && !file.deeds.contains(&Deed::InTurn)
            && self.knows_every_change()
    }

    /// The job will find such a name taken, as if its holder had come just after the cut.
    pub(super) fn leave_locks_to_others(&mut self) -> Result<()> {
        for name in Vec::from_iter(self.released_names().cloned()) {
            let may_be_scripts = self.may_be_scripts(&name) && name.is_dir();
            if self.names.get(&name) == Some(&Entry::Absent)
                && name.find()?.is_some()
                && !may_be_scripts
            {
                let inner = self.names.range(name.below()).map(|it| it.0.clone());
                for name in Vec::from_iter(inner.chain([name.clone()])) {
                    self.names.remove(&name);
                    self.left_to_others.insert(name);
                }
            }
        }
        Ok(())
    }

    /// Others' files at the job's names are set aside, but that would split a lock or a database.
    pub(super) fn leave_live_files_to_others(&mut self) -> Result<()> {
        let owners = self.owners();
        for (name, entry) in self.names.clone() {
            let Some(status) = regular(&name)? else { continue };
            let inode = Inode::of_statx(&status);
            let is_written = |it: &Key| {
                self.files
                    .get(it)
                    .is_some_and(|it| it.last_writer.is_some() || !it.names.is_empty())
            };
            if self.made.contains_key(&inode) || owners.get(&inode).is_some_and(is_written) {
                continue;
            }
            if entry == Entry::Absent
                && self.turns.locked.keys().any(|it| {
                    is_log_of(&name, it) && !self.names.contains_key(it) && !self.is_guard(it)
                })
            {
                self.names.remove(&name);
                self.left_to_others.insert(name);
            } else if !self.launch.given.has(inode) && self.is_in_use_by_others(&name, &status) {
                bail!(
                    "another process has put {} there since the checkpoint, and has it locked or mapped; \
                     go on once that has let go of it",
                    name.display()
                );
            }
        }
        Ok(())
    }

    /// The names that the job had at the cut, and has given back since.
    fn lost_names(&self) -> impl Iterator<Item = (&Location, &Entry)> {
        let is_short = |entry: &Entry| !matches!(entry, Entry::File(it) if self.files[it].saved.len > LONGEST_IN_NAME_LOCK);
        let had = self.released_names().filter_map(|it| self.names.get_key_value(it));
        had.filter(move |&(name, entry)| {
            *entry != Entry::Absent
                && is_short(entry)
                && self.names.range(name.below()).all(|it| is_short(it.1))
        })
    }

    /// A directory in which the job has kept nothing can hardly have had another use.
    fn is_bare_lock(&self, name: &Location, entry: &Entry) -> bool {
        matches!(entry, Entry::Directory(it) if it.real.born == it.modified)
            && self.names.range(name.below()).next().is_none()
            && self.image.is_some_and(|it| it.names.contains_key(name))
    }

    /// What has those names from now on is the job's again.
    pub(super) fn log_claims(&self) -> Result<()> {
        let names = self.released_names().filter_map(|it| self.names.get_key_value(it));
        let names = names.filter(|it| *it.1 != Entry::Absent);
        self.scratch.will_place(names.map(|(name, entry)| (name.clone(), entry.clone())).collect())
    }

    /// Fails if the job would go on in the midst of its turn with others' turns behind it, or if
    /// those would be undone with its own.
    pub(super) fn check_turns(&self) -> Result<()> {
        if self.is_vouched_for() {
            return Ok(());
        }
        self.check_merged_logs()?;
        self.check_lost_logs()?;
        for (name, _) in self.lost_names().filter(|it| !self.may_be_scripts(it.0)) {
            ensure!(
                name.find()?.is_none(),
                "the job had {} at its checkpoint, as one has a lock, and another process has it now; \
                 go on once that has removed it",
                name.display()
            );
        }
        let lost = self.launch.locks.lost.lock().clone();
        // These may well be a scratch file, or an output that is locked for its own sake.
        let is_doubtful = |name: &&Location| matches!(self.names.get(name), Some(Entry::File(it)) if self.files[it].saved.is_written && self.files[it].saved.len > 0);
        let (mut doubtful, sure): (Vec<_>, Vec<_>) =
            lost.iter().filter(|it| self.is_guard(it)).partition(is_doubtful);
        doubtful.extend(self.lost_names().map(|it| it.0));
        if let Some(guard) = sure.first().or(doubtful.first()) {
            let stays = |it: &&Wanted| it.others_wrote() && it.stays && !it.is_appended;
            let left = self.files.values().filter(stays).find_map(|it| it.names.first());
            let changed = left.or(self.first_rewritten_by_others()?).cloned();
            let counts = |entry: &Location| {
                !sure.is_empty() || doubtful.iter().any(|it| self.may_guard(it, entry))
            };
            if let Some(name) = self.first_changed_entry(counts).or(changed) {
                bail!(
                    "the job had {} locked at its checkpoint, but not ever since, and another process \
                     has changed {}; {IF_NO_GUARD}",
                    guard.display(),
                    name.display()
                );
            }
        }
        let taken = self.turns.wholly_locked.iter().filter(|it| self.is_guard(it));
        if let Some(guard) = taken.chain(self.released_names()).next()
            && let Some(name) = self.first_rewritten_by_others()?
        {
            bail!(
                "the job has had the lock {} since its checkpoint, and to go back would undo what \
                 another process has written to {}; {IF_NO_GUARD}, or else {MOVE_IT}",
                guard.display(),
                name.display()
            );
        }
        Ok(())
    }

    /// For a guard that may be scratch, and a name that has come or gone. The job must have listed its
    /// directory in its turn.
    fn may_guard(&self, guard: &Location, entry: &Location) -> bool {
        let Some((image, directory)) = self.image.zip(entry.parent()) else { return false };
        let is_its_work = |it: &Location| it.parent() == Some(directory) && it != guard;
        image.inputs.turns.has_listed_under(guard, &directory.into())
            && (entry.symlink_metadata().is_err()
                || self.names.get(guard).is_some_and(|it| self.is_bare_lock(guard, it))
                || self.touched.iter().any(is_its_work))
    }

    /// In a directory that the job had listed. One that has come or gone, and `counts`.
    fn first_changed_entry(&self, counts: impl Fn(&Location) -> bool) -> Option<Location> {
        let image = self.image?;
        let is_recent = |name: &Location| {
            let directory = name.parent().and_then(|it| Location::from(it).examine().ok()?);
            directory.is_some_and(|it| time(it.stx_ctime) >= image.cut_at)
                && name.examine().ok().flatten().is_none_or(|it| time(it.stx_ctime) >= image.cut_at)
        };
        let is_the_jobs = |it: &Location| {
            self.names.contains_key(it)
                || self.changed_by_children.contains(it)
                || self.launch.is_launchers(it)
                || self.launch.given.slots().values().any(|slot| it.leads_to(slot.inode))
        };
        image.inputs.changed_entries().find(|it| !is_the_jobs(it) && is_recent(it) && counts(it))
    }

    /// A file of the cut that is to go back, though others have written over it or replaced it.
    fn first_rewritten_by_others(&self) -> Result<Option<&Location>> {
        let owners = self.owners();
        let goes_back = |it: &(&Key, &Wanted)| {
            let is_scripts = self.follows_script() && it.1.is_own();
            may_be_guarded(it.1)
                && !is_scripts
                && !it.1.stays
                && !self.needs_no_lock(it.1)
                && it.1.last_writer != Some(Writer::Restore)
        };
        for (key, wanted) in
            self.files.iter().filter(goes_back).filter(|_| self.knows_every_change())
        {
            let Some(name) = wanted.names.first() else { continue };
            // The job's own next turn has replaced or covered their version.
            if wanted.deeds.contains(&Deed::Took) || self.adrift.iter().any(|it| it.0 == *name) {
                return Ok(Some(name));
            }
            let Some(status) = regular(name)?.filter(|it| it.stx_size > 0) else { continue };
            let inode = Inode::of_statx(&status);
            let is_rewritten = if owners.get(&inode) == Some(key) {
                wanted.others_wrote()
                    && wanted.has_own_front != Some(true)
                    && !wanted.is_only_copy()
                    && self.has_other_front(name, *key, wanted)?
            } else {
                (wanted.is_logged || !self.is_recovery)
                    && self.has_anothers_version(name, &owners)?
            };
            if is_rewritten {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// The job may have merged others' commits from a log, or they may have begun a new one.
    fn check_lost_logs(&self) -> Result<()> {
        let shared = self.files.values().filter(|it| it.saved.takes_turns).flat_map(|it| &it.names);
        let lost = self.launch.locks.lost.lock().clone();
        let (databases, owners) =
            (Vec::from_iter(shared.chain(self.turns.locked.keys()).chain(&lost)), self.owners());
        for (key, wanted) in
            self.files.iter().chain(&self.new_files).filter(|it| it.1.saved.given.is_none())
        {
            let Some(log) = wanted.names.first().or(wanted.last_name.as_ref()) else { continue };
            let is_theirs = wanted.deeds.contains(&Deed::Took) && !wanted.saved.takes_turns
                || self.open.contains(key) && self.has_anothers_version(log, &owners)?;
            if is_theirs
                && let Some(name) =
                    databases.iter().find(|it| is_log_of(log, it) && !self.is_guard(it))
            {
                bail!(
                    "another process has written {} since the last checkpoint, and to go back may take \
                     that out of {}; add --keep-new-files to `tessellate resume` if it can be lost",
                    log.display(),
                    name.display()
                );
            }
        }
        Ok(())
    }

    /// The job may only ever have locked a database, and written the log beside it, which others merge.
    fn check_merged_logs(&self) -> Result<()> {
        let left = Imprint::read(self.fence)?;
        let is_empty =
            |key| matches!(left.get(key), Some(Imprint::Dated(0, _) | Imprint::Measured(0)));
        let is_written =
            |(key, it): &(_, &Wanted)| it.last_writer.is_some() || it.is_new() && !is_empty(*key);
        let written = self.files.iter().chain(&self.new_files).filter(is_written).map(|it| it.1);
        let written =
            written.filter_map(|it| Some((it.names.first().or(it.last_name.as_ref())?, it)));
        let logs = Vec::from_iter(written.filter(|it| !it.1.saved.takes_turns).map(|it| it.0));
        for (name, found) in &self.turns.locked {
            if !self.names.contains_key(name)
                && !self.changed_by_children.contains(name)
                && regular(name)?.is_some_and(|it| !found.fits(&it))
                && !self.is_guard(name)
                && let Some(log) = logs.iter().find(|it| is_log_of(it, name))
            {
                bail!(
                    "another process has changed {} since the last checkpoint, and may have put in it \
                     what the job has written to {} since; take that out, and add --keep-new-files to \
                     `tessellate resume`",
                    name.display(),
                    log.display()
                );
            }
        }
        Ok(())
    }
}

/// As `db-wal` is of `db`.
pub fn is_log_of(log: &Location, database: &Location) -> bool {
    let ending =
        log.as_os_str().as_encoded_bytes().strip_prefix(database.as_os_str().as_encoded_bytes());
    matches!(ending, Some([b'-' | b'.', kind @ ..]) if matches!(kind, b"wal" | b"shm" | b"journal"))
}

/// Takes a shared lock of each family. Returns false if another's lock is in the way.
fn keep_writers_out(file: &Opened) -> bool {
    let (l_type, l_whence) = (libc::F_RDLCK as i16, libc::SEEK_SET as i16);
    let mut whole = libc::flock { l_type, l_whence, l_start: 0, l_len: 0, l_pid: 0 };
    flock(file, FlockOperation::NonBlockingLockShared) != Err(Errno::WOULDBLOCK)
        && !lock_range(file.as_fd(), libc::F_OFD_SETLK, &mut whole)
            .is_err_and(|it| matches!(it.raw_os_error(), Some(libc::EAGAIN | libc::EACCES)))
}

/// What the job has only added to a file can be taken off and set aside, whoever has had a turn.
fn may_be_guarded(file: &Wanted) -> bool {
    file.saved.given.is_none() && !file.is_appended && !file.is_new()
}
