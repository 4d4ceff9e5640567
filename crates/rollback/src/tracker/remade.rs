//! Notices an output that others have deleted, and that the job has then made again.
//!
//! A signal ends a native program at once, so an engine may delete its outputs as it sends one. Ours
//! runs on for a moment, and what it puts in their place would pass for finished.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::time::{Duration, Instant};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use tessellate_hostfs::{Inode, Location};

use super::Tracker;
use super::ledger::Ledger;
use super::losses::ENGINES_LEAD;
use crate::saved::Entry;

#[derive(Default)]
pub struct Remade {
    /// Whether the job has left an output at each name that it has changed in this generation.
    left: BTreeMap<Location, bool>,
    /// What children have changed in it, with all that is below.
    childrens: BTreeSet<Location>,
    /// When the job first and last made each again. One that a collector keeps taking is no engine's.
    times: BTreeMap<Location, (Instant, Instant)>,
    /// The outputs that the program has found gone. No cut may have them as if they were still there.
    missed: BTreeSet<Location>,
    watcher: Option<OwnedFd>,
}

/// Lasts from before our look at a name until the job's rename to it.
pub struct Watch(i32);

impl Remade {
    pub fn note_left(&mut self, name: &Location, is_output: bool) {
        self.left.insert(name.clone(), is_output);
    }

    pub fn was_missed(&self, name: &Location) -> bool {
        self.missed.contains(name)
    }

    pub fn child_will_change(&mut self, name: &Location) {
        self.childrens.insert(name.clone());
    }

    /// The cut has saved outputs under the `deleted` names.
    pub fn begin_generation<'a>(&mut self, deleted: impl Iterator<Item = &'a Location>) {
        self.left = deleted.map(|it| (it.clone(), true)).collect();
        (self.childrens, self.missed) = Default::default();
        self.times.retain(|_, (_, last)| last.elapsed() < ENGINES_LEAD);
    }

    pub fn since(&self, moment: Instant) -> impl Iterator<Item = &Location> {
        self.times.iter().filter(move |(_, (first, _))| *first >= moment).map(|it| it.0)
    }

    /// A rename does not tell whether it has replaced anything.
    pub fn watch(&mut self, name: &Location) -> Option<Watch> {
        if self.watcher.is_none() {
            self.watcher = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        }
        let events = WatchFlags::DELETE | WatchFlags::MOVED_FROM;
        inotify::add_watch(self.watcher.as_ref()?, name.parent()?, events).ok().map(Watch)
    }

    /// Returns whether the name went meanwhile.
    pub fn end_watch(&self, Watch(watch): Watch, name: &Location) -> bool {
        let watcher = self.watcher.as_ref().expect("it has made the watch");
        let _ = inotify::remove_watch(watcher, watch);
        let (mut buffer, mut has_gone) = ([MaybeUninit::uninit(); 4096], false);
        let mut events = inotify::Reader::new(watcher, &mut buffer);
        while let Ok(event) = events.next() {
            has_gone |= event.file_name().map(|it| it.to_bytes())
                == name.file_name().map(|it| it.as_encoded_bytes());
        }
        has_gone
    }
}

impl Ledger {
    /// Whether only others can have taken an output from that name.
    pub(super) fn should_have_output(&self, name: &Location) -> bool {
        let Remade { left, childrens, .. } = &self.remade;
        let had_one_at_cut = || match self.names.get(name) {
            Some(Entry::File(key)) => {
                self.named.get(key).is_some_and(|it| it.state.lock().is_saved())
            }
            Some(_) => false,
            None => self.losses.was_just_taken(name),
        };
        left.get(name).copied().unwrap_or_else(had_one_at_cut)
            && !(self.child_ran && self.inputs.has_lost_sight())
            && (childrens.is_empty() || !name.ancestors().any(|it| childrens.contains(&it.into())))
    }

    pub(super) fn note_missed(&mut self, name: &Location) {
        if self.should_have_output(name) {
            self.remade.missed.insert(name.clone());
        }
    }

    /// For a name that a cut finds free. Its file may have forgotten it by now.
    pub(super) fn note_if_left(&mut self, name: &Location) {
        let is_named = self.losses.targets.is_named(name);
        if self.touched.contains(name)
            && (is_named || !self.child_ran)
            && self.should_have_output(name)
        {
            self.losses.note_unsaved(name);
        }
    }

    pub(super) fn has_remade(&mut self, name: Location) {
        if !self.losses.is_collected(&name) {
            let now = Instant::now();
            self.remade.times.entry(name).or_insert((now, now)).1 = now;
        }
    }
}

impl Tracker {
    /// The program is told that nothing has that name.
    pub fn has_missed(&self, name: &Location) {
        self.ledger.lock().note_missed(name);
    }

    /// The program is about to list the directory.
    pub fn will_list(&self, directory: &Location) {
        let mut ledger = self.ledger.lock();
        ledger.inputs.note_listing(directory);
        let gone =
            ledger.losses.targets.deleted_names().filter(|it| it.parent() == Some(directory));
        Vec::from_iter(gone.cloned()).iter().for_each(|it| ledger.note_missed(it));
    }

    /// For a job that has stopped. No checkpoint has those files there, and any rollback would remove them.
    pub(crate) fn remove_remade_outputs(&self, since: Instant) -> std::io::Result<()> {
        // A call that is stuck on a disk must not hold up the stop.
        let Some(ledger) = self.ledger.try_lock_for(Duration::from_secs(1)) else { return Ok(()) };
        let is_only_the_jobs = |name: &&Location| {
            let status = name.status().ok().flatten();
            status.and_then(|it| ledger.known(Inode::of(&it), Some(name))).is_some_and(|file| {
                let (mut state, found) = (file.state.lock(), name.find().ok().flatten());
                found.is_some_and(|it| state.look_for_others(it.as_fd()).is_ok())
                    && state.is_own
                    && !state.watch.has_news
                    && state.watch.others_wrote_in.is_none()
            })
        };
        let mut stumps = ledger.remade.since(since).filter(is_only_the_jobs);
        stumps.try_for_each(|it| crate::log::remove_if_there(&self.fence.through(it)))
    }
}
