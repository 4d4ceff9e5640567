//! Keeping a node within its budget: spare copies are dropped, and owned pages are handed over.

mod victims;

use std::thread;
use std::time::Duration;

use tessellate_protocol::coherence::Goal;
use tessellate_types::{Extent, NodeId, PAGE_SIZE, PageSet};

use self::victims::{Choice, Hand, Victim, Victims};
use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::memory::Memory;
use crate::messages::{Peer, PeerReply, unpack};
use crate::stats::Stats;

/// Pages in one offer: enough to fill the link for a round trip.
const OFFER_PAGES: u64 = 1024;
/// While no thread is stuck, this many refusals end the search for a taker.
const POLITE_OFFERS: u16 = 3;
const RETRY: Duration = Duration::from_millis(5);
/// Rounds in a row in which threads were stuck and nobody had room, before the job is stopped.
/// They are counted and not timed, so that a pause cannot pass for a lack of memory.
const HOPELESS_ROUNDS: u32 = 500;
/// A round that frees no more than this has made no room. Even a full node can always drop the
/// code that its stuck threads are running, only for them to fetch it again.
const SCRAPS: u32 = 8;

type Batch = Vec<(Extent, PageSet)>;

/// The thread that makes room.
pub fn evict(link: &'static Link, memory: &'static Memory, stats: &Stats, mailbox: Mailbox) {
    let frames = &memory.frames;
    frames.evictor.get_or_init(thread::current);
    let offloader = Offloader { link, memory, mailbox, last_taker: link.id };
    let mut evictor = Evictor { link, memory, hand: Hand::default(), offloader };
    let mut hopeless_rounds = 0;
    loop {
        let stuck = frames.take_stuck();
        if !stuck && frames.reserved() <= frames.marks.high() {
            hopeless_rounds = 0;
            thread::park();
            continue;
        }
        let evicted = evictor.round(stuck);
        stats.evicted_pages.add(evicted);
        if evicted > SCRAPS || evicted > 0 && frames.reserved() <= frames.marks.high() {
            hopeless_rounds = 0;
        } else if evicted == 0 || stuck {
            hopeless_rounds += u32::from(stuck);
            if hopeless_rounds == HOPELESS_ROUNDS {
                let mib = (link.plan.cluster.memory_bytes, frames.marks.budget * PAGE_SIZE);
                link.fail(format!(
                    "out of memory: the program needs more than the cluster's {} MiB ({} MiB on \
                     this node); add nodes or raise --memory-per-node",
                    mib.0 >> 20,
                    mib.1 >> 20,
                ));
            }
            thread::sleep(RETRY);
        }
    }
}

/// Starts to take over as many of the offered pages as there is room for, and returns those.
pub fn adopt(memory: &'static Memory, offered: Batch, stuck: bool) -> Batch {
    let frames = &memory.frames;
    let adopt = |(extent, pages): (Extent, PageSet)| {
        let room = frames.marks.adoption_limit(stuck).saturating_sub(frames.reserved());
        let pages = pages.take(room.try_into().unwrap_or(u32::MAX));
        (extent, memory.take_offer(extent, Goal::Adopt, pages).unwrap_or_default())
    };
    offered.into_iter().map(adopt).filter(|(_, pages)| !pages.is_empty()).collect()
}

struct Evictor {
    link: &'static Link,
    memory: &'static Memory,
    hand: Hand,
    offloader: Offloader,
}

/// Finds other nodes for the pages that have no other copy.
struct Offloader {
    link: &'static Link,
    memory: &'static Memory,
    mailbox: Mailbox,
    /// It is asked first next time.
    last_taker: NodeId,
}

impl Evictor {
    /// Evicts down to the low mark, if it can. Returns how many pages went.
    fn round(&mut self, stuck: bool) -> u32 {
        let is_choosy = self.link.plan.shortcuts.ranked_eviction;
        let mut evicted = if is_choosy { self.sweep(Choice::ByWorth, stuck) } else { 0 };
        if evicted <= SCRAPS && (stuck || !is_choosy) {
            evicted += self.sweep(Choice::Oldest, stuck);
        }
        evicted
    }

    fn sweep(&mut self, choice: Choice, stuck: bool) -> u32 {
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
                let handed_over = self.offloader.hand_over(&batch, stuck);
                anyone_has_room = handed_over > 0;
                evicted += handed_over;
            }
        }
        evicted
    }
}

impl Offloader {
    /// Returns how many pages another node agreed to take.
    fn hand_over(&mut self, batch: &Batch, stuck: bool) -> u32 {
        let (link, memory, nodes) = (self.link, self.memory, self.link.plan.nodes);
        let in_turn = link.all().cycle().skip(self.last_taker.index()).take(nodes.into());
        let tries = if stuck { nodes } else { POLITE_OFFERS };
        for peer in in_turn.filter(|peer| *peer != link.id).take(tries.into()) {
            self.last_taker = peer;
            let asker = self.mailbox.asker();
            link.tell(peer, Peer::Offer { asker, pages: batch.clone(), stuck });
            let taken = unpack!(self.mailbox.peer_reply(), PeerReply::Adopting(taken) => taken);
            if !taken.is_empty() {
                self.await_departure(&taken);
                taken
                    .iter()
                    .for_each(|&(extent, pages)| memory.shard(extent).on_evicted(extent, pages));
                return taken.iter().map(|(_, pages)| pages.count()).sum();
            }
        }
        0
    }

    /// Without this the same room would be made twice. It is bounded, since a page that turns out
    /// to be in use stays.
    fn await_departure(&self, taken: &Batch) {
        let is_here =
            |&(extent, pages): &(Extent, PageSet)| self.memory.holdings(extent).owned.covers(pages);
        let deadline = self.link.now() + RETRY * 4;
        while taken.iter().any(is_here) && self.link.now() < deadline {
            thread::sleep(RETRY / 50);
        }
    }
}
