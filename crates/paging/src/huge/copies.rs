//! Giving huge frames to the read-only copy of a table.

use std::thread;
use std::time::Instant;

use tessellate_types::{Addr, Extent, PageSet, Span};

use crate::memory::{Locked, Memory, block_of, lock_block};

/// Faults in the block's shards wait meanwhile, so it then rests for as long as it took.
pub fn collapse_copy(memory: &'static Memory, block: Addr) {
    let began = Instant::now();
    if collapse(memory, block_of(block)).is_some() {
        thread::sleep(began.elapsed());
    }
}

fn collapse(memory: &'static Memory, block: Span) -> Option<bool> {
    let shards = lock_block(memory, block);
    let is_ready = |(shard, group): &(Locked, Vec<Extent>)| {
        group.iter().all(|&extent| {
            let has = shard.holdings(extent);
            has.framed() - has.writable == PageSet::ALL && shard.protocol.is_at_rest(extent)
        })
    };
    // A cut write-protects without the shards' locks, but takes each once after offers are refused.
    (shards.iter().all(is_ready) && !memory.is_refusing_offers()).then_some(())?;
    let collapse = |prot| memory.window.collapse_protected(block.start, prot);
    memory.cached_mappings.while_protected_alike(block, collapse)
}
