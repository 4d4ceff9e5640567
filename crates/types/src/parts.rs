//! The parts of split pages, numbered as if they were pages.
//!
//! Far above any address there is a [`Page`] for each eight bytes of the window. So whatever is
//! written for pages and extents serves for parts too.

use crate::{Addr, EXTENT_PAGES, Extent, PAGE_SIZE, Page, PageSet, Span};

pub const PART_SIZE: u64 = 8;
/// How many extents the parts of one page fill.
pub const PART_EXTENTS: usize = (PAGE_SIZE / PART_SIZE / EXTENT_PAGES as u64) as usize;

const FIRST_PART: u64 = 1 << 46;

impl Addr {
    /// The name of this byte while its page is split: its offset within its part's "page".
    pub fn in_parts(self) -> Addr {
        self.part().addr() + self.0 % PART_SIZE
    }

    /// Undoes [`Addr::in_parts`], and leaves other addresses alone.
    pub fn in_guest(self) -> Addr {
        self.page().guest_span().start + self.offset_in_page()
    }

    pub fn part(self) -> Page {
        Page(FIRST_PART + self.0 / PART_SIZE)
    }
}

impl Page {
    pub fn is_part(self) -> bool {
        self.0 >= FIRST_PART
    }

    /// The bytes of a page or of a part.
    pub fn guest_span(self) -> Span {
        match self.0.checked_sub(FIRST_PART) {
            Some(number) => Span::at(Addr(number * PART_SIZE), PART_SIZE),
            None => self.span(),
        }
    }

    pub fn part_extents(self) -> [Extent; PART_EXTENTS] {
        std::array::from_fn(|index| Extent(self.addr().part().extent().0 + index as u64))
    }
}

impl Extent {
    /// The page that these are parts of, unless this is an extent of whole pages.
    pub fn split_page(self) -> Option<Page> {
        let first = self.page(0);
        first.is_part().then(|| first.guest_span().start.page())
    }

    pub fn is_parts(self) -> bool {
        self.page(0).is_part()
    }

    /// The extent of whole pages that this is, or lies in.
    pub fn whole(self) -> Extent {
        self.split_page().map_or(self, Page::extent)
    }

    /// The bytes of each run of these pages or parts.
    pub fn guest_spans(self, pages: PageSet) -> impl Iterator<Item = Span> {
        pages.runs().map(move |run| Span {
            start: self.page(run.start).guest_span().start,
            end: self.page(run.end - 1).guest_span().end,
        })
    }
}

impl Span {
    /// The parts that it touches, by extent, in ascending order. It must not be empty.
    pub fn parts(self) -> impl Iterator<Item = (Extent, PageSet)> {
        let parts = Span { start: self.start.in_parts(), end: (self.end - 1).in_parts() + 1 };
        Extent::covering(parts).map(move |extent| (extent, extent.pages_in(parts)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WINDOW;

    #[test]
    fn parts_cover_their_page_exactly() {
        let page = (WINDOW.end - 1).page();
        let extents = page.part_extents();
        assert_eq!(Vec::from_iter(page.span().parts()), extents.map(|it| (it, PageSet::ALL)));
        assert!(extents.iter().all(|it| it.split_page() == Some(page)));
        assert_eq!(page.extent().split_page(), None);

        let word = page.addr() + 516;
        assert_eq!([word.in_parts().in_guest(), word.in_guest()], [word; 2]);
        let straddling = Vec::from_iter(Span::at(word - 5, 2).parts());
        assert_eq!(straddling, [(extents[0], PageSet(1 << 63)), (extents[1], PageSet(1))]);
    }
}
