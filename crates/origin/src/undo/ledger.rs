//! What the job has touched, and what must be recorded before it touches more.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Weak};

use anyhow::Result;
use rustix::fs::{FileType, OFlags, fstat, readlinkat};
use tessellate_types::Segment;

use super::fence::Fence;
use super::file::{State, Tracked};
use super::inputs::Identity;
use super::kept::{Form, Kept};
use super::log::{Log, Record};
use super::saved::{Attributes, Entry, Key, Location, Mark};
use crate::files::{Inode, reopen};

pub struct Ledger {
    pub log: Log,
    pub kept: Kept,
    /// Every name that the job has touched and that existed at the last cut, as it was then.
    pub names: BTreeMap<Location, Entry>,
    /// Those in this generation's log.
    pub touched: BTreeSet<Location>,
    /// Directories with changes that a power failure could lose, and that no image would redo.
    pub unsynced: BTreeSet<Location>,
    pub files: BTreeMap<Inode, Weak<Tracked>>,
    /// Those that a name may lead to. The others last only while they are open or being saved.
    pub named: BTreeMap<Key, Arc<Tracked>>,
    /// Earlier epochs' records know these by their keys, which must last as long as the records.
    pub restored: Vec<Arc<Tracked>>,
    pub inputs: BTreeMap<Location, Identity>,
    pub child_ran: bool,
    pub is_irreversible: bool,
    pub is_unrepeatable: bool,
    pub is_saving: bool,
    /// How many bytes each segment had in use at first, and those with under half of that left.
    pub segments: BTreeMap<Segment, u64>,
    pub sparse: BTreeSet<Segment>,
    serial: u64,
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
            inputs: BTreeMap::new(),
            child_ran: false,
            is_irreversible: false,
            is_unrepeatable: false,
            is_saving: false,
            segments: BTreeMap::new(),
            sparse: BTreeSet::new(),
            serial: 0,
        }
    }

    pub fn known(&self, inode: Inode) -> Option<Arc<Tracked>> {
        self.files.get(&inode)?.upgrade()
    }

    pub fn track(&mut self, file: impl AsFd) -> Result<Arc<Tracked>> {
        let status = fstat(&file)?;
        if let Some(known) = self.known(Inode::of(&status)) {
            return Ok(known);
        }
        self.serial += 1;
        let key = Key { epoch: self.log.mark.epoch, serial: self.serial };
        // If one without a name was open at a cut, then that image has it under another key.
        let mut state = State::default();
        state.is_written = status.st_nlink == 0;
        self.insert(key, reopen(file, OFlags::PATH)?, state)
    }

    pub fn insert(&mut self, key: Key, handle: OwnedFd, mut state: State) -> Result<Arc<Tracked>> {
        state.generation = self.log.mark;
        let file = Arc::new(Tracked::new(key, handle, state)?);
        self.files.insert(file.inode, Arc::downgrade(&file));
        Ok(file)
    }

    /// What the name leads to now.
    pub fn look(&mut self, location: &Location) -> Result<Entry> {
        let Some(found) = location.find()? else { return Ok(Entry::Absent) };
        let status = fstat(&found)?;
        let attributes = Attributes::of(&status);
        Ok(match attributes.file_type() {
            FileType::RegularFile => {
                let file = self.track(found)?;
                Entry::File(self.named.entry(file.key).or_insert(file).key)
            }
            FileType::Directory => Entry::Directory(attributes),
            FileType::Symlink => {
                let target = readlinkat(found, "", Vec::new())?.into_bytes();
                let target: std::ffi::OsString = std::os::unix::ffi::OsStringExt::from_vec(target);
                Entry::Symlink(target.into(), attributes)
            }
            _ => Entry::Special(status.st_rdev, attributes),
        })
    }

    /// The name, or what it leads to, is about to change. Returns that, if it is a regular file.
    pub fn touch(&mut self, location: &Location) -> Result<Option<Arc<Tracked>>> {
        let entry = self.look(location)?;
        let file = if let Entry::File(key) = entry { Some(self.named[&key].clone()) } else { None };
        if let Some(file) = &file {
            self.touch_file(file)?;
        }
        if self.touched.insert(location.clone()) {
            self.log.add(Record::Name(location.clone(), entry));
        }
        Ok(file)
    }

    pub fn touch_file(&mut self, file: &Tracked) -> Result<()> {
        let mut state = file.state.lock();
        if !std::mem::replace(&mut state.is_logged, true) {
            self.log.add(Record::File(file.key, file.describe(&state)?));
        }
        Ok(())
    }

    /// The name is about to stop leading to what it does.
    pub fn will_remove(&mut self, location: &Location) -> Result<Option<Arc<Tracked>>> {
        let Some(file) = self.touch(location)? else { return Ok(None) };
        let (is_written, given) = {
            let state = file.state.lock();
            (state.is_written, state.given)
        };
        if given.is_some() {
            let name = location.display();
            self.irreversible(format!("moved or removed {name}, which it was given open"));
        }
        if !is_written {
            self.kept.keep(&file, Form::Link, self.log.mark)?;
        }
        Ok(Some(file))
    }

    /// Records hold whole paths, so moving a directory moves every name under it.
    pub fn will_move(&mut self, from: &Location, to: &Location) -> Result<Option<Arc<Tracked>>> {
        if from.status()?.is_some_and(|it| FileType::from_raw_mode(it.st_mode).is_dir()) {
            for entry in fs::read_dir(&**from)? {
                let name = entry?.file_name();
                self.will_move(&from.join(&name).into(), &to.join(&name).into())?;
            }
        }
        self.touch(to)?;
        self.will_remove(from)
    }

    /// The job has just made the file at this name, so no earlier cut needs anything of it.
    pub fn was_born(&mut self, location: &Location) -> Result<()> {
        if let Entry::File(key) = self.look(location)? {
            let mut state = self.named[&key].state.lock();
            (state.is_written, state.is_logged) = (true, true);
        }
        Ok(())
    }

    /// Lets a deleted file's space go as soon as the guest closes it.
    pub fn lost_a_name(&mut self, file: &Tracked) {
        if fstat(&file.handle).is_ok_and(|status| status.st_nlink == 0) {
            self.named.remove(&file.key);
        }
    }

    /// The file, which was opened by that name, is about to be written.
    pub fn will_write(&mut self, file: &Arc<Tracked>, name: Option<Location>) -> Result<()> {
        let is_first = !file.state.lock().is_written;
        if let Some(name) = name.filter(|name| is_first || !self.names.contains_key(name)) {
            self.touch(&name)?;
        }
        self.touch_file(file)?;
        if is_first {
            self.kept.keep(file, Form::Copy, self.log.mark)?;
            file.state.lock().has_other_names = self.has_other_names(file)?;
        }
        if file.state.lock().has_other_names {
            let name = file.name();
            self.irreversible(format!("wrote {}, which has other hard links", name.display()));
        }
        self.log.flush()?;
        let mut state = file.state.lock();
        (state.is_written, state.is_writable) = (true, true);
        Ok(())
    }

    /// Those would go on leading to the old inode after a restore.
    fn has_other_names(&self, file: &Tracked) -> Result<bool> {
        let links = fstat(&file.handle)?.st_nlink as usize;
        let names = self.names.keys().filter(|it| !self.touched.contains(it)).chain(&self.touched);
        let inodes = names.filter_map(|name| Some(Inode::of(&name.status().ok()??)));
        Ok(links > 1 && inodes.filter(|&inode| inode == file.inode).take(links).count() < links)
    }

    pub fn irreversible(&mut self, what: String) {
        if !std::mem::replace(&mut self.is_irreversible, true) {
            self.log.add(Record::Irreversible(what));
        }
    }
}
