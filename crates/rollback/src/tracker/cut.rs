//! Taking the files' part of a checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::DirEntryExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Instant;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use rangemap::RangeSet;
use rustix::fs::{Access, AtFlags, CWD, Stat, accessat, fcntl_get_seals, fstat};
use rustix::io::Errno;
use rustix::process::geteuid;
use tessellate_hostfs::disk::may_be_remote;
use tessellate_hostfs::{Attributes, Inode, Location, examine};
use tessellate_identity::{Doings, Inputs};
use tessellate_types::{Block, Segment};

use super::Tracker;
use super::ledger::Ledger;
use crate::bulk::Sink;
use crate::file::feeders::Feeders;
use crate::file::{EVERYTHING, Spool, Tracked};
use crate::log::{self, Log};
use crate::saved::{Entry, Key, MOST_AT_HOME, Mark, SavedFile, SavedFiles};

/// A description of the guest's.
pub trait OpenFile: AsFd + Send + Sync {
    fn inode(&self) -> Inode;
    /// Where the file is, as the guest is told.
    fn shown_path(&self) -> std::io::Result<Vec<u8>>;
}

/// The regular files that the guest has open or mapped.
#[derive(Default)]
pub struct OpenFiles {
    /// Each with the name that it was opened by, if that still leads to it.
    pub saved: Vec<(Arc<dyn OpenFile>, Option<Location>)>,
    pub inputs: Vec<(Location, Stat)>,
}

pub struct FilesCut {
    tracker: Arc<Tracker>,
    /// Without new content or hashes.
    image: SavedFiles,
    changed: Vec<(Arc<Tracked>, RangeSet<u64>)>,
    /// The guest's own descriptions of those, where a write can be refused late.
    writers: Vec<Weak<dyn OpenFile>>,
    sparse: BTreeSet<Segment>,
    unsynced: BTreeSet<Location>,
}

