//! What a node knows of its part of one checkpoint, and how much of that a later cut may use.
//!
//! A page stays where it is only if its extent is known to be unchanged since that very checkpoint, or if
//! its copy has the same sum. So any committed checkpoint will do as a base, in any epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tessellate_types::{Checkpoint, Epoch, Extent, PAGE_SIZE, Page, PageSet, Segment};
use tessellate_wire::Cleaning;

use crate::cleaning::{self, Weight};
use crate::in_parallel;
use crate::index::{Index, SavedBlock, bytes_of};
use crate::sums::{Sums, sum_of};

/// Only saving finds out which pages have changed. So a cut tells from this many of each generation's how
/// much of it is dead.
const SAMPLES: u64 = 64;

#[derive(Default)]
pub struct Base {
    pub(crate) index: Index,
    pub(crate) sums: FxHashMap<Extent, Sums>,
    generations: BTreeMap<(Epoch, Checkpoint), Generation>,
    zero_bytes: u64,
}

#[derive(Default)]
struct Generation {
    disk_bytes: u64,
    /// Those of them that its live pages take.
    live_disk_bytes: u64,
    /// Unpacked.
    live_bytes: u64,
    samples: Vec<Page>,
}

/// What has become of one of a base's pages.
pub enum Found {
    Unchanged,
    /// It may have changed, and its bytes have been given.
    Copied,
    Gone,
}

/// A base, as one cut may use it.
#[derive(Default)]
pub struct Reuse {
    pub(crate) base: Arc<Base>,
    /// The pages of the generations that are to go.
    moving: FxHashMap<Extent, PageSet>,
    /// About how many bytes of pages will stay where they are.
    pub(crate) staying_bytes: u64,
}

fn generation_of(segment: Segment) -> (Epoch, Checkpoint) {
    (segment.epoch, segment.checkpoint)
}

impl Base {
    /// The `sums` are those of all the live pages. It is arranged now, so that the next pause has little to do.
    pub(crate) fn new(index: Index, sums: FxHashMap<Extent, Sums>) -> Base {
        let mut blocks = BTreeMap::<_, Vec<&SavedBlock>>::new();
        for saved in &index.blocks {
            blocks.entry(generation_of(saved.block.segment)).or_default().push(saved);
        }
        let mut generations =
            BTreeMap::from_iter(blocks.into_iter().map(|(name, it)| (name, Generation::of(&it))));
        for (&segment, bytes) in &index.segment_bytes {
            generations.entry(generation_of(segment)).or_default().disk_bytes += bytes;
        }
        Base { zero_bytes: index.zero_bytes(), index, sums, generations }
    }

    /// For a cut, while nothing changes. So many `threads` may call `find`, with room for the page's bytes.
    pub fn for_cut(
        self: Arc<Base>,
        cleaning: Cleaning,
        threads: usize,
        find: impl Fn(Page, &mut [u8]) -> Found + Sync,
    ) -> Reuse {
        let (all, survivors) = (Vec::from_iter(&self.generations), Mutex::new(BTreeMap::new()));
        in_parallel(threads, &all, |&(name, generation)| {
            let mut bytes = [0; PAGE_SIZE as usize];
            let survives = |page: &&Page| match find(**page, &mut bytes) {
                Found::Unchanged => true,
                Found::Copied => self.sums[&page.extent()].get(page.slot()) == Some(sum_of(&bytes)),
                Found::Gone => false,
            };
            let count = generation.samples.iter().filter(survives).count() as u64;
            survivors.lock().insert(name, count);
        });
        let survivors = survivors.into_inner();
        let weigh = |(name, it): &(_, &Generation)| {
            let live_bytes = it.share(it.live_disk_bytes, survivors[name]);
            Weight { live_bytes, dead_bytes: it.disk_bytes.saturating_sub(live_bytes) }
        };
        let goes = cleaning::choose(&Vec::from_iter(all.iter().map(weigh)), cleaning);
        let goes = BTreeMap::from_iter(self.generations.keys().zip(goes));

        let staying = all.iter().filter(|(name, _)| !goes[name]);
        let staying = staying.map(|(name, it)| it.share(it.live_bytes, survivors[name]));
        let staying_bytes = self.zero_bytes + staying.sum::<u64>();
        let mut moving = FxHashMap::<Extent, PageSet>::default();
        let going = self.index.blocks.iter().filter(|it| goes[&generation_of(it.block.segment)]);
        for chunk in going.flat_map(SavedBlock::live_chunks) {
            *moving.entry(chunk.extent).or_default() |= chunk.pages;
        }
        Reuse { base: self, moving, staying_bytes }
    }
}

impl Generation {
    fn of(blocks: &[&SavedBlock]) -> Generation {
        let live_bytes = |it: &SavedBlock| it.live_chunks().map(|it| bytes_of(it.stored)).sum();
        let mut generation = Generation::default();
        for saved in blocks {
            let live: u64 = live_bytes(saved);
            generation.live_bytes += live;
            generation.live_disk_bytes += saved.block.len * live / saved.unpacked_bytes().max(1);
        }

        // One from each equal stretch, and not at the same place in each: programs store with strides.
        let pages = generation.live_bytes / PAGE_SIZE;
        let count = SAMPLES.min(pages);
        let place = |it| {
            let (start, end) = (it * pages / count, (it + 1) * pages / count);
            start + (Extent(pages + it).hash() >> 16) % (end - start)
        };
        let (mut places, mut before) = ((0..count).map(place).peekable(), 0);
        for chunk in blocks.iter().flat_map(|it| it.live_chunks()) {
            let after = before + u64::from(chunk.stored.count());
            while let Some(place) = places.next_if(|&it| it < after) {
                let slot = chunk.stored.slots().nth((place - before) as usize);
                generation.samples.push(chunk.extent.page(slot.expect("it is in the chunk")));
            }
            before = after;
        }
        generation
    }

    /// Of `bytes`, for so many of the samples.
    fn share(&self, bytes: u64, samples: u64) -> u64 {
        (bytes * samples).checked_div(self.samples.len() as u64).unwrap_or(0)
    }
}

impl Reuse {
    /// Whether the extent needs no saving if it is unchanged since the base.
    pub fn has(&self, extent: Extent) -> bool {
        self.base.sums.contains_key(&extent) && !self.moving.contains_key(&extent)
    }

    /// Of a copy with these sums, the pages that need no saving.
    pub(crate) fn staying(&self, extent: Extent, now: &Sums) -> PageSet {
        let same = self.base.sums.get(&extent).map_or(PageSet::EMPTY, |then| then.shared_with(now));
        same - self.moving.get(&extent).copied().unwrap_or_default()
    }
}
