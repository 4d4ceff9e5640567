//! One regular file that the job has touched: how to reach it, and which blocks have changed.
//!
//! There may be millions, so we keep no descriptor for one. It is reached by a name, or through a
//! descriptor of the guest's.

pub mod ends;
pub mod feeders;
mod reader;
pub mod remnant;
mod saving;
mod watch;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeMap;
use rustix::fs::{FileType, fstat};
pub use saving::Spool;
use tessellate_hostfs::disk::{self, may_be_remote};
use tessellate_hostfs::{Attributes, Inode, Location};
use tessellate_types::Segment;

use self::reader::Reader;
use self::remnant::Remnant;
use self::saving::Saving;
use self::watch::Watch;
use crate::blocks::blocks_of;
use crate::locks::Unclosed;
use crate::log::Deed;
use crate::log::appends::Tail;
use crate::saved::{Blocks, Key, Mark, SavedFile};

pub const EVERYTHING: Range<u64> = 0..u64::MAX;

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
    /// See [`SavedFile::first_found`].
    pub first_found: Option<Box<(u64, [u8; 32])>>,
    /// See [`SavedFile::was_read`].
    pub was_read: bool,
    /// It was open at a cut by a name that had gone, so only an image can bring it back.
    pub is_orphan: bool,
    /// It has no name, and no other process has it open to write.
    pub has_no_feeder: bool,
    /// It has no name, and a lease has shown that nobody else has it open at all.
    has_no_other_user: bool,
    /// If a cut has found it deleted, and others may have opened it before that.
    pub remnant: Option<Remnant>,
    /// The last committed image had to do without it, so it must be copied before the next write.
    pub is_left_out: bool,
    /// The same, for an image that has yet to be committed.
    pub is_being_left_out: bool,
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
    pub watch: Watch,
    /// Its length and content in the last committed image.
    pub base: (u64, Arc<Blocks>),
    is_base_of_last_cut: bool,
    /// When each block that may differ from the base last changed.
    dirty: RangeMap<u64, Mark>,
    saving: Option<Box<Saving>>,
}

impl State {
    pub fn is_held(&self) -> bool {
        self.holders > 0 || self.given.is_some()
    }

    /// Whether images hold its content. One that the job was given open is among them from the
    /// start, so that the next launcher can be given another.
    pub fn is_saved(&self) -> bool {
        self.is_written || self.is_orphan || self.given.is_some()
    }

    /// Whether all that the job has written to it is in the last committed image, and so is synced.
    pub fn is_settled(&self) -> bool {
        self.is_written && !self.is_logged && self.dirty.is_empty()
    }

    pub fn begin_generation(&mut self, mark: Mark) {
        (self.generation, self.is_logged, self.is_writable) = (mark, false, false);
        (self.deeds, self.watch.is_imprint_logged) = (Vec::new(), false);
        (self.is_base_of_last_cut, self.watch.len_at_cut) = (false, self.status.0);
        (self.is_being_left_out, self.watch.turns_begun) = (false, u64::MAX);
    }

    /// For one that has gone. Returns whether its base is all of it, and then leaves nothing to save.
    pub fn fall_back_on_base(&mut self) -> bool {
        let is_whole = self.is_written
            && self.is_base_of_last_cut
            && !(self.is_held() || self.is_logged)
            && self.status.0 == self.base.0;
        if is_whole {
            self.dirty.clear();
        }
        is_whole
    }

    /// Whether a restore would make another inode in its directory.
    pub fn would_be_replaced(&self) -> bool {
        self.is_written && self.given.is_none()
    }

    /// `file` is any descriptor of it. `read` can use no other that is open already.
    pub fn read<T: Send>(
        &mut self,
        file: impl AsFd,
        read: impl FnOnce(&File) -> io::Result<T> + Send,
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
            first_found: self.first_found.clone().filter(|_| !self.is_own),
            was_read: self.was_read,
            content: None,
            is_appended: self.tail.is_some(),
            has_others_lines: self.watch.has_others_lines,
            is_shared: self.shared_tail.is_some(),
            takes_turns: self.watch.takes_turns,
            is_watched: true,
            links: self.links,
            given,
            last_name: None,
            is_fed: false,
            has_hidden_user: false,
            can_be_linked: self.can_be_linked,
            seals: None,
        }
    }

    pub fn mark_dirty(&mut self, bytes: Range<u64>) {
        if let Some(blocks) = blocks_of(bytes) {
            self.dirty.insert(blocks, self.generation);
        }
    }

    /// Blocks in `sparse` segments are saved again, so that those can go.
    pub fn commit(&mut self, mark: Mark, base: (u64, Arc<Blocks>), sparse: &BTreeSet<Segment>) {
        let dirty = std::mem::take(&mut self.dirty).into_iter();
        self.dirty = dirty.filter(|(_, changed)| *changed >= mark).collect();
        for (&index, _) in base.1.iter().filter(|(_, block)| sparse.contains(&block.segment)) {
            self.dirty.insert(index..index + 1, self.generation);
        }
        (self.base, self.is_base_of_last_cut) = (base, true);
        self.watch.others_wrote_in.take_if(|it| *it < mark);
    }

    /// Each block that the last image holds is to be saved again.
    pub fn forget_base(&mut self) {
        self.is_base_of_last_cut = false;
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

    /// They are closed once that can release no lock of the guest's.
    pub fn keep_open(&self, unclosed: Vec<Unclosed>) {
        self.state.lock().reader.unclosed.extend(unclosed);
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

    /// Marks it, unless it has gone. Its names must not change meanwhile.
    pub fn find_for_sync(&self) -> io::Result<Option<OwnedFd>> {
        let found = self.find();
        let state = self.state.lock();
        let handle = state.saving.as_ref().and_then(|it| it.handle.as_ref());
        Ok(handle.map(|it| it.0.try_clone()).transpose()?.or(found))
    }

    /// The guest must take no lock meanwhile. The inner result is the sync's own.
    pub fn sync(&self, mark: &OwnedFd) -> io::Result<io::Result<()>> {
        let may_be_locked = self.state.lock().reader.must_stay_open;
        match may_be_locked {
            true => reader::apart(mark, |it| Ok(disk::sync(it))),
            false => reader::open(mark).map(disk::sync),
        }
    }
}
