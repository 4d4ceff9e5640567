//! What the job has learnt by making names that only one process can make, and while it had them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tessellate_hostfs::Location;

/// A job may make millions of such names, and holds few locks at a time.
const MOST_BEGUN: usize = 64;
const MOST_FREED: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Turns {
    clock: u64,
    /// The latest names that it has made so or locked, and still has.
    begun: VecDeque<(Location, u64)>,
    /// When it last listed each directory, if it had any of those.
    listed: BTreeMap<Location, u64>,
    /// The first files that it has made so and then removed. A new run would find them taken.
    pub(super) freed: BTreeSet<Location>,
}

impl Turns {
    pub fn begin(&mut self, guard: &Location) {
        self.end(guard);
        self.clock += 1;
        self.begun.push_back((guard.clone(), self.clock));
        if self.begun.len() > MOST_BEGUN {
            // The oldest may be the lock under which it makes the others.
            self.begun.remove(MOST_BEGUN / 2);
        }
    }

    pub fn end(&mut self, guard: &Location) {
        self.begun.retain(|it| it.0 != *guard);
    }

    pub fn note_freed(&mut self, name: &Location) {
        self.freed.extend((self.freed.len() < MOST_FREED).then(|| name.clone()));
    }

    pub fn guards(&self) -> impl Iterator<Item = &Location> {
        self.begun.iter().map(|it| &it.0)
    }

    pub(super) fn note_listing(&mut self, directory: &Location) {
        self.listed.extend((!self.begun.is_empty()).then(|| (directory.clone(), self.clock)));
    }

    pub fn has_listed_under(&self, guard: &Location, directory: &Location) -> bool {
        let began = self.begun.iter().find(|it| it.0 == *guard);
        began.zip(self.listed.get(directory)).is_some_and(|(began, at)| *at >= began.1)
    }
}
