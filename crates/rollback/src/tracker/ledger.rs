//! What the job has touched, and what must be recorded before it touches more.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Weak};

use anyhow::Result;
use rustix::fs::{FileType, OFlags, Statx, fcntl_getfl, makedev, readlinkat, tell};
use tessellate_hostfs::{
    Attributes, FileIdentity, Inode, Location, Time, Translation, examine, is_silly_name,
};
use tessellate_identity::{Doings, Inputs};
use tessellate_types::Segment;

use super::busy::Busy;
use super::keeping::Kept;
use super::losses::Losses;
use super::remade::Remade;
use super::targets::Target;
use super::turns::Turns;
use crate::file::feeders::FedFiles;
use crate::file::remnant::Remnant;
use crate::file::{Held, State, Tracked};
use crate::locks::Unclosed;
use crate::log::appends::Tail;
use crate::log::dates::Date;
use crate::log::front::Front;
use crate::log::imprint::Imprint;
use crate::log::kept::{self, Form};
use crate::log::notes::Notes;
use crate::log::{Deed, Fence, Log, Record};
use crate::saved::{Absences, Entry, Key, Mark};

pub struct Ledger {
    pub log: Log,
    pub kept: Kept,
    pub(crate) turns: Turns,
    pub(super) imprints: Arc<Notes<Imprint>>,
    dates: Notes<Date>,
    pub(crate) losses: Losses,
    pub(super) remade: Remade,
    pub(super) unreachable: BTreeMap<Inode, Arc<Target>>,
    /// Every name that the job has touched and that existed at the last cut, as it was then.
    pub names: BTreeMap<Location, Entry>,
    /// Those in this generation's log.
    pub touched: BTreeSet<Location>,
    /// What the job has made in this generation, each with its time of birth.
    pub(super) newborn: BTreeSet<(Inode, Time)>,
    /// The regular files that it has made since the last commit, in order.
    pub(crate) births: Vec<(Mark, Location, Key)>,
    /// Directories with changes that a power failure could lose, and that no image would redo.
    pub unsynced: BTreeSet<Location>,
    /// The path by which the job first changed each directory. A bind mount gives it a second.
    pub directories: BTreeMap<Inode, Location>,
    /// Those that the job has renamed and not written, and when.
    pub renamed: BTreeMap<Key, Mark>,
    /// An entry may be stale: see [`Ledger::known`].
    pub files: BTreeMap<Inode, Weak<Tracked>>,
    /// Those that a name may lead to. The others last only while they are open or being saved.
    pub named: BTreeMap<Key, Arc<Tracked>>,
    /// Earlier epochs' records know these by their keys, which must last as long as the records.
    pub restored: Vec<Arc<Tracked>>,
    pub(crate) fed: FedFiles,
    /// Those without a name that the job still had open when the epoch ended.
    pub deleted: BTreeMap<Key, Unclosed>,
    pub(crate) remnants: BTreeMap<Key, Remnant>,
    pub inputs: Inputs,
    pub absences: Absences,
    pub translation: Arc<Translation>,
    /// The names at which the job has changed older files, while it has no checkpoint.
    pub(crate) displaced: Option<BTreeSet<Location>>,
    pub child_ran: bool,
    pub has_names_since_child: bool,
    pub is_irreversible: bool,
    pub is_unrepeatable: bool,
    pub has_traffic: bool,
    pub is_saving: bool,
    pub busy: Arc<Busy>,
    /// How many bytes each segment had in use at first, and those with under half of that left.
    pub segments: BTreeMap<Segment, u64>,
    pub sparse: BTreeSet<Segment>,
    serial: u64,
}

/// A regular file that a name leads to, and a descriptor that marks it.
pub type Found = (Arc<Tracked>, OwnedFd);

