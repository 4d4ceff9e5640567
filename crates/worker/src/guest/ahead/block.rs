//! Keeping a writer's guesses inside the block that it is writing.
//!
//! If they run on into a table that every node is reading, all those nodes lose the pages and all
//! their threads stop. A padded block starts with a tag, so this node's own copies show where.

use tessellate_sys::padding;
use tessellate_types::{Extent, PAGE_SIZE, Page, PageSet, Span};

use crate::guest::Guest;

impl Guest {
    /// The part of `guess`, around `page`, that takes no shared copies that may be of another block.
    pub fn within_block(&self, page: Page, guess: Span) -> Span {
        let copies = |extent: Extent, span: Span| {
            let pages = self.shared_copies(extent) & extent.pages_in(span);
            pages.slots().map(move |slot| extent.page(slot))
        };
        // Nothing marks the end of a block, so any page below could be the last of the one before.
        let below = copies(page.extent(), Span { end: page.addr(), ..guess }).last();
        let after = Span { start: page.span().end, ..guess };
        let mut above = Extent::covering(after).flat_map(|extent| copies(extent, after));
        Span {
            start: below.map_or(guess.start, |page| page.span().end),
            end: above.find(|&page| self.starts_block(page)).map_or(guess.end, Page::addr),
        }
    }

    fn shared_copies(&self, extent: Extent) -> PageSet {
        let has = self.node.shard(extent).holdings(extent);
        has.resident - has.writable
    }

    fn starts_block(&self, page: Page) -> bool {
        let mut bytes = [0; PAGE_SIZE as usize];
        self.node.window.try_read(page.addr(), &mut bytes).is_ok() && padding::has_tag(&bytes)
    }
}
