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
use crate::layout::{self, HeapId, Label, OwnPage, Segment, TIERS, Tier};
use crate::limits::{self, MOST_WAITING_BYTES};
use crate::lock::Lock;
use crate::system::{self, Situation};
use crate::thread;

/// By tier, how many blocks make a batch if they have few owners.
const USUAL_BATCH: [usize; TIERS] = [2048, 128, 8, 1];
/// Batches grow with the number of owners, so that each still gets many blocks, up to these.
const BATCH: [usize; TIERS] = [MOST_WAITING_BYTES >> 10, 1024, 2048, 1024];
/// To look up a block's size costs two misses. One in so many is measured, if they have several owners.
const MEASURED: usize = 32;
const SEVERAL_OWNERS: usize = 3;
/// With fewer heaps, a thread that collects from all of them loses little by doing so in turn.
const MANY_HEAPS: u16 = 64;
/// A batch for more owners than this goes by the relay.
const FEW_OWNERS: usize = 12;
/// A thread that exits with no more than this in its outbox need not send it.
const RELAYED_BATCH_BYTES: usize = 1 << 20;
/// Any further nodes share theirs.
const NODES_WITH_RELAYS: usize = 128;
/// The most blocks that a relay holds.
const RELAYED: usize = 31 << 10;

/// Is given blocks of one tier, each owner's in a row.
type Send = fn(&[usize]);

struct Batch<Blocks: ?Sized> {
    len: usize,
    /// How many make it full, as of its first.
    most: usize,
    owners_last_time: usize,
    /// Then the next need not be long.
    was_relayed: bool,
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
    /// Room for the blocks of a full relay, so that its lock is not held while they are sent on.
    relayed: RefCell<OwnPage<[usize; RELAYED]>>,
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
            if batch.was_relayed {
                batch.most =
                    batch.most.min(RELAYED_BATCH_BYTES / (label.tier.largest() >> batch.halvings));
            }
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
        batch.was_relayed = is_scattered;
        if !is_scattered || layout::is_forked_child() {
            return send(blocks);
        }
        let Situation { node, node_pages, .. } = thread::situation();
        let most = limits::relayed_bytes(node_pages) / (tier.largest() >> batch.halvings);
        let OwnPage(room) = &mut *self.relayed.borrow_mut();
        let len = Relay::of(node, tier).add(blocks, most, room);
        if len > 0 {
            // Nodes that began with the same owners would keep taking those inboxes from each other.
            let heaps = usize::from(HeapId::next().0);
            let first = (usize::from((node as u16).reverse_bits()) * heaps) >> u16::BITS;
            let place = |&block: &usize| usize::from(label(block).owner.0).wrapping_sub(first);
            room[..len].sort_unstable_by_key(place);
            send(&room[..len]);
            // SAFETY: those are whole pages of the room, which is valid as zeroes.
            unsafe { system::discard(room.as_mut_ptr() as usize, size_of_val(room)) };
        }
    }
}

#[repr(C)]
struct List {
    len: Cell<usize>,
    blocks: RefCell<[usize; RELAYED]>,
}

struct Relay(Lock<List>);

const _: () = assert!(size_of::<Relay>() <= layout::INBOX_ROOM);
const _: () = assert!(size_of::<[usize; RELAYED]>().is_multiple_of(crate::PAGE));
const _: () = assert!(NODES_WITH_RELAYS * TIERS <= layout::RELAY_PLACES && BATCH[0] <= RELAYED / 2);

impl Relay {
    fn of(node: usize, tier: Tier) -> &'static Relay {
        let index = node % NODES_WITH_RELAYS * TIERS + tier.index();
        // SAFETY: that place is mapped for good, is used for nothing else, and is valid as zeroes.
        unsafe { &*(layout::relay(index) as *const Relay) }
    }

    /// If it then has `most`, or no room for another batch, all are moved to `room`. Returns how many were.
    fn add(&'static self, blocks: &[usize], most: usize, room: &mut [usize; RELAYED]) -> usize {
        self.0.with(|list| {
            let (all, len) = (&mut *list.blocks.borrow_mut(), list.len.get() + blocks.len());
            all[list.len.get()..len].copy_from_slice(blocks);
            let moved = if len >= most.min(RELAYED - BATCH[0]) { len } else { 0 };
            room[..moved].copy_from_slice(&all[..moved]);
            list.len.set(len - moved);
            moved
        })
    }
}
