//! What the job has touched, and what must be recorded before it touches more.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Weak};

use anyhow::Result;
use rustix::fs::{FileType, Statx, fstat, makedev, readlinkat};
use tessellate_types::Segment;

use super::fence::Fence;
use super::file::{Held, State, Tracked};
use super::identity::Translation;
use super::inputs::{Doings, Inputs};
use super::kept::{Form, Kept};
use super::log::{Log, Record};
use super::saved::{Attributes, Entry, Key, Location, Mark, is_silly_name};
use crate::files::{Inode, examine};

pub struct Ledger {
    pub log: Log,
    pub kept: Kept,
    /// Every name that the job has touched and that existed at the last cut, as it was then.
    pub names: BTreeMap<Location, Entry>,
    /// Those in this generation's log.
    pub touched: BTreeSet<Location>,
    /// Directories with changes that a power failure could lose, and that no image would redo.
    pub unsynced: BTreeSet<Location>,
    /// An entry may be stale: see [`Ledger::known`].
    pub files: BTreeMap<Inode, Weak<Tracked>>,
    /// Those that a name may lead to. The others last only while they are open or being saved.
    pub named: BTreeMap<Key, Arc<Tracked>>,
    /// Earlier epochs' records know these by their keys, which must last as long as the records.
    pub restored: Vec<Arc<Tracked>>,
    pub inputs: Inputs,
    pub translation: Arc<Translation>,
    pub child_ran: bool,
    /// Another process has written for the job, and a power failure could lose that.
    pub has_unknown_writes: bool,
    pub is_irreversible: bool,
    pub is_unrepeatable: bool,
    pub has_traffic: bool,
    pub is_saving: bool,
    /// How many bytes each segment had in use at first, and those with under half of that left.
    pub segments: BTreeMap<Segment, u64>,
    pub sparse: BTreeSet<Segment>,
    serial: u64,
}

/// A regular file that a name leads to, and a descriptor that marks it.
pub type Found = (Arc<Tracked>, OwnedFd);

/// What a call will have done to regular files' names, if it succeeds.
#[derive(Default)]
pub struct Renaming {
    gained: Vec<(Arc<Tracked>, Location)>,
    /// Those that may be left without a name.
    losers: Vec<Arc<Tracked>>,
}

impl Renaming {
    pub fn will_unlink(&mut self, file: Option<Found>) {
        let Some((file, found)) = file else { return };
        let mut state = file.state.lock();
        if state.needs_a_name() {
            state.do_without_names(found);
        }
        drop(state);
        self.losers.push(file);
    }
}

impl Ledger {
    pub fn new(fence: &Arc<Fence>) -> Ledger {
        Ledger {
            log: Log::new(fence.clone(), Mark { epoch: fence.epoch.0, cut: 0 }),
            kept: Kept::new(fence.clone()),
            names: BTreeMap::new(),
            touched: BTreeSet::new(),
            unsynced: BTreeSet::new(),
            files: BTreeMap::new(),
            named: BTreeMap::new(),
            restored: Vec::new(),
            inputs: Inputs::default(),
            translation: Arc::default(),
            child_ran: false,
            has_unknown_writes: false,
            is_irreversible: false,
            is_unrepeatable: false,
            has_traffic: false,
            is_saving: false,
            segments: BTreeMap::new(),
            sparse: BTreeSet::new(),
            serial: 0,
        }
    }

    /// A file's number may have gone to another, if a child or another process has deleted it.
    pub fn known(&self, inode: Inode, name: Option<&Location>) -> Option<Arc<Tracked>> {
        let file = self.files.get(&inode)?.upgrade()?;
        let state = file.state.lock();
        let is_sure = state.is_held() || name.is_some_and(|name| state.names.contains(name));
        drop(state);
        (is_sure || self.kept.has_link(file.key) || file.find().is_some()).then_some(file)
    }

    /// Notes how the file is now, and that the name leads to it.
    pub fn track(&mut self, file: impl AsFd, name: Option<&Location>) -> Result<Arc<Tracked>> {
        Ok(self.track_examined(&examine(file)?, name))
    }

    fn track_examined(&mut self, status: &Statx, name: Option<&Location>) -> Arc<Tracked> {
        let inode = Inode::of_statx(status);
        let file = self.known(inode, name).unwrap_or_else(|| {
            self.serial += 1;
            let key = Key { epoch: self.log.mark.epoch, serial: self.serial };
            // If one without a name was open at a cut, then that image has it under another key.
            let mut state = State::default();
            state.is_written = status.stx_nlink == 0;
            self.insert(key, inode, state)
        });
        file.state.lock().status = (status.stx_size, Attributes::of(status, &self.translation));
        name.inspect(|name| file.add_name(name));
        file
    }

    pub fn insert(&mut self, key: Key, inode: Inode, mut state: State) -> Arc<Tracked> {
        state.generation = self.log.mark;
        let file = Arc::new(Tracked { key, inode, state: state.into() });
        self.files.insert(inode, Arc::downgrade(&file));
        file
    }

