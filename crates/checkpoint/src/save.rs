//! Writing what has changed, and getting it onto two machines.

use std::iter;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tessellate_net::bulk::{Bulk, Priority};
use tessellate_store::{Error, Writer};
use tessellate_types::{Block, Checkpoint, Extent, PAGE_SIZE};
use tessellate_wire::{DISK_PATIENCE, SavedPages};

use crate::cost::Cost;
use crate::queue::{Position, Queue};
use crate::{Changes, Chunk, Index, Pages, in_parallel};

/// Saving takes one core in this many from the guest.
const CORES_PER_SAVER: usize = 4;
/// For copies that wait for a writer. Handlers may add as much again, and each waiting thread one more.
const ROOM_BYTES: u64 = 16 << 20;
/// A smaller part takes neither the link nor the disk for long enough to be worth packing.
const LEAST_PACKED_BYTES: u64 = 128 << 20;

/// What saving needs of the node whose pages it saves.
pub trait Node: Sync {
    /// Starts a thread that can be left behind.
    fn spawn(&self, name: &str, work: impl FnOnce() + Send + 'static);
    /// Has the extent's copy [added](Saving::add), unless it has been already.
    fn preserve(&self, extent: Extent);
    /// A copy has left the queue.
    fn on_room(&self);
    /// Nothing has been written for this long.
    fn on_stall(&self, idle: Duration);
}

/// A cut on its way to disk. Each copy's bytes are in a `B`.
///
/// Pages are copied under their shard's lock, and written by threads that take no such lock. Whoever
/// forces a copy then waits for room, so however fast the guest stores, copies never pile up outside the
/// node's budget. If the disk is stuck, the checkpoint is given up and the guest goes on.
/// Only threads that can be left behind wait for a disk, so the next checkpoint can go elsewhere.
pub struct Saving<B> {
    writer: Writer,
    cores: usize,
    /// Known once the cut is made.
    packs: OnceLock<bool>,
    waiting: Queue<Pages<B>>,
    cost: Cost,
    /// Since [`Saving::watch`] last looked.
    has_advanced: AtomicBool,
    /// The first error spoils the checkpoint, but never disturbs the job.
    chunks: Mutex<Result<Vec<(Extent, Chunk)>, Error>>,
    /// The index's place once both copies are synced, or why that is no longer waited for.
    outcome: Mutex<Option<Result<Block, Error>>>,
    has_outcome: Condvar,
}

impl<B: AsRef<[u8]> + Send + 'static> Saving<B> {
    pub fn new(writer: Writer, cores: usize) -> Saving<B> {
        let (packs, waiting, cost) = (OnceLock::new(), Queue::new(ROOM_BYTES), Cost::new(cores));
        let (has_advanced, chunks) = (AtomicBool::new(false), Mutex::new(Ok(Vec::new())));
        let (outcome, has_outcome) = Default::default();
        Saving { writer, cores, packs, waiting, cost, has_advanced, chunks, outcome, has_outcome }
    }

    /// Takes the one copy of a changed extent. It never waits, so a lock may be held.
    pub fn add(&self, copy: Pages<B>) -> Position {
        // A buffer may be up to twice as large as what was copied into it.
        let bytes = u64::from(copy.pages.count().next_power_of_two()) * PAGE_SIZE;
        self.waiting.push(copy, bytes)
    }

    /// For a thread that has added a copy, once it holds no lock.
    pub fn await_room(&self) {
        let began = Instant::now();
        self.waiting.await_room();
        self.cost.add_core(began.elapsed());
    }

    /// For one who has added that `copy` and may not wait: whether to add no more for now.
    pub fn is_far_behind(&self, copy: Position) -> bool {
        self.waiting.bytes_through(copy) > 2 * ROOM_BYTES
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.writer.segment().checkpoint
    }

    /// Has [`Saving::finish`] fail soon, whatever the disks do.
    pub fn give_up(&self) {
        let error = self.writer.abandon();
        *self.chunks.lock() = Err(error.clone());
        self.waiting.abandon();
        self.conclude(Err(error));
    }