impl Ledger {
    pub fn new(fence: &Arc<Fence>) -> Ledger {
        Ledger {
            log: Log::new(fence.clone(), Mark { epoch: fence.epoch.0, cut: 0 }),
            kept: Kept::new(fence.clone()),
            imprints: Arc::new(Notes::new(fence.clone())),
            dates: Notes::new(fence.clone()),
            turns: Turns::default(),
            losses: Losses::default(),
            remade: Remade::default(),
            unreachable: BTreeMap::new(),
            names: BTreeMap::new(),
            touched: BTreeSet::new(),
            newborn: BTreeSet::new(),
            births: Vec::new(),
            unsynced: BTreeSet::new(),
            directories: BTreeMap::new(),
            renamed: BTreeMap::new(),
            files: BTreeMap::new(),
            named: BTreeMap::new(),
            restored: Vec::new(),
            fed: FedFiles::new(),
            deleted: BTreeMap::new(),
            remnants: BTreeMap::new(),
            inputs: Inputs::default(),
            absences: Absences::default(),
            translation: Arc::default(),
            displaced: None,
            child_ran: false,
            has_names_since_child: false,
            is_irreversible: false,
            is_unrepeatable: false,
            has_traffic: false,
            is_saving: false,
            busy: Arc::default(),
            segments: BTreeMap::new(),
            sparse: BTreeSet::new(),
            serial: 0,
        }
    }

    /// A file's number may have gone to another, if a child or another process has deleted it.
    pub fn known(&self, inode: Inode, name: Option<&Location>) -> Option<Arc<Tracked>> {
        let file = self.files.get(&inode)?.upgrade()?;
        let state = file.state.lock();
        let is_sure = state.is_held()
            || state.is_open_for_saving()
            || name.is_some_and(|name| state.names.contains(name));
        drop(state);
        (is_sure || self.kept.has_link(file.key) || file.find().is_some()).then_some(file)
    }

    /// Notes how the file is now, and that the name leads to it.
    pub fn track(&mut self, file: impl AsFd, name: Option<&Location>) -> Result<Arc<Tracked>> {
        self.track_examined(file.as_fd(), &examine(&file)?, name)
    }

    fn track_examined(
        &mut self,
        open: BorrowedFd,
        status: &Statx,
        name: Option<&Location>,
    ) -> Result<Arc<Tracked>> {
        let attributes = Attributes::of(status, &self.translation).with_acls(open)?;
        let inode = Inode::of_statx(status);
        let file = self.known(inode, name).unwrap_or_else(|| {
            self.serial += 1;
            let key = Key { epoch: self.log.mark.epoch, serial: self.serial };
            // If one without a name was open at a cut, then that image has it under another key.
            let mut state = State::default();
            state.is_written = status.stx_nlink == 0;
            if name.is_none() {
                let shown = Location::shown(open).to_string_lossy().into_owned();
                state.links = if shown.ends_with(" (deleted)") { 0 } else { status.stx_nlink };
                state.has_no_feeder = true;
                // The kernel calls a file from `O_TMPFILE` by a number.
                let number = shown.rsplit_once("/#").and_then(|it| it.1.strip_suffix(" (deleted)"));
                state.can_be_linked = number.is_some_and(|it| it.parse::<u64>().is_ok());
            }
            self.insert(key, inode, state)
        });
        let links = status.stx_nlink.saturating_sub(self.kept.has_link(file.key).into());
        let mut state = file.state.lock();
        state.status = (status.stx_size, attributes);
        state.can_be_linked &= links == 0;
        // A file server may count a deleted file's hidden name, so we trust our own count too.
        state.links = match name {
            Some(_) => links,
            None => state.links.min(links.saturating_sub(has_silly_name(open).into())),
        };
        state.search_for_others(open)?;
        drop(state);
        self.hear_of_others(&file, open);
        name.inspect(|name| file.add_name(name));
        Ok(file)
    }

    pub fn insert(&mut self, key: Key, inode: Inode, mut state: State) -> Arc<Tracked> {
        state.generation = self.log.mark;
        let file = Arc::new(Tracked { key, inode, state: state.into() });
        self.files.insert(inode, Arc::downgrade(&file));
        file
    }

    /// What the name leads to now.
    pub fn look(&mut self, location: &Location) -> Result<(Entry, Option<Found>)> {
        let looked = self.look_only(location)?;
        if looked.0 == Entry::Absent {
            self.note_absence(location);
        }
        Ok(looked)
    }

