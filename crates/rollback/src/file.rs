//! One regular file that the job has touched: which blocks have changed, and copying before a write.
//!
//! There may be millions, so we keep no descriptor for one. It is reached by a name, or through a
//! descriptor of the guest's.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rangemap::{RangeMap, RangeSet};
use rustix::fs::{FileType, OFlags, fstat};
use tessellate_hostfs::disk::{Scratch, may_be_remote};
use tessellate_hostfs::{Attributes, Inode, Location, reopen, reopen_as_owner};
use tessellate_types::Segment;

use crate::blocks::{BLOCK, block_len, blocks_of, read_block, skip_holes};
use crate::bulk::Sink;
use crate::log::Deed;
use crate::log::appends::Tail;
use crate::saved::{Blocks, Key, Mark, SavedFile};

pub const EVERYTHING: Range<u64> = 0..u64::MAX;
/// A file that is deleted before it has been saved is kept open. Beyond this many, it is copied.
const MOST_KEPT_OPEN: usize = 64;

pub struct Tracked {
    pub key: Key,
    pub inode: Inode,
    /// Held across each change to the content.
    pub state: Mutex<State>,
}

/// While there is one, the guest has the file open, so no other can get its inode's number.
pub struct Held(Arc<Tracked>);

#[derive(Default)]
pub struct State {
    /// Those that have led to it, and may still.
    pub names: Vec<Location>,
    /// Its length and attributes, when we last looked.
    pub status: (u64, Attributes),
    holders: usize,
    reader: Reader,
    pub generation: Mark,
    pub is_written: bool,
    /// Whether the job has made it or emptied it.
    pub is_own: bool,
    /// Whether the job has read it, mapped it or passed it on, by a descriptor that it was given.
    pub was_read: bool,
    /// It was open at a cut by a name that had gone, so only an image can bring it back.
    pub is_orphan: bool,
    /// Whether this generation's log has it.
    pub is_logged: bool,
    /// Whether all is ready for a write in this generation.
    pub is_writable: bool,
    /// What this generation's log says that the job did to it.
    pub deeds: Vec<Deed>,
    /// How many names it has, whether or not we know them.
    pub links: u32,
    pub can_be_linked: bool,
    /// While the job has only appended to it.
    pub tail: Option<Tail>,
    /// In place of that, if it was given open to write anywhere, or the job began at its end.
    pub shared_tail: Option<Tail>,
    pub given: Option<i32>,
    /// Its length and content in the last committed image.
    pub base: (u64, Arc<Blocks>),
    /// When each block that may differ from the base last changed.
    dirty: RangeMap<u64, Mark>,
    saving: Option<Box<Saving>>,
}

/// Closing any descriptor that can read a file would release the guest's `fcntl` locks on it.
#[derive(Default)]
struct Reader {
    must_stay_open: bool,
    open: Option<File>,
    /// Another, since a sync is made without the lock.
    for_sync: Option<File>,
}

struct Saving {
    len: u64,
    /// Marks the file, once its turn has come or its names cannot be relied on.
    handle: Option<(OwnedFd, Arc<()>)>,
    /// Blocks that are still in the file as they were at the cut.
    in_place: RangeSet<u64>,
    /// Where the others are in the spool, unless they were holes.
    copied: BTreeMap<u64, u64>,
    spool: Arc<Spool>,
    failure: Option<String>,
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

impl Reader {
    /// Even if the job has taken away its own right to read the file.
    fn with<T>(
        &mut self,
        file: impl AsFd,
        read: impl FnOnce(&File) -> io::Result<T>,
    ) -> io::Result<T> {
        let open = || reopen_as_owner(file, OFlags::RDONLY).map(File::from);
        let reader = self.open.take().map_or_else(open, Ok)?;
        let result = read(&reader);
        self.open = self.must_stay_open.then_some(reader);
        result
    }
}

impl Saving {
    fn keep_open(&mut self, file: impl AsFd) -> io::Result<()> {
        self.handle = Some((reopen(file, OFlags::PATH)?, self.spool.handles.clone()));
        Ok(())
    }

    fn copy_aside(&mut self, reader: &mut Reader, file: impl AsFd, blocks: Range<u64>) {
        let copy = |file: &File| {
            for run in self.in_place.overlapping(&blocks) {
                let mut index = skip_holes(file, run.start.max(blocks.start));
                while index < run.end.min(blocks.end) {
                    let bytes = read_block(file, index, self.len)?;
                    let at = self.spool.len.fetch_add(bytes.len() as u64, Relaxed);
                    self.spool.file.write_all_at(&bytes, at)?;
                    self.copied.insert(index, at);
                    index = skip_holes(file, index + 1);
                }
            }
            Ok(())
        };
        // A checkpoint that fails does no harm, and the guest's call must not.
        if self.in_place.overlaps(&blocks)
            && let Err(error) = reader.with(file, copy)
        {
            self.failure = Some(format!("cannot copy it before a change: {error}"));
        }
        self.in_place.remove(blocks);
    }
}

impl State {
    pub fn is_held(&self) -> bool {
        self.holders > 0 || self.given.is_some()
    }