    fn conclude(&self, outcome: Result<Block, Error>) {
        self.outcome.lock().get_or_insert(outcome);
        self.has_outcome.notify_all();
    }

    /// Tells the node whenever a disk seems to be stuck, and gives up if the guest waits for it,
    /// until the other end of `over` is dropped.
    pub fn watch(&self, node: &impl Node, patience: Duration, over: Receiver<()>) {
        const LOOK: Duration = Duration::from_millis(100);
        // Counted and not timed, so that a pause of the whole process is only one look.
        let mut idle = Duration::ZERO;
        while over.recv_timeout(LOOK) == Err(RecvTimeoutError::Timeout) {
            idle =
                if self.has_advanced.swap(false, Relaxed) { Duration::ZERO } else { idle + LOOK };
            if idle + LOOK >= DISK_PATIENCE && self.waiting.is_overfull() {
                self.give_up();
            }
            if idle >= patience {
                node.on_stall(idle);
            }
        }
    }

    fn write(&self, copy: Pages<B>) {
        if self.chunks.lock().is_err() {
            return;
        }
        let written = copy.write(self.packs.get() == Some(&true), |it| self.writer.append(it));
        self.has_advanced.store(true, Relaxed);
        match (&mut *self.chunks.lock(), written) {
            (Ok(chunks), Ok(chunk)) => chunks.push((copy.extent, chunk)),
            (chunks @ Ok(_), Err(error)) => *chunks = Err(error),
            (Err(_), _) => {}
        }
    }

    /// Saves whatever the guest has not already forced out. Nothing is added once this has returned.
    pub fn write_all(self: &Arc<Self>, node: &'static impl Node, changes: &Changes) {
        tessellate_sys::thread::mark_batch();
        self.packs.get_or_init(|| changes.bytes() >= LEAST_PACKED_BYTES);

        let savers = self.cores.div_ceil(CORES_PER_SAVER);
        // Savers keep half of them busy, and the rest are for copies that the guest forces.
        for saving in iter::repeat_n(self, 2 * savers).cloned() {
            node.spawn("save-write", move || {
                saving.waiting.serve(|copy| {
                    node.on_room();
                    saving.write(copy)
                });
                saving.cost.add_core(tessellate_sys::thread::cpu_time());
            });
        }
        in_parallel(savers, &changes.extents(), |&extent| {
            self.waiting.await_fewer_than(savers);
            node.preserve(extent);
            self.writer.pace();
        });
        // Each extent was last copied before its own turn ended, so no more can come.
        self.waiting.close();
        self.waiting.await_fewer_than(1);
    }

    /// Ends the segment with its `index`, and makes the second copy.
    fn seal(&self, link: Arc<Bulk>, index: &[u8], to: &str) -> Result<Block, Error> {
        let block = self.writer.append(index)?;
        let on_burst = |burst| {
            self.has_advanced.store(true, Relaxed);
            self.cost.add_burst(burst);
        };
        self.writer.finish_with(&Priority::Background(link), to, on_burst).map(|()| block)
    }

    /// Follows [`Saving::write_all`], and returns once the node's part is on two machines.
    pub fn finish(
        self: &Arc<Self>,
        node: &impl Node,
        changes: Changes,
        link: &Arc<Bulk>,
        replica: String,
    ) -> Result<(Index, SavedPages), Error> {
        let written = std::mem::replace(&mut *self.chunks.lock(), Ok(Vec::new()))?;
        let index = changes.into_index(self.writer.segment(), written);
        let written_bytes = index.segment_bytes[&self.writer.segment()];

        let bytes = tessellate_formats::encode(&index);
        let (saving, link) = (self.clone(), link.clone());
        node.spawn("save-seal", move || saving.conclude(saving.seal(link, &bytes, &replica)));
        let mut outcome = self.outcome.lock();
        self.has_outcome.wait_while(&mut outcome, |it| it.is_none());
        let block = outcome.take().expect("it was waited for")?;

        let mut segments = index.segments();
        segments.insert(block.segment);
        let resident_bytes = index.resident_bytes();
        let cost = self.cost.total();
        Ok((index, SavedPages { index: block, segments, resident_bytes, written_bytes, cost }))
    }
}