    /// The same, but it notes no loss.
    pub(super) fn look_only(&mut self, location: &Location) -> Result<(Entry, Option<Found>)> {
        let Some(found) = location.find()? else { return Ok((Entry::Absent, None)) };
        let status = examine(&found)?;
        let attributes = Attributes::of(&status, &self.translation);
        let entry = match attributes.file_type() {
            FileType::RegularFile => {
                let file = self.track_examined(found.as_fd(), &status, Some(location))?;
                self.named.insert(file.key, file.clone());
                return Ok((Entry::File(file.key), Some((file, found))));
            }
            FileType::Directory => Entry::Directory(attributes.with_acls(found)?),
            FileType::Symlink => {
                let target = readlinkat(found, "", Vec::new())?.into_bytes();
                let target: std::ffi::OsString = std::os::unix::ffi::OsStringExt::from_vec(target);
                Entry::Symlink(target.into(), attributes)
            }
            _ => Entry::Special(makedev(status.stx_rdev_major, status.stx_rdev_minor), attributes),
        };
        Ok((entry, None))
    }

    /// The name, or what it leads to, is about to change.
    pub fn touch(&mut self, location: &Location) -> Result<Option<Found>> {
        let (entry, found) = self.look(location)?;
        // Others may have put it at a name that the log has already.
        let is_new_to_log = found.as_ref().is_some_and(|(file, _)| !file.state.lock().is_logged);
        found.as_ref().inspect(|(file, _)| self.touch_file(file));
        // What others have done to it so far must not pass for the job's doing.
        if !found.as_ref().is_some_and(|(file, _)| file.state.lock().is_written) {
            let doings = Doings { touched: &self.touched, child_ran: self.child_ran };
            self.inputs.look_again(location, doings);
            if found.is_some() && !self.touched.contains(location) {
                self.displaced.as_mut().map(|it| it.insert(location.clone()));
            }
        }
        let was_released = self.turns.released.remove(location);
        if self.touched.insert(location.clone()) || is_new_to_log || was_released {
            self.has_names_since_child = true;
            if !matches!(entry, Entry::Absent | Entry::File(_))
                && !self.names.contains_key(location)
            {
                self.log.want_spare(None);
            }
            self.log.add(Record::Name(location.clone(), entry));
        }
        Ok(found)
    }

    /// It must have just been looked at.
    pub fn touch_file(&mut self, file: &Tracked) {
        let mut state = file.state.lock();
        if !std::mem::replace(&mut state.is_logged, true) {
            self.log.add(Record::File(file.key, state.describe()));
        }
    }

    pub fn will_do(&mut self, file: &Tracked, deed: Deed) {
        let mut state = file.state.lock();
        if state.deeds.contains(&deed) {
            return;
        }
        if matches!(deed, Deed::Appended | Deed::Wrote) {
            state.deeds.retain(|it| !matches!(it, Deed::Appended | Deed::Wrote));
        }
        if deed == Deed::Appended && state.is_written {
            // Even one that the job has just made must be found, in case others append to it too.
            self.log.add(Record::File(file.key, state.describe()));
        }
        state.deeds.push(deed);
        self.log.add(Record::Did(file.key, deed));
    }

    pub fn keep_copy(&mut self, file: &Tracked, open: BorrowedFd) -> Result<()> {
        let copies = self.kept.copy(file, open, self.log.mark)?;
        copies.into_iter().for_each(|copy| self.log.want_spare(Some(copy)));
        self.will_do(file, Deed::Copied);
        Ok(())
    }

    /// The job has just changed that name, and so its directory.
    pub fn date_places_at(&self, name: &Location) {
        self.dates.note_all(self.inputs.former_places_at(name));
    }

    /// For after a restore or a child, which may have changed any.
    pub(crate) fn date_places(&self) {
        self.dates.note_all(self.inputs.former_places());
    }

    /// The job has just made the file at this name, so no earlier cut needs anything of it. The
    /// record tells it from what others may put there later.
    pub fn was_born(&mut self, location: &Location) -> Result<()> {
        location.status()?.map(|status| self.files.remove(&Inode::of(&status)));
        self.inputs.forget_source(location);
        let (entry, found) = self.look(location)?;
        if let Entry::Directory(it) | Entry::Symlink(_, it) | Entry::Special(_, it) = &entry {
            self.newborn.insert((it.real.inode, it.real.born));
        }
        if let Some((file, _)) = found {
            let mut state = file.state.lock();
            self.newborn.insert((file.inode, state.status.1.real.born));
            self.births.push((self.log.mark, location.clone(), file.key));
            (state.is_written, state.deeds) = (true, vec![Deed::Wrote]);
            self.imprints.note(file.key, state.watch.imprint);
            drop(state);
            self.touch_file(&file);
            self.remade.note_left(location, true);
        }
        match entry {
            // It costs a sync, and only a fresh start asks.
            Entry::Directory(it) if self.displaced.is_some() => {
                self.log.add(Record::PlacedDirectory(location.clone(), it));
            }
            Entry::Absent | Entry::Directory(_) => {}
            entry => self.log.add(Record::Name(location.clone(), entry)),
        }
        self.log.flush()
    }

