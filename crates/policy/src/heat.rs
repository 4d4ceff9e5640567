use std::time::Duration;

use tessellate_types::{JobTime, PageSet};

/// How long a page stays after the thread that faulted for it has been let go. Without a hold, a
/// contended page would leave again before the thread had run one instruction.
pub const HOLD: Duration = Duration::from_micros(50);

/// A page counts as in use for this long after a fault in its extent.
const WARM: Duration = Duration::from_millis(2);

/// What a node's own faults say about its use of one extent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Heat {
    last_fault: JobTime,
    faulted: PageSet,
}

impl Heat {
    pub fn on_fault(&mut self, pages: PageSet, now: JobTime) {
        *self = Heat { faulted: self.in_use(now) | pages, last_fault: now };
    }

    /// The pages that should not be given to another node's mere guess.
    pub fn in_use(&self, now: JobTime) -> PageSet {
        if now.since(self.last_fault) < WARM { self.faulted } else { PageSet::EMPTY }
    }

    /// Extents are evicted in this order. One that was only taken in for another node goes first.
    pub fn last_fault(&self) -> JobTime {
        self.last_fault
    }
}
