//! Blocks on their way back to the heap that they came from.
//!
//! The thread that frees them collects their addresses in its own outbox. When that is full it copies
//! them to each owner's inbox, which costs it one miss for each owner, and the owner one later.
//!
//! With hundreds of owners that would be a miss for nearly every block. Then they go in two steps:
//! first to a *relay*, which collects those of all the threads of one node, and so costs no miss.

use core::cell::{Cell, RefCell};

use crate::blocks;
use crate::classes::LARGEST_SMALL;
use crate::layout::{self, HeapId, Label, Segment, TIERS, Tier};
use crate::limits::{self, MOST_WAITING_BYTES};
use crate::lock::Lock;
use crate::system::Situation;
use crate::thread;

/// By tier, how many blocks make a batch if they have few owners.
const USUAL_BATCH: [usize; TIERS] = [2048, 128, 8, 1];
/// Batches grow with the number of owners, so that each still gets many blocks, up to these.
const BATCH: [usize; TIERS] = [MOST_WAITING_BYTES >> 10, 1024, 256, 32];
/// To look up a block's size costs two misses. One in so many is measured, if they have several owners.
const MEASURED: usize = 32;
const SEVERAL_OWNERS: usize = 3;
/// With fewer heaps, a thread that collects from all of them loses little by doing so in turn.
const MANY_HEAPS: u16 = 64;
/// A batch for more owners than this goes by the relay.
const FEW_OWNERS: usize = 12;
/// Any further nodes share theirs.
const NODES_WITH_RELAYS: usize = 128;
/// The most blocks that one tray of a relay holds.
const RELAYED: usize = 31 << 10;

/// Is given blocks of one tier, each owner's in a row.
type Send = fn(&[usize]);

struct Batch<Blocks: ?Sized> {
    len: usize,
    /// How many make it full, as of its first.
    most: usize,
    owners_last_time: usize,
    /// Its blocks are taken to be as large as the tier's largest, halved so many times.
    halvings: u32,
    /// Since one was measured: how many blocks were sent, and a bit for each group of their owners.
    unmeasured: usize,
    groups: u32,
    blocks: Blocks,
}

impl Batch<[usize]> {
    /// Comes before it is sent. One small block among large ones makes it only four times as long.
    fn measure(&mut self, tier: Tier) {
        let blocks = &self.blocks[..self.len];
        self.groups = blocks.iter().fold(self.groups, |groups, &block| groups | 1 << group(block));
        self.unmeasured += self.len;
        if self.unmeasured < MEASURED || tier == Tier::of(0) {
            return;
        }
        let size = match self.groups.count_ones() as usize >= SEVERAL_OWNERS {
            // SAFETY: it is still given out, as far as its owner knows.
            true if !layout::is_forked_child() => unsafe { blocks::size(blocks[0]) },
            _ => tier.largest(),
        };
        let halvings = (tier.largest() / size.max(1)).max(1).ilog2();
        (self.halvings, self.unmeasured, self.groups) = (halvings.min(self.halvings + 2), 0, 0);
    }
}

#[repr(C)]
pub struct Outbox {
    /// See [`limits::collected_bytes`]. It is zero for a worker.
    pub collected_bytes: Cell<usize>,
    largest: RefCell<Batch<[usize; BATCH[3]]>>,
    large: RefCell<Batch<[usize; BATCH[2]]>>,
    medium: RefCell<Batch<[usize; BATCH[1]]>>,
    small: RefCell<Batch<[usize; BATCH[0]]>>,
}

pub fn label(block: usize) -> Label {
    Segment::of(block).expect("it had a label").label()
}

fn group(block: usize) -> usize {
    usize::from(label(block).owner.0) % u32::BITS as usize
}

pub fn by_owner(blocks: &[usize]) -> impl Iterator<Item = &[usize]> {
    blocks.chunk_by(|&a, &b| label(a) == label(b))
}

impl Outbox {
    fn batch(&self, tier: Tier) -> &RefCell<Batch<[usize]>> {
        match tier.index() {
            0 => &self.small,
            1 => &self.medium,
            2 => &self.large,
            _ => &self.largest,
        }
    }

