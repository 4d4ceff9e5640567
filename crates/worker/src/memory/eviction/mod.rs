//! Keeping a node within its budget: spare copies are dropped, and owned pages are handed over.

mod victims;

use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use tessellate_protocol::coherence::Goal;
use tessellate_types::{Extent, NodeId, PAGE_SIZE, PageSet};

use self::victims::{Choice, Hand, Victim, Victims};
use crate::mailbox::{Mailbox, unpack};
use crate::network::peer::{Peer, PeerReply};
use crate::node::Node;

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
pub fn evict(node: &'static Node) {
    let frames = &node.memory.frames;
    frames.evictor.get_or_init(thread::current);
    let offloader = Offloader { node, mailbox: node.mailboxes.open(), last_taker: node.id };
    let mut evictor = Evictor { node, hand: Hand::default(), offloader };
    let mut hopeless_rounds = 0;
    loop {
        let stuck = frames.take_stuck();
        if !stuck && frames.reserved() <= frames.marks.high() {
            hopeless_rounds = 0;
            thread::park();
            continue;
        }
        let evicted = evictor.round(stuck);
        if evicted > SCRAPS || evicted > 0 && frames.reserved() <= frames.marks.high() {
            hopeless_rounds = 0;
        } else if evicted == 0 || stuck {
            hopeless_rounds += u32::from(stuck);
            if hopeless_rounds == HOPELESS_ROUNDS {
                let mib = (node.plan.cluster.memory_bytes, frames.marks.budget * PAGE_SIZE);
                node.fail(format!(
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
pub fn adopt(node: &'static Node, offered: Batch, stuck: bool) -> Batch {
    let frames = &node.memory.frames;
    let adopt = |(extent, pages): (Extent, PageSet)| {
        let room = frames.marks.adoption_limit(stuck).saturating_sub(frames.reserved());
        let pages = pages.take(room.try_into().unwrap_or(u32::MAX));
        let mut shard = node.shard(extent);
        if node.memory.refusing_offers.load(Ordering::SeqCst) {
            return (extent, PageSet::EMPTY);
        }
        (extent, shard.prefetch(extent, Goal::Adopt, pages))
    };
    offered.into_iter().map(adopt).filter(|(_, pages)| !pages.is_empty()).collect()
}

struct Evictor {
    node: &'static Node,
    hand: Hand,
    offloader: Offloader,
}

/// Finds other nodes for the pages that have no other copy.
struct Offloader {
    node: &'static Node,
    mailbox: Mailbox<'static>,
    /// It is asked first next time.
    last_taker: NodeId,
}

impl Evictor {
    /// Evicts down to the low mark, if it can. Returns how many pages went.
    fn round(&mut self, stuck: bool) -> u32 {
        let is_choosy = self.node.plan.shortcuts.ranked_eviction;
        let mut evicted = if is_choosy { self.sweep(Choice::ByWorth, stuck) } else { 0 };
        if evicted <= SCRAPS && (stuck || !is_choosy) {
            evicted += self.sweep(Choice::Oldest, stuck);
        }
        self.node.stats.evicted_pages.add(evicted);
        evicted
    }

    fn sweep(&mut self, choice: Choice, stuck: bool) -> u32 {
        let node = self.node;
        let excess =
            || node.memory.frames.reserved().saturating_sub(node.memory.frames.marks.low());
        let mut victims = Victims::new(node, choice, &mut self.hand);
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
        let (node, nodes) = (self.node, self.node.plan.nodes);
        let in_turn = node.all().cycle().skip(self.last_taker.index()).take(nodes.into());
        let tries = if stuck { nodes } else { POLITE_OFFERS };
        for peer in in_turn.filter(|peer| *peer != node.id).take(tries.into()) {
            self.last_taker = peer;
            let asker = node.asker(self.mailbox.ticket());
            node.tell(peer, Peer::Offer { asker, pages: batch.clone(), stuck });
            let taken = unpack!(self.mailbox.response(), PeerReply::Adopting(taken) => taken);
            if !taken.is_empty() {
                self.await_departure(&taken);
                taken
                    .iter()
                    .for_each(|&(extent, pages)| node.shard(extent).on_evicted(extent, pages));
                return taken.iter().map(|(_, pages)| pages.count()).sum();
            }
        }
        0
    }

    /// Without this the same room would be made twice. It is bounded, since a page that turns out
    /// to be in use stays.
    fn await_departure(&self, taken: &Batch) {
        let is_here = |&(extent, pages): &(Extent, PageSet)| {
            self.node.shard(extent).holdings(extent).owned.covers(pages)
        };
        let deadline = self.node.now() + RETRY * 4;
        while taken.iter().any(is_here) && self.node.now() < deadline {
            thread::sleep(RETRY / 50);
        }
    }
}