impl Tracker {
    pub fn cut(self: &Arc<Self>, mut open: OpenFiles) -> Result<FilesCut> {
        self.check()?;
        let spool = self.fence.scratch_file()?;
        let cut_at = fstat(&spool).map(|it| (it.st_ctime, it.st_ctime_nsec as i64))?;
        let at_home = if self.fence.is_durable { list_home() } else { BTreeMap::new() };
        let mut ledger = self.ledger.lock();
        ensure!(!ledger.is_saving, "the last checkpoint is still being saved");
        let targets = ledger.losses.targets.take_deleted();
        if !ledger.unreachable.is_empty() {
            open.saved.retain(|it| !ledger.unreachable.contains_key(&it.0.inode()));
            open.saved.extend(ledger.unreachable_files().map(|it| (it, None)));
        }
        let deleted = ledger.deleted_outputs(&mut open, &targets);
        ledger.refresh_names(open.saved.iter().flat_map(|(_, name)| name), &deleted)?;
        let (mut nameless, mut described) = (BTreeMap::new(), BTreeMap::new());
        let (mut in_use, mut feeders) = (BTreeMap::new(), Feeders::default());
        for (description, name) in &open.saved {
            let file = ledger.track(description, name.as_ref())?;
            in_use.insert(file.key, description);
            if !ledger.named.contains_key(&file.key) {
                let mut state = file.state.lock();
                let seals = state.read(description, |it| Ok(fcntl_get_seals(it).ok()))?;
                let last_name = Some(OsString::from_vec(description.shown_path()?).into());
                let seals = seals.map(|seals| seals.bits());
                let fed = feeders.find(&file, &mut state, description)?;
                let is_fed = fed.is_some()
                    || described.get(&file.key).is_some_and(|it: &SavedFile| it.is_fed);
                ledger.fed.extend(fed.map(|it| (file.key, it)));
                let mut saved = match deleted.values().any(|it| *it == file.key) {
                    true => SavedFile { links: 1, ..state.describe() },
                    false => SavedFile { last_name, seals, is_fed, ..state.describe() },
                };
                if saved.is_deleted() {
                    ledger.remnants.insert(file.key, state.remnant.get_or_insert_default().clone());
                    saved.has_hidden_user = feeders.has_hidden_user(&mut state, description)?;
                }
                described.insert(file.key, saved);
                let needs_link = state.is_written
                    && state.links > 0
                    && !ledger.unreachable.contains_key(&file.inode)
                    || state.can_be_linked && ledger.kept.has_link(file.key);
                drop(state);
                if needs_link {
                    let next = Mark { cut: ledger.log.mark.cut + 1, ..ledger.log.mark };
                    ledger.kept.link(&file, description.as_fd(), next)?;
                }
                nameless.insert(file.key, (file.clone(), description));
            }
        }
        // This cut may never be committed, and the last must still learn what others have done.
        ledger.log.flush()?;

        // Nothing fails from here on, so that a generation either ends or goes on.
        let inputs = ledger.refresh_inputs(open.inputs);
        let (spool, mut changed) = (Spool::new(spool), Vec::new());
        let nameless = nameless.values().map(|(file, description)| (file, Some(description)));
        for (file, description) in nameless.chain(ledger.named.values().map(|file| (file, None))) {
            let mut state = file.state.lock();
            let saved = described.entry(file.key).or_insert_with(|| state.describe());
            if state.is_saved() {
                if ledger.child_ran || state.may_hide_others_writes() {
                    state.mark_dirty(EVERYTHING);
                }
                saved.content = Some(state.base.1.clone());
                changed.extend(state.start_saving(&spool).map(|blocks| (file.clone(), blocks)));
                if let Some(description) = description {
                    state.do_without_names(description);
                } else if let Some(description) = in_use.get(&file.key) {
                    state.note_use();
                    // Whoever stops the job may be about to delete it.
                    ledger.is_stopping().then(|| state.do_without_names(description));
                } else if let Some(mark) =
                    ledger.losses.targets.get(file.key).filter(|_| ledger.is_stopping())
                {
                    state.do_without_names(mark);
                }
            }
        }
        let mark = Mark { cut: ledger.log.mark.cut + 1, ..ledger.log.mark };
        ledger.start_generation(Log::new(self.fence.clone(), mark), deleted.keys());
        ledger.is_saving = true;
        self.moved_offsets.lock().clear();
        self.has_lost_write.store(false, SeqCst);
        let inodes = BTreeSet::from_iter(changed.iter().map(|(file, _)| file.inode));
        let writers = open.saved.iter().map(|(description, _)| description);
        let writers = writers.filter(|it| inodes.contains(&it.inode()) && may_be_remote(it));
        let deleted = deleted.into_iter().map(|(name, key)| (name, Entry::File(key)));
        Ok(FilesCut {
            tracker: self.clone(),
            image: SavedFiles {
                mark,
                cut_at,
                names: ledger.names.clone().into_iter().chain(deleted).collect(),
                files: described,
                parents: BTreeMap::new(),
                at_home,
                left_standing: ledger.turns.left_standing.all(),
                taken_outputs: BTreeSet::new(),
                inputs,
                absences: ledger.absences.clone(),
                translation: ledger.translation.clone(),
                mounts: Default::default(),
            },
            changed,
            writers: writers.map(Arc::downgrade).collect(),
            sparse: ledger.sparse.clone(),
            unsynced: ledger.unsynced.clone(),
        })
    }

    /// Looks where a cut will, at one name in each directory. It holds no lock meanwhile.
    pub fn await_disks(&self, open: impl Iterator<Item = Location>) {
        let names = self.ledger.lock().all_names();
        let mut seen = BTreeSet::new();
        for name in names.into_iter().chain(open) {
            if seen.insert(name.parent().map(Location::from)) {
                let _ = name.examine();
            }
        }
        let _ = self.fence.scratch_file();
        if self.fence.is_durable {
            list_home();
        }
    }

    fn hash_inputs(self: &Arc<Self>, saved: &mut Inputs) {
        self.await_hashes(saved, saved.file_names());
        // Others may have touched one meanwhile.
        let missed = saved.unhashed();
        if !missed.is_empty() && !self.ledger.lock().child_ran {
            self.accept_changes(saved, &missed);
            self.await_hashes(saved, missed);
        }
    }

