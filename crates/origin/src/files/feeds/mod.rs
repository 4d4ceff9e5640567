//! Pipes that a started program writes and the guest reads, as with `gzip -dc` behind `popen`.
//!
//! No checkpoint can hold a running program. But one that only waits for room in such a pipe can be
//! let finish: when it first holds up a checkpoint, the guest gets a new pipe, and a spool is put
//! between the two. Then checkpoints hold what the guest has yet to read. To both ends it is as if
//! the pipe were very large, but that a command does nothing for good while it is `ahead`.

mod ahead;
mod exits;
mod holders;
mod named;
mod sigpipe;

use std::collections::BTreeMap;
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
use tessellate_streams::{Feed, FeedCut, Gauge, Lead, LoadedFeed, SavedFeed, size_to_hold};
use tessellate_sys::child::Mark;

pub use self::ahead::Command;
use self::ahead::Outlet;
pub use self::exits::{Early, Exits, OWN_SIGNALS};
pub use self::sigpipe::{CUT_SHORT, fatal_and_harmless};
use super::description::Former;
use super::{Description, Files, Rollback};

/// A spool may take this part of its disk's free space. The stores may need two copies of it.
const DISK_SHARE: u64 = 8;

/// A process that may get ahead by a feed. The other fields are as in `RanAhead`.
pub struct Writer {
    pub feed: u32,
    pub pid: i32,
    pub if_abandoned: Option<Ending>,
    pub stage: u32,
    pub shared_pipe: Option<u64>,
}

type NoteWriter<'a> = &'a dyn Fn(Writer);

#[derive(Default)]
pub struct Feeds {
    /// By a number that lasts through a restore.
    all: Mutex<BTreeMap<u32, Arc<Feed>>>,
    /// These stay until the first cut after their feeds.
    gauges: Mutex<BTreeMap<u32, Arc<Gauge>>>,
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
        self.gauges.lock().insert(number, feed.gauge());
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

    /// Sets a pipe's size, or only asks for it. A fed one is larger than it seems.
    pub fn pipe_size(&self, file: &Description, wanted: Option<usize>) -> rustix::io::Result<u64> {
        let fed = self.find(file.inode).map_or(Ok(None), |feed| feed.capacity(wanted))?;
        match (fed, wanted) {
            (Some(size), _) => Ok(size),
            (None, Some(wanted)) => Ok(fcntl_setpipe_size(file, wanted)? as u64),
            (None, None) => Ok(fcntl_getpipe_size(file)? as u64),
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
    /// Of each feed: its lead, and its reach.
    pub fn feeds_progress(&self, is_for_cut: bool) -> BTreeMap<u32, (Lead, u64)> {
        self.feeds.catch_up();
        let (running, mut gauges) = (self.feeds.running(), self.feeds.gauges.lock());
        let look = |it: &Gauge| (*it.lead.lock(), it.reach.load(Relaxed));
        let progress = gauges.iter().map(|(&number, it)| (number, look(it))).collect();
        gauges.retain(|number, _| !is_for_cut || running.iter().any(|it| it.0 == *number));
        progress
    }

    /// The pipes that the guest can read: for the number of each inode, the one that it knows.
    pub fn open_pipes(&self) -> BTreeMap<u64, u64> {
        let is_read = |it: &Description| {
            it.file_type.is_fifo() && fcntl_getfl(it).is_ok_and(|it| !it.contains(OFlags::WRONLY))
        };
        let known = |it: &Description| {
            Some(Attributes::of(&examine(it).ok()?, &self.translation()).identity.inode.number)
        };
        let pipes = self.all_open().into_iter().filter(|it| is_read(it));
        pipes.filter_map(|it| Some((it.inode.number, known(&it)?))).collect()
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

        let (stages, bystanders) = holders::of(old, mark)?;
        let number = self.feeds.next.fetch_add(1, Relaxed);
        let open = self.open_pipes();
        // A command that is of several stages counts as of its last.
        for stage in stages.iter().rev() {
            let shared_pipe =
                stage.number().filter(|_| stage.depth > 0).and_then(|it| open.get(&it).copied());
            for (pid, if_abandoned) in sigpipe::endings(&stage.certain_writers()) {
                note(Writer { feed: number, pid, if_abandoned, stage: stage.depth, shared_pipe });
            }
        }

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
        let bystanders = Arc::new(bystanders);
        for stage in &stages {
            let outlet = Outlet {
                feed: feed.clone(),
                number,
                pipe: stage.number().unwrap_or(old.inode.number),
                is_earlier_stage: stage.depth > 0,
                has_one_command: false,
                due: Arc::default(),
                holds_acts: !host.settings.rerun_children,
                bystanders: bystanders.clone(),
            };
            ahead::note_writers(&mut by_tracer, outlet, &stage.writers);
        }
        self.feeds.add(number, feed);
        Ok(())
    }
}

fn is_same_pipe(a: &Arc<Description>, b: &Arc<Description>) -> bool {
    a.inode == b.inode
}
