//! Which data is kept in the undo directory, and until when.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, fstat, linkat, lstat, open, statvfs, unlink};
use rustix::io::Errno;
use tessellate_hostfs::disk::may_be_remote;
use tessellate_hostfs::{
    Inode, Location, Time, forget_times, is_write_only, magic_link, reopen, unnoticed,
};

use crate::file::Tracked;
use crate::log::kept::{
    Form, NODE, PREFIX, UNTIL, nodes, path, write_unsynced, write_with_checksum,
};
use crate::log::{Fence, remove_if_there};
use crate::saved::{Key, Mark};

/// A rename must stay quick, so only files up to this size are copied for it.
const LARGEST_MOVED: u64 = 1 << 20;
/// For all such copies of one generation. Each counts as at least [`SMALLEST_CHARGE`].
const ROOM_FOR_MOVED: u64 = 64 << 20;
const SMALLEST_CHARGE: u64 = 16 << 10;

/// Each takes a descriptor, and keeps a deleted file's room until the next commit.
const MOST_MARKED: usize = 64;

pub struct Kept {
    fence: Arc<Fence>,
    /// Each mark has a clone.
    marks: Arc<()>,
    files: BTreeMap<Key, Item>,
    /// How much of [`ROOM_FOR_MOVED`] that generation has used.
    moved: (Mark, u64),
    /// When each was last needed.
    nodes: BTreeMap<Inode, Mark>,
    /// The links and special files that the job has made in this epoch, and their births.
    pub own_nodes: BTreeMap<Inode, Time>,
}

#[derive(Default)]
struct Item {
    /// The file is held while it has a link, so that it keeps its key.
    linked: Option<Arc<Tracked>>,
    has_copy: bool,
    /// Marks one that the job has moved, and that was too large to copy.
    moved: Option<(OwnedFd, Arc<()>)>,
    /// When the first child started that may have changed the original since.
    copied_before_child: Option<Mark>,
    last_needed: Mark,
}

impl Kept {
    pub fn new(fence: Arc<Fence>) -> Kept {
        Kept {
            fence,
            marks: Arc::default(),
            moved: Default::default(),
            files: BTreeMap::new(),
            nodes: BTreeMap::new(),
            own_nodes: BTreeMap::new(),
        }
    }

    /// An earlier epoch kept it.
    pub fn adopt(&mut self, key: Key, linked: Option<Arc<Tracked>>, has_copy: bool, now: Mark) {
        self.files.insert(key, Item { linked, has_copy, last_needed: now, ..Item::default() });
    }

    pub fn is_empty(&self) -> bool {
        self.files.values().all(|item| item.linked.is_none() && !item.has_copy)
    }

    pub fn has_link(&self, key: Key) -> bool {
        self.files.get(&key).is_some_and(|item| item.linked.is_some())
    }

    pub fn has_copy(&self, key: Key) -> bool {
        self.files.get(&key).is_some_and(|item| item.has_copy)
    }

    pub fn path(&self, key: Key, form: Form) -> PathBuf {
        path(&self.fence, key, form)
    }

    pub fn free_room(&self) -> u64 {
        statvfs(self.fence.directory()).map_or(0, |it| it.f_bavail.saturating_mul(it.f_frsize))
    }

    pub fn linked(&self) -> Vec<Arc<Tracked>> {
        self.files.values().filter_map(|item| item.linked.clone()).collect()
    }

    /// Returns whether it could be linked. Between file systems, for one, it cannot.
    pub fn link(&mut self, file: &Arc<Tracked>, open: BorrowedFd, now: Mark) -> Result<bool> {
        let link = path(&self.fence, file.key, Form::Link);
        if !self.has_link(file.key) && !self.make_link(open, link)? {
            return Ok(false);
        }
        let item = self.files.entry(file.key).or_default();
        (item.linked, item.last_needed) = (Some(file.clone()), now);
        Ok(true)
    }

    fn make_link(&self, open: BorrowedFd, link: PathBuf) -> io::Result<bool> {
        remove_if_there(&link)?;
        let make = || linkat(CWD, magic_link(open), CWD, link, AtFlags::SYMLINK_FOLLOW);
        if unnoticed(open, make).is_err() {
            return Ok(false);
        }
        self.fence.sync_directory().map(|()| true)
    }

    pub fn has_nodes(&self) -> bool {
        !self.nodes.is_empty()
    }

    pub fn node_links(&self) -> io::Result<Vec<PathBuf>> {
        nodes(&self.fence)
    }

    pub fn has_node(&self, inode: Inode) -> bool {
        self.nodes.contains_key(&inode)
    }

    /// It does nothing if it cannot, as between file systems.
    pub fn link_node(&mut self, inode: Inode, open: BorrowedFd, now: Mark) -> io::Result<()> {
        let link = self.fence.own(format!("{NODE}{}-{}", inode.device, inode.number));
        if self.has_node(inode) || self.make_link(open, link)? {
            self.nodes.insert(inode, now);
        }
        Ok(())
    }