    /// What others have done to these inputs by now is past, and must not stop a recovery.
    fn accept_changes(&self, saved: &mut Inputs, locations: &[Location]) {
        for location in locations {
            let Ledger { names, touched, inputs, .. } = &mut *self.ledger.lock();
            if !names.contains_key(location) && !touched.contains(location) {
                let doings = Doings { touched, child_ran: false };
                saved.look_again(location, doings);
                inputs.look_again(location, doings);
            }
        }
    }

    pub fn save_everything_again(&self) {
        for file in self.ledger.lock().files.values().filter_map(Weak::upgrade) {
            file.state.lock().forget_base();
        }
    }

    fn free_places_of_notes(&self, ledger: &Ledger, image: &SavedFiles) {
        let known = ledger.files.values().filter_map(Weak::upgrade).map(|it| it.key);
        let keys = known.chain(ledger.named.keys().chain(image.files.keys()).copied()).collect();
        self.appends.keep_only(&keys);
        self.imprints.keep_only(&keys);
        self.fronts.keep_only(&keys);
        self.added.keep_only(&keys);
        self.ends.keep_only(&keys);
    }

    /// `blocks` are all of the image's.
    pub fn committed<'a>(
        &self,
        image: &SavedFiles,
        blocks: impl Iterator<Item = &'a Block>,
    ) -> Result<()> {
        let mut in_use = BTreeMap::<Segment, u64>::new();
        blocks.for_each(|block| *in_use.entry(block.segment).or_default() += block.len);
        let mut ledger = self.ledger.lock();
        assert!(!ledger.is_saving, "a checkpoint is committed before the next is cut");
        let at_first = |(segment, len): (&Segment, &u64)| {
            (*segment, *ledger.segments.get(segment).unwrap_or(len))
        };
        ledger.segments = in_use.iter().map(at_first).collect();
        let sparse = in_use.into_iter().filter(|(segment, len)| 2 * len < ledger.segments[segment]);
        ledger.sparse = sparse.map(|(segment, _)| segment).collect();
        // Others have deleted these since they were saved, and new files have their numbers.
        let displaced = ledger.named.values().filter(|file| {
            ledger.files.get(&file.inode).is_none_or(|it| it.as_ptr() != Arc::as_ptr(file))
        });
        for file in ledger.files.values().filter_map(Weak::upgrade).chain(displaced.cloned()) {
            let Some(saved) = image.files.get(&file.key) else { continue };
            let mut state = file.state.lock();
            state.is_left_out = saved.content.is_none() && state.is_written && !state.is_writable;
            state.watch.ends.forget_before(image.mark);
            if let Some(blocks) = saved.content.clone() {
                state.commit(image.mark, (saved.len, blocks), &ledger.sparse);
            }
        }
        if image.mark.epoch == self.fence.epoch.0 {
            ledger.displaced = None;
            ledger.restored.clear();
            ledger.unsynced.clear();
        }
        let in_use = BTreeSet::from_iter(parents(&ledger.touched));
        ledger.fed.retain(|key, _| image.files.get(key).is_some_and(|it| it.is_fed));
        ledger.remnants.retain(|key, _| image.files.contains_key(key));
        ledger.births.retain(|it| it.0 >= image.mark);
        ledger.renamed.retain(|_, mark| *mark >= image.mark);
        ledger.directories.retain(|_, path| in_use.contains(path));
        log::discard_before(&self.fence, image.mark)?;
        self.free_places_of_notes(&ledger, image);
        self.discard_taken_before(image.mark)?;
        // A launcher that has been replaced does not get this far.
        let _ = self.fence.spare.lock().discard_before(image.mark);
        Ok(ledger.kept.discard_before(image.mark)?)
    }
}

impl Ledger {
    fn all_names(&self) -> BTreeSet<Location> {
        self.touched.iter().chain(self.names.keys()).cloned().collect()
    }

    /// Whether the job has left it as the last committed image has it.
    fn is_settled(&self, name: &Location) -> bool {
        let is_saved = |entry: &Entry| match entry {
            Entry::File(key) => self.named.get(key).is_some_and(|it| it.state.lock().is_settled()),
            Entry::Absent | Entry::Directory(_) | Entry::Symlink(..) | Entry::Special(..) => true,
        };
        !self.child_ran
            && !self.touched.contains(name)
            && self.names.get(name).is_some_and(is_saved)
    }

