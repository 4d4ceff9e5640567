//! One regular file that the job has touched: which blocks have changed, and copying before a write.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rangemap::{RangeMap, RangeSet};
use rustix::fs::{OFlags, SeekFrom, fstat, seek};
use tessellate_types::Segment;

use super::saved::{Attributes, Blocks, Key, Location, Mark, SavedFile};
use crate::files::{Inode, magic_link, reopen_as_owner};
use crate::image::Sink;

/// A manifest spends about 60 bytes on each.
pub const BLOCK: u64 = 256 << 10;
pub const EVERYTHING: Range<u64> = 0..u64::MAX;

pub struct Tracked {
    pub key: Key,
    pub inode: Inode,
    /// Only marks the file. It also keeps the inode's number from being used again.
    pub handle: OwnedFd,
    /// Stays open, because closing it would release the guest's `fcntl` locks.
    reader: OnceLock<File>,
    /// Held across each change to the content.
    pub state: Mutex<State>,
}

#[derive(Default)]
pub struct State {
    pub generation: Mark,
    pub is_written: bool,
    /// It was open at a cut by a name that had gone, so only an image can bring it back.
    pub is_orphan: bool,
    /// Whether this generation's log has it.
    pub is_logged: bool,
    /// Whether all is ready for a write in this generation.
    pub is_writable: bool,
    /// It has hard links that we do not know.
    pub has_other_names: bool,
    pub given: Option<i32>,
    /// Its length and content in the last committed image.
    pub base: (u64, Arc<Blocks>),
    /// When each block that may differ from the base last changed.
    dirty: RangeMap<u64, Mark>,
    saving: Option<Saving>,
}

struct Saving {
    len: u64,
    /// Blocks that are still in the file as they were at the cut.
    in_place: RangeSet<u64>,
    /// Where the others are in the spool.
    copied: BTreeMap<u64, u64>,
    spool: Arc<Spool>,
    failure: Option<String>,
}

/// For blocks that were about to change before they had been saved.
pub struct Spool {
    pub file: File,
    pub len: AtomicU64,
}

fn blocks_of(bytes: Range<u64>) -> Option<Range<u64>> {
    (!bytes.is_empty()).then(|| bytes.start / BLOCK..bytes.end.div_ceil(BLOCK))
}

pub fn block_len(index: u64, file_len: u64) -> usize {
    BLOCK.min(file_len - index * BLOCK) as usize
}

impl State {
    pub fn mark_dirty(&mut self, bytes: Range<u64>) {
        if let Some(blocks) = blocks_of(bytes) {
            self.dirty.insert(blocks, self.generation);
        }
    }

    /// Some bytes have changed, and we do not know which.
    pub fn lose_track(&mut self) {
        self.mark_dirty(EVERYTHING);
        if let Some(saving) = &mut self.saving {
            saving.failure = Some("its offset moved during a write".into());
        }
    }

    pub fn stop_saving(&mut self) {
        self.saving = None;
    }

    /// Blocks in `sparse` segments are saved again, so that those can go.
    pub fn commit(&mut self, mark: Mark, base: (u64, Arc<Blocks>), sparse: &BTreeSet<Segment>) {
        let dirty = std::mem::take(&mut self.dirty).into_iter();
        self.dirty = dirty.filter(|(_, changed)| *changed >= mark).collect();
        for (&index, _) in base.1.iter().filter(|(_, block)| sparse.contains(&block.segment)) {
            self.dirty.insert(index..index + 1, self.generation);
        }
        self.base = base;
    }

    /// Each block that the last image holds is to be saved again.
    pub fn forget_base(&mut self) {
        for &index in std::mem::take(&mut self.base.1).keys() {
            self.dirty.insert(index..index + 1, self.generation);
        }
    }
}

impl Tracked {
    pub fn new(key: Key, handle: OwnedFd, state: State) -> io::Result<Tracked> {
        let inode = Inode::of(&fstat(&handle)?);
        Ok(Tracked { key, inode, handle, reader: OnceLock::new(), state: Mutex::new(state) })
    }

    /// Even if the job has taken away its own right to read it.
    pub fn reader(&self) -> io::Result<&File> {
        if let Some(reader) = self.reader.get() {
            return Ok(reader);
        }
        let opened = reopen_as_owner(&self.handle, OFlags::RDONLY)?;
        Ok(self.reader.get_or_init(|| opened.into()))
    }

