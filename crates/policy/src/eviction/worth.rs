//! Which pages to keep, when their use cannot be seen.
//!
//! A page that is present causes no fault, so the only way to learn whether it is wanted is to
//! evict it. The evictor goes round the node's extents in *laps*. A page that is back by the next
//! lap gains a *rank*, and one that is not loses one. Each rank lets it sit out four times as many
//! laps. The more pages have rank, the faster the laps, and the harder rank is to win: so memory
//! comes to hold the pages that are used most, and finds out again every so often.

use tessellate_types::{Extent, PageSet};

const TOP_RANK: usize = 3;
const LAPS_PER_RANK: u64 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lap(u64);

impl Lap {
    /// Every kind of page has a turn in this many.
    pub const CYCLE: u64 = 4;

    pub fn next(self) -> Lap {
        Lap(self.0 + 1)
    }
}

/// What the laps have shown about one extent's pages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Worth {
    /// The pages with a rank above 0, above 1, and so on.
    above: [PageSet; TOP_RANK],
    /// At the last visit.
    evicted: PageSet,
    visited: Lap,
    /// At any time, and not known to have come back.
    absent: PageSet,
}

impl Worth {
    /// Returns those of the `resident` pages that should go in this lap.
    ///
    /// The `dirty` ones have no other copy. They must be sent to a node that then has less room
    /// itself, so they go in fewer laps, and only after the cheap ones have had their turn.
    pub fn visit(
        &mut self,
        extent: Extent,
        lap: Lap,
        resident: PageSet,
        dirty: PageSet,
    ) -> PageSet {
        if self.is_stale(lap) {
            *self = Worth::default();
        }
        self.rerank(self.evicted & resident, self.evicted - resident);
        let mut victims = self.due(extent, lap.0) & (resident - dirty);
        if lap.0.is_multiple_of(Lap::CYCLE) {
            victims |= self.due(extent, lap.0 / Lap::CYCLE) & dirty;
        }
        (self.evicted, self.visited) = (PageSet::EMPTY, lap);
        self.absent -= resident;
        victims
    }

    /// Not every victim can go.
    pub fn on_evicted(&mut self, pages: PageSet) {
        self.evicted |= pages;
        self.absent |= pages;
    }

    pub fn absent(&self) -> PageSet {
        self.absent
    }

    /// A thread has missed these. Returns whether that is for want of room, and not for another node's use.
    pub fn on_miss(&mut self, pages: PageSet) -> bool {
        let was_evicted = self.absent.overlaps(pages);
        self.absent -= pages;
        was_evicted
    }

    /// Whether it can be forgotten as `lap` begins: nothing of the extent was here in the last.
    pub fn is_stale(&self, lap: Lap) -> bool {
        self.visited.next() != lap
    }

    fn rerank(&mut self, up: PageSet, down: PageSet) {
        let was = self.above;
        for (rank, pages) in self.above.iter_mut().enumerate() {
            let below = rank.checked_sub(1).map_or(PageSet::ALL, |lower| was[lower]);
            let beyond = was.get(rank + 1).copied().unwrap_or_default();
            *pages = (*pages | (up & below)) - (down - beyond);
        }
    }

    /// Extents take their turns in different laps, or all that is valuable would go at once.
    fn due(&self, extent: Extent, turn: u64) -> PageSet {
        let ranks_due = (turn + (extent.hash() >> 40)).trailing_zeros() / LAPS_PER_RANK.ilog2();
        PageSet::ALL - self.above.get(ranks_due as usize).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often each of two pages is evicted in 640 laps, if only the first always comes back.
    fn evictions(dirty: PageSet) -> [u32; 2] {
        let (mut worth, mut lap, mut counts) = (Worth::default(), Lap::default(), [0; 2]);
        let mut resident = PageSet::run(0..2);
        for _ in 0..640 {
            lap = lap.next();
            let victims = worth.visit(Extent(7), lap, resident, dirty & resident);
            worth.on_evicted(victims);
            victims.slots().for_each(|slot| counts[slot as usize] += 1);
            resident = PageSet::run(0..2) - (victims & PageSet::single(1));
        }
        counts
    }

    #[test]
    fn a_page_that_comes_straight_back_is_seldom_evicted_again() {
        let [wanted, other] = evictions(PageSet::EMPTY);
        assert!((10..=13).contains(&wanted) && other == 320, "{wanted} {other}");
    }

    #[test]
    fn only_the_first_miss_after_an_eviction_is_for_want_of_room() {
        let (mut worth, [first, second]) = (Worth::default(), [0, 1].map(PageSet::single));
        worth.on_evicted(first | second);
        // A guess has brought the second back.
        worth.visit(Extent(7), Lap::default().next(), second, PageSet::EMPTY);
        assert_eq!([first, first, second].map(|it| worth.on_miss(it)), [true, false, false]);
    }

    #[test]
    fn an_only_copy_outlasts_a_spare_one() {
        let [wanted, other] = evictions(PageSet::ALL);
        assert!((2..=6).contains(&wanted) && other == 160, "{wanted} {other}");
    }
}
