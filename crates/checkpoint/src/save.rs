//! Getting what has changed onto two machines.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessellate_store::{Cause, Error, Home, Stripe, Writer};
use tessellate_types::{Author, Block, Checkpoint, Extent, Page, PageSet};
use tessellate_wire::{DISK_PATIENCE, SavedPages};

use crate::backlog::{Backlog, Position};
use crate::changes::Written;
use crate::cost::Cost;
use crate::index::bytes_of;
use crate::{Base, Batch, Changes, Reuse};

/// For copies that wait for a disk, on a node with no memory to spare. Handlers may add as much again.
const LEAST_ROOM_BYTES: u64 = 16 << 20;
/// A lane copies neighbouring extents with about this many bytes at a time.
const RUN_BYTES: u64 = tessellate_store::Buffer::BYTES as u64;
/// A smaller part takes neither the link nor the disk for long enough to be worth packing.
const LEAST_PACKED_BYTES: u64 = 128 << 20;
/// How long relief goes on after a disk was last found to be behind.
const RELIEF: Duration = Duration::from_millis(250);
const LOOK: Duration = Duration::from_millis(100);

/// What saving needs of the node whose pages it saves.
pub trait Node: Sync {
    /// Starts a thread that can be left behind.
    fn spawn(&self, name: &str, work: Box<dyn FnOnce() + Send>);
    /// Has each extent's copy [added](Saving::add), unless it has been already. It waits for no room.
    fn preserve(&self, extents: &[Extent]);
    /// How much of its budget for memory the program is not using.
    fn spare_bytes(&self) -> u64;
    /// Whether the link takes more of [a checkpoint](tessellate_net::Class::Checkpoint) now.
    /// A long refusal looks like a stuck disk.
    fn may_send(&self) -> bool;
    /// Whether the program is waiting for the link.
    fn wants_link(&self) -> bool;
    /// Some copies have left the backlog.
    fn on_room(&self);
    /// Nothing has been written for this long.
    fn on_stall(&self, idle: Duration);
}

/// A cut on its way to disk.
///
/// Each stripe has a *lane*: a thread that copies and hashes pages, and packs and writes those that have changed.
/// The copies that the program's stores force out go first. They may fill the memory that the program is
/// not using, and only then does it wait. If it waits for a stuck disk, the checkpoint is given up.
/// Only threads that can be left behind wait for a disk, so the next checkpoint can go elsewhere.
pub struct Saving {
    node: &'static dyn Node,
    home: Home,
    checkpoint: Checkpoint,
    backlog: Backlog,
    cost: Cost,
    /// What no lane has yet set out to copy, with the lowest address last.
    runs: Mutex<Vec<Vec<Extent>>>,
    packs: AtomicBool,
    /// Since the last look.
    has_advanced: AtomicBool,
    has_filled_link: AtomicBool,
    last_disk_lag: Mutex<Option<Instant>>,
    tell: Sender<Result<News, Error>>,
    news: Mutex<Receiver<Result<News, Error>>>,
}

/// From a lane. Its first error spoils the checkpoint, but never disturbs the job.
enum News {
    /// All of its pages.
    Written(Written),
    /// Both copies. The first lane says where the index is.
    Synced(Option<Block>),
}

