//! Logs the job's turns at what it shares with other processes: the kernel's locks, and names that
//! serve as locks because only one process can make them.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use anyhow::Result;
use rustix::fs::FileType;
use tessellate_hostfs::{Inode, Location, examine, inode_of, time};

use super::Tracker;
use super::ledger::Ledger;
use super::renaming::Renaming;
use crate::file::Tracked;
use crate::locks::LONGEST_IN_NAME_LOCK;
use crate::log::imprint::Imprint;
use crate::log::{Deed, Record, Removed};
use crate::standing::Standing;

#[derive(Default)]
pub struct Turns {
    /// What this generation's log says was locked, and whether wholly.
    pub(super) locked: BTreeMap<Location, bool>,
    /// The names that the job has made by a call that fails if they are taken, and still has.
    pub(crate) claimed: BTreeSet<Location>,
    /// Those that it has given back in this generation. Whatever has one now is another's.
    pub(super) released: BTreeSet<Location>,
    /// How many locks it has taken, and names it has claimed. Each write looks, without the ledger.
    pub(super) begun: Arc<AtomicU64>,
    /// The files that it has locked, and may still have open.
    lockers: BTreeMap<Inode, Weak<Tracked>>,
    /// It may have a lock whose end we would not see: on a directory, or from an earlier epoch.
    pub(crate) has_unseen_lock: bool,
    /// See [`SavedFiles::left_standing`](crate::SavedFiles::left_standing).
    pub(crate) left_standing: Standing,
}

impl Tracker {
    /// The guest is about to lock it. `is_whole` says that the lock is exclusive, and of no inner range.
    pub fn will_take_lock(&self, open: BorrowedFd, is_whole: bool) -> Result<()> {
        let Some(name) = Location::of(open).filter(|it| !it.is_kernels()) else { return Ok(()) };
        if self.ledger.lock().name_of(open).is_none() {
            return Ok(());
        }
        let mut ledger = self.ledger.lock();
        ledger.inputs.turns.begin(&name);
        ledger.turns.begun.fetch_add(1, SeqCst);
        match inode_of(open).and_then(|it| ledger.known(it, Some(&name))) {
            Some(file) => drop(ledger.turns.lockers.insert(file.inode, Arc::downgrade(&file))),
            None => ledger.turns.has_unseen_lock = true,
        }
        if ledger.turns.locked.get(&name) >= Some(&is_whole) {
            return Ok(());
        }
        drop(ledger);
        let status = examine(open)?;
        let found = Imprint::Dated(status.stx_size, time(status.stx_mtime));
        let mut ledger = self.ledger.lock();
        ledger.turns.locked.insert(name.clone(), is_whole);
        ledger.log.add(Record::Locked { name, is_whole, found });
        ledger.log.flush()
    }

    /// The guest is about to release a lock. A launcher on another machine cannot trust our
    /// notes, so the log must say how the job has left a file that is older than it.
    pub fn will_end_turn(&self, file: &Tracked) -> Result<()> {
        if !file.state.lock().has_unlogged_turn() {
            return Ok(());
        }
        let mut ledger = self.ledger.lock();
        let mut state = file.state.lock();
        state.watch.is_imprint_logged = true;
        ledger.log.add(Record::Left(file.key, state.watch.imprint));
        drop(state);
        ledger.log.flush()
    }
}

impl Ledger {
    /// The job has made the name by a call that fails if it is taken.
    pub fn has_claimed(&mut self, name: &Location) {
        self.turns.claimed.insert(name.clone());
        self.inputs.turns.begin(name);
        self.turns.begun.fetch_add(1, SeqCst);
    }

    /// The job is about to change the file or one of its names.
    pub(super) fn note_if_in_turn(&mut self, file: &Tracked) {
        let Turns { begun, lockers, has_unseen_lock, claimed, .. } = &mut self.turns;
        file.state.lock().watch.turns_begun = begun.load(SeqCst);
        let is_open = |it: &Weak<Tracked>| it.upgrade().is_some_and(|it| it.state.lock().is_held());
        while lockers.first_key_value().is_some_and(|it| !is_open(it.1)) {
            lockers.pop_first();
        }
        if *has_unseen_lock || !lockers.is_empty() || !claimed.is_empty() {
            self.will_do(file, Deed::InTurn);
        }
    }

    /// The job is about to remove the name. Returns what has it, if that may be a lock.
    pub(super) fn may_release(&self, name: &Location) -> Result<Option<Removed>> {
        let status = self.turns.claimed.contains(name).then(|| name.examine()).transpose()?;
        let lock =
            status.flatten().filter(|it| match FileType::from_raw_mode(it.stx_mode.into()) {
                // One file in it may name the holder.
                FileType::Directory => self.touched.range(name.below()).nth(1).is_none(),
                _ => it.stx_size <= LONGEST_IN_NAME_LOCK,
            });
        Ok(lock.as_ref().map(Removed::new))
    }

    pub(super) fn has_released(&mut self, name: Location, removed: Option<Removed>) -> Result<()> {
        self.turns.released.insert(name.clone());
        self.log.add(Record::Released(name, removed));
        self.log.flush()
    }

    pub fn will_make_directory(&mut self, name: &Location, renaming: &mut Renaming) -> Result<()> {
        if name.find()?.is_none() {
            self.log.add(Record::MadeDirectory(name.clone()));
        }
        self.will_make(name, renaming)
    }

    /// Returns whether a rollback has left that directory standing. It is the job's again.
    pub fn takes_back(&mut self, name: impl FnOnce() -> Option<Location>) -> Result<bool> {
        let standing = self.turns.left_standing.all();
        let is_topmost =
            |name: &Location| standing.iter().find(|it| name.starts_with(&***it)) == Some(name);
        let Some(name) = (!standing.is_empty()).then(name).flatten().filter(is_topmost) else {
            return Ok(false);
        };
        self.turns.left_standing.remove(&name);
        if !name.is_dir() {
            return Ok(false);
        }
        self.touch(&name)?;
        self.log.flush().map(|()| true)
    }
}
