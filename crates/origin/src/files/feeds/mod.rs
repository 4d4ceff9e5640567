//! Pipes that a started program writes and the guest reads, as with `gzip -dc` behind `popen`.
//!
//! No checkpoint can hold a running program. But one that only waits for room in such a pipe can be
//! let finish: when it first holds up a checkpoint, the guest gets a new pipe, and a spool is put
//! between the two. Then checkpoints hold what the guest has yet to read. To both ends it is as if
//! the pipe were very large, but that a command does nothing for good while it is `ahead`.

mod ahead;
mod holders;
mod named;
mod sigpipe;

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl, fstatvfs};
use rustix::io::ioctl_fionread;
use rustix::pipe::{PipeFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with};
use tessellate_hostfs::{Attributes, Inode, Location, examine, reopen};
use tessellate_linux::calls::Ending;
use tessellate_rollback::OpenFile;
use tessellate_streams::{Feed, FeedCut, Lead, LoadedFeed, SavedFeed, size_to_hold};
use tessellate_sys::child::Mark;

pub use self::ahead::Command;
pub use self::sigpipe::{CUT_SHORT, fatal_and_harmless};
use super::description::Former;
use super::{Description, Files, Rollback};

/// A spool may take this part of its disk's free space. The stores may need two copies of it.
const DISK_SHARE: u64 = 8;

/// Takes a feed's number, a process that may get ahead by it, and how that would end if its pipe were closed.
type NoteWriter<'a> = &'a dyn Fn(u32, i32, Option<Ending>);

#[derive(Default)]
pub struct Feeds {
    /// By a number that lasts through a restore.
    all: Mutex<BTreeMap<u32, Arc<Feed>>>,
    /// These stay until the first cut after their feeds.
    leads: Mutex<BTreeMap<u32, Arc<Mutex<Lead>>>>,
    next: AtomicU32,
    by_tracer: Mutex<ahead::ByTracer>,
}

impl Feeds {
    fn running(&self) -> Vec<(u32, Arc<Feed>)> {
        let mut all = self.all.lock();
        all.retain(|_, feed| !feed.is_over());
        all.iter().map(|(&number, feed)| (number, feed.clone())).collect()
    }

    fn add(&self, number: u32, feed: Arc<Feed>) {
        self.leads.lock().insert(number, feed.shared_lead());
        self.all.lock().insert(number, feed);
    }

    fn find(&self, pipe: Inode) -> Option<Arc<Feed>> {
        self.all.lock().values().find(|feed| feed.pipe == pipe && !feed.is_over()).cloned()
    }

    /// So that the guest never finds its pipe empty while the spool is not.
    pub fn top_up(&self, file: &Description) {
        if let Some(feed) = file.file_type.is_fifo().then(|| self.find(file.inode)).flatten() {
            feed.pump();
        }
    }

    /// For when the guest's ends have been closed, which the feeds would hear of only later.
    pub fn catch_up(&self) {
        self.running().iter().for_each(|(_, feed)| _ = feed.pump());
    }

    pub fn take_room(&self) -> bool {
        !self.running().is_empty()
    }

    /// Nothing moves after this until the guest reads, so its pipes can be saved.
    pub fn cut(&self) -> Result<BTreeMap<u32, FeedCut>> {
        let cut = |(number, feed): (u32, Arc<Feed>)| Ok(feed.cut()?.map(|it| (number, it)));
        self.running().into_iter().map(cut).filter_map(Result::transpose).collect()
    }

    /// Later checkpoints build on these.
    pub fn committed(&self, saved: &BTreeMap<u32, SavedFeed>) {
        self.running().iter().for_each(|(number, feed)| feed.build_on(saved.get(number)));
    }

    /// `reader` is of the pipe that has been made again.
    pub fn restore(
        &self,
        (number, mut loaded): (u32, LoadedFeed),
        reader: &Description,
        Rollback { host, tracker }: &Rollback,
    ) -> Result<()> {
        if host.settings.rerun_children {
            loaded.excuse();
        }
        let writer = reopen(reader, OFlags::WRONLY | OFlags::NONBLOCK)?;
        self.next.fetch_max(number + 1, Relaxed);
        self.add(number, loaded.start(reader.inode, writer, tracker));
        Ok(())
    }

    pub fn close(&self) {
        std::mem::take(&mut *self.all.lock()).values().for_each(|feed| feed.close());
    }
}

impl Files {
    /// Those whose pipes the guest has closed while their writers were ahead.
    pub fn abandoned_feeds(&self, is_for_cut: bool) -> BTreeSet<u32> {
        self.feeds.catch_up();
        let (running, mut leads) = (self.feeds.running(), self.feeds.leads.lock());
        let abandoned =
            leads.iter().filter(|it| *it.1.lock() == Lead::Abandoned).map(|it| *it.0).collect();
        leads.retain(|number, _| !is_for_cut || running.iter().any(|it| it.0 == *number));
        abandoned
    }

    /// Of those whose writers would still wait for room, or did when the epoch ended.
    pub fn open_leads(&self) -> BTreeMap<u32, Lead> {
        self.feeds.catch_up();
        let leads = self.feeds.leads.lock();
        let all = leads.iter().map(|(&number, lead)| (number, *lead.lock()));
        all.filter(|it| matches!(it.1, Lead::Of(_) | Lead::Void)).collect()
    }

