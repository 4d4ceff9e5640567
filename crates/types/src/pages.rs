use std::fmt;
use std::ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Range, Sub, SubAssign};

use serde::{Deserialize, Serialize};

use crate::{Addr, NodeId, PAGE_SIZE, Span};

/// Pages in an extent: as many as there are bits in a [`PageSet`].
pub const EXTENT_PAGES: u32 = u64::BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Access {
    Read,
    Write,
}

/// A page number: an address divided by the page size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Page(pub u64);

impl Page {
    pub fn addr(self) -> Addr {
        Addr(self.0 * PAGE_SIZE)
    }

    pub fn span(self) -> Span {
        Span::at(self.addr(), PAGE_SIZE)
    }

    pub fn extent(self) -> Extent {
        Extent(self.0 / u64::from(EXTENT_PAGES))
    }

    /// This page's position in its extent.
    pub fn slot(self) -> u32 {
        (self.0 % u64::from(EXTENT_PAGES)) as u32
    }

    /// This page alone, as a subset of its extent.
    pub fn as_set(self) -> PageSet {
        PageSet::single(self.slot())
    }
}

/// An aligned run of 64 pages (256 KiB) that share a home and can share a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent(pub u64);

impl Extent {
    pub const SIZE: u64 = EXTENT_PAGES as u64 * PAGE_SIZE;

    pub fn page(self, slot: u32) -> Page {
        Page(self.0 * u64::from(EXTENT_PAGES) + u64::from(slot))
    }

    pub fn span(self) -> Span {
        self.span_of(0..EXTENT_PAGES)
    }

    pub fn span_of(self, slots: Range<u32>) -> Span {
        Span { start: self.page(slots.start).addr(), end: self.page(slots.end).addr() }
    }

    /// The pages of this extent that `span` touches.
    pub fn pages_in(self, span: Span) -> PageSet {
        let part = self.span().intersect(span);
        if part.is_empty() {
            return PageSet::EMPTY;
        }
        PageSet::run(part.start.page().slot()..(part.end - 1).page().slot() + 1)
    }

    /// Every extent that `span` touches, in ascending order.
    pub fn covering(span: Span) -> impl DoubleEndedIterator<Item = Extent> + Clone {
        let first = span.start.0 / Extent::SIZE;
        let end = if span.is_empty() { first } else { span.end.0.div_ceil(Extent::SIZE) };
        (first..end).map(Extent)
    }

    /// Well-mixed bits, the same on every node.
    pub fn hash(self) -> u64 {
        let mixed = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93)
    }

    /// The node whose directory records who holds these pages. All parts of a page have one, so that
    /// their messages can travel together.
    pub fn home(self, nodes: u16) -> NodeId {
        let first = self.split_page().map_or(self, |page| page.part_extents()[0]);
        NodeId((((first.hash() >> 32) * u64::from(nodes)) >> 32) as u16)
    }
}

/// Some of the pages of one extent, by slot.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageSet(pub u64);

impl PageSet {
    pub const EMPTY: PageSet = PageSet(0);
    pub const ALL: PageSet = PageSet(u64::MAX);

    pub fn single(slot: u32) -> PageSet {
        PageSet(1 << slot)
    }

    /// Slots past the end of the extent are left out.
    pub fn run(slots: Range<u32>) -> PageSet {
        let below = |slot: u32| PageSet(!u64::MAX.checked_shl(slot).unwrap_or(0));
        below(slots.end) - below(slots.start)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    pub fn contains(self, slot: u32) -> bool {
        self.overlaps(PageSet::single(slot))
    }

    pub fn covers(self, other: PageSet) -> bool {
        (other - self).is_empty()
    }

    pub fn overlaps(self, other: PageSet) -> bool {
        !(self & other).is_empty()
    }

    /// The lowest `count` members.
    pub fn take(self, count: u32) -> PageSet {
        self.slots().take(count as usize).map(PageSet::single).collect()
    }

    pub fn slots(self) -> impl Iterator<Item = u32> {
        self.runs().flatten()
    }

    /// The maximal runs of adjacent slots, in ascending order.
    pub fn runs(mut self) -> impl Iterator<Item = Range<u32>> {
        std::iter::from_fn(move || {
            let start = (!self.is_empty()).then(|| self.0.trailing_zeros())?;
            let run = start..start + (self.0 >> start).trailing_ones();
            self -= PageSet::run(run.clone());
            Some(run)
        })
    }
}

macro_rules! set_operator {
    ($op:ident::$method:ident, $assign:ident::$assign_method:ident, $bits:expr) => {
        impl $op for PageSet {
            type Output = PageSet;
            fn $method(self, other: PageSet) -> PageSet {
                PageSet($bits(self.0, other.0))
            }
        }

        impl $assign for PageSet {
            fn $assign_method(&mut self, other: PageSet) {
                *self = self.$method(other);
            }
        }
    };
}

set_operator!(BitOr::bitor, BitOrAssign::bitor_assign, u64::bitor);
set_operator!(BitAnd::bitand, BitAndAssign::bitand_assign, u64::bitand);
set_operator!(Sub::sub, SubAssign::sub_assign, |kept: u64, removed: u64| kept & !removed);

/// Collects the union.
impl FromIterator<PageSet> for PageSet {
    fn from_iter<I: IntoIterator<Item = PageSet>>(sets: I) -> PageSet {
        sets.into_iter().fold(PageSet::EMPTY, PageSet::bitor)
    }
}

impl fmt::Debug for PageSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.runs()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_reach_both_ends_of_an_extent() {
        let set = PageSet::run(0..3) | PageSet::single(7) | PageSet::run(60..99);
        assert_eq!(set.runs().collect::<Vec<_>>(), [0..3, 7..8, 60..64]);
        assert_eq!(PageSet::run(0..64), PageSet::ALL);
        assert_eq!(PageSet::ALL.slots().count(), 64);
    }

    #[test]
    fn a_span_touches_partly_covered_pages() {
        let span = Span::at(Addr(Extent::SIZE - 1), 2);
        assert_eq!(Extent::covering(span).collect::<Vec<_>>(), [Extent(0), Extent(1)]);
        assert_eq!(Extent(0).pages_in(span), PageSet::single(63));
        assert_eq!(Extent(1).pages_in(span), PageSet::single(0));
        assert_eq!(Extent(2).pages_in(span), PageSet::EMPTY);
    }

    #[test]
    fn one_mapping_is_spread_over_all_homes() {
        let mut share = [0; 32];
        (1 << 20..(1 << 20) + 32_000).for_each(|n| share[Extent(n).home(32).index()] += 1);
        assert!(share.iter().all(|extents| (850..1150).contains(extents)), "{share:?}");
    }
}