    /// Whether the job has made it since the last cut, so that any rollback deletes it.
    pub(super) fn is_newborn(&self, file: impl AsFd) -> bool {
        let identity = examine(file).map(|it| FileIdentity::of(&it));
        identity.is_ok_and(|it| self.newborn.contains(&(it.inode, it.born)))
    }

    /// The file, which was opened by that name, is about to be written.
    pub fn will_write(&mut self, open: BorrowedFd, name: Option<Location>) -> Result<Held> {
        let name = name.map(|name| self.by_usual_path(name)).transpose()?;
        let file = Held::new(self.track(open, name.as_ref())?);
        let is_given = self.unreachable.contains_key(&file.inode);
        if name.is_none() && !is_given && file.find().is_none() && file.state.lock().links > 0 {
            // It has names that we do not know, so a restore has no other way to it.
            self.kept.link(&file, open, self.log.mark)?;
        }
        let appends = fcntl_getfl(open)?.contains(OFlags::APPEND);
        let mut state = file.state.lock();
        let (is_first, len) = (!state.is_written, state.status.0);
        if is_first && !appends && len > 0 && tell(open) == Ok(len) {
            // So programs append under a lock.
            state.shared_tail.get_or_insert(Tail::at(len));
        }
        drop(state);
        if let Some(name) = name.filter(|name| is_first || !self.names.contains_key(name)) {
            self.touch(&name)?;
        }
        self.touch_file(&file);
        let is_left_out = std::mem::take(&mut file.state.lock().is_left_out);
        let is_new_copy = (is_first || is_left_out) && !self.kept.has_copy(file.key);
        if is_new_copy && file.state.lock().watch.takes_turns {
            // The copy will have what others have written so far.
            let mut state = file.state.lock();
            state.deeds.retain(|it| *it != Deed::OthersWrote);
            state.watch.others_wrote_in = None;
            self.log.add(Record::Did(file.key, Deed::Settled));
        }
        let is_being_left_out =
            std::mem::take(&mut file.state.lock().is_being_left_out) && !is_left_out;
        if is_being_left_out {
            file.state.lock().deeds.retain(|it| *it != Deed::OthersWrote);
            self.log.add(Record::Did(file.key, Deed::LeftOut));
            self.kept.outdate_copy(file.key);
        }
        if is_first || is_new_copy || is_being_left_out {
            self.keep_copy(&file, open)?;
        }
        let mut state = file.state.lock();
        if is_first {
            let copy = self.kept.path(file.key, Form::Copy);
            state.first_found = Some(kept::describe_copy(&copy)?.into());
        }
        if !state.is_writable {
            let len = if is_first || is_left_out { state.status.0 } else { state.watch.len_at_cut };
            state.watch.front = Front::new(self.log.mark, len);
            state.watch.ends.begin(self.log.mark, len);
        }
        // A checkpoint has a file that the job was given, so others' bytes since then count already.
        let known =
            state.shared_tail.filter(|_| is_first && state.given.is_some() && state.status.0 > 0);
        let start =
            (is_first || state.status.0 == 0).then(|| known.unwrap_or(Tail::at(state.status.0)));
        let has_been_emptied = !is_first && state.tail.is_none() && start.is_some();
        state.tail = state.tail.or(start).filter(|_| appends);
        self.imprints.note(file.key, state.watch.imprint);
        let deed = if state.tail.is_some() { Deed::Appended } else { Deed::Wrote };
        drop(state);
        if has_been_emptied {
            self.will_do(&file, Deed::Wrote);
        }
        self.will_do(&file, deed);
        self.note_if_in_turn(&file);
        self.log.flush()?;
        let mut state = file.state.lock();
        (state.is_written, state.is_writable) = (true, true);
        drop(state);
        Ok(file)
    }

    pub fn irreversible(&mut self, what: String) {
        if !std::mem::replace(&mut self.is_irreversible, true) {
            self.log.add(Record::Irreversible(what));
        }
    }
}

fn has_silly_name(file: BorrowedFd) -> bool {
    Location::shown(file).file_name().is_some_and(is_silly_name)
}