    /// What the name leads to now.
    pub fn look(&mut self, location: &Location) -> Result<(Entry, Option<Found>)> {
        let Some(found) = location.find()? else { return Ok((Entry::Absent, None)) };
        let status = examine(&found)?;
        let attributes = Attributes::of(&status, &self.translation);
        let entry = match attributes.file_type() {
            FileType::RegularFile => {
                let file = self.track_examined(&status, Some(location));
                self.named.insert(file.key, file.clone());
                return Ok((Entry::File(file.key), Some((file, found))));
            }
            FileType::Directory => Entry::Directory(attributes),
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
        found.as_ref().inspect(|(file, _)| self.touch_file(file));
        // What others have done to it so far must not pass for the job's doing.
        if !found.as_ref().is_some_and(|(file, _)| file.state.lock().is_written) {
            let doings = Doings { touched: &self.touched, child_ran: self.child_ran };
            self.inputs.look_again(location, doings);
        }
        if self.touched.insert(location.clone()) {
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

    /// The name is about to stop leading to what it does.
    pub fn will_remove(&mut self, location: &Location) -> Result<Option<Found>> {
        let Some((file, found)) = self.touch(location)? else { return Ok(None) };
        let (is_written, given) = {
            let state = file.state.lock();
            (state.is_written, state.given)
        };
        if given.is_some() {
            let name = location.display();
            self.irreversible(format!("moved or removed {name}, which it was given open"));
        }
        if !is_written {
            self.kept.keep(&file, found.as_fd(), Form::Link, self.log.mark)?;
        }
        Ok(Some((file, found)))
    }

    /// Records hold whole paths, so moving a directory moves every name under it.
    pub fn will_move(
        &mut self,
        from: &Location,
        to: &Location,
        renaming: &mut Renaming,
    ) -> Result<Option<Found>> {
        if from.status()?.is_some_and(|it| FileType::from_raw_mode(it.st_mode).is_dir()) {
            for entry in fs::read_dir(&**from)? {
                let name = entry?.file_name();
                self.will_move(&from.join(&name).into(), &to.join(&name).into(), renaming)?;
            }
        }
        self.touch(to)?;
        let moved = self.will_remove(from)?;
        renaming.gained.extend(moved.as_ref().map(|(file, _)| (file.clone(), to.clone())));
        Ok(moved)
    }

    pub fn has_renamed(&mut self, Renaming { gained, losers }: Renaming) {
        for (file, name) in gained.into_iter().filter(|(file, name)| name.leads_to(file.inode)) {
            // Only to forget the name that it had.
            file.find();
            file.add_name(&name);
        }
        for file in losers.into_iter().filter(|file| file.find().is_none()) {
            self.named.remove(&file.key);
        }
    }

    /// The job has just made the file at this name, so no earlier cut needs anything of it.
    pub fn was_born(&mut self, location: &Location) -> Result<()> {
        location.status()?.map(|status| self.files.remove(&Inode::of(&status)));
        if let (_, Some((file, _))) = self.look(location)? {
            let mut state = file.state.lock();
            (state.is_written, state.is_logged) = (true, true);
        }
        Ok(())
    }

    /// The file, which was opened by that name, is about to be written.
    pub fn will_write(&mut self, open: BorrowedFd, name: Option<Location>) -> Result<Held> {
        let file = Held::new(self.track(open, name.as_ref())?);
        let is_first = !file.state.lock().is_written;
        if let Some(name) = name.filter(|name| is_first || !self.names.contains_key(name)) {
            self.touch(&name)?;
        }
        self.touch_file(&file);
        if is_first {
            self.kept.keep(&file, open, Form::Copy, self.log.mark)?;
            file.state.lock().has_other_names = self.has_other_names(open)?;
        }
        if file.state.lock().has_other_names {
            let name = Location::shown(open);
            self.irreversible(format!("wrote {}, which has other hard links", name.display()));
        }
        self.log.flush()?;
        let mut state = file.state.lock();
        (state.is_written, state.is_writable) = (true, true);
        drop(state);
        Ok(file)
    }

    /// Those would go on leading to the old inode after a restore.
    fn has_other_names(&self, file: BorrowedFd) -> Result<bool> {
        let status = fstat(file)?;
        let is_deleted = Location::shown(file).file_name().is_some_and(is_silly_name);
        let (own, links) = (Inode::of(&status), status.st_nlink as usize);
        let links = links.saturating_sub(is_deleted.into());
        let names = self.names.keys().filter(|it| !self.touched.contains(it)).chain(&self.touched);
        let inodes = names.filter_map(|name| Some(Inode::of(&name.status().ok()??)));
        Ok(links > 1 && inodes.filter(|&inode| inode == own).take(links).count() < links)
    }

    pub fn irreversible(&mut self, what: String) {
        if !std::mem::replace(&mut self.is_irreversible, true) {
            self.log.add(Record::Irreversible(what));
        }
    }
}