impl Saving {
    pub fn new(
        node: &'static dyn Node,
        home: Home,
        checkpoint: Checkpoint,
        cores: usize,
    ) -> Saving {
        let (tell, news) = mpsc::channel();
        Saving {
            node,
            home,
            checkpoint,
            backlog: Backlog::default(),
            cost: Cost::new(cores),
            runs: Mutex::default(),
            packs: AtomicBool::new(false),
            has_advanced: AtomicBool::new(false),
            has_filled_link: AtomicBool::new(false),
            last_disk_lag: Mutex::default(),
            tell,
            news: Mutex::new(news),
        }
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    /// Makes the one copy of a changed extent. It never waits, so a lock may be held.
    pub fn add(&self, extent: Extent, pages: PageSet, read: impl FnMut(Page, &mut [u8])) {
        self.backlog.add(extent, pages, read);
    }

    /// The same, on the program's time.
    pub fn force(&self, extent: Extent, pages: PageSet, read: impl FnMut(Page, &mut [u8])) {
        self.cost.hold_up(|| self.add(extent, pages, read));
    }

    fn room_bytes(&self) -> u64 {
        LEAST_ROOM_BYTES + self.node.spare_bytes()
    }

    /// The backlog's end, if that is beyond its room.
    pub fn overflow(&self) -> Option<Position> {
        Some(self.backlog.end()).filter(|&end| self.backlog.bytes_before(end) > self.room_bytes())
    }

    /// Whether copies are in memory that the program may come to want.
    pub fn is_borrowing(&self) -> bool {
        let bytes = self.backlog.bytes_before(self.backlog.end());
        (2 * LEAST_ROOM_BYTES..self.room_bytes()).contains(&bytes)
    }

    /// For a thread that has made a copy or taken more memory, once it holds no lock.
    pub fn await_room(&self) {
        if let Some(end) = self.overflow() {
            self.cost.hold_up(|| self.backlog.await_room(end, || self.room_bytes()));
        }
    }

    /// For one who found that `overflow` and may not wait: whether to add no more for now.
    pub fn is_far_behind(&self, overflow: Position) -> bool {
        self.backlog.bytes_before(overflow) > self.room_bytes() + LEAST_ROOM_BYTES
    }

    /// Has [`Saving::run`] fail soon, whatever the disks do.
    pub fn give_up(&self) {
        let error = Error::At { store: self.home.store().into(), cause: Cause::Abandoned };
        self.report(Err(error));
    }

    fn report(&self, news: Result<News, Error>) {
        self.tell.send(news).expect("it holds both ends");
    }

    /// Returns once the node's part is on two machines, or will not be. Nothing is added afterwards.
    /// The node is told whenever nothing has been written for as long as `patience`.
    pub fn run(
        self: &Arc<Self>,
        changes: Changes,
        stripes: Vec<Stripe>,
        patience: Duration,
    ) -> Result<(Base, SavedPages), Error> {
        tessellate_sys::thread::mark_batch();
        let runs = runs_of(&changes);
        self.backlog.expect(changes.changed().count());
        self.packs.store(changes.likely_bytes() >= LEAST_PACKED_BYTES, Relaxed);
        *self.runs.lock() = runs.clone();
        self.lead(changes.into(), stripes, patience).inspect_err(|_| {
            self.backlog.abandon();
            self.node.on_room();
            // Or they would still be owed at the next cut.
            runs.iter().for_each(|run| self.node.preserve(run));
        })
    }

    fn lead(
        self: &Arc<Self>,
        changes: Arc<Changes>,
        stripes: Vec<Stripe>,
        patience: Duration,
    ) -> Result<(Base, SavedPages), Error> {
        let (began, lanes) = (Instant::now(), stripes.len());
        let (send_index, index) = mpsc::channel();
        let mut index = Some(index);
        for (number, stripe) in (0..).zip(stripes) {
            let (saving, changes, index) = (self.clone(), changes.clone(), index.take());
            let lane =
                move || saving.report(saving.write_stripe(number, &stripe, &changes.reuse, index));
            self.node.spawn("save-lane", Box::new(lane));
        }

        let (mut written, mut synced) = (Vec::new(), Vec::new());
        let mut hear = |written: &mut Vec<_>| {
            match self.await_news(patience)? {
                News::Written(lane) => written.push(lane),
                News::Synced(index) => synced.push(index),
            }
            Ok(synced.len())
        };
        while written.len() < lanes {
            hear(&mut written)?;
        }
        let written_bytes = written.iter().flat_map(|it| &it.blocks).map(|it| it.block.len).sum();
        let (mut index, sums) = changes.to_index(mem::take(&mut written));
        let bytes = tessellate_formats::encode(&index);
        // It is dead as soon as there is another, so it must not keep a few pages' segment for ever.
        let own = self.home.client.segment(self.checkpoint, Author::Node(self.home.node));
        index.segment_bytes.entry(own).and_modify(|it| *it += bytes.len() as u64);
        send_index.send(bytes).expect("the first lane waits for it");
        let (mut segments, resident_bytes) = (index.segments(), index.resident_bytes());
        let (zero_bytes, base) = (index.zero_bytes(), Base::new(index, sums));
        while hear(&mut written)? < lanes {}

        let index = synced.into_iter().flatten().next().expect("the first lane wrote it");
        segments.insert(index.segment);
        let cost = self.cost.total().min(began.elapsed());
        Ok((base, SavedPages { index, segments, resident_bytes, zero_bytes, written_bytes, cost }))
    }

    /// Meanwhile it tells the node whenever a disk seems to be stuck, and gives up if the program waits for it.
    fn await_news(&self, patience: Duration) -> Result<News, Error> {
        // Counted and not timed, so that a pause of the whole process is only one look.
        let mut idle = Duration::ZERO;
        loop {
            if let Ok(news) = self.news.lock().recv_timeout(LOOK) {
                return news;
            }
            if self.has_filled_link.swap(false, Relaxed) && self.node.wants_link() {
                self.cost.add_node(LOOK);
            }
            idle =
                if self.has_advanced.swap(false, Relaxed) { Duration::ZERO } else { idle + LOOK };
            if idle + LOOK >= DISK_PATIENCE && self.overflow().is_some() {
                self.give_up();
            }
            if idle >= patience {
                self.node.on_stall(idle);
            }
        }
    }

    /// A lane's work. The first also gets the `index`.
    fn write_stripe(
        &self,
        number: u16,
        stripe: &Stripe,
        reuse: &Reuse,
        index: Option<Receiver<Vec<u8>>>,
    ) -> Result<News, Error> {
        tessellate_sys::thread::mark_batch();
        let stores = stripe.stores.iter().map(String::as_str);
        let mut writer = self.home.writer(self.checkpoint, number, stores)?;
        let written = self.write_pages(&mut writer, stripe, reuse)?;
        self.cost.add_core(tessellate_sys::thread::cpu_time());
        self.report(Ok(News::Written(written)));
        let index = match index.map(|it| it.recv()) {
            // The checkpoint has failed, and nobody is listening.
            Some(Err(_)) => return Ok(News::Synced(None)),
            Some(Ok(index)) => Some(writer.append(&index)?),
            None if self.backlog.is_abandoned() => return Ok(News::Synced(None)),
            None => None,
        };
        writer.finish().map(|()| News::Synced(index))
    }

    fn next_batch(&self, stripe: &Stripe) -> Option<Batch> {
        let is_wanted = || self.last_disk_lag.lock().is_some_and(|time| time.elapsed() < RELIEF);
        while stripe.is_relief && !is_wanted() || !self.node.may_send() {
            if self.backlog.await_end(LOOK) {
                return None;
            }
        }
        self.backlog.take(|| {
            let run = self.runs.lock().pop();
            run.inspect(|run| self.node.preserve(run)).is_some()
        })
    }

    fn write_pages(
        &self,
        writer: &mut Writer,
        stripe: &Stripe,
        reuse: &Reuse,
    ) -> Result<Written, Error> {
        let (mut blocks, mut examined, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut write = |batch: &mut Batch| {
            blocks.push(batch.write(self.packs.load(Relaxed), |it| writer.append(it))?);
            let lag = writer.lag();
            self.has_filled_link.fetch_or(lag.link, Relaxed);
            if lag.disk && !stripe.is_relief {
                *self.last_disk_lag.lock() = Some(Instant::now());
            }
            Ok(())
        };
        // What has changed in batches that are partly as they were.
        let mut rest = Batch::default();
        while bytes < stripe.bytes
            && let Some(mut batch) = self.next_batch(stripe)
        {
            self.node.on_room();
            let found = batch.examine(reuse);
            match found.iter().all(|it| it.staying.is_empty()) {
                true => write(&mut batch)?,
                false => batch.sift(&found, &mut rest, &mut write)?,
            }
            self.has_advanced.store(true, Relaxed);
            self.backlog.give_back(batch);
            bytes += found.iter().map(|it| bytes_of(it.sums.pages)).sum::<u64>();
            examined.extend(found);
        }
        if !rest.is_empty() && !self.backlog.is_abandoned() {
            write(&mut rest)?;
        }
        Ok(Written { blocks, examined })
    }
}

fn runs_of(changes: &Changes) -> Vec<Vec<Extent>> {
    let mut changed = Vec::from_iter(changes.changed().map(|it| (it.extent, bytes_of(it.pages))));
    changed.sort_unstable();
    let (mut runs, mut bytes) = (Vec::<Vec<Extent>>::new(), RUN_BYTES);
    for (extent, more) in changed {
        if bytes >= RUN_BYTES {
            runs.push(Vec::new());
            bytes = 0;
        }
        runs.last_mut().expect("one was begun").push(extent);
        bytes += more;
    }
    runs.reverse();
    runs
}
