//! Pages of four words.

use tessellate_types::{Addr, Backing, Extent, Mapping, PAGE_SIZE, Page, PageSet, WINDOW};

pub type Words = [u32; 4];

/// The words of some pages of one extent, by slot.
pub type Content = Vec<(u32, Words)>;

/// Programs use the words below this one. It is left to the stores that race with the protocol.
pub const RACED_WORD: usize = 3;

pub fn word(page: Page, index: usize) -> Addr {
    page.addr() + 4 * index as u64
}

pub fn index_of(word: Addr) -> usize {
    word.offset_in_page() as usize / 4
}

pub fn pages_of(extent: Extent, pages: PageSet) -> impl Iterator<Item = Page> {
    pages.slots().map(move |slot| extent.page(slot))
}

pub fn slots(content: &Content) -> PageSet {
    content.iter().map(|(slot, _)| PageSet::single(*slot)).collect()
}

/// What a page holds at first, given the mapping that starts at it. Files differ from each other,
/// so content that outlives its mapping is noticed.
pub fn first_content(mapping: Mapping) -> Words {
    match mapping.backing {
        Backing::Zeroes => Words::default(),
        Backing::File { file, offset } => [0, 0, file.0, (offset / PAGE_SIZE) as u32],
    }
}

/// The first extent of a zone. The extents just below it usually have another authority.
pub const fn zone_boundary(zone: u64) -> Extent {
    Extent((WINDOW.end.0 / 2 + zone * (32 << 30)) / Extent::SIZE)
}
