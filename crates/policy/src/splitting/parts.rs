//! Which parts of a split page to ask for together, and which to keep.
//!
//! Hits cannot be seen, so a node knows that it uses a part only by having missed it. A part that it
//! has missed for a store is its own, and is given to nobody who merely guesses at it. Parts that
//! keep being missed, such as a mutex and what it guards, travel together.

use std::time::Duration;

use tessellate_types::{Access, JobTime, PageSet};

/// A part that is missed twice counts as moving for between one and two of these.
const PERIOD: Duration = Duration::from_millis(200);
/// A store asks for up to this many parts on either side, as being of the same record.
const REACH: u32 = 8;

/// What this node has done with one extent of parts since their page was split.
#[derive(Clone, Copy, Default)]
pub struct PartUse {
    seen: PageSet,
    /// By [`Access`], as are those that were missed again in this period and in the last.
    missed: [PageSet; 2],
    moving: [[PageSet; 2]; 2],
    period: u64,
}

impl PartUse {
    pub fn on_installed(&mut self, parts: PageSet) {
        self.seen |= parts;
    }

    /// Returns what else to ask for, and whether the parts have been missed before.
    pub fn on_miss(&mut self, parts: PageSet, access: Access, now: JobTime) -> (PageSet, bool) {
        let moving = self.moving(access, now);
        let again = parts & self.missed[access as usize];
        self.moving[0][access as usize] |= again;
        self.missed[access as usize] |= parts;
        let want = match access {
            Access::Read => moving | (PageSet::ALL - self.seen),
            Access::Write if again.is_empty() => neighbours(parts) - self.missed[access as usize],
            Access::Write => moving & neighbours(parts),
        };
        (want, !again.is_empty())
    }

    /// The parts not to give to a node that would like them for `access`, and does not need them.
    pub fn withheld(&mut self, access: Access, now: JobTime) -> PageSet {
        let [read, written] = self.missed;
        let used = if access == Access::Write { read | written } else { written };
        used - self.moving(Access::Write, now)
    }

    fn moving(&mut self, access: Access, now: JobTime) -> PageSet {
        let period = now.0 / PERIOD.as_nanos() as u64;
        for _ in (self.period..period).take(2) {
            self.moving = [Default::default(), self.moving[0]];
        }
        self.period = self.period.max(period);
        self.moving[0][access as usize] | self.moving[1][access as usize]
    }
}

fn neighbours(parts: PageSet) -> PageSet {
    parts.runs().map(|run| PageSet::run(run.start.saturating_sub(REACH)..run.end + REACH)).collect()
}
