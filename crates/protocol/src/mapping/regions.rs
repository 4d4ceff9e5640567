use std::ops::Range;

use rangemap::RangeMap;
use tessellate_types::{Addr, Mapping, Region, Span};

/// Regions that do not overlap. Neighbours that continue each other are merged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Regions(
    /// Each mapping is stored as seen from address zero, so that all its pieces are equal.
    RangeMap<Addr, Mapping>,
);

impl Regions {
    /// Replaces whatever was there.
    pub fn insert(&mut self, region: Region) {
        let from_zero = region.mapping.advanced(region.span.start.0.wrapping_neg());
        self.0.insert(range(region.span), from_zero);
    }

    pub fn remove(&mut self, span: Span) {
        self.0.remove(range(span));
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn at(&self, addr: Addr) -> Option<Region> {
        self.0.get_key_value(&addr).map(region)
    }

    /// Clipped to `span`, in ascending order.
    pub fn within(&self, span: Span) -> impl Iterator<Item = Region> {
        self.0.overlapping(range(span)).map(move |entry| region(entry).clip(span))
    }
}

fn region((range, from_zero): (&Range<Addr>, &Mapping)) -> Region {
    Region { span: span(range), mapping: from_zero.advanced(range.start.0) }
}

pub(super) fn range(span: Span) -> Range<Addr> {
    span.start..span.end
}

pub(super) fn span(range: &Range<Addr>) -> Span {
    Span { start: range.start, end: range.end }
}