    /// Looks at every name, since others may have changed any, and keeps only the files that they lead to.
    fn refresh_names<'a>(
        &mut self,
        open: impl Iterator<Item = &'a Location>,
        deleted: &BTreeMap<Location, Key>,
    ) -> Result<()> {
        self.losses.begin_cut();
        let mut all = self.all_names();
        for name in self.turns.released.iter().filter(|it| !self.inputs.is_childs(it)) {
            for name in Vec::from_iter(all.range(name.below()).chain([name]).cloned()) {
                self.names.remove(&name);
                all.remove(&name);
            }
        }
        for (name, key) in deleted {
            self.names.remove(name);
            self.named.remove(key);
            all.remove(name);
            // Should this cut fail, the next must not pass over the loss.
            self.was_given_up(name);
        }
        all.extend(open.cloned());
        let mut to_be_replaced = BTreeSet::new();
        for location in all {
            let is_settled = self.is_settled(&location);
            let (entry, found) = match self.look_only(&location) {
                // It is behind a directory that has been closed.
                Err(error) if is_settled && error.downcast_ref() == Some(&Errno::ACCESS) => {
                    continue;
                }
                looked => looked?,
            };
            if !is_settled && found.is_some_and(|(file, _)| file.state.lock().would_be_replaced()) {
                to_be_replaced.extend(parents([&location]));
            }
            match entry {
                Entry::Absent if self.keeps_lost_name(&location) => continue,
                Entry::Absent => {
                    self.note_absence(&location);
                    self.note_if_left(&location);
                    self.names.remove(&location)
                }
                entry => self.names.insert(location, entry),
            };
        }
        let key = |entry: &Entry| if let Entry::File(key) = entry { Some(*key) } else { None };
        let named: BTreeSet<Key> = self.names.values().filter_map(key).collect();
        for (_, file) in Vec::from_iter(self.named.extract_if(.., |key, _| !named.contains(key))) {
            self.note_if_lost(&file);
        }
        // A restore unlocks those whose modes are the job's doing.
        for directory in to_be_replaced.iter().filter(|it| !self.names.contains_key(it)) {
            accessat(CWD, &**directory, Access::WRITE_OK, AtFlags::EACCESS).with_context(|| {
                format!(
                    "a file that the job wrote could not be put back in {}",
                    directory.display()
                )
            })?;
        }
        Ok(())
    }

    fn refresh_inputs(&mut self, open: Vec<(Location, Stat)>) -> Inputs {
        let Ledger { inputs, touched, child_ran, names, named, .. } = self;
        let is_output = |location: &Location| {
            matches!(names.get(location), Some(Entry::File(key))
                if named[key].state.lock().is_written)
        };
        let is_the_jobs = |it: &Location| touched.contains(it) || names.contains_key(it);
        inputs.refresh(open, is_output, is_the_jobs, Doings { touched, child_ran: *child_ran });
        inputs.clone()
    }

    fn start_generation<'a>(&mut self, log: Log, deleted: impl Iterator<Item = &'a Location>) {
        self.files.retain(|_, file| file.strong_count() > 0);
        for file in self.files.values().filter_map(Weak::upgrade) {
            file.state.lock().begin_generation(log.mark);
        }
        self.log = log;
        self.newborn.clear();
        self.remade.begin_generation(deleted);
        (self.turns.locked, self.turns.released) = Default::default();
        self.turns.claimed.retain(|it| self.names.contains_key(it));
        let touched = std::mem::take(&mut self.touched);
        self.unsynced.extend(parents(&touched));
        (self.child_ran, self.is_irreversible, self.is_unrepeatable) = (false, false, false);
        self.has_traffic = false;
    }
}

pub fn parents<'a>(
    names: impl IntoIterator<Item = &'a Location>,
) -> impl Iterator<Item = Location> {
    names.into_iter().filter_map(|name| name.parent()).map(Location::from)
}