    /// Then no other file can have got its inode's number.
    pub fn is_open_for_saving(&self) -> bool {
        self.saving.as_ref().is_some_and(|it| it.handle.is_some())
    }

    /// Whether images hold its content. One that the job was given open is among them from the
    /// start, so that the next launcher can be given another.
    pub fn is_saved(&self) -> bool {
        self.is_written || self.is_orphan || self.given.is_some()
    }

    /// Whether it is for certain as the last committed image has it.
    pub fn is_settled(&self) -> bool {
        self.is_written && !self.is_logged && self.dirty.is_empty()
    }

    /// Whether a restore would make another inode in its directory.
    pub fn would_be_replaced(&self) -> bool {
        self.is_written && self.given.is_none()
    }

    /// `file` is any descriptor of it.
    pub fn read<T>(
        &mut self,
        file: impl AsFd,
        read: impl FnOnce(&File) -> io::Result<T>,
    ) -> io::Result<T> {
        self.reader.with(file, read)
    }

    /// As when we last looked, without its content.
    pub fn describe(&self) -> SavedFile {
        let (len, attributes) = self.status.clone();
        let (is_written, given) = (self.is_written, self.given);
        SavedFile {
            len,
            attributes,
            is_written,
            is_own: self.is_own,
            was_read: self.was_read,
            content: None,
            is_appended: self.tail.is_some(),
            is_shared: self.shared_tail.is_some(),
            links: self.links,
            given,
            last_name: None,
            can_be_linked: self.can_be_linked,
            seals: None,
        }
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
        self.saving =
            Some(Box::new(Saving { len, handle: None, in_place, copied, spool, failure: None }));
        Some(blocks)
    }

    /// Whether a save that is under way relies on the file's names.
    pub fn needs_a_name(&self) -> bool {
        self.saving.as_ref().is_some_and(|it| it.handle.is_none() && !it.in_place.is_empty())
    }

    /// From now on it does not.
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

impl Held {
    pub fn new(file: Arc<Tracked>) -> Held {
        file.state.lock().holders += 1;
        Held(file)
    }

    /// The guest is about to take an `fcntl` lock.
    pub fn will_lock(&self) {
        self.state.lock().reader.must_stay_open = true;
    }
}

impl std::ops::Deref for Held {
    type Target = Arc<Tracked>;

    fn deref(&self) -> &Arc<Tracked> {
        &self.0
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.holders -= 1;
        if state.holders == 0 {
            let is_deleted = state.links == 0;
            let is_a_burden = |(file, _): &mut (OwnedFd, _)| is_deleted && may_be_remote(file);
            let saving = state.saving.as_mut();
            if let Some((file, _)) = saving.and_then(|it| it.handle.take_if(is_a_burden)) {
                state.let_go(file);
            }
            state.reader = Reader::default();
        }
    }
}

impl Tracked {
    /// Marks the file, if one of its names leads to it. They must not change meanwhile.
    pub fn find(&self) -> Option<OwnedFd> {
        // A child may have removed it, and made something else that got its number.
        let is_file = |mode| FileType::from_raw_mode(mode).is_file();
        let is_it = |found: &OwnedFd| {
            fstat(found).is_ok_and(|it| Inode::of(&it) == self.inode && is_file(it.st_mode))
        };
        let names = &mut self.state.lock().names;
        while let Some(name) = names.last() {
            match name.find() {
                Ok(Some(found)) if is_it(&found) => return Some(found),
                Ok(_) => drop(names.pop()),
                Err(_) => return None,
            }
        }
        None
    }

    pub fn add_name(&self, name: &Location) {
        let names = &mut self.state.lock().names;
        if !names.contains(name) {
            names.reserve_exact(1);
            names.push(name.clone());
        }
    }

    /// Its turn to be saved has come. Its names must not change meanwhile.
    pub fn open_for_saving(&self) -> Result<()> {
        if self.state.lock().needs_a_name() {
            let found = self.find().context("another process has removed it")?;
            self.state.lock().saving.as_mut().expect("a save is under way").keep_open(found)?;
        }
        Ok(())
    }

    /// `None` if it has gone. Its names must not change meanwhile.
    pub fn open_for_sync(&self) -> io::Result<Option<File>> {
        let found = self.find();
        let State { saving, reader, .. } = &mut *self.state.lock();
        let handle = saving.as_ref().and_then(|it| it.handle.as_ref()).map(|it| &it.0);
        let Some(file) = handle.or(found.as_ref()) else { return Ok(None) };
        let open = || reopen_as_owner(file, OFlags::RDONLY).map(File::from);
        Ok(Some(reader.for_sync.take().map_or_else(open, Ok)?))
    }

    pub fn close_after_sync(&self, file: File) {
        let reader = &mut self.state.lock().reader;
        reader.for_sync = reader.must_stay_open.then_some(file);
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
            let bytes = self.take_block(index)?;
            if bytes.iter().any(|&byte| byte != 0) {
                let same = old.filter(|old| blake3::hash(&bytes) == old.blake3);
                blocks.insert(index, same.map_or_else(|| sink.append(&bytes), Ok)?);
            }
        }
        Ok(blocks)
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
