//! Memory gets huge frames when it is [`fresh`], and once it has [`settled`]. Where the program's
//! [`advice`] asks for them, they also stay whole while writes are [`tracked`].
//! Page [`tables`] are freed by the same blocks.

mod advice;
mod fresh;
mod settled;
mod tables;
mod tracked;

pub use fresh::HugeFrames;
pub use settled::make_huge_pages;
pub use tables::free_page_tables;
use tessellate_sys::HUGE_PAGE_SIZE;
use tessellate_types::{Addr, Extent, PageSet, Span};

use crate::memory::{Locked, Memory};
use crate::messages::shard_index;

/// Each shard comes with those of the block's extents that it has.
fn lock_block(memory: &'static Memory, block: Span) -> Vec<(Locked, Vec<Extent>)> {
    let mut order: Vec<Extent> = Extent::covering(block).collect();
    order.sort_unstable_by_key(|&extent| shard_index(extent));
    let groups = order.chunk_by(|&a, &b| shard_index(a) == shard_index(b));
    groups.map(|group| (memory.shard(group[0]), group.to_vec())).collect()
}

/// Only a forecast: the kernel decides.
fn is_whole(memory: &'static Memory, block: Addr) -> bool {
    Extent::covering(Span::at(block, HUGE_PAGE_SIZE)).all(|extent| {
        let has = memory.holdings(extent);
        has.framed() & has.writable == PageSet::ALL
    })
}
