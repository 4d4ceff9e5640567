//! Memory gets huge frames when it is [`fresh`], and once it has [`settled`]. Where the program's
//! [`advice`] asks for them, they also stay whole while writes are [`tracked`].
//! A table's read-only [`copies`] get them too. Page [`tables`] are freed by the same blocks.

mod advice;
mod copies;
mod fresh;
mod settled;
mod tables;
mod tracked;

pub use copies::collapse_copy;
pub use fresh::HugeFrames;
pub use settled::make_huge_pages;
pub use tables::free_page_tables;
use tessellate_sys::HUGE_PAGE_SIZE;
use tessellate_types::{Addr, Extent, PageSet, Span};

use crate::memory::{Memory, lock_block};

/// Only a forecast: the kernel decides.
fn is_whole(memory: &'static Memory, block: Addr) -> bool {
    Extent::covering(Span::at(block, HUGE_PAGE_SIZE)).all(|extent| {
        let has = memory.holdings(extent);
        has.framed() & has.writable == PageSet::ALL
    })
}
