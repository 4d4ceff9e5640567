//! The pages whose lines this node lends: their keepers, and their frames, which are outside the window.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use antidote::{Mutex, MutexGuard, RwLock};
use crossbeam_queue::SegQueue;
use rustc_hash::FxHashMap;
use tessellate_lines::{Bytes, Frames, Keeper, LINE_SIZE, Line};
use tessellate_types::{Addr, Extent, JobTime, PAGE_SIZE, Page, PageSet, Span};

use crate::messages::{Content, SHARDS, shard_index};

const PAGE: usize = PAGE_SIZE as usize;
const EXTENT: usize = Extent::SIZE as usize;
/// So much is a mapping of its own with any allocator, and takes no memory until it is touched.
const SLAB: usize = 64 << 20;

/// Room for an extent each, all zeroes and with no memory behind it.
static VACANT: SegQueue<&'static mut [u8]> = SegQueue::new();
/// How many pages are in all of the node's frames.
static COUNT: AtomicU64 = AtomicU64::new(0);

pub struct KeptPages {
    /// Their locks come after the pagers'. A page comes or goes only under both.
    shards: Vec<Mutex<KeptShard>>,
    /// The areas in which this node's threads borrow lines, the instructions that do so anywhere, and until
    /// when that holds.
    pub tables: RwLock<(Vec<Span>, Vec<Addr>, JobTime)>,
}

#[derive(Default)]
#[repr(align(128))]
pub struct KeptShard {
    pub keeper: Keeper,
    pub frames: KeptFrames,
}

#[derive(Default)]
pub struct KeptFrames(FxHashMap<Extent, Slot>);

struct Slot {
    pages: PageSet,
    /// Those that have been here, and were then needed whole.
    closed: PageSet,
    bytes: &'static mut [u8],
}

impl KeptPages {
    pub fn new() -> KeptPages {
        let shards = (0..SHARDS).map(|_| Mutex::new(KeptShard::default())).collect();
        KeptPages { shards, tables: RwLock::new(Default::default()) }
    }

    /// If so, to fetch it on a guess would only take it from its keeper.
    pub fn is_in_table(&self, page: Page, now: JobTime) -> bool {
        let (tables, _, end) = &*self.tables.read();
        now < *end && tables.iter().any(|it| it.contains(page.addr()))
    }

    /// The same for whatever this instruction reads.
    pub fn is_reader(&self, instruction: Addr, now: JobTime) -> bool {
        let (_, readers, end) = &*self.tables.read();
        now < *end && readers.contains(&instruction)
    }

    pub fn shard(&self, extent: Extent) -> MutexGuard<'_, KeptShard> {
        self.shards[shard_index(extent)].lock()
    }

    pub fn shards(&self) -> impl Iterator<Item = MutexGuard<'_, KeptShard>> {
        self.shards.iter().map(Mutex::lock)
    }

    pub fn count(&self) -> u64 {
        COUNT.load(Relaxed)
    }

    /// Those that are all zeroes, but for what borrowers have yet to bring back.
    pub fn zeroes(&self, extent: Extent) -> PageSet {
        let shard = self.shard(extent);
        let Some(slot) = shard.frames.0.get(&extent) else { return PageSet::EMPTY };
        slot.pages.slots().filter(|&it| slot.page(it) == [0; PAGE]).map(PageSet::single).collect()
    }

    /// Returns false unless the page is here.
    pub(super) fn copy_out(&self, page: Page, into: &mut [u8]) -> bool {
        let shard = self.shard(page.extent());
        let slot = shard.frames.0.get(&page.extent()).filter(|it| it.pages.contains(page.slot()));
        slot.map(|it| into.copy_from_slice(it.page(page.slot()))).is_some()
    }
}

impl KeptFrames {
    pub fn insert(&mut self, extent: Extent, pages: PageSet, content: &Content) {
        let (pages_here, closed) = Default::default();
        let new = || Slot { pages: pages_here, closed, bytes: vacant_extent() };
        let slot = self.0.entry(extent).or_insert_with(new);
        assert!(!slot.pages.overlaps(pages) && pages.covers(content.stored()));
        slot.pages |= pages;
        COUNT.fetch_add(pages.count().into(), Relaxed);
        for (index, bytes) in content.stored().slots().zip(content.bytes().chunks(PAGE)) {
            slot.bytes[index as usize * PAGE..][..PAGE].copy_from_slice(bytes);
        }
    }

    pub fn remove(&mut self, extent: Extent, pages: PageSet) -> Content {
        let slot = self.0.get_mut(&extent).filter(|it| it.pages.covers(pages)).expect("kept pages");
        let bytes = Vec::from_iter(pages.slots().map(|index| slot.page(index))).concat();
        slot.pages -= pages;
        slot.closed |= pages;
        COUNT.fetch_sub(pages.count().into(), Relaxed);
        for run in pages.runs() {
            let run = run.start as usize * PAGE..run.end as usize * PAGE;
            tessellate_sys::memory::clear_pages(&mut slot.bytes[run]);
        }
        if slot.pages.is_empty() {
            VACANT.push(self.0.remove(&extent).expect("it was just used").bytes);
        }
        Content::from_parts(pages, bytes)
    }

    /// A line is a miss of both the cache and the TLB, and those of one frame can overlap.
    pub fn prefetch(&self, line: Line) {
        if let Some(slot) = self.0.get(&line.extent()) {
            tessellate_sys::memory::prefetch(&slot.bytes[index(line) * LINE_SIZE as usize]);
        }
    }

    /// The pages that have been needed whole since the extent last had none here.
    pub fn closed(&self, extent: Extent) -> PageSet {
        self.0.get(&extent).map_or(PageSet::EMPTY, |slot| slot.closed)
    }
}

impl Frames for KeptFrames {
    fn read(&self, line: Line) -> Bytes {
        self.0[&line.extent()].bytes.as_chunks().0[index(line)]
    }

    fn write(&mut self, line: Line, bytes: &Bytes) {
        let slot = self.0.get_mut(&line.extent()).expect("its page is kept");
        slot.bytes.as_chunks_mut().0[index(line)] = *bytes;
    }
}

impl Slot {
    fn page(&self, index: u32) -> &[u8] {
        &self.bytes[index as usize * PAGE..][..PAGE]
    }
}

/// Within its extent.
fn index(line: Line) -> usize {
    (line.0 % (Extent::SIZE / LINE_SIZE)) as usize
}

fn vacant_extent() -> &'static mut [u8] {
    loop {
        if let Some(bytes) = VACANT.pop() {
            return bytes;
        }
        let slab = vec![0u8; SLAB + PAGE].leak();
        let start = slab.as_ptr().align_offset(PAGE);
        slab[start..].chunks_exact_mut(EXTENT).for_each(|bytes| VACANT.push(bytes));
    }
}
