//! Which node answers for which addresses.

use tessellate_types::{Addr, NodeId, Span, USER_SPACE, WINDOW};

/// The lower half of the window, where programs are loaded and very large mappings go.
pub(super) const COMMONS_SPAN: Span = Span { start: WINDOW.start, end: Addr(WINDOW.end.0 / 2) };

/// The upper half.
pub const ZONED_SPAN: Span = Span { start: COMMONS_SPAN.end, end: WINDOW.end };

/// Nothing new is put here, but an adopted process may have most of its memory here.
const ABOVE_WINDOW: Span = Span { start: WINDOW.end, end: USER_SPACE.end };

/// The authority for the commons, for the `brk` heap, and for what is above the window.
pub const COMMONS: NodeId = NodeId(0);

/// The upper half is dealt round the nodes in this many zones, of 32 GiB each.
const ZONES: u64 = 1024;
const ZONE_SIZE: u64 = (WINDOW.end.0 - COMMONS_SPAN.end.0) / ZONES;

/// The zones that `span` touches, with their authorities.
pub(super) fn zones(span: Span, nodes: u16) -> impl Iterator<Item = (Span, NodeId)> {
    let base = COMMONS_SPAN.end;
    let offset = |addr: Addr| addr.min(WINDOW.end).0.saturating_sub(base.0);
    let dealt =
        (offset(span.start) / ZONE_SIZE..offset(span.end).div_ceil(ZONE_SIZE)).map(move |zone| {
            let authority = NodeId((zone % u64::from(nodes)) as u16);
            (Span::at(base + zone * ZONE_SIZE, ZONE_SIZE), authority)
        });
    let all = [(COMMONS_SPAN, COMMONS)].into_iter().chain(dealt).chain([(ABOVE_WINDOW, COMMONS)]);
    all.filter(move |(zone, _)| zone.overlaps(span))
}

/// The nodes that answer for some part of `span`, in ascending order.
pub fn authorities(span: Span, nodes: u16) -> Vec<NodeId> {
    let mut authorities: Vec<_> = zones(span, nodes).map(|(_, authority)| authority).collect();
    authorities.sort_unstable();
    authorities.dedup();
    authorities
}
