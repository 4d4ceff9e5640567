//! Where everything is. One mapping, made at the start, holds all but the huge blocks. So growing a
//! heap needs no call, and a node learns its rights to all the heaps at once.
//!
//! ```text
//! the mapping  | pools, relays | heap 1 | heap 2 | ... 4 TiB | further segments ... 4 TiB |
//! a heap       | a segment for each tier |
//! a segment    | label, inbox | heap | page table | descriptors | marks | pages ... 64 MiB |
//! ```
//!
//! The owner and tier of a heap's first segments follow from the address. Further ones have a label,
//! which changes only while they are wholly free. Every record is valid when it is all zeroes, so none
//! needs setting up.

use core::cell::Cell;
use core::mem::offset_of;
use core::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use core::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64, AtomicUsize};

use crate::PAGE;
use crate::classes::{CLASSES, Class, LARGEST_SMALL, MOST_IN_SLAB, UNIT};
use crate::pool::Pool;
use crate::system::{self, Commit};

/// The runtime prefetches within these, so records that different threads write are in different ones.
const EXTENT: usize = 256 << 10;
const SEGMENT: usize = 64 << 20;
pub const SEGMENT_PAGES: usize = SEGMENT / PAGE;
pub const TIERS: usize = 4;
pub const HEAP_SPAN: usize = TIERS * SEGMENT;
const HALF: usize = crate::HEAPS_BYTES as usize / 2;
const HEAPS: usize = HALF / HEAP_SPAN;
const MAPPING: usize = 2 * HALF + HEAP_SPAN;
/// Between the program and its first stack, where the runtime puts no mapping unasked.
const HINT: usize = 6 << 40;
/// Where the mapping begins, unless the program was there first.
pub const HEAPS_START: u64 = (HINT + HEAP_SPAN) as u64;

/// Whether a request for a mapping is the one for the heaps.
pub fn is_for_heaps(hint: u64, len: u64) -> bool {
    (hint, len) == (HINT as u64, MAPPING as u64)
}

pub const INBOX_AT: usize = PAGE;
pub const INBOX_ROOM: usize = EXTENT - INBOX_AT;
pub const HEAP_AT: usize = EXTENT;
pub const HEAP_ROOM: usize = 2 * EXTENT;
const TABLE_AT: usize = HEAP_AT + HEAP_ROOM;
const DESCRIPTORS_AT: usize = TABLE_AT + SEGMENT_PAGES * size_of::<AtomicU32>();
const MARKS_AT: usize = DESCRIPTORS_AT + SEGMENT_PAGES * size_of::<Run>();
const MARKS: usize = SEGMENT / UNIT / 64;
pub const FIRST_PAGE: usize =
    (MARKS_AT + MARKS * size_of::<Marks>()).next_multiple_of(EXTENT) / PAGE;

/// A run that has a block out, as the runtime sees it.
pub struct RunInUse {
    pub start: u64,
    pub end: u64,
    /// The byte to set to 1 when the program changes the mapping of any of its pages.
    pub altered_flag: u64,
}

/// Those that overlap `start..end`, which is in the heaps, going by the two bytes that `read` finds
/// at an address. It needs no lock, since a run's descriptor stays as it is while it has a block out.
pub fn for_runs_in_use(
    start: u64,
    end: u64,
    mut read: impl FnMut(u64) -> u16,
    mut found: impl FnMut(RunInUse),
) {
    for segment in (start - start % SEGMENT as u64..end).step_by(SEGMENT) {
        let field = |index: usize, at: usize| {
            segment + (DESCRIPTORS_AT + index * size_of::<Run>() + at) as u64
        };
        let ever_used = usize::from(read(field(0, offset_of!(Run, given)))).min(SEGMENT_PAGES - 1);
        for index in 1..=ever_used {
            let mut bytes = |at| u64::from(read(field(index, at))) * PAGE as u64;
            let from = segment + bytes(offset_of!(Run, first));
            let to = from + bytes(offset_of!(Run, pages));
            if from < end
                && start < to
                && read(field(index, offset_of!(Run, usage))) as u8 >= Use::Block as u8
            {
                let altered_flag = field(index, offset_of!(Run, is_altered));
                found(RunInUse { start: from, end: to, altered_flag });
            }
        }
    }
}