    /// `is_needless` is told when each was last needed, and how many links it has.
    pub fn unlink_nodes(&mut self, is_needless: impl Fn(Mark, u64) -> bool) -> io::Result<()> {
        for link in nodes(&self.fence)? {
            let found =
                open(&link, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
            let status = fstat(&found)?;
            let inode = Inode::of(&status);
            if self.nodes.get(&inode).is_none_or(|&mark| is_needless(mark, status.st_nlink)) {
                unnoticed(found, || unlink(&link))?;
                self.nodes.remove(&inode);
                if status.st_nlink == 1 {
                    forget_times(inode);
                }
            }
        }
        Ok(())
    }

    pub fn unlink(&mut self, key: Key) -> io::Result<()> {
        let linked = self.files.get_mut(&key).and_then(|item| item.linked.take());
        let link = path(&self.fence, key, Form::Link);
        let status = match lstat(&link) {
            Err(Errno::NOENT) => return Ok(()),
            status => status?,
        };
        if status.st_nlink == 1 && linked.as_ref().is_none_or(|it| !it.state.lock().is_held()) {
            forget_times(Inode::of(&status));
            return fs::remove_file(link);
        }
        // By another name if possible, since NFS would only hide one that is in use.
        let by_link = || open(&link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let found = linked.and_then(|file| file.find()).map_or_else(by_link, Ok)?;
        Ok(unnoticed(found, || unlink(&link))?)
    }

    /// Returns where the copies are. There are two if earlier cuts need an older one.
    pub fn copy(&mut self, file: &Tracked, open: BorrowedFd, now: Mark) -> Result<Vec<PathBuf>> {
        let mut copies = vec![path(&self.fence, file.key, Form::Copy)];
        let item = self.files.entry(file.key).or_default();
        if item.has_copy && item.copied_before_child.is_some_and(|child| child < now) {
            let older = self.fence.own(format!("{PREFIX}{}{UNTIL}{now}", file.key));
            fs::rename(&copies[0], &older)?;
            copies.insert(0, older);
            (item.has_copy, item.copied_before_child) = (false, None);
        }
        if !item.has_copy {
            let keeping = || format!("keeping {}", Location::shown(open).display());
            ensure!(
                !is_write_only(open),
                "you may not read {}: have it made readable, or use a file of your own",
                Location::shown(open).display()
            );
            let draft = self.fence.own(format!("{PREFIX}{}.draft", file.key));
            let written = self.write_copy(file, open, &draft);
            written.inspect_err(|_| drop(fs::remove_file(&draft))).with_context(keeping)?;
        }
        let item = self.files.entry(file.key).or_default();
        (item.has_copy, item.last_needed) = (true, now);
        Ok(copies)
    }

    /// The job has just moved it, and others may remove it from there. A link would show in its count
    /// of links. Without the copy, a rollback that misses the file halts.
    pub fn copy_moved(&mut self, file: &Tracked, open: BorrowedFd, now: Mark) {
        let mut state = file.state.lock();
        let before = if self.moved.0 == now { self.moved.1 } else { 0 };
        let used = before.saturating_add(state.status.0.max(SMALLEST_CHARGE));
        let is_only_copy = !state.is_saved() && state.links == 1 && !self.has_copy(file.key);
        let is_cheap = state.status.0 <= LARGEST_MOVED && used <= ROOM_FOR_MOVED;
        if !is_only_copy {
            return;
        }
        // It must not take room that the program needs.
        if !is_cheap || self.free_room() < 16 * ROOM_FOR_MOVED {
            return self.mark_moved(file.key, open, now);
        }
        self.moved = (now, used);
        self.files.entry(file.key).or_default().last_needed = now;
        let copy = self.path(file.key, Form::Moved);
        let write = |original: &fs::File| {
            write_unsynced(original, &copy)?.set_modified(original.metadata()?.modified()?)
        };
        if state.read(open, write).is_err() {
            let _ = fs::remove_file(copy);
        }
    }

    /// A server would keep a hidden name for it, which keeps its directory from going.
    fn mark_moved(&mut self, key: Key, open: BorrowedFd, now: Mark) {
        if Arc::strong_count(&self.marks) <= MOST_MARKED
            && !may_be_remote(open)
            && let Ok(mark) = reopen(open, OFlags::PATH)
        {
            let item = self.files.entry(key).or_default();
            (item.moved, item.last_needed) = (Some((mark, self.marks.clone())), now);
        }
    }

    pub fn moved(&self, key: Key) -> Option<BorrowedFd<'_>> {
        Some(self.files.get(&key)?.moved.as_ref()?.0.as_fd())
    }

    fn write_copy(&self, file: &Tracked, open: BorrowedFd, draft: &Path) -> io::Result<()> {
        file.state.lock().read(open, |original| write_with_checksum(original, draft))?;
        fs::rename(draft, path(&self.fence, file.key, Form::Copy))?;
        self.fence.sync_directory()
    }

    /// Its copy, if it has one, is right only for earlier cuts.
    pub fn outdate_copy(&mut self, key: Key) {
        if let Some(item) = self.files.get_mut(&key).filter(|it| it.has_copy) {
            item.copied_before_child = Some(Mark::default());
        }
    }

    pub fn will_start_child(&mut self, now: Mark) {
        for item in self.files.values_mut().filter(|it| it.has_copy) {
            item.copied_before_child.get_or_insert(now);
        }
    }

    /// Also sweeps up what an earlier launcher left.
    pub fn discard_before(&mut self, mark: Mark) -> io::Result<()> {
        self.unlink_nodes(|last_needed, _| last_needed < mark)?;
        let old = self.files.iter().filter(|(_, it)| it.last_needed < mark && it.linked.is_some());
        for key in Vec::from_iter(old.map(|(&key, _)| key)) {
            self.unlink(key)?;
        }
        self.files.retain(|_, item| item.last_needed >= mark);
        let needed: std::collections::BTreeSet<_> = self.files.keys().map(Key::to_string).collect();
        for name in self.fence.list(PREFIX)? {
            if !name.split_once('.').is_some_and(|(key, _)| needed.contains(key)) {
                fs::remove_file(self.fence.own(format!("{PREFIX}{name}")))?;
            }
        }
        Ok(())
    }
}
