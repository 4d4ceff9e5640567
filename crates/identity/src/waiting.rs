//! Tells a file that the job is waiting for from one that it has done without.
//!
//! A thread waits for a name from a look in vain until it moves on: until it reads, writes or changes
//! anything, or polls for other names and leaves this one out. Only then can the file come late and
//! make no difference. That must hold until the thread finds it, so it is also watched after a stop.

use std::collections::BTreeSet;

use anyhow::Result;
use tessellate_hostfs::Location;

use crate::check::{REMEDY, complain};
use crate::children::is_within;
use crate::file::Complaint;
use crate::{Doings, Finding, Inputs};

/// A name is left out once the thread has made so many other looks in vain.
const MOST_POLLED: usize = 64;
/// The job's children count as one thread, which moves on when they have all ended.
pub const ANY_CHILD: i32 = -1;

impl Inputs {
    pub fn waiting_threads(&self) -> BTreeSet<i32> {
        self.waits.keys().copied().collect()
    }

    pub fn would_begin_wait(&self, thread: i32, name: &Location) -> bool {
        self.searches.finding(name) != Some(Finding::Lacking)
            && !self.waits.get(&thread).is_some_and(|names| names.contains(name))
    }

    /// For a look by a thread that may be polling. It fails as [`Inputs::moves_on`] does.
    pub fn note_poll(
        &mut self,
        thread: i32,
        (name, finding): (&Location, Finding),
        doings: Doings,
    ) -> Result<()> {
        let mut names = self.waits.remove(&thread).unwrap_or_default();
        let is_there = matches!(finding, Finding::There(..));
        let found = names.iter().rposition(|it| is_there && it == name);
        found.inspect(|_| self.searches.has_come(name));
        self.note_search(name, finding);
        names.extend((!is_there && self.searches.may_be_awaited(name)).then(|| name.clone()));
        let past = found.map_or(names.len().saturating_sub(MOST_POLLED), |place| place + 1);
        let mut left_out = Vec::from_iter(names.drain(..past));
        left_out.retain(|it| !names.contains(it));
        self.waits.extend((!names.is_empty()).then_some((thread, names)));
        self.does_without(left_out, doings)
    }

    /// We look just before a child does, so it may have found what we did not.
    pub fn follow_childs_last_look(&mut self) {
        let last = self.waits.get(&ANY_CHILD).and_then(|it| it.last());
        if let Some(name) = last.filter(|it| it.exists()).cloned() {
            self.searches.has_come(&name);
            self.note_search(&name, Finding::There(None, None));
        }
    }

    /// Fails if the command was let go on only since that thread seemed to be waiting.
    pub fn moves_on(&mut self, thread: i32, doings: Doings) -> Result<()> {
        let names = self.waits.remove(&thread).unwrap_or_default();
        self.overdue.remove(&thread);
        self.does_without(names, doings)
    }

    /// The thread has ended a stint of computing. It does without what it has lacked for all of that.
    pub fn has_computed(&mut self, thread: i32, doings: Doings) -> Result<()> {
        let names = self.waits.get(&thread).cloned().unwrap_or_default();
        let mut overdue = self.overdue.insert(thread, names.clone()).unwrap_or_default();
        overdue.retain(|it| names.contains(it));
        self.does_without(overdue, doings)
    }

    pub fn all_move_on(&mut self, doings: Doings) -> Result<()> {
        let names = std::mem::take(&mut self.waits).into_values().flatten();
        self.does_without(names.collect(), doings)
    }

    /// For when the program has ended. If it was waiting for a name, it has found that by now.
    pub fn check_awaited(&self) -> Result<()> {
        self.check_not_overlooked(self.awaited.iter())
    }

    fn does_without(&mut self, names: Vec<Location>, doings: Doings) -> Result<()> {
        let appeared = names.iter().filter(|it| self.awaited.contains(it));
        self.check_not_overlooked(appeared.filter(|it| !is_within(it, doings.touched)))?;
        for name in &names {
            if self.searches.may_be_awaited(name) {
                self.searches.note(name, Finding::Lacking);
            }
        }
        Ok(())
    }

    fn check_not_overlooked<'a>(&self, names: impl Iterator<Item = &'a Location>) -> Result<()> {
        let overlooked = names.filter(|it| {
            self.searches.may_be_awaited(it) && it.exists() && !self.children.may_be_changing(it)
        });
        let rest = format!(" since the job looked, so its answer is for the old ones; {REMEDY}");
        complain(overlooked.map(|it| (it.clone(), Complaint::Added)).collect(), &rest)
    }
}
