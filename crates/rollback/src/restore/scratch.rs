//! The names that a restore makes for itself among the user's.
//!
//! Nobody can foresee them, and each is logged as absent before it is made. So if the restore is
//! cut short, the next one finds what is there, and removes the name like any other of the job's.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tessellate_hostfs::{DRAFT, Location, SET_ASIDE};

use crate::log::{Deed, Fence, Log, Record};
use crate::saved::{Entry, Key, Mark};

pub struct Scratch {
    tag: u64,
    labels: Cell<u64>,
    homes: Mutex<BTreeSet<Location>>,
    log: Mutex<(Log, BTreeSet<Location>)>,
}

impl Scratch {
    /// Its records come after all of the epochs before, and go when those do.
    pub fn new(fence: &Arc<Fence>) -> Scratch {
        let mark = Mark { epoch: fence.epoch.0.saturating_sub(1), cut: u32::MAX };
        let log = (Log::new(fence.clone(), mark), BTreeSet::new()).into();
        let tag = RandomState::new().hash_one(fence.epoch.0);
        Scratch { tag, labels: Cell::new(0), homes: Mutex::default(), log }
    }

    pub fn draft(&self, beside: &Location, label: impl std::fmt::Display) -> Location {
        beside.with_file_name(format!("{DRAFT}{:016x}-{label}", self.tag)).into()
    }

    /// For what is not the job's, and is left for the user.
    pub fn aside(&self, beside: &Location, label: impl std::fmt::Display) -> Location {
        beside.with_file_name(format!("{SET_ASIDE}{:08x}-{label}", self.tag as u32)).into()
    }

    /// One that nothing else has.
    pub fn next_label(&self) -> String {
        self.labels.replace(self.labels.get() + 1).to_string()
    }

    /// For what may be set aside in thousands, and is worth one warning.
    pub fn is_first_in_its_directory(&self, aside: &Location) -> bool {
        aside.parent().is_some_and(|it| self.homes.lock().insert(it.into()))
    }

    pub fn log_deeds(&self, deeds: impl IntoIterator<Item = (Key, Deed)>) -> Result<()> {
        let log = &mut self.log.lock().0;
        deeds.into_iter().for_each(|(key, deed)| log.add(Record::Did(key, deed)));
        log.flush()
    }

    /// It is written with the next records.
    pub fn add(&self, record: Record) {
        self.log.lock().0.add(record);
    }

    pub fn will_make(&self, names: impl IntoIterator<Item = Location>) -> Result<()> {
        let (log, logged) = &mut *self.log.lock();
        for name in names.into_iter().filter(|name| logged.insert(name.clone())) {
            log.add(Record::Name(name, Entry::Absent));
        }
        log.flush()
    }

    pub fn will_place(&self, names: Vec<(Location, Entry)>) -> Result<()> {
        let log = &mut self.log.lock().0;
        names.into_iter().for_each(|(name, entry)| log.add(Record::Name(name, entry)));
        log.flush()
    }
}

/// The same name, hidden from a pattern such as `out/*`.
pub fn with_dot(aside: &Location) -> Location {
    let last = aside.file_name().expect("it has a label");
    aside.with_file_name(format!(".{}", last.display())).into()
}
