//! Keeping a huge frame whole at the first store after a checkpoint.
//!
//! The kernel splits a frame if only part of it is unprotected, so all of the block's extents stop
//! being tracked together. The next checkpoint then saves them all.

use tessellate_types::{Extent, PageSet, Span};

use super::{is_whole, lock_block};
use crate::memory::{Locked, Memory};

pub(super) fn stop_tracking(memory: &'static Memory, block: Span) {
    if !is_whole(memory, block.start) {
        return;
    }
    // The copying is done first, under one lock at a time.
    for extent in Extent::covering(block) {
        memory.step(extent, |shard, host| shard.preserve(host, extent));
    }
    memory.with_actions(|actions| {
        let mut shards = lock_block(memory, block);
        let is_ready = |(shard, group): &(Locked, Vec<Extent>)| {
            group.iter().all(|&extent| shard.protocol.tracked_and_preserved(extent) == PageSet::ALL)
        };
        if shards.iter().all(is_ready) {
            memory.window.unprotect(block);
            for (shard, group) in &mut shards {
                group.iter().for_each(|&extent| shard.note_unprotected(actions, extent));
            }
        }
    })
}
