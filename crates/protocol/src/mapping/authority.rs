//! The authority's side: the true mappings of its zones, and who has cached rights to them.

use std::collections::BTreeMap;

use rangemap::RangeSet;
use tessellate_types::{
    Addr, Extent, Mapping, NodeId, PAGE_SIZE, Prot, Region, Span, USER_SPACE, WINDOW,
};

use super::regions::{Regions, range, span};
use super::zones::{COMMONS_SPAN, zones};
use super::{Area, Asker, Reply, Request};

/// Mappings in the commons start here, which leaves the `brk` heap 16 TiB to grow in.
const COMMONS_FLOOR: Addr = Addr(COMMONS_SPAN.end.0 / 2);

/// An area begins at a round address, which is free on Linux and just what a program that picks its
/// own would choose. So this much is left for last.
const ROUND_PART: u64 = 0x55_5540_0000;

/// The true mappings of one node's zones.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Authority {
    mine: RangeSet<Addr>,
    regions: Regions,
    vacant: RangeSet<Addr>,
    /// Where each node may have rights cached.
    watchers: BTreeMap<NodeId, RangeSet<Addr>>,
    /// Where any node has had rights since it was mapped. Nothing else can have content, so
    /// unmapping an unused reservation is free.
    exposed: RangeSet<Addr>,
    changes: Vec<Change>,
    /// Requests that overlap a change, in order of arrival.
    held_up: Vec<(Asker, Request)>,
    heap: Span,
    /// Nothing this long fits earlier in our own area. Or each new stack would try the gaps beside all others.
    last_fit: Span,
}

/// Rights are being taken away, and the asker has not yet said `Finish`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Change {
    asker: Asker,
    span: Span,
    then: Then,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Then {
    Nothing,
    Vacate,
    Map(Mapping),
}

/// A message that the authority wants sent. They must be sent in the order given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Reply(Asker, Reply),
    /// `node` must forget its rights to `span`, and then tell the asker.
    Revoke {
        node: NodeId,
        span: Span,
        asker: Asker,
    },
}

impl Authority {
    pub fn new(me: NodeId, nodes: u16) -> Authority {
        let mine = zones(USER_SPACE, nodes).filter(|(_, authority)| *authority == me);
        let mine: RangeSet<Addr> = mine.map(|(zone, _)| range(zone)).collect();
        Authority {
            vacant: mine.clone(),
            mine,
            regions: Regions::default(),
            watchers: BTreeMap::new(),
            exposed: RangeSet::new(),
            changes: Vec::new(),
            held_up: Vec::new(),
            heap: Span::at(Addr::NULL, 0),
            last_fit: Span::at(Addr::NULL, 0),
        }
    }

    /// Whether every change that was begun has finished.
    pub fn is_settled(&self) -> bool {
        self.changes.is_empty()
    }

    /// This authority's mappings and heap, for a checkpoint.
    pub fn save(&self) -> (Vec<Region>, Span) {
        assert!(self.is_settled());
        (self.regions.within(USER_SPACE).collect(), self.heap)
    }

    /// Takes its share of all the job's mappings, which may have been saved by other authorities.
    pub fn restore(&mut self, regions: &[Region], heap: Span) {
        for &region in regions {
            self.insert(region);
            self.exposed.extend(parts(&self.mine, region.span).into_iter().map(range));
        }
        self.heap = heap;
    }

