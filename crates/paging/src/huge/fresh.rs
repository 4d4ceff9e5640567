//! Filling a whole untouched block with one huge frame, at its first touch.
//!
//! To the protocol this is an ordinary `fill` of each of the block's extents. Only the order is
//! unusual: the pages appear first, and the shards stay locked until all of them have been told.

use antidote::Mutex;
use tessellate_policy::HugeSpeculation;
use tessellate_protocol::coherence::{Goal, Holdings};
use tessellate_sys::{HUGE_PAGE_SIZE, HugeFrame};
use tessellate_types::{Addr, Extent, PAGE_SIZE, PageSet, Region, Span};

use super::advice::Advice;
use super::{is_whole, lock_block, tracked};
use crate::directory::Directory;
use crate::link::Link;
use crate::memory::{Actions, Locked, Memory, block_of};
use crate::stats::Stats;

const FRAMES: u32 = (HUGE_PAGE_SIZE / PAGE_SIZE) as u32;
/// A block counts as full if none of this many pages, an odd number apart, is all zeroes.
const SAMPLES: u64 = 4;
const SAMPLE_STEP: u64 = 151;
/// A mapping this large is a reservation, such as an allocator's. Only a part that is growing will be filled.
const SPARSE_BYTES: u64 = 1 << 40;
/// From this size, the host's own setting counts as the program's advice. A smaller mapping may be
/// one thread's heap, for which a checkpoint should save no more than has changed.
const LEAST_TABLE_BYTES: u64 = 1 << 30;
/// A thread takes a few round trips to fill this much.
const CLAIMED_BYTES: u64 = 8 * HUGE_PAGE_SIZE;
const REVIEWED_AT_ONCE: usize = 128;

pub struct HugeFrames {
    link: &'static Link,
    memory: &'static Memory,
    directory: &'static Directory,
    stats: &'static Stats,
    policy: Mutex<HugeSpeculation>,
    pub advice: Advice,
}

fn is_fillable(has: Holdings) -> bool {
    has.writable == PageSet::ALL && has.resident.is_empty()
}

impl HugeFrames {
    pub fn new(
        link: &'static Link,
        memory: &'static Memory,
        directory: &'static Directory,
        stats: &'static Stats,
    ) -> HugeFrames {
        let policy = HugeSpeculation::new(link.plan.memory_budget_bytes / HUGE_PAGE_SIZE);
        HugeFrames {
            link,
            memory,
            directory,
            stats,
            policy: Mutex::new(policy),
            advice: Advice::default(),
        }
    }

    /// May serve a first touch, and the 511 that would follow it. Never waits for another node.
    pub fn speculate_on_block(&self, region: Region, touched: Addr) {
        let (block, memory) = (block_of(touched), self.memory);
        let extents = || Extent::covering(block);
        let is_untouched = |extent| self.memory.holdings(extent).resident.is_empty();
        let below = Addr(block.start.0.saturating_sub(1)).page().extent();
        let follows_touched = || !is_untouched(below);
        let suits = HugeSpeculation::suits(region) && region.span.covers(block);
        if !suits || !self.link.plan.shortcuts.huge_pages {
            return;
        }
        // Then it is no speculation of ours, and costs what it would cost natively.
        let is_table = (LEAST_TABLE_BYTES..SPARSE_BYTES).contains(&region.span.len());
        let is_asked_for =
            self.advice.covers(block) || is_table && memory.window.has_huge_pages_by_default();
        if is_asked_for {
            tracked::stop_tracking(memory, block);
        }
        // Unless the job is gathered, the block may well be meant for threads on several nodes.
        // But a thread that has filled one block, and goes on to the next, will fill that too.
        let is_gathered = self.directory.is_here();
        let goes_on = || {
            touched.page() == block.start.page()
                && region.span.start + HUGE_PAGE_SIZE <= block.start
                && is_fillable(memory.holdings(touched.page().extent()))
                && is_whole(memory, block.start - HUGE_PAGE_SIZE)
        };
        let is_wise = (is_gathered || goes_on())
            && (is_asked_for || region.span.len() < SPARSE_BYTES || follows_touched())
            && [touched.page().extent()].into_iter().chain(extents()).all(is_untouched)
            && memory.frames.reserved() < memory.frames.marks.roomy()
            && (is_asked_for || self.policy.lock().may_speculate(self.link.now()));
        if is_wise && !is_gathered {
            self.claim_untouched(Span::at(block.end, CLAIMED_BYTES).intersect(region.span));
        }
        let is_ours =
            |it| if is_gathered { self.claim(it) } else { is_fillable(memory.holdings(it)) };
        if !is_wise || !extents().all(is_ours) {
            return;
        }
        let began = self.link.now();
        if self.memory.window.fresh_huge_frame().is_some_and(|frame| {
            self.memory.with_actions(|actions| self.fill(actions, region.clip(block), frame))
        }) {
            let now = self.link.now();
            if !is_asked_for {
                self.policy.lock().on_speculation(block.start, now.since(began), now);
            }
            self.stats.huge_first_touches.add(1);
        }
    }

    /// Closes the speculations on blocks that the program has filled, or that have gone.
    pub fn review_speculations(&self) {
        let mut page = [0; PAGE_SIZE as usize];
        self.policy.lock().review(REVIEWED_AT_ONCE, |block| {
            let mut samples = (0..SAMPLES).map(|n| block + (n * SAMPLE_STEP + 3) * PAGE_SIZE);
            samples.all(|at| self.memory.window.try_read(at, &mut page).is_err() || page != [0; _])
        });
    }

    fn claim(&self, extent: Extent) -> bool {
        self.memory.prefetch(extent, Goal::Write, PageSet::ALL);
        is_fillable(self.memory.holdings(extent))
    }

    /// Reading one untouched page wins all the others. If it is in use, only a copy is made.
    fn claim_untouched(&self, span: Span) {
        let memory = self.memory;
        memory.with_actions(|actions| {
            for extent in Extent::covering(span).filter(|&it| memory.holdings(it).held.is_empty()) {
                memory.prefetch_with(actions, extent, Goal::Read, PageSet::single(0));
            }
        });
    }

    fn fill(&self, actions: &mut Actions, block: Region, frame: HugeFrame) -> bool {
        let mut shards = lock_block(self.memory, block.span);
        let is_ready = |(shard, group): &(Locked, Vec<Extent>)| {
            group.iter().all(|&extent| is_fillable(shard.holdings(extent)))
        };
        let install = || {
            let reserved = self.memory.frames.reserve(FRAMES, FRAMES);
            reserved.map(|_| self.memory.window.install_huge(block.span.start, frame)).is_ok()
        };
        if !shards.iter().all(is_ready)
            || self.memory.cached_mappings.while_mapped(block, install) != Some(true)
        {
            return false;
        }
        for (shard, group) in &mut shards {
            group.iter().for_each(|&extent| shard.note_filled(actions, extent));
        }
        true
    }
}
