//! Pages of four words. Split, they have two words in one part, one in the next, and one in another extent.

use tessellate_types::{Addr, Backing, Extent, Mapping, PAGE_SIZE, Page, PageSet, WINDOW};

pub type Words = [u32; 4];

/// The words of some pages of one extent, by slot.
pub type Content = Vec<(u32, Words)>;

/// Programs use the words below this one. It is left to the stores that race with the protocol.
pub const RACED_WORD: usize = 3;

const OFFSETS: [u64; 4] = [0, 4, 8, 512];
pub const PARTS: &[PageSet] = &[PageSet(0b11), PageSet(0b1)];

pub fn word(page: Page, index: usize) -> Addr {
    page.addr() + OFFSETS[index]
}

pub fn index_of(word: Addr) -> usize {
    OFFSETS.iter().position(|offset| *offset == word.offset_in_page()).expect("no such word")
}

/// The page that a page or a part lies in.
pub fn whole(unit: Page) -> Page {
    unit.guest_span().start.page()
}

/// Which words of its page a page or a part holds. In a part's frame the others mean nothing.
pub fn indices(unit: Page) -> impl Iterator<Item = usize> {
    (0..OFFSETS.len()).filter(move |index| unit.guest_span().contains(word(whole(unit), *index)))
}

/// The words that a page or a part holds, with zeroes for the others.
pub fn clip(unit: Page, words: Words) -> Words {
    let mut clipped = Words::default();
    indices(unit).for_each(|index| clipped[index] = words[index]);
    clipped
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