    pub fn on_request(&mut self, asker: Asker, request: Request, effects: &mut Vec<Effect>) {
        if self.changes.iter().any(|change| change.span.overlaps(subject(request))) {
            return self.held_up.push((asker, request));
        }
        let reply = match request {
            Request::Rights(addr) => Reply::Rights(self.lend(asker.node, addr)),
            Request::LeaveTo(span, keeper) => {
                self.changes.push(Change { asker, span, then: Then::Nothing });
                let revocations = self.revoke(asker, span, Some(keeper), effects);
                Reply::Begun { revocations, discard: Vec::new() }
            }
            Request::Regions(span) => Reply::Regions(self.regions.within(span).collect()),
            Request::MapAnywhere { len, mapping, area } => {
                let room = self.rooms(len, area).next();
                self.last_fit = room
                    .filter(|_| area == Area::Own && len >= Extent::SIZE)
                    .unwrap_or(self.last_fit);
                room.map_or(Reply::Refused, |span| self.map_vacant(Region { span, mapping }))
            }
            Request::MapVacant(region) => self.map_vacant(region),
            Request::Replace(span, mapping) => self.replace(asker, span, mapping, effects),
            Request::Protect(span, prot) => self.protect(asker, span, prot, effects),
            Request::Mark(span, lost, gained) => {
                for mut region in Vec::from_iter(self.regions.within(span)) {
                    region.mapping.marks = region.mapping.marks.changed(lost, gained);
                    self.regions.insert(region);
                }
                Reply::Done
            }
            Request::Exposed(span) => Reply::Spans(parts(&self.exposed, span)),
            Request::Heap => Reply::Spans(vec![self.heap]),
            Request::SetHeap(heap) => {
                self.heap = heap;
                Reply::Done
            }
        };
        effects.push(Effect::Reply(asker, reply));
    }

    pub fn on_finish(&mut self, asker: Asker, effects: &mut Vec<Effect>) {
        let index = self.changes.iter().position(|change| change.asker == asker);
        let Change { span, then, .. } = self.changes.remove(index.expect("no change was begun"));
        match then {
            Then::Nothing => {}
            Then::Vacate => {
                self.vacant.extend(parts(&self.mine, span).into_iter().map(range));
                self.last_fit = Span::at(Addr::NULL, 0);
            }
            Then::Map(mapping) => self.insert(Region { span, mapping }),
        }
        for (asker, request) in std::mem::take(&mut self.held_up) {
            self.on_request(asker, request, effects);
        }
    }

    fn lend(&mut self, node: NodeId, addr: Addr) -> Option<Region> {
        self.regions.at(addr).inspect(|region| self.note_lent(node, *region))
    }

    fn note_lent(&mut self, node: NodeId, region: Region) {
        if region.mapping.prot != Prot::NONE {
            self.watchers.entry(node).or_default().insert(range(region.span));
            self.exposed.insert(range(region.span));
        }
    }

    /// Where this node's next mappings of this length will go, unless something else changes.
    pub fn next_rooms(&self, len: u64, count: usize) -> Vec<Span> {
        self.rooms(len, Area::Own).take(count).collect()
    }

    /// First fit. A mapping of an extent or more starts on one, so that fewer homes share it.
    fn rooms(&self, len: u64, area: Area) -> impl Iterator<Item = Span> {
        let bounds = match area {
            Area::Commons => Span { start: COMMONS_FLOOR, ..COMMONS_SPAN },
            Area::Own => Span { start: COMMONS_SPAN.end, ..WINDOW },
        };
        let may_skip = area == Area::Own && len >= self.last_fit.len();
        let first = (bounds.start + ROUND_PART).max(if may_skip {
            self.last_fit.start
        } else {
            Addr::NULL
        });
        let gaps_in = |bounds| {
            self.vacant.overlapping(range(bounds)).map(move |gap| span(gap).intersect(bounds))
        };
        let gaps = gaps_in(Span { start: first, ..bounds }).chain(gaps_in(bounds));
        let align = if len >= Extent::SIZE { Extent::SIZE } else { PAGE_SIZE };
        let room_from = move |start: Addr| Span::at(Addr(start.0.next_multiple_of(align)), len);
        gaps.flat_map(move |gap| {
            let fits = move |start| Some(room_from(start)).filter(|&room| gap.covers(room));
            std::iter::successors(fits(gap.start), move |room| fits(room.end))
        })
    }

    fn map_vacant(&mut self, region: Region) -> Reply {
        if parts(&self.vacant, region.span) != parts(&self.mine, region.span) {
            return Reply::Refused;
        }
        self.insert(region);
        Reply::Mapped(region.span.start)
    }