    /// A block's size is in its owner's records, so it is only estimated.
    fn batch_blocks(&self, tier: Tier, owners: usize, halvings: u32) -> usize {
        let usual = USUAL_BATCH[tier.index()] * (owners / 4).max(1);
        let is_collecting = tier.largest() > LARGEST_SMALL && HeapId::next().0 > MANY_HEAPS;
        let collected = if is_collecting { self.collected_bytes.get() / tier.largest() } else { 0 };
        let allowed = limits::waiting_bytes() / (tier.largest() >> halvings);
        (usual << halvings).min(allowed).max(collected).min(BATCH[tier.index()])
    }

    #[inline]
    pub fn add(&self, label: Label, block: usize, send: Send) {
        let batch = &mut *self.batch(label.tier).borrow_mut();
        if batch.len == 0 {
            batch.most = self.batch_blocks(label.tier, batch.owners_last_time, batch.halvings);
        }
        batch.blocks[batch.len] = block;
        batch.len += 1;
        if batch.len >= batch.most {
            self.flush(batch, label.tier, send);
        }
    }

    /// Sends any batch that could stand for more than `bytes`.
    pub fn flush_over(&self, bytes: usize, send: Send) {
        for (tier, batch) in Tier::all().map(|tier| (tier, self.batch(tier))) {
            if batch.borrow().len * tier.largest() > bytes {
                self.flush(&mut batch.borrow_mut(), tier, send);
            }
        }
    }

    #[cold]
    fn flush(&self, batch: &mut Batch<[usize]>, tier: Tier, send: Send) {
        batch.measure(tier);
        let blocks = &mut batch.blocks[..core::mem::take(&mut batch.len)];
        blocks.sort_unstable_by_key(|&block| label(block).owner);
        batch.owners_last_time = by_owner(blocks).count();
        // A collector deals with larger blocks' owners all at once.
        let is_worker = self.collected_bytes.get() == 0;
        let are_small = tier.largest() <= LARGEST_SMALL
            || is_worker && tier.largest() >> batch.halvings <= 2 * LARGEST_SMALL;
        let is_scattered =
            batch.owners_last_time > FEW_OWNERS && HeapId::next().0 > MANY_HEAPS && are_small;
        if !is_scattered || layout::is_forked_child() {
            return send(blocks);
        }
        let Situation { node, node_pages, .. } = thread::situation();
        let most = limits::relayed_bytes(node_pages) / (tier.largest() >> batch.halvings);
        Tray::relay(node, tier, |tray| tray.add(blocks, most, node, send));
    }
}

/// A relay has two, so that threads can fill one while the other is sent on.
#[repr(C)]
struct Tray {
    len: Cell<usize>,
    blocks: RefCell<[usize; RELAYED]>,
}

const _: () = assert!(size_of::<Lock<Tray>>() <= layout::INBOX_ROOM);
const _: () =
    assert!(NODES_WITH_RELAYS * TIERS * 2 <= layout::RELAY_PLACES && BATCH[0] <= RELAYED / 2);

impl Tray {
    /// A tray's lock is taken before any other.
    fn relay(node: usize, tier: Tier, work: impl Fn(&'static Tray) + Copy) {
        let [first, second] = [0, 1].map(|nth| {
            let index = (node % NODES_WITH_RELAYS * TIERS + tier.index()) * 2 + nth;
            // SAFETY: that place is mapped for good, is used for nothing else, and is valid as zeroes.
            unsafe { &*(layout::relay(index) as *const Lock<Tray>) }
        });
        first.try_with(work).or_else(|| second.try_with(work)).unwrap_or_else(|| first.with(work));
    }

    /// It always keeps room for one more batch.
    fn add(&self, blocks: &[usize], most: usize, node: usize, send: Send) {
        let (all, mut len) = (&mut *self.blocks.borrow_mut(), self.len.get());
        all[len..][..blocks.len()].copy_from_slice(blocks);
        len += blocks.len();
        if len >= most.min(RELAYED - BATCH[0]) {
            // Nodes that began with the same owners would keep taking those inboxes from each other.
            let heaps = usize::from(HeapId::next().0);
            let first = (usize::from((node as u16).reverse_bits()) * heaps) >> u16::BITS;
            all[..len].sort_unstable_by_key(|&block| {
                usize::from(label(block).owner.0).wrapping_sub(first)
            });
            send(&all[..core::mem::take(&mut len)]);
        }
        self.len.set(len);
    }
}
