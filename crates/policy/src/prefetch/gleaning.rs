//! A thread that runs alone, and goes in no order through memory that a team has read or written.
//!
//! It reuses the holes in its heap, or destroys its tasks' records, and may come back to an extent only
//! once or never. But it keeps missing in the same *areas*, and nobody else is using those. So each miss
//! buys more of its area: twice as many extents as the last, up to what takes about as long as a miss does.

use rustc_hash::FxHashMap;
use tessellate_types::{Access, Extent};

/// 64 MiB, which is a segment of our allocator.
const AREA_EXTENTS: u64 = 256;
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
}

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
        if stretch != self.stretch {
            *self = Gleaning { stretch, ..Gleaning::default() };
        }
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