    /// As it is now, without its content.
    pub fn describe(&self, state: &State) -> io::Result<SavedFile> {
        let status = fstat(&self.handle)?;
        Ok(SavedFile {
            len: status.st_size as u64,
            attributes: Attributes::of(&status),
            is_written: state.is_written,
            content: None,
            given: state.given,
            last_name: None,
        })
    }

    pub fn name(&self) -> Location {
        std::fs::read_link(magic_link(&self.handle)).unwrap_or_default().into()
    }

    /// These bytes are about to change. An append need not say so: the length shows it.
    pub fn will_change(&self, state: &mut State, bytes: Range<u64>) {
        state.mark_dirty(bytes.clone());
        let Some(saving) = &mut state.saving else { return };
        let Some(blocks) = blocks_of(bytes.start..bytes.end.min(saving.len)) else { return };
        // A checkpoint that fails does no harm, and the guest's write must not.
        if let Err(error) = self.copy_aside(saving, &blocks) {
            saving.failure = Some(format!("cannot copy it before a write: {error}"));
        }
        saving.in_place.remove(blocks);
    }

    fn copy_aside(&self, saving: &mut Saving, blocks: &Range<u64>) -> io::Result<()> {
        for run in saving.in_place.overlapping(blocks) {
            for index in run.start.max(blocks.start)..run.end.min(blocks.end) {
                let bytes = self.read_block(index, saving.len)?;
                let at = saving.spool.len.fetch_add(bytes.len() as u64, Relaxed);
                saving.spool.file.write_all_at(&bytes, at)?;
                saving.copied.insert(index, at);
            }
        }
        Ok(())
    }

    fn read_block(&self, index: u64, file_len: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; block_len(index, file_len)];
        self.reader()?.read_exact_at(&mut bytes, index * BLOCK)?;
        Ok(bytes)
    }

    /// Returns the blocks to save.
    pub fn start_saving(&self, state: &mut State, len: u64, spool: &Arc<Spool>) -> RangeSet<u64> {
        state.mark_dirty(len.min(state.base.0)..len.max(state.base.0));
        let mut blocks: RangeSet<u64> = state.dirty.iter().map(|(run, _)| run.clone()).collect();
        blocks.remove(len.div_ceil(BLOCK)..u64::MAX);
        let (in_place, copied, spool) = (blocks.clone(), BTreeMap::new(), spool.clone());
        state.saving = Some(Saving { len, in_place, copied, spool, failure: None });
        blocks
    }

    /// The base, with the `changed` blocks as they were at the cut.
    pub fn save(
        &self,
        len: u64,
        changed: &RangeSet<u64>,
        sparse: &BTreeSet<Segment>,
        sink: &mut dyn Sink,
    ) -> Result<Arc<Blocks>> {
        let (base_len, mut blocks) = self.state.lock().base.clone();
        if len < base_len {
            Arc::make_mut(&mut blocks).split_off(&len.div_ceil(BLOCK));
        }
        for index in changed.iter().flat_map(Range::clone) {
            let blocks = Arc::make_mut(&mut blocks);
            let old = blocks.remove(&index).filter(|old| !sparse.contains(&old.segment));
            let taken = self.take_block(index);
            let bytes = taken.with_context(|| format!("{}", self.name().display()))?;
            if bytes.iter().any(|&byte| byte != 0) {
                let same = old.filter(|old| blake3::hash(&bytes) == old.blake3);
                blocks.insert(index, same.map_or_else(|| sink.append(&bytes), Ok)?);
            }
        }
        Ok(blocks)
    }

    /// Empty for a hole.
    fn take_block(&self, index: u64) -> Result<Vec<u8>> {
        let mut state = self.state.lock();
        let saving = state.saving.as_mut().expect("a save is under way");
        if let Some(why) = &saving.failure {
            bail!("{why}");
        }
        if let Some(at) = saving.copied.remove(&index) {
            let mut bytes = vec![0; block_len(index, saving.len)];
            saving.spool.file.read_exact_at(&mut bytes, at)?;
            return Ok(bytes);
        }
        saving.in_place.remove(index..index + 1);
        match seek(self.reader()?, SeekFrom::Data(index * BLOCK)) {
            Ok(data) if data / BLOCK > index => Ok(Vec::new()),
            _ => Ok(self.read_block(index, saving.len)?),
        }
    }
}
