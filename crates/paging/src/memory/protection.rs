//! Write-protecting a whole block once other nodes keep reading it.
//!
//! A full block that is being read is, as a rule, finished. Then one
//! shootdown serves all their requests, and a huge frame stays whole. Otherwise it costs one local
//! fault for each extent that is written again.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use tessellate_protocol::coherence::{Body, Goal, Message};
use tessellate_sys::HUGE_PAGE_SIZE;
use tessellate_types::{EXTENT_PAGES, Extent, PageSet, Span};

use super::{Locked, Memory, block_of};
use crate::messages::{Content, shard_index};

/// For 16 GiB.
const REMEMBERED_BLOCKS: usize = 8192;
/// A block is tried once in 2 to this power of nanoseconds, which is 8.6 s.
const PERIOD_BITS: u32 = 33;
/// A block of small frames takes as long to protect as this many slices.
const READS_THAT_PAY: u32 = 12;
const COUNT_BITS: u32 = 8;

/// For each block that was lately read, a hash of it and of the period, above a count of its reads.
pub struct Protection(Vec<AtomicU32>);

impl Protection {
    pub fn new() -> Protection {
        Protection((0..REMEMBERED_BLOCKS).map(|_| 0.into()).collect())
    }

    pub fn before_handling(&self, memory: &'static Memory, message: &Message<Content>) {
        let goal = match &message.body {
            Body::Recall(recall) => recall.grant.goal,
            Body::Request(request) => request.goal,
            _ => return,
        };
        if goal != Goal::Read || message.extent.is_parts() || !memory.link.plan.shortcuts.read_ahead
        {
            return;
        }
        let block = block_of(message.extent.span().start);
        let hash = Extent(block.start.0 / HUGE_PAGE_SIZE).hash();
        let (slot, mark) = ((hash >> 48) as usize, hash ^ memory.now().0 >> PERIOD_BITS);
        let (entry, mark) = (&self.0[slot % REMEMBERED_BLOCKS], (mark as u32) << COUNT_BITS);
        let reads =
            Some(entry.load(Relaxed) ^ mark).filter(|it| it >> COUNT_BITS == 0).unwrap_or(0);
        if reads == READS_THAT_PAY {
            return;
        }
        // Whoever copies a whole extent will copy the rest.
        let reads =
            if message.pages_to_copy() == EXTENT_PAGES { READS_THAT_PAY } else { reads + 1 };
        entry.store(mark | reads, Relaxed);
        if reads == READS_THAT_PAY
            && Extent::covering(block).all(|it| memory.holdings(it).dirty() == PageSet::ALL)
        {
            protect(memory, block);
        }
    }
}

fn protect(memory: &'static Memory, block: Span) {
    let (mut shards, mut exposed) = (lock_block(memory, block), Vec::new());
    for (shard, group) in &mut shards {
        let is_exposed = |it: &Extent| shard.protocol.track_writes(*it) > Some(PageSet::EMPTY);
        exposed.extend(group.iter().copied().filter(is_exposed));
    }
    exposed.sort_unstable();
    for run in exposed.chunk_by(|one, next| one.0 + 1 == next.0) {
        memory.window.write_protect(Span::at(run[0].span().start, run.len() as u64 * Extent::SIZE));
    }
}

/// Each shard comes with those of the block's extents that it has.
pub fn lock_block(memory: &'static Memory, block: Span) -> Vec<(Locked, Vec<Extent>)> {
    let mut order: Vec<Extent> = Extent::covering(block).collect();
    order.sort_unstable_by_key(|&extent| shard_index(extent));
    let groups = order.chunk_by(|&a, &b| shard_index(a) == shard_index(b));
    groups.map(|group| (memory.shard(group[0]), group.to_vec())).collect()
}