/// The largest that a block at `addr` can be, if those there are known to be small.
pub fn small_block_limit(addr: u64) -> Option<usize> {
    let at = addr.wrapping_sub(HEAPS_START) as usize;
    let largest = Tier((at / SEGMENT % TIERS) as u8).largest();
    (at < HALF && largest <= LARGEST_SMALL).then_some(largest)
}

/// The size of a block in a slab, going by the byte that `read` finds at an address.
pub fn small_block_len(block: u64, read: impl FnOnce(u64) -> Option<u8>) -> Option<u64> {
    const CLASS_AT: usize = 2;
    (HEAPS_START..HEAPS_START + crate::HEAPS_BYTES).contains(&block).then_some(())?;
    let offset = block as usize % SEGMENT;
    let entry = TABLE_AT + offset / PAGE * size_of::<AtomicU32>();
    let class = Class(read(block - offset as u64 + (entry + CLASS_AT) as u64)?);
    (1..CLASSES).contains(&class.index()).then(|| class.size() as u64)
}

/// Blocks of very different sizes never share a segment. So a freed address tells roughly how much
/// memory is at stake, and small blocks that live long do not break up the room for large ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Tier(u8);

impl Tier {
    const LARGEST: [usize; TIERS] = [1 << 10, LARGEST_SMALL, 1 << 20, LARGEST_RUN];
    pub const LAST: Tier = Tier(TIERS as u8 - 1);

    pub fn of(size: usize) -> Tier {
        Tier(Tier::LARGEST[..TIERS - 1].iter().filter(|&&largest| size > largest).count() as u8)
    }

    pub fn all() -> impl Iterator<Item = Tier> {
        (0..TIERS as u8).map(Tier)
    }

    pub fn index(self) -> usize {
        usize::from(self.0) % TIERS
    }

    pub fn largest(self) -> usize {
        Tier::LARGEST[self.index()]
    }
}

/// Two fit in a segment.
pub const LARGEST_RUN: usize = (SEGMENT_PAGES - FIRST_PAGE) / 2 * PAGE;

#[repr(align(4096))]
pub struct OwnPage<T>(pub T);

static BASE: OwnPage<AtomicUsize> = OwnPage(AtomicUsize::new(0));
/// How many heaps there are, and how many further segments.
static CLAIMED: OwnPage<[AtomicUsize; 2]> = OwnPage([const { AtomicUsize::new(0) }; 2]);
/// The further segments that heaps have given back.
static SPARE_SEGMENTS: OwnPage<Pool> = OwnPage(Pool::new());
/// In a forked child, the first heap that is its own. Any of the parent's may have been locked or
/// half changed, so the child leaves them alone, and the blocks that it frees there are not reused.
static FIRST_AFTER_FORK: OwnPage<AtomicU16> = OwnPage(AtomicU16::new(0));

pub fn on_fork_in_child() {
    FIRST_AFTER_FORK.0.store(HeapId::next().0, Relaxed);
}

pub fn is_forked_child() -> bool {
    FIRST_AFTER_FORK.0.load(Relaxed) != 0
}

/// Makes the mapping, if that has not been done.
pub fn base() -> Option<usize> {
    if BASE.0.load(Acquire) == 0 {
        let len = MAPPING;
        let start = system::map(HINT, len, Commit::Unchecked)?;
        let base = (start + 1).next_multiple_of(HEAP_SPAN);
        // A gap is left below. Without it, a stack there would seem to reach to the end of the heaps.
        let is_first = BASE.0.compare_exchange(0, base, AcqRel, Acquire).is_ok();
        // SAFETY: nothing knows of that part, nor of any of it if another thread was first.
        unsafe { system::unmap(start, if is_first { base - start } else { len }) };
    }
    Some(BASE.0.load(Relaxed))
}

fn claim(counter: &AtomicUsize, most: usize) -> Option<usize> {
    counter.fetch_update(Relaxed, Relaxed, |count| (count < most).then_some(count + 1)).ok()
}

pub const POOLS: usize = HEAP_SPAN / EXTENT;

/// A node's idle heaps: those of a pipeline's stages, or those of workers.
pub fn pool(node: usize, is_stage: bool) -> Option<&'static Pool> {
    // SAFETY: the place of heap 0 is mapped, and holds only these and the relays.
    let pools = unsafe { &*((base()? + node % POOLS * EXTENT) as *const [Pool; 2]) };
    Some(&pools[usize::from(is_stage)])
}

pub const RELAY_PLACES: usize = HEAP_SPAN / EXTENT;

