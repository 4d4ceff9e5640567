//! Keeping a node within its budget: spare copies are dropped, and owned pages are handed over.

mod offers;
mod victims;

use std::thread;
use std::time::Duration;

use tessellate_policy::Urgency;
use tessellate_types::PAGE_SIZE;
use tessellate_wire::OUT_OF_MEMORY;

use self::offers::{Batch, Offloader};
pub use self::offers::{adopt, still_to_come};
use self::victims::{Choice, Hand, Victim, Victims};
use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::memory::Memory;
use crate::stats::Stats;

/// Pages in one offer: enough to fill the link for a round trip.
const OFFER_PAGES: u64 = 1024;
const RETRY: Duration = Duration::from_millis(5);
/// Rounds in a row in which threads were stuck and nobody had room, before the job is stopped.
/// They are counted and not timed, so that a pause cannot pass for a lack of memory.
const HOPELESS_ROUNDS: u32 = 500;
/// A round that frees no more than this has made no room. Even a full node can always drop the
/// code that its stuck threads are running, only for them to fetch it again.
const SCRAPS: u32 = 8;

/// The thread that makes room.
pub fn evict(link: &'static Link, memory: &'static Memory, stats: &Stats, mailbox: Mailbox) {
    let frames = &memory.frames;
    frames.evictor.get_or_init(thread::current);
    let offloader = Offloader::new(link, memory, mailbox);
    let mut evictor = Evictor { link, memory, hand: Hand::default(), offloader };
    let mut hopeless_rounds = 0;
    loop {
        let stuck = frames.take_stuck();
        if !stuck && frames.reserved() <= frames.marks.high() {
            hopeless_rounds = 0;
            thread::park();
            continue;
        }
        let evicted = evictor.round(match (stuck, hopeless_rounds) {
            (false, _) => Urgency::Calm,
            (true, 0) => Urgency::Stuck,
            (true, _) => Urgency::Desperate,
        });
        stats.evicted_pages.add(evicted);
        if evicted > SCRAPS || evicted > 0 && frames.reserved() <= frames.marks.high() {
            hopeless_rounds = 0;
        } else if evicted == 0 || stuck {
            // Pages on their way fill a frame at both ends, so there is more room than it seems.
            evictor.offloader.await_arrivals(0);
            hopeless_rounds += u32::from(stuck);
            if hopeless_rounds == HOPELESS_ROUNDS {
                // Not what the program is told it has, which stays as it was when the job began.
                let all: u64 = link.plan.capacities.iter().map(|it| it.memory_bytes).sum();
                let mib = (all, frames.marks.budget * PAGE_SIZE);
                link.fail(format!(
                    "{OUT_OF_MEMORY}: the program needs more than the cluster's {} MiB ({} MiB on \
                     this node); add nodes or raise --memory-per-node, or try --no-allocator",
                    mib.0 >> 20,
                    mib.1 >> 20,
                ));
            }
            thread::sleep(RETRY);
        }
    }
}

struct Evictor {
    link: &'static Link,
    memory: &'static Memory,
    hand: Hand,
    offloader: Offloader,
}

impl Evictor {
    /// Evicts down to the low mark, if it can. Returns how many pages went.
    fn round(&mut self, urgency: Urgency) -> u32 {
        let is_choosy = self.link.plan.shortcuts.ranked_eviction;
        let mut evicted = if is_choosy { self.sweep(Choice::ByWorth, urgency) } else { 0 };
        if evicted <= SCRAPS && (urgency != Urgency::Calm || !is_choosy) {
            evicted += self.sweep(Choice::Oldest, urgency);
        }
        evicted
    }

    fn sweep(&mut self, choice: Choice, urgency: Urgency) -> u32 {
        let memory = self.memory;
        let excess = || memory.frames.reserved().saturating_sub(memory.frames.marks.low());
        let mut victims = Victims::new(memory, choice, &mut self.hand);
        let (mut evicted, mut anyone_has_room, mut is_over) = (0, true, false);

        while excess() > 0 && !is_over {
            let (mut batch, mut batched) = (Batch::new(), 0);
            while batched < excess().min(OFFER_PAGES) {
                let Some(Victim { extent, dropped, dirty }) = victims.next() else {
                    is_over = true;
                    break;
                };
                evicted += dropped.count();
                if anyone_has_room && !dirty.is_empty() {
                    batch.push((extent, dirty));
                    batched += u64::from(dirty.count());
                }
            }
            if !batch.is_empty() {
                let handed_over = self.offloader.hand_over(&batch, urgency);
                anyone_has_room = handed_over > 0;
                evicted += handed_over;
            }
        }
        evicted
    }
}