    /// The table may know of one that was over before the checkpoint.
    pub fn never_reuse_feed(&self, number: u32) {
        self.feeds.next.fetch_max(number + 1, Relaxed);
    }

    /// The guest must be stopped. A program that never ends is held to `most_bytes`.
    pub fn let_writers_finish(&self, mark: Mark, most_bytes: u64, note: NoteWriter) -> Result<()> {
        let mut pipes = self.pipes_only_read()?;
        // An empty one holds nobody up, and its writer may not have been started yet.
        pipes.retain(|it| ioctl_fionread(it) != Ok(0));
        holders::keep_only_written(&mut pipes, mark)?;
        pipes.chunk_by(is_same_pipe).try_for_each(|olds| self.feed(olds, mark, most_bytes, note))
    }

    /// By inode.
    fn all_open(&self) -> Vec<Arc<Description>> {
        let mut open = Vec::new();
        for table in self.tables.read().values() {
            open.extend(table.lock().iter().map(|(_, slot)| slot.file.clone()));
        }
        open.sort_by_key(|it| (it.inode, Arc::as_ptr(it)));
        open.dedup_by(|a, b| Arc::ptr_eq(a, b));
        open
    }

    /// Those of the job's own that it has open only for reading, and in no epoll set, by inode.
    fn pipes_only_read(&self) -> Result<Vec<Arc<Description>>> {
        let Rollback { host, tracker } = self.rollback.as_ref().expect("checkpoints are on");
        let open = self.all_open();
        let watched =
            open.iter().map(|it| it.watched_inodes()).collect::<Result<Vec<_>>>()?.concat();
        let is_meant = |file: &Description| {
            file.file_type.is_fifo()
                && (file.path().is_ok_and(|it| it.starts_with(b"pipe:"))
                    || Location::of(file).is_some_and(|it| tracker.has_made(&it)))
                && fcntl_getfl(file).is_ok_and(|it| !it.intersects(OFlags::ACCMODE | OFlags::PATH))
                && host.given.slots().into_iter().all(|(_, it)| it.inode != file.inode)
                && host.streams.number_of(file.inode).is_none()
                && !watched.contains(&file.inode.number)
        };
        let pipes = open.chunk_by(is_same_pipe).filter(|ends| ends.iter().all(|it| is_meant(it)));
        Ok(pipes.flatten().cloned().collect())
    }

    /// `olds` are of one pipe. There are several if the guest has opened it again, as `/dev/fd/N`.
    fn feed(
        &self,
        olds: &[Arc<Description>],
        mark: Mark,
        most_bytes: u64,
        note: NoteWriter,
    ) -> Result<()> {
        let old = &olds[0];
        let Rollback { host, tracker } = self.rollback.as_ref().expect("checkpoints are on");
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        // One read must get all that the old pipe could hold. If it cannot, checkpoints have to wait.
        if fcntl_setpipe_size(&reader, size_to_hold(fcntl_getpipe_size(old)?)).is_err() {
            return Ok(());
        }
        let spool = tracker.fence.scratch_file()?;
        let disk = fstatvfs(&spool)?;
        let most_bytes = most_bytes.min(disk.f_bavail * disk.f_frsize / DISK_SHARE);
        let source = reopen(old, OFlags::RDONLY | OFlags::NONBLOCK)?;

        let (writers, bystanders) = holders::of(old, mark)?;
        let number = self.feeds.next.fetch_add(1, Relaxed);
        let certain = Vec::from_iter(writers.iter().copied().filter(|&it| holders::has(it, old)));
        sigpipe::endings(&certain).into_iter().for_each(|(pid, ending)| note(number, pid, ending));

        let copy = |old: &Arc<Description>| {
            let end = reopen(&reader, OFlags::RDONLY | OFlags::NONBLOCK)?;
            fcntl_setfl(&end, fcntl_getfl(old)?)?;
            let new = Description::new(end)?;
            *new.unread.lock() = old.unread.lock().clone();
            let path = Some(old.shown_path()?.into());
            let _ = new.former.set(Former { flags: old.shown_flags()?, path });
            if Location::of(old).is_some() {
                let _ = new.real_pipe.set(old.as_fd().try_clone_to_owned()?);
            }
            Ok(new)
        };
        let news = olds.iter().map(copy).collect::<Result<Vec<_>>>()?;
        let known = Attributes::of(&examine(old)?, &self.translation()).identity;
        Arc::make_mut(&mut tracker.ledger.lock().translation).assign(reader.as_fd(), known)?;

        for (old, new) in olds.iter().zip(&news) {
            self.tables.read().values().for_each(|table| table.lock().replace_all(old, new));
        }
        // No command may get ahead before it is known to write to this feed.
        let mut by_tracer = self.feeds.by_tracer.lock();
        let feed =
            LoadedFeed::fresh(spool, source, most_bytes).start(news[0].inode, writer, tracker);
        if !host.settings.rerun_children {
            ahead::note_writers(&mut by_tracer, &feed, &writers, bystanders);
        }
        self.feeds.add(number, feed);
        Ok(())
    }
}

fn is_same_pipe(a: &Arc<Description>, b: &Arc<Description>) -> bool {
    a.inode == b.inode
}
