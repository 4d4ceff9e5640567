//! Filling a whole untouched block with one huge frame, at its first touch.
//!
//! To the protocol this is an ordinary `fill` of each of the block's extents. Only the order is
//! unusual: the pages appear first, and the shards stay locked until all of them have been told.

use tessellate_protocol::coherence::{Goal, Holdings};
use tessellate_sys::{HUGE_PAGE_SIZE, HugeFrame};
use tessellate_types::{Addr, Extent, PAGE_SIZE, PageSet, Region, Span};

use crate::memory::{Content, Locked, shard_index};
use crate::node::Node;

const FRAMES: u32 = (HUGE_PAGE_SIZE / PAGE_SIZE) as u32;
/// A block counts as full if none of this many pages, an odd number apart, is all zeroes.
const SAMPLES: u64 = 4;
const SAMPLE_STEP: u64 = 151;
const REVIEWED_AT_ONCE: usize = 128;

/// The aligned span that one huge frame would cover.
pub fn block_of(addr: Addr) -> Span {
    Span::at(Addr(addr.0 / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE), HUGE_PAGE_SIZE)
}

fn is_fillable(has: Holdings) -> bool {
    has.writable == PageSet::ALL && has.resident.is_empty()
}

impl Node {
    /// `region` is mapped for reading and writing, over zeroes. Never waits for another node.
    pub fn speculate_on_block(&'static self, region: Region, touched: Addr) {
        let (block, memory) = (block_of(touched), &self.memory);
        let extents = || Extent::covering(block);
        let is_untouched = |extent| self.shard(extent).holdings(extent).resident.is_empty();
        let is_wise = self.plan.shortcuts.huge_pages && self.plan.shortcuts.huge_first
            && region.span.covers(block)
            && [touched.page().extent()].into_iter().chain(extents()).all(is_untouched)
            // Otherwise the block may well be meant for threads on several nodes.
            && self.keeps_directory()
            && memory.frames.reserved() < memory.frames.marks.roomy()
            && memory.speculations.lock().may_speculate(self.now());
        if !is_wise || !extents().all(|extent| self.claim(extent)) {
            return;
        }
        let began = self.now();
        if self.window.fresh_huge_frame().is_some_and(|frame| self.fill(region.clip(block), frame))
        {
            let now = self.now();
            memory.speculations.lock().on_speculation(block.start, now.since(began), now);
            self.stats.huge_first_touches.add(1);
        }
    }

    /// Closes the speculations on blocks that the program has filled, or that have gone.
    pub fn review_speculations(&self) {
        let mut page = [0; PAGE_SIZE as usize];
        self.memory.speculations.lock().review(REVIEWED_AT_ONCE, |block| {
            let mut samples = (0..SAMPLES).map(|n| block + (n * SAMPLE_STEP + 3) * PAGE_SIZE);
            samples.all(|at| self.window.try_read(at, &mut page).is_err() || page != [0; _])
        });
    }

    fn claim(&'static self, extent: Extent) -> bool {
        let mut shard = self.shard(extent);
        shard.prefetch(extent, Goal::Write, PageSet::ALL);
        is_fillable(shard.holdings(extent))
    }

    fn fill(&'static self, block: Region, frame: HugeFrame) -> bool {
        let mut order: Vec<Extent> = Extent::covering(block.span).collect();
        order.sort_unstable_by_key(|&extent| shard_index(extent));
        let groups = order.chunk_by(|&a, &b| shard_index(a) == shard_index(b));
        let mut shards: Vec<_> = groups.map(|group| (self.shard(group[0]), group)).collect();
        let is_ready = |(shard, group): &(Locked, &[Extent])| {
            group.iter().all(|&extent| is_fillable(shard.holdings(extent)))
        };
        let install = || {
            let reserved = self.memory.frames.reserve(FRAMES, FRAMES);
            reserved.map(|_| self.window.install_huge(block.span.start, frame)).is_ok()
        };
        if !shards.iter().all(is_ready)
            || self.cached_mappings.while_mapped(block, install) != Some(true)
        {
            return false;
        }
        for (shard, group) in &mut shards {
            group.iter().for_each(|&extent| shard.note_filled(extent));
        }
        true
    }
}

impl Locked {
    /// Not a whole `step`, which could end a hold and so give away pages that it still takes for unpopulated.
    fn note_filled(&mut self, extent: Extent) {
        let filled = self.drive(|shard, host| {
            host.in_place = true;
            shard.fill(host, extent, PageSet::ALL, PageSet::ALL, &Content::default())
        });
        filled.expect("its frames were reserved");
    }
}