impl FilesCut {
    pub fn save(mut self, sink: &mut dyn Sink) -> Result<SavedFiles> {
        self.tracker.echo(true);
        let has_changes = !self.changed.is_empty();
        self.tracker.sync_if_many(self.changed.iter().map(|(file, _)| file))?;
        let mut gone = BTreeSet::new();
        while let Some((file, blocks)) = self.changed.last() {
            let saved = self.image.files.get_mut(&file.key).expect("it was described");
            let opened = {
                let _names_stand_still = self.tracker.ledger.lock();
                file.open_for_saving()
            };
            if matches!(opened, Ok(false)) {
                gone.insert(file.key);
                file.state.lock().stop_saving();
                self.changed.pop();
                continue;
            }
            let synced = opened.and_then(|_| self.tracker.sync_content(file));
            let content = synced.and_then(|()| file.save(saved.len, blocks, &self.sparse, sink));
            let name = || self.image.names.iter().find(|it| *it.1 == Entry::File(file.key));
            let name = || name().map_or("a deleted file".into(), |it| it.0.display().to_string());
            saved.content = content.with_context(name)?;
            // Then the file itself is the only copy, as if the job had never written it.
            saved.is_written &= saved.content.is_some();
            saved.takes_turns |= saved.content.is_none();
            file.state.lock().stop_saving();
            self.changed.pop();
        }
        self.do_without(&gone);
        self.image.taken_outputs =
            self.tracker.ledger.lock().losses.taken_outputs().cloned().collect();
        self.writers.iter().for_each(|writer| self.tracker.ask_of_writes(writer));
        self.tracker.check_syncs()?;
        if has_changes {
            self.tracker.ask_disks()?;
        }
        self.tracker.sync_unknown_writes()?;
        self.tracker.fence.sync_directories(&self.unsynced)?;
        let closed = self.image.inputs.closed();
        self.tracker.accept_changes(&mut self.image.inputs, &closed);
        self.image.parents = self.directories_above();
        self.image.mounts = self.image.translation.mounts()?;
        let (tracker, mut image) = (self.tracker.clone(), std::mem::take(&mut self.image));
        // Children may start from here on.
        drop(self);
        tracker.hash_inputs(&mut image.inputs);
        Ok(image)
    }

    /// As if others had taken those files just before the cut.
    fn do_without(&mut self, gone: &BTreeSet<Key>) {
        self.image.files.retain(|key, _| !gone.contains(key));
        let is_gone = |_: &_, it: &mut _| matches!(it, Entry::File(key) if gone.contains(key));
        for (name, entry) in self.image.names.extract_if(.., is_gone) {
            let mut ledger = self.tracker.ledger.lock();
            ledger.names.remove(&name);
            ledger.losses.note_taken(&name, Some(Instant::now()));
            ledger.losses.note_unsaved(&name);
            if let Entry::File(key) = entry {
                ledger.named.remove(&key);
            }
        }
    }

    /// Only the user's own. A file that was given to us need not come back under its name.
    fn directories_above(&self) -> BTreeMap<Location, Option<Attributes>> {
        let SavedFiles { names, files, .. } = &self.image;
        let is_given =
            |entry: &Entry| matches!(entry, Entry::File(it) if files[it].given.is_some());
        let own = names.iter().filter(|(_, entry)| !is_given(entry));
        let nearest = BTreeSet::from_iter(own.filter_map(|(name, _)| name.parent()));
        let all = BTreeSet::from_iter(nearest.into_iter().flat_map(std::path::Path::ancestors));
        let describe = |name: Location| {
            let found = name.find().ok()??;
            let attributes = Attributes::of(&examine(&found).ok()?, &self.image.translation);
            (attributes.user == geteuid().as_raw())
                .then(|| (name, attributes.with_acls(found).ok()))
        };
        let all = all.into_iter().map(Location::from).filter(|it| !names.contains_key(it));
        all.filter_map(describe).collect()
    }
}

impl Drop for FilesCut {
    fn drop(&mut self) {
        self.changed.iter().for_each(|(file, _)| file.state.lock().stop_saving());
        self.tracker.ledger.lock().is_saving = false;
        self.tracker.save_ended.notify_all();
    }
}

fn list_home() -> BTreeMap<Location, u64> {
    let entries = env::current_dir().into_iter().flat_map(fs::read_dir).flatten();
    entries
        .map_while(Result::ok)
        .take(MOST_AT_HOME)
        .map(|it| (it.path().into(), it.ino()))
        .collect()
}
