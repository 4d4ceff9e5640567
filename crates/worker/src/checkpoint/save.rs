use std::iter;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tessellate_net::bulk::Priority;
use tessellate_net::{Packing, pack};
use tessellate_protocol::coherence::ExtentSnapshot;
use tessellate_store::{Error, Writer};
use tessellate_types::{Block, Checkpoint, Extent, PAGE_SIZE, PageSet};
use tessellate_wire::{Chunk, DISK_PATIENCE, Index, SavedPages, ToLauncher};

use super::backlog::Backlog;
use super::cost::Cost;
use super::in_parallel;
use crate::link::Link;
use crate::memory::{Memory, Saver};
use crate::messages::Content;

/// Saving takes one core in this many from the guest.
const CORES_PER_SAVER: usize = 4;
/// Copies that wait for a writer: 16 MiB, as much again for pollers, and one for each waiting thread.
const MOST_WAITING: usize = 64;
/// A smaller part takes neither the link nor the disk for long enough to be worth packing.
const LEAST_PACKED_BYTES: u64 = 128 << 20;

/// A cut on its way to disk.
///
/// Pages are copied under their shard's lock, and written by threads that take no such lock. Whoever
/// forces a copy then waits for room, so however fast the guest stores, copies never pile up outside the
/// node's budget. If the disk is stuck, the checkpoint is given up and the guest goes on.
/// Only threads that can be left behind wait for a disk, so the next checkpoint can go elsewhere.
pub struct Saving {
    writer: Writer,
    /// Known once the cut is made.
    packs: OnceLock<bool>,
    waiting: Backlog<Copied>,
    cost: Cost,
    /// Since [`Saving::watch`] last looked.
    has_advanced: AtomicBool,
    /// The first error spoils the checkpoint, but never disturbs the job.
    chunks: Mutex<Result<Vec<(Extent, Chunk)>, Error>>,
    /// The index's place once both copies are synced, or why that is no longer waited for.
    outcome: Mutex<Option<Result<Block, Error>>>,
    has_outcome: Condvar,
}

struct Copied {
    extent: Extent,
    pages: PageSet,
    content: Content,
}

impl Saving {
    pub(super) fn new(writer: Writer, link: &Link) -> Saving {
        let (packs, waiting) = (OnceLock::new(), Backlog::new(MOST_WAITING));
        let cost = Cost::new(link.cores.allowed().len());
        let (has_advanced, chunks) = (AtomicBool::new(false), Mutex::new(Ok(Vec::new())));
        let (outcome, has_outcome) = Default::default();
        Saving { writer, packs, waiting, cost, has_advanced, chunks, outcome, has_outcome }
    }

    pub(super) fn checkpoint(&self) -> Checkpoint {
        self.writer.segment().checkpoint
    }

    /// Has [`Saving::finish`] fail soon, whatever the disks do.
    pub(super) fn give_up(&self) {
        let error = self.writer.abandon();
        *self.chunks.lock() = Err(error.clone());
        self.waiting.abandon();
        self.conclude(Err(error));
    }

    fn conclude(&self, outcome: Result<Block, Error>) {
        self.outcome.lock().get_or_insert(outcome);
        self.has_outcome.notify_all();
    }

