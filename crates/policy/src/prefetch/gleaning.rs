//! A thread that runs alone, and goes in no order through memory that a team has read or written.
//!
//! It reuses the holes in its heap, or destroys its tasks' records, and may come back to an extent only
//! once or never. But it keeps missing in the same *areas*, and nobody else is using those. So each miss
//! buys more of its area: twice as many extents as the last, up to what takes about as long as a miss does.
//!
//! A team's threads also make the same blocks in the same order, each in its own heap. So a thread that collects or
//! destroys them misses at the same *place* in one heap after another, and such a load buys that place in more heaps.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tessellate_types::{Access, Extent, Page};

/// 64 MiB, which is a segment of our allocator.
const AREA_EXTENTS: u64 = 256;
/// 256 MiB, which is a heap of our allocator.
const HEAP_EXTENTS: u64 = 4 * AREA_EXTENTS;
const LEAST_MISSES: u32 = 8;
/// From the lowest to the highest. A smaller team has little to gain, and the next would have to take its buffers back.
const LEAST_HEAPS: u64 = 100;
/// Each has its own link to send on, and a crowd's heaps then take a few dozen round trips.
const MOST_HEAPS: u64 = 32;
/// More than one heap's worth. A walk in no order seldom comes back to one of so few.
const RECENT_PLACES: usize = 24;
const PAGES_FOR_A_MISS: u32 = 192;
/// In pages' time: a request, and the recall of copies.
const EXTENT_COST: u32 = 4;

/// What an extent lacks for the thread's access.
pub struct Lack {
    /// Those that would have to be carried here. Of the others, only the right to write them is missing.
    pub absent_pages: u32,
    /// Whether this node has any of its content, so that it is known to be in use.
    pub is_known: bool,
}

#[derive(Default)]
pub struct Gleaning {
    stretch: u32,
    areas: FxHashMap<(u64, bool), Area>,
    /// The latest first, each with its heaps and the extent of its last miss.
    places: VecDeque<(Place, Area, Extent)>,
}

/// An extent's number within its heap, and a page of that.
type Place = (u64, u32);

struct Area {
    misses: u32,
    lowest: Extent,
    highest: Extent,
}

impl Gleaning {
    /// Returns the extents to fetch. `stretch` numbers the serial stretches, and `lack` gives nothing for an
    /// extent that needs no request.
    pub fn on_miss(
        &mut self,
        stretch: u32,
        missed: Extent,
        access: Access,
        lack: impl Fn(Extent) -> Option<Lack>,
    ) -> Vec<Extent> {
        self.enter(stretch);
        let first = missed.0 - missed.0 % AREA_EXTENTS;
        let new = Area { misses: 0, lowest: missed, highest: missed };
        let area = self.areas.entry((first, access == Access::Write)).or_insert(new);
        (area.lowest, area.highest) = (area.lowest.min(missed), area.highest.max(missed));
        let most = (1 << area.misses.min(AREA_EXTENTS.ilog2())) / 2;
        area.misses += 1;

        let onwards = (0..AREA_EXTENTS).map(|it| Extent(first + (missed.0 + it) % AREA_EXTENTS));
        let mut budget = PAGES_FOR_A_MISS;
        onwards
            .filter_map(|extent| Some((extent, lack(extent)?)))
            .filter(|(extent, lack)| lack.is_known || (area.lowest..=area.highest).contains(extent))
            .take(most)
            .map_while(|(extent, lack)| {
                budget = budget.checked_sub(EXTENT_COST.max(lack.absent_pages))?;
                Some(extent)
            })
            .collect()
    }

    /// Returns the extents at the same place in other heaps, of those that `is_lacking`.
    pub fn in_other_heaps(
        &mut self,
        stretch: u32,
        page: Page,
        is_lacking: impl Fn(Extent) -> bool,
    ) -> Vec<Extent> {
        self.enter(stretch);
        let missed = page.extent();
        let key = (missed.0 % HEAP_EXTENTS, page.slot());
        let known =
            self.places.iter().position(|it| it.0 == key).and_then(|it| self.places.remove(it));
        let new = Area { misses: 0, lowest: missed, highest: missed };
        self.places.truncate(RECENT_PLACES - 1);
        self.places.push_front(known.unwrap_or((key, new, missed)));
        let (_, place, last) = &mut self.places[0];
        if std::mem::replace(last, missed) == missed {
            return Vec::new();
        }
        (place.lowest, place.highest) = (place.lowest.min(missed), place.highest.max(missed));
        place.misses += 1;
        let known = (place.highest.0 - place.lowest.0) / HEAP_EXTENTS + 1;
        let doublings = place.misses.checked_sub(LEAST_MISSES).filter(|_| known >= LEAST_HEAPS);
        let Some(doublings) = doublings else { return Vec::new() };
        let most = 4 << doublings.min((MOST_HEAPS / 4).ilog2());
        // They may be taken in order, so it looks beyond the highest too.
        let heaps = known + most;
        let first = (missed.0 - place.lowest.0) / HEAP_EXTENTS;
        let onwards = (1..heaps.min(MOST_HEAPS * MOST_HEAPS))
            .map(|it| Extent(place.lowest.0 + (first + it) % heaps * HEAP_EXTENTS));
        onwards.filter(|&it| is_lacking(it)).take(most as usize).collect()
    }

    fn enter(&mut self, stretch: u32) {
        if stretch != self.stretch {
            *self = Gleaning { stretch, ..Gleaning::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// How many misses it takes to visit every `step`th extent of 1 GiB, and how many extents they fetch.
    fn visit(step: usize, absent_pages: u32) -> (u32, usize) {
        let (mut gleaning, mut here, mut misses) = (Gleaning::default(), BTreeSet::new(), 0);
        for extent in (0..4096).step_by(step).map(|it| Extent(it * 1237 % 4096)) {
            if here.insert(extent) {
                misses += 1;
                let lack =
                    |it| (!here.contains(&it)).then_some(Lack { absent_pages, is_known: true });
                here.extend(gleaning.on_miss(1, extent, Access::Write, lack));
            }
        }
        (misses, here.len())
    }

    /// How many misses it takes to visit one place in these heaps, and how many extents they fetch.
    fn visit_heaps(heaps: impl Iterator<Item = u64>) -> (u32, usize) {
        let (mut gleaning, mut here, mut misses) = (Gleaning::default(), BTreeSet::new(), 0);
        for extent in heaps.map(|it| Extent(it * HEAP_EXTENTS + 300)) {
            if here.insert(extent) {
                misses += 1;
                here.extend(gleaning.in_other_heaps(1, extent.page(3), |it| !here.contains(&it)));
            }
        }
        (misses, here.len())
    }

    #[test]
    fn one_place_in_a_crowds_heaps_comes_by_the_dozen_in_any_order() {
        for (misses, fetched) in
            [visit_heaps(0..1024), visit_heaps((0..1024).map(|it| it * 437 % 1024))]
        {
            assert!(misses < 140 && fetched <= 1024 + 32, "{misses} {fetched}");
        }
        assert_eq!(visit_heaps((0..64).map(|it| it * 7 % 64)), (64, 64));
    }

    #[test]
    fn rights_to_pages_that_are_here_come_by_the_dozen() {
        assert!(visit(1, 0).0 < 4096 / 16);
    }

    #[test]
    fn a_sparse_walk_carries_little_more_than_its_misses_cost() {
        assert_eq!(visit(256, 64), (16, 16));
        let (misses, fetched) = visit(16, 64);
        assert!(fetched <= 4 * misses as usize);
    }
}
