//! Which parts of a split page to ask for together, and which to keep.
//!
//! Most words are written by one task and then read by another thread, with their neighbours. So a
//! first miss asks for its neighbours too, and their holder gives them up. If it then soon misses one of
//! them, it takes them back and gives them to no guess again. Parts that keep being missed, such as
//! a mutex and what it guards, travel together.

use tessellate_types::{Access, JobTime, PageSet};

use crate::contention::TOO_SOON;

/// A miss asks for up to this many parts on either side, as being of the same record.
pub(crate) const REACH: u32 = 8;

/// What this node has done with one extent of parts since their page was split.
#[derive(Clone, Copy, Default)]
pub struct PartUse {
    /// By [`Access`].
    missed: [PageSet; 2],
    /// Missed again after another node had needed them.
    shared: PageSet,
    /// Given up to another node's guess.
    lent: PageSet,
    lent_at: JobTime,
    regretted: PageSet,
    /// Those that a thread here is striding towards, and has not reached.
    pub expected: PageSet,
    /// The page was split only because a store lay partly in a neighbour that was.
    pub is_for_straddle: bool,
}

impl PartUse {
    /// Returns what else to ask for, and whether the parts keep being missed. A load that was
    /// `made` may be served as a store, which does not make its part one that this node writes.
    pub fn on_miss(
        &mut self,
        parts: PageSet,
        [made, access]: [Access; 2],
        now: JobTime,
    ) -> (PageSet, bool) {
        let (before, near) = (self.missed[access as usize], neighbours(parts, REACH));
        let again = parts & self.missed[made as usize];
        self.missed[made as usize] |= parts;
        if self.lent.overlaps(parts) && now.since(self.lent_at) < TOO_SOON {
            let regretted = std::mem::take(&mut self.lent) & (before | near);
            self.regretted |= regretted;
            return (regretted, false);
        }
        self.shared |= again;
        let want = match access {
            Access::Read if again.is_empty() => PageSet::ALL,
            Access::Read => before & (self.shared | near),
            Access::Write if again.is_empty() => near,
            Access::Write => before & near,
        };
        (want, !again.is_empty())
    }

    pub fn has_missed(&self, parts: PageSet) -> bool {
        self.missed.iter().any(|missed| missed.overlaps(parts))
    }

    /// Of the parts that another node would like and does not need, those that should stay.
    pub fn withhold(&mut self, wanted: PageSet, now: JobTime) -> PageSet {
        let kept = (wanted - self.shared) & (self.regretted | self.expected);
        if now.since(self.lent_at) >= TOO_SOON {
            self.lent = PageSet::EMPTY;
        }
        (self.lent, self.lent_at) = (self.lent | (wanted - self.shared - kept), now);
        kept
    }
}

pub fn neighbours(parts: PageSet, reach: u32) -> PageSet {
    parts.runs().map(|run| PageSet::run(run.start.saturating_sub(reach)..run.end + reach)).collect()
}