/// Where a relay for remote frees is, with as much room as an inbox. A heap must have been claimed.
pub fn relay(index: usize) -> usize {
    BASE.0.load(Relaxed) + index * EXTENT + INBOX_AT
}

/// Counted from one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HeapId(pub u16);

impl HeapId {
    pub const FIRST: HeapId = HeapId(1);

    pub fn claim() -> Option<HeapId> {
        base().and(claim(&CLAIMED.0[0], HEAPS - 1)).map(|before| HeapId(before as u16 + 1))
    }

    /// The one that will be claimed next.
    pub fn next() -> HeapId {
        HeapId(CLAIMED.0[0].load(Relaxed) as u16 + 1)
    }

    pub fn is_usable(self) -> bool {
        self.0 >= FIRST_AFTER_FORK.0.load(Relaxed)
    }

    pub fn all_usable() -> impl Iterator<Item = HeapId> {
        (HeapId::FIRST.0..HeapId::next().0).map(HeapId).filter(|id| id.is_usable())
    }

    pub fn segment(self, tier: Tier) -> Segment {
        Segment(BASE.0.load(Relaxed) + usize::from(self.0) * HEAP_SPAN + tier.index() * SEGMENT)
    }

    pub fn start(self) -> usize {
        self.segment(Tier(0)).0
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Label {
    pub owner: HeapId,
    pub tier: Tier,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Segment(usize);

impl Segment {
    pub fn claim(label: Label) -> Option<Segment> {
        let spare = SPARE_SEGMENTS.0.pop(|number| Segment::further(number).next_spare());
        let new = || claim(&CLAIMED.0[1], HALF / SEGMENT).map(|before| before as u32 + 1);
        let segment = Segment::further(spare.or_else(new)?);
        // SAFETY: it is mapped, and has no block whose label another thread could ask for.
        unsafe { (segment.0 as *mut Label).write(label) };
        Some(segment)
    }

    /// Whether any heap can have it.
    pub fn is_further(self) -> bool {
        self.0 >= Segment::further(1).0
    }

    /// It must be a further one, whose pages are all zeroes and whose descriptors are all spare.
    pub fn give_back(self) {
        let number = (self.0 - Segment::further(1).0) / SEGMENT + 1;
        SPARE_SEGMENTS.0.push(number as u32, self.next_spare());
    }

    /// They are counted from one. A heap must have been claimed.
    fn further(number: u32) -> Segment {
        Segment(BASE.0.load(Relaxed) + HALF + (number as usize - 1) * SEGMENT)
    }

    fn next_spare(self) -> &'static AtomicU32 {
        // SAFETY: the word after the label is mapped for good, and is used for nothing else.
        unsafe { &*((self.0 + size_of::<Label>().next_multiple_of(4)) as *const _) }
    }

    #[inline]
    pub fn of(addr: usize) -> Option<Segment> {
        let base = BASE.0.load(Relaxed);
        (addr.wrapping_sub(base) < 2 * HALF && base != 0).then_some(Segment(addr & !(SEGMENT - 1)))
    }

    /// As [`Segment::of`], but only among the first segments of the heap that `record` is in.
    #[inline]
    pub fn beside<T>(record: &'static T, addr: usize) -> Option<Segment> {
        ((&raw const *record as usize ^ addr) < HEAP_SPAN).then_some(Segment(addr & !(SEGMENT - 1)))
    }

    #[inline]
    pub fn label(self) -> Label {
        match self.0 - BASE.0.load(Relaxed) {
            at @ ..HALF => Label {
                owner: HeapId((at / HEAP_SPAN) as u16),
                tier: Tier((at / SEGMENT % TIERS) as u8),
            },
            // SAFETY: it is mapped, and was written before any of the segment's blocks were given out.
            _ => unsafe { *(self.0 as *const Label) },
        }
    }

    /// The start and length of its page table and first descriptors.
    pub fn records(self) -> [usize; 2] {
        [self.0 + TABLE_AT, DESCRIPTORS_AT - TABLE_AT + 4 * PAGE]
    }

    fn table(self) -> &'static [AtomicU32; SEGMENT_PAGES] {
        // SAFETY: it is mapped for good, and is used for nothing else.
        unsafe { &*((self.0 + TABLE_AT) as *const _) }
    }

    /// Only the holder of the owner's lock may use one, except to read the size of a block in use.
    pub fn descriptor(self, index: u16) -> &'static Run {
        // SAFETY: as for the table.
        let all: &[Run; SEGMENT_PAGES] = unsafe { &*((self.0 + DESCRIPTORS_AT) as *const _) };
        &all[usize::from(index)]
    }