    /// Tells the launcher whenever a disk seems to be stuck, and gives up if the guest waits for it,
    /// until the other end of `over` is dropped.
    pub(super) fn watch(&self, link: &Link, patience: Duration, over: Receiver<()>) {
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
                link.tell_launcher(&ToLauncher::SaveStalled(idle));
            }
        }
    }

    fn write(&self, Copied { extent, pages, content }: Copied) {
        if self.chunks.lock().is_err() {
            return;
        }
        let packed = if self.packs.get() == Some(&true) { pack(content.bytes()) } else { None };
        let (packing, bytes) = match &packed {
            Some((packing, bytes)) => (*packing, &bytes[..]),
            None => (Packing::None, content.bytes()),
        };
        let appended = self.writer.append(bytes);
        self.has_advanced.store(true, Relaxed);
        match (&mut *self.chunks.lock(), appended) {
            (Ok(chunks), Ok(block)) => {
                chunks.push((extent, Chunk { pages, stored: content.stored(), packing, block }));
            }
            (chunks @ Ok(_), Err(error)) => *chunks = Err(error),
            (Err(_), _) => {}
        }
    }

    /// Saves whatever the guest has not already forced out.
    fn save_changed(
        self: &Arc<Self>,
        link: &'static Link,
        memory: &'static Memory,
        snapshots: &[ExtentSnapshot],
    ) {
        let changed: Vec<_> = snapshots.iter().filter(|snapshot| !snapshot.unchanged).collect();
        let pages: u64 = changed.iter().map(|snapshot| u64::from(snapshot.pages.count())).sum();
        let is_large = pages * PAGE_SIZE >= LEAST_PACKED_BYTES;
        self.packs.get_or_init(|| is_large);

        let savers = link.cores.allowed().len().div_ceil(CORES_PER_SAVER);
        // Savers keep half of them busy, and the rest are for copies that the guest forces.
        for saving in iter::repeat_n(self, 2 * savers).cloned() {
            link.spawn("save-write", move || {
                saving.waiting.serve(|copied| {
                    // There is room for what pollers have put off.
                    if memory.bulk.has_work() && !memory.copies.are_piling_up() {
                        link.cores.ask_for_help();
                    }
                    saving.write(copied)
                });
                saving.cost.add_core(tessellate_sys::thread::cpu_time());
            });
        }
        in_parallel(savers, &changed, |snapshot| {
            let extent = snapshot.extent;
            self.waiting.await_fewer_than(savers);
            memory.step(extent, |shard, host| shard.preserve(host, extent));
            self.writer.pace();
        });
        // Each extent was last copied before its own turn ended, so no more can come.
        self.waiting.close();
        self.waiting.await_fewer_than(1);
    }

    /// Ends the segment with its `index`, and makes the second copy.
    fn seal(&self, link: &Link, index: &[u8], to: &str) -> Result<Block, Error> {
        let block = self.writer.append(index)?;
        let on_burst = |burst| {
            self.has_advanced.store(true, Relaxed);
            self.cost.add_burst(burst);
        };
        let priority = Priority::Background(link.mesh.bulk().clone());
        self.writer.finish_with(&priority, to, on_burst).map(|()| block)
    }

    /// Returns once the node's part is on two machines.
    pub(super) fn finish(
        self: &Arc<Self>,
        link: &'static Link,
        memory: &'static Memory,
        snapshots: &[ExtentSnapshot],
        previous: Index,
        replica: String,
    ) -> Result<(Index, SavedPages), Error> {
        tessellate_sys::thread::mark_batch();
        self.save_changed(link, memory, snapshots);
        memory.copies.end();

        let written = std::mem::replace(&mut *self.chunks.lock(), Ok(Vec::new()))?;
        let written_bytes = written.iter().map(|(_, chunk)| chunk.block.len).sum();
        let unchanged = snapshots.iter().filter(|snapshot| snapshot.unchanged);
        let kept = unchanged.map(|snapshot| (snapshot.extent, previous.chunks[&snapshot.extent]));
        let mut index = Index { chunks: kept.chain(written).collect(), ..Index::default() };
        index.segment_bytes = previous.segment_bytes;
        index.segment_bytes.insert(self.writer.segment(), written_bytes);

        let is_saved = |snapshot: &ExtentSnapshot| {
            index.chunks.get(&snapshot.extent).is_some_and(|chunk| chunk.pages == snapshot.pages)
        };
        assert!(index.chunks.len() == snapshots.len() && snapshots.iter().all(is_saved));

        let bytes = tessellate_formats::encode(&index);
        let saving = self.clone();
        link.spawn("save-seal", move || saving.conclude(saving.seal(link, &bytes, &replica)));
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

impl Saver for Saving {
    fn add(&self, extent: Extent, pages: PageSet, content: Content) -> u64 {
        self.waiting.push(Copied { extent, pages, content })
    }

    fn await_room_for(&self, copy: u64) {
        let began = Instant::now();
        self.waiting.await_room_for(copy);
        self.cost.add_core(began.elapsed());
    }

    fn is_far_behind(&self, copy: u64) -> bool {
        self.waiting.place_of(copy) > 2 * MOST_WAITING
    }
}
