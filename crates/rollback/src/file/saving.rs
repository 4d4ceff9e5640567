//! Saves a file as it was at the cut while the job goes on, by copying each block before it changes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail, ensure};
use rangemap::RangeSet;
use rustix::fs::OFlags;
use tessellate_hostfs::disk::Scratch;
use tessellate_hostfs::reopen;
use tessellate_types::Segment;

use super::{EVERYTHING, Reader, State, Tracked};
use crate::blocks::{BLOCK, block_len, blocks_of, read_block, skip_holes};
use crate::bulk::Sink;
use crate::saved::Blocks;

/// A file that is deleted before it has been saved is kept open. Beyond this many, it is copied.
const MOST_KEPT_OPEN: usize = 64;

pub(super) struct Saving {
    len: u64,
    /// Marks the file, once its turn has come or its names cannot be relied on.
    pub(super) handle: Option<(OwnedFd, Arc<()>)>,
    /// Blocks that are still in the file as they were at the cut.
    in_place: RangeSet<u64>,
    /// Where the others are in the spool, unless they were holes.
    copied: BTreeMap<u64, u64>,
    spool: Arc<Spool>,
    failure: Option<String>,
    /// Its blocks may be of two versions.
    is_torn: bool,
    /// The job has had it open since the cut, so it could not go on from there without it.
    is_needed: bool,
}

/// For blocks that were about to change before they had been saved.
pub struct Spool {
    file: Scratch,
    len: AtomicU64,
    /// Each handle has a clone.
    handles: Arc<()>,
}

impl Spool {
    pub fn new(file: File) -> Arc<Spool> {
        Arc::new(Spool { file: Scratch::new(file), len: 0.into(), handles: Arc::default() })
    }
}

impl Saving {
    fn keep_open(&mut self, file: impl AsFd) -> io::Result<()> {
        self.handle = Some((reopen(file, OFlags::PATH)?, self.spool.handles.clone()));
        Ok(())
    }

    fn copy_aside(&mut self, reader: &mut Reader, file: impl AsFd, blocks: Range<u64>) {
        let mut copy = || {
            for run in self.in_place.overlapping(&blocks) {
                let (mut from, end) = (run.start.max(blocks.start), run.end.min(blocks.end));
                let mut next = |from| {
                    reader.with(&file, |file| {
                        let index = Some(skip_holes(file, from)).filter(|&it| it < end);
                        index.map(|it| Ok((it, read_block(file, it, self.len)?))).transpose()
                    })
                };
                while from < end
                    && let Some((index, bytes)) = next(from)?
                {
                    let at = self.spool.len.fetch_add(bytes.len() as u64, Relaxed);
                    self.spool.file.write_all_at(&bytes, at)?;
                    self.copied.insert(index, at);
                    from = index + 1;
                }
            }
            io::Result::Ok(())
        };
        // A checkpoint that fails does no harm, and the guest's call must not.
        if let Err(error) = copy() {
            self.failure = Some(format!("cannot copy it before a change: {error}"));
        }
        self.in_place.remove(blocks);
    }
}

impl State {
    /// Then no other file can have got its inode's number.
    pub fn is_open_for_saving(&self) -> bool {
        self.saving.as_ref().is_some_and(|it| it.handle.is_some())
    }

    /// These bytes are about to change. An append need not say so: the length shows it.
    pub fn will_change(&mut self, file: impl AsFd, bytes: Range<u64>) {
        self.mark_dirty(bytes.clone());
        if let Some(saving) = &mut self.saving
            && let Some(blocks) = blocks_of(bytes.start..bytes.end.min(saving.len))
        {
            saving.copy_aside(&mut self.reader, file, blocks);
        }
    }

    /// Returns the blocks to save, or `None` if the base is still right.
    pub fn start_saving(&mut self, spool: &Arc<Spool>) -> Option<RangeSet<u64>> {
        let len = self.status.0;
        self.mark_dirty(len.min(self.base.0)..len.max(self.base.0));
        if self.dirty.is_empty() {
            return None;
        }
        let mut blocks: RangeSet<u64> = self.dirty.iter().map(|(run, _)| run.clone()).collect();
        blocks.remove(len.div_ceil(BLOCK)..u64::MAX);
        let (in_place, copied, spool) = (blocks.clone(), BTreeMap::new(), spool.clone());
        self.saving = Some(Box::new(Saving {
            len,
            handle: None,
            in_place,
            copied,
            spool,
            failure: None,
            is_torn: false,
            is_needed: self.is_held(),
        }));
        Some(blocks)
    }

    /// Whether a save that is under way relies on the file's names.
    pub fn needs_a_name(&self) -> bool {
        self.saving.as_ref().is_some_and(|it| it.handle.is_none() && !it.in_place.is_empty())
    }

    /// The job has it open.
    pub fn note_use(&mut self) {
        self.saving.iter_mut().for_each(|it| it.is_needed = true);
    }

    /// From now on a save does not rely on the file's names.
    pub fn do_without_names(&mut self, file: impl AsFd) {
        let needs_a_name = self.needs_a_name();
        let Some(saving) = self.saving.as_mut().filter(|_| needs_a_name) else { return };
        if Arc::strong_count(&saving.spool.handles) > MOST_KEPT_OPEN
            || saving.keep_open(&file).is_err()
        {
            saving.copy_aside(&mut self.reader, file, EVERYTHING);
        }
    }

