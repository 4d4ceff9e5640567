//! A thread's demand for pages of one extent.

use smallvec::SmallVec;
use tessellate_policy::contention::Streak;
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_types::{Access, Addr, JobTime, Page};

/// Made by [`Fault::miss`](crate::Fault::miss).
pub struct Miss {
    pub ticket: Ticket,
    pub need: Need,
    /// It may lose its pin once another thread has resumed with the same parts. Or one thread that
    /// is slow to get its core would keep them from all other nodes.
    pub(crate) shares_pin: bool,
    pub(crate) at: JobTime,
    /// The pages that count as missed, and since when the thread has wanted each, unless it is spinning.
    pub(crate) wanted: SmallVec<[(Page, Option<JobTime>); 2]>,
}

/// What is known of the thread that misses. Only policy looks at it.
pub struct Clues<'a> {
    pub now: JobTime,
    /// Where the thread's own code last faulted.
    pub touched: Addr,
    /// Whether it is in a loop that only waits for another node's store.
    pub is_spinning: bool,
    pub streak: &'a mut Streak,
}

impl Miss {
    pub(crate) fn new(ticket: Ticket, need: Need, shares_pin: bool, clues: Clues) -> Miss {
        let Clues { now, touched, is_spinning, streak } = clues;
        // The parts of one access come and go together, so one stands for all.
        let touched = touched.part();
        let counted = match need.extent.is_parts() {
            true if touched.extent() == need.extent && need.pages.contains(touched.slot()) => {
                touched.as_set()
            }
            true => need.pages.take(1),
            false => need.pages,
        };
        let pages = counted.slots().map(|slot| need.extent.page(slot));
        let wanted = pages.map(|it| (it, Some(streak.on_miss(it, now)).filter(|_| !is_spinning)));
        Miss { ticket, need, shares_pin, at: now, wanted: wanted.collect() }
    }

    pub fn access(&self) -> Access {
        if self.need.goal == Goal::Read { Access::Read } else { Access::Write }
    }
}