    /// Those for the unit whose address is `unit * UNIT`.
    pub fn marks(self, unit: usize) -> &'static Marks {
        // SAFETY: as for the table.
        let all: &[Marks; MARKS] = unsafe { &*((self.0 + MARKS_AT) as *const _) };
        &all[unit / 64 % MARKS]
    }

    #[inline]
    pub fn entry(self, page: usize) -> Entry {
        let [low, high, class, generation] = self.table()[page].load(Relaxed).to_le_bytes();
        Entry { descriptor: u16::from_le_bytes([low, high]), class: Class(class), generation }
    }

    #[inline]
    pub fn entry_at(self, addr: usize) -> Entry {
        self.entry(addr / PAGE % SEGMENT_PAGES)
    }

    pub fn run_at(self, addr: usize) -> &'static Run {
        self.descriptor(self.entry_at(addr).descriptor)
    }
}

/// What the page table says of each page of a slab, and of the first and last page of any other run.
#[derive(Clone, Copy)]
pub struct Entry {
    pub descriptor: u16,
    /// Zero unless it is a slab.
    pub class: Class,
    /// Which of the heap's threads opened the slab.
    pub generation: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Use {
    /// The descriptor describes nothing.
    Spare = 0,
    /// Free, and all zeroes.
    Clean,
    /// Free, and may have content.
    Dirty,
    Block,
    Slab,
    /// A slab that gives out only one of its blocks.
    Apart,
    /// A slab with blocks of many sizes.
    Mixed,
}

/// A bit for each of 64 units: see [`crate::mixed`].
pub struct Marks {
    pub used: AtomicU64,
    pub last: AtomicU64,
}

pub type Link = Cell<Option<&'static Run>>;

/// The descriptor of some pages in a row.
#[repr(C, align(64))]
pub struct Run {
    pub next: Link,
    /// The link that leads here, while it is in a list.
    pub from: Cell<Option<&'static Link>>,
    pub first: Cell<u16>,
    pub pages: Cell<u16>,
    pub usage: Cell<Use>,
    /// The program has protected, unmapped, moved or mapped over some of it. The runtime sets this.
    pub is_altered: AtomicBool,
    /// Of a slab: how many of its blocks are given out, and which are not.
    pub given: Cell<u16>,
    pub vacant: [Cell<u64>; MOST_IN_SLAB / 64],
}

// A job keeps the allocator that it began with, and the runtime finds these fields in any of them.
const _: () = assert!(offset_of!(Run, is_altered) == 21 && offset_of!(Run, given) == 22);

impl Run {
    pub fn segment(&self) -> Segment {
        Segment(&raw const *self as usize & !(SEGMENT - 1))
    }

    pub fn index(&self) -> u16 {
        ((&raw const *self as usize % SEGMENT - DESCRIPTORS_AT) / size_of::<Run>()) as u16
    }

    pub fn first(&self) -> usize {
        self.first.get().into()
    }

    pub fn pages(&self) -> usize {
        self.pages.get().into()
    }

    pub fn start(&self) -> usize {
        self.segment().0 + self.first() * PAGE
    }

    /// Makes the page table lead here from these of its pages.
    pub fn enter(&self, pages: impl IntoIterator<Item = usize>, class: Class, generation: u8) {
        let [low, high] = self.index().to_le_bytes();
        let entry = u32::from_le_bytes([low, high, class.0, generation]);
        let table = &self.segment().table()[self.first()..];
        pages.into_iter().for_each(|page| table[page].store(entry, Relaxed));
    }

    pub fn push_on(&'static self, list: &'static Link) {
        self.next.set(list.replace(Some(self)));
        self.from.set(Some(list));
        self.next.get().inspect(|next| next.from.set(Some(&self.next)));
    }

    pub fn move_to(&'static self, list: &'static Link) {
        self.unlink();
        self.push_on(list);
    }

    /// Does nothing if it is in no list.
    pub fn unlink(&self) {
        if let Some(from) = self.from.take() {
            from.set(self.next.get());
            self.next.get().inspect(|next| next.from.set(Some(from)));
        }
    }
}