    fn insert(&mut self, region: Region) {
        self.vacant.remove(range(region.span));
        for part in parts(&self.mine, region.span) {
            self.regions.insert(region.clip(part));
        }
    }

    fn replace(
        &mut self,
        asker: Asker,
        mut span: Span,
        mapping: Option<Mapping>,
        effects: &mut Vec<Effect>,
    ) -> Reply {
        if mapping.is_none() {
            span = self.with_vacant_edges(span);
        }
        // Neither mapped nor vacant, until the old content is gone.
        self.regions.remove(span);
        self.vacant.remove(range(span));
        let to_edges = |part: Span| whole_extents(part).intersect(span);
        let discard: RangeSet<Addr> =
            parts(&self.exposed, span).into_iter().map(to_edges).map(range).collect();
        let discard = parts(&discard, span);
        self.exposed.remove(range(span));

        self.changes.push(Change { asker, span, then: mapping.map_or(Then::Vacate, Then::Map) });
        Reply::Begun { revocations: self.revoke(asker, span, None, effects), discard }
    }

    /// A first touch wins a whole extent, mapped or not, and a record of that lasts until all of it
    /// has been discarded.
    fn with_vacant_edges(&self, unmapped: Span) -> Span {
        let below = unmapped.start.0.checked_sub(1).and_then(|it| self.vacant.get(&Addr(it)));
        let start = below.map_or(unmapped.start, |gap| gap.start);
        let end = self.vacant.get(&unmapped.end).map_or(unmapped.end, |gap| gap.end);
        whole_extents(unmapped).intersect(Span { start, end })
    }

    fn protect(
        &mut self,
        asker: Asker,
        span: Span,
        prot: Prot,
        effects: &mut Vec<Effect>,
    ) -> Reply {
        if self.vacant.overlaps(&range(span)) {
            return Reply::Refused;
        }
        let old: Vec<Region> = self.regions.within(span).collect();
        for region in &old {
            self.regions.insert(Region { mapping: Mapping { prot, ..region.mapping }, ..*region });
        }
        if old.iter().all(|region| prot.covers(region.mapping.prot)) {
            return Reply::Done;
        }
        self.changes.push(Change { asker, span, then: Then::Nothing });
        Reply::Begun { revocations: self.revoke(asker, span, None, effects), discard: Vec::new() }
    }

    /// Returns how many nodes were told.
    fn revoke(
        &mut self,
        asker: Asker,
        span: Span,
        spared: Option<NodeId>,
        effects: &mut Vec<Effect>,
    ) -> u32 {
        let mut told = 0;
        for (&node, watched) in &mut self.watchers {
            if Some(node) != spared && watched.overlaps(&range(span)) {
                watched.remove(range(span));
                effects.push(Effect::Revoke { node, span, asker });
                told += 1;
            }
        }
        told
    }
}

/// The addresses that a request must not see half changed.
fn subject(request: Request) -> Span {
    match request {
        Request::Rights(addr) => Span::at(addr, 1),
        Request::MapVacant(Region { span, .. })
        | Request::LeaveTo(span, _)
        | Request::Regions(span)
        | Request::Replace(span, _)
        | Request::Protect(span, _)
        | Request::Mark(span, ..)
        | Request::Exposed(span) => span,
        Request::MapAnywhere { .. } | Request::Heap | Request::SetHeap(_) => {
            Span::at(Addr::NULL, 0)
        }
    }
}

fn whole_extents(Span { start, end }: Span) -> Span {
    let start = Addr(start.0 / Extent::SIZE * Extent::SIZE);
    Span { start, end: Addr(end.0.next_multiple_of(Extent::SIZE)) }
}

/// The parts of `within` that are in `set`.
fn parts(set: &RangeSet<Addr>, within: Span) -> Vec<Span> {
    set.overlapping(range(within)).map(|part| span(part).intersect(within)).collect()
}
