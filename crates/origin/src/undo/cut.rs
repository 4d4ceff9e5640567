//! Taking the files' part of a checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use anyhow::{Result, ensure};
use rangemap::RangeSet;
use rustix::fs::{FileType, Stat, fstat};
use tessellate_types::{Block, Segment};

use super::Tracker;
use super::file::{EVERYTHING, Spool, Tracked};
use super::inputs::Identity;
use super::ledger::Ledger;
use super::log::{self, Log};
use super::saved::{Entry, Key, Location, Mark, SavedFiles};
use crate::image::Sink;

/// The regular files that the guest has open or mapped.
#[derive(Default)]
pub struct OpenFiles {
    pub saved: Vec<Arc<Tracked>>,
    pub inputs: Vec<(Location, Stat)>,
    /// Then we must not open and close its inputs, which would release them.
    pub has_posix_locks: bool,
}

pub struct FilesCut {
    tracker: Arc<Tracker>,
    /// Without content or new hashes.
    image: SavedFiles,
    changed: Vec<(Arc<Tracked>, RangeSet<u64>)>,
    sparse: BTreeSet<Segment>,
    unsynced: BTreeSet<Location>,
    may_hash: bool,
}

impl Tracker {
    pub fn cut(self: &Arc<Self>, open: OpenFiles) -> Result<FilesCut> {
        self.check()?;
        let spool = Arc::new(Spool { file: self.fence.scratch_file()?, len: 0.into() });
        let cut_at = fstat(&spool.file).map(|it| (it.st_ctime, it.st_ctime_nsec as i64))?;
        let mut ledger = self.ledger.lock();
        ensure!(!ledger.is_saving, "the last checkpoint is still being saved");
        let named = ledger.refresh_names()?;
        let mut files = ledger.named.clone();
        files.extend(open.saved.into_iter().map(|file| (file.key, file)));
        let mut described = BTreeMap::new();
        for (&key, file) in &files {
            let mut saved = file.describe(&file.state.lock())?;
            saved.last_name = (!named.contains(&key)).then(|| file.name());
            described.insert(key, saved);
        }

        // Nothing fails from here on, so that a generation either ends or goes on.
        let inputs = ledger.refresh_inputs(open.inputs);
        let mut changed = Vec::new();
        for (key, file) in files {
            let mut state = file.state.lock();
            if state.is_written || state.is_orphan {
                if ledger.child_ran {
                    state.mark_dirty(EVERYTHING);
                }
                let blocks = file.start_saving(&mut state, described[&key].len, &spool);
                changed.push((file.clone(), blocks));
            }
        }
        let mark = Mark { cut: ledger.log.mark.cut + 1, ..ledger.log.mark };
        ledger.start_generation(Log::new(self.fence.clone(), mark));
        ledger.is_saving = true;
        Ok(FilesCut {
            tracker: self.clone(),
            image: SavedFiles {
                mark,
                cut_at,
                names: ledger.names.clone(),
                files: described,
                inputs,
            },
            changed,
            sparse: ledger.sparse.clone(),
            unsynced: ledger.unsynced.clone(),
            may_hash: !open.has_posix_locks,
        })
    }

    pub fn save_everything_again(&self) {
        for file in self.ledger.lock().files.values().filter_map(Weak::upgrade) {
            file.state.lock().forget_base();
        }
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
        for file in ledger.files.values().filter_map(Weak::upgrade) {
            let Some(saved) = image.files.get(&file.key) else { continue };
            if let Some(blocks) = saved.content.clone() {
                file.state.lock().commit(image.mark, (saved.len, blocks), &ledger.sparse);
            }
        }
        if image.mark.epoch == self.fence.epoch.0 {
            ledger.restored.clear();
            ledger.unsynced.clear();
        }
        log::discard_before(&self.fence, image.mark)?;
        Ok(ledger.kept.discard_before(image.mark)?)
    }
}

impl Ledger {
    /// Returns the files that the names lead to.
    fn refresh_names(&mut self) -> Result<BTreeSet<Key>> {
        let mut doubtful = self.touched.clone();
        if self.child_ran {
            doubtful.extend(self.names.keys().cloned());
        }
        for location in doubtful {
            match self.look(&location)? {
                Entry::Absent => self.names.remove(&location),
                entry => self.names.insert(location, entry),
            };
        }
        let key = |entry: &Entry| if let Entry::File(key) = entry { Some(*key) } else { None };
        let named: BTreeSet<Key> = self.names.values().filter_map(key).collect();
        self.named.retain(|key, _| named.contains(key));
        Ok(named)
    }

    fn refresh_inputs(&mut self, open: Vec<(Location, Stat)>) -> BTreeMap<Location, Identity> {
        let Ledger { inputs, touched, child_ran, names, named, .. } = self;
        inputs.retain(|location, identity| {
            let is_output = matches!(names.get(location), Some(Entry::File(key))
                if named[key].state.lock().is_written);
            let is_doubtful =
                *child_ran || touched.contains(location) || names.contains_key(location);
            if is_output || !is_doubtful {
                return !is_output;
            }
            let status = location.status().ok().flatten();
            let status = status.filter(|it| FileType::from_raw_mode(it.st_mode).is_file());
            status.inspect(|status| identity.refresh(status)).is_some()
        });
        inputs.values_mut().for_each(|identity| identity.is_open = false);
        for (location, status) in open {
            let identity = inputs.entry(location).or_insert(Identity::of(&status));
            identity.refresh(&status);
            identity.is_open = true;
        }
        inputs.clone()
    }

    fn start_generation(&mut self, log: Log) {
        self.files.retain(|_, file| file.strong_count() > 0);
        for file in self.files.values().filter_map(Weak::upgrade) {
            let mut state = file.state.lock();
            (state.generation, state.is_logged, state.is_writable) = (log.mark, false, false);
        }
        self.log = log;
        let touched = std::mem::take(&mut self.touched);
        self.unsynced.extend(touched.iter().filter_map(|name| name.parent()).map(Location::from));
        (self.child_ran, self.is_irreversible, self.is_unrepeatable) = (false, false, false);
    }
}

impl FilesCut {
    pub fn save(mut self, sink: &mut dyn Sink) -> Result<SavedFiles> {
        while let Some((file, blocks)) = self.changed.last() {
            let saved = self.image.files.get_mut(&file.key).expect("it was described");
            saved.content = Some(file.save(saved.len, blocks, &self.sparse, sink)?);
            file.state.lock().stop_saving();
            self.changed.pop();
        }
        self.tracker.fence.sync_directories(&self.unsynced)?;
        for (location, identity) in self.image.inputs.iter_mut().filter(|_| self.may_hash) {
            identity.add_hash(location);
            if let Some(known) = self.tracker.ledger.lock().inputs.get_mut(location) {
                known.learn(identity, false);
            }
        }
        Ok(std::mem::take(&mut self.image))
    }
}

impl Drop for FilesCut {
    fn drop(&mut self) {
        self.changed.iter().for_each(|(file, _)| file.state.lock().stop_saving());
        self.tracker.ledger.lock().is_saving = false;
        self.tracker.save_ended.notify_all();
    }
}