    /// A save needs nothing more of the file. A server may free one that is deleted although we
    /// have it marked, or else keep a hidden name for it, which keeps its directory from going.
    pub fn let_go(&mut self, file: impl AsFd) {
        if let Some(saving) = &mut self.saving {
            saving.copy_aside(&mut self.reader, file, EVERYTHING);
            saving.handle = None;
        }
    }

    /// Some bytes have changed, and we do not know which.
    pub fn lose_track(&mut self) {
        self.watch.has_lost_track = true;
        self.mark_dirty(EVERYTHING);
        if let Some(saving) = &mut self.saving {
            saving.failure = Some("its offset moved during a write".into());
        }
    }

    /// Another process has changed it. Only a single block is read at one time.
    pub(super) fn spoil_save(&mut self) {
        if let Some(saving) = self.saving.as_mut().filter(|it| it.len > BLOCK) {
            saving.is_torn = true;
            self.is_being_left_out = self.given.is_none()
                && !self.is_writable
                && (self.watch.takes_turns || !self.is_own);
        }
    }

    /// Whether the blocks that were saved are of one version. Only a file that the job shares may
    /// never stand still, so a checkpoint does without no other.
    fn check_save(&mut self) -> Result<bool> {
        let handle = self.saving.as_mut().and_then(|it| it.handle.take());
        handle.map(|(file, _)| self.search_for_others(file.as_fd())).transpose()?;
        let saving = self.saving.as_ref().expect("a save is under way");
        if let Some(why) = &saving.failure {
            bail!("{why}");
        } else if !saving.is_torn {
            return Ok(true);
        }
        // Others wrote it before the cut too, so this is no single edit that a retry would outlast.
        let is_busy_table = self.watch.others_wrote_in.is_some()
            && self.watch.is_overwritten
            && !self.is_own
            && !self.is_writable;
        self.watch.takes_turns |= is_busy_table && self.given.is_none();
        ensure!(
            self.watch.takes_turns && self.given.is_none() && self.links > 0,
            "another process wrote to it meanwhile"
        );
        // The stores will drop those blocks.
        self.forget_base();
        Ok(false)
    }

    pub fn stop_saving(&mut self) {
        self.saving = None;
    }
}

impl Tracked {
    /// Its turn to be saved has come. Its names must not change meanwhile. Returns false if others
    /// have taken it away, and the job has had no use for it since the cut.
    pub fn open_for_saving(&self) -> Result<bool> {
        if !self.state.lock().needs_a_name() {
            return Ok(true);
        }
        let found = self.find();
        let State { saving, names, is_logged, .. } = &mut *self.state.lock();
        let saving = saving.as_mut().expect("a save is under way");
        if let Some(found) = found {
            return Ok(saving.keep_open(found).map(|()| true)?);
        }
        // A name that is left could not be looked at.
        let is_dispensable = names.is_empty() && !saving.is_needed && !*is_logged;
        ensure!(is_dispensable, "another process has removed it");
        Ok(false)
    }

    /// The base, with the `changed` blocks as they were at the cut. `None` if others have spoilt those.
    pub fn save(
        &self,
        len: u64,
        changed: &RangeSet<u64>,
        sparse: &BTreeSet<Segment>,
        sink: &mut dyn Sink,
    ) -> Result<Option<Arc<Blocks>>> {
        let (base_len, mut blocks) = self.state.lock().base.clone();
        if len < base_len {
            Arc::make_mut(&mut blocks).split_off(&len.div_ceil(BLOCK));
        }
        for index in changed.iter().flat_map(Range::clone) {
            let blocks = Arc::make_mut(&mut blocks);
            let old = blocks.remove(&index).filter(|old| !sparse.contains(&old.segment));
            let bytes = self.take_block(index)?;
            if bytes.iter().any(|&byte| byte != 0) {
                let same = old.filter(|old| blake3::hash(&bytes) == old.blake3);
                blocks.insert(index, same.map_or_else(|| sink.append(&bytes), Ok)?);
            }
        }
        self.state.lock().check_save().map(|is_whole| is_whole.then_some(blocks))
    }

    /// Empty for a hole.
    fn take_block(&self, index: u64) -> Result<Vec<u8>> {
        let State { saving, reader, .. } = &mut *self.state.lock();
        let saving = saving.as_mut().expect("a save is under way");
        if let Some(why) = &saving.failure {
            bail!("{why}");
        }
        if let Some(at) = saving.copied.remove(&index) {
            let mut bytes = vec![0; block_len(index, saving.len)];
            saving.spool.file.read_exact_at(&mut bytes, at)?;
            return Ok(bytes);
        }
        if !saving.in_place.contains(&index) {
            return Ok(Vec::new());
        }
        saving.in_place.remove(index..index + 1);
        let (handle, _) = saving.handle.as_ref().expect("it was opened for saving");
        Ok(reader.with(handle, |file| match skip_holes(file, index) > index {
            true => Ok(Vec::new()),
            false => read_block(file, index, saving.len),
        })?)
    }
}
