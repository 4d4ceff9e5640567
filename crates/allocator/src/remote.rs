//! Blocks on their way back to the heap that they came from.
//!
//! The thread that frees them collects their addresses in its own outbox. When that is full it copies
//! them to each owner's inbox, which costs it one miss for each owner, and the owner one later.

use core::cell::{Cell, RefCell};
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use crate::layout::{Label, Segment, TIERS, Tier};
use crate::lock::Lock;

/// By tier, how many blocks make a batch if they have few owners. The last tier's do not wait.
const BATCH: [usize; TIERS - 1] = [2048, 128, 8];
/// Batches grow with the number of owners, so that each still gets many blocks, up to this factor.
const MOST_GROWTH: usize = 16;
/// If an inbox could stand for more memory than this, its owner may be asleep or gone.
const INBOX_BYTES: usize = 16 << 20;

struct Batch<Blocks: ?Sized> {
    len: usize,
    owners_last_time: usize,
    blocks: Blocks,
}

#[repr(C)]
pub struct Outbox(
    RefCell<Batch<[usize; BATCH[2] * MOST_GROWTH]>>,
    RefCell<Batch<[usize; BATCH[1] * MOST_GROWTH]>>,
    RefCell<Batch<[usize; BATCH[0] * MOST_GROWTH]>>,
);

impl Outbox {
    fn batch(&self, tier: Tier) -> Option<&RefCell<Batch<[usize]>>> {
        match tier.index() {
            0 => Some(&self.2),
            1 => Some(&self.1),
            2 => Some(&self.0),
            _ => None,
        }
    }

    /// `send` is given blocks that all have one label.
    #[inline]
    pub fn add(&self, label: Label, block: usize, send: fn(Label, &[usize])) {
        let Some(batch) = self.batch(label.tier) else { return send(label, &[block]) };
        let batch = &mut *batch.borrow_mut();
        batch.blocks[batch.len] = block;
        batch.len += 1;
        let growth = (batch.owners_last_time / 4).clamp(1, MOST_GROWTH);
        if batch.len >= BATCH[label.tier.index()] * growth {
            batch.flush(send);
        }
    }

    /// Sends any batch that could stand for more than `bytes`.
    pub fn flush_over(&self, bytes: usize, send: fn(Label, &[usize])) {
        for (tier, batch) in Tier::all().filter_map(|tier| Some((tier, self.batch(tier)?))) {
            if batch.borrow().len * tier.largest() > bytes {
                batch.borrow_mut().flush(send);
            }
        }
    }
}

impl Batch<[usize]> {
    #[cold]
    fn flush(&mut self, send: fn(Label, &[usize])) {
        let label = |block: usize| Segment::of(block).expect("it had a label").label();
        let blocks = &mut self.blocks[..core::mem::take(&mut self.len)];
        blocks.sort_unstable_by_key(|&block| label(block).owner);
        let groups = blocks.chunk_by(|&a, &b| label(a) == label(b));
        self.owners_last_time = groups.map(|group| send(label(group[0]), group)).count();
    }
}

#[repr(C)]
pub struct Inbox {
    /// The most memory that its blocks could be. Changed only under the lock.
    bytes: AtomicUsize,
    posted: Lock<Posted>,
}

#[repr(C)]
struct Posted {
    len: Cell<usize>,
    blocks: [Cell<usize>; INBOX_BYTES >> 10],
}

impl Inbox {
    /// Whether there was room.
    pub fn post(&'static self, tier: Tier, blocks: &[usize]) -> bool {
        let more = blocks.len() * tier.largest();
        more <= INBOX_BYTES
            && self.posted.with(|posted| {
                let bytes = self.bytes.load(Relaxed) + more;
                if bytes <= INBOX_BYTES {
                    let slots = &posted.blocks[posted.len.get()..][..blocks.len()];
                    slots.iter().zip(blocks).for_each(|(slot, &block)| slot.set(block));
                    posted.len.update(|len| len + blocks.len());
                    self.bytes.store(bytes, Relaxed);
                }
                bytes <= INBOX_BYTES
            })
    }

    /// An empty inbox is only read, so its page stays where it is.
    pub fn drain(&'static self, mut free: impl FnMut(usize)) {
        if self.bytes.load(Relaxed) > 0 {
            self.posted.with(|posted| {
                posted.blocks[..posted.len.take()].iter().for_each(|block| free(block.get()));
                self.bytes.store(0, Relaxed);
            });
        }
    }
}
