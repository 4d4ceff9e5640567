//! Handing pages that have no other copy to a node with room, no faster than the link carries them.

use std::collections::VecDeque;
use std::thread;
use std::time::Duration;

use tessellate_policy::Urgency;
use tessellate_protocol::coherence::Goal;
use tessellate_types::{Extent, NodeId, PageSet};

use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::memory::Memory;
use crate::messages::{Peer, PeerReply, unpack};

/// While no thread is stuck, this many refusals end the search for a taker.
const POLITE_OFFERS: u16 = 3;
/// So many offers may still be on their way when the next is made, which keeps the link busy.
const OFFERS_AHEAD: usize = 1;
/// A page that turns out to be in use stays, so the wait for it to leave must end.
const DEPARTURE: Duration = Duration::from_millis(20);
const LOOK_HERE: Duration = Duration::from_micros(100);
const ASK_AGAIN: Duration = Duration::from_millis(1);

pub type Batch = Vec<(Extent, PageSet)>;

/// Starts to take over as many of the offered pages as there is room for, and returns those.
pub fn adopt(memory: &'static Memory, offered: Batch, urgency: Urgency) -> Batch {
    // A checkpoint's pause would have to wait for them.
    if memory.is_draining() && urgency == Urgency::Calm {
        return Batch::new();
    }
    let frames = &memory.frames;
    let adopt = |(extent, pages): (Extent, PageSet)| {
        let room = frames.marks.adoption_limit(urgency).saturating_sub(frames.reserved());
        let pages = pages.take(room.try_into().unwrap_or(u32::MAX));
        let taken = memory.as_handler(|it| memory.take_offer(it, extent, Goal::Adopt, pages));
        (extent, taken.unwrap_or_default())
    };
    offered.into_iter().map(adopt).filter(|(_, pages)| !pages.is_empty()).collect()
}

/// Those of the adopted pages that this node is still waiting for.
pub fn still_to_come(memory: &'static Memory, adopted: Batch) -> Batch {
    let asked = |(extent, pages)| (extent, pages & memory.shard(extent).protocol.asked(extent));
    adopted.into_iter().map(asked).filter(|(_, pages)| !pages.is_empty()).collect()
}

/// Finds other nodes for the pages.
pub struct Offloader {
    link: &'static Link,
    memory: &'static Memory,
    mailbox: Mailbox,
    /// It is asked first next time.
    last_taker: NodeId,
    /// Taken, and not known to have arrived. The oldest is first.
    under_way: VecDeque<(NodeId, Batch)>,
}

impl Offloader {
    pub fn new(link: &'static Link, memory: &'static Memory, mailbox: Mailbox) -> Offloader {
        Offloader { link, memory, mailbox, last_taker: link.id, under_way: VecDeque::new() }
    }

    /// Returns how many pages another node agreed to take.
    pub fn hand_over(&mut self, batch: &Batch, urgency: Urgency) -> u32 {
        self.await_arrivals(OFFERS_AHEAD);
        let (link, memory, nodes) = (self.link, self.memory, self.link.plan.nodes);
        let in_turn = link.all().cycle().skip(self.last_taker.index()).take(nodes.into());
        let tries = if urgency == Urgency::Calm { POLITE_OFFERS } else { nodes };
        for peer in in_turn.filter(|peer| *peer != link.id).take(tries.into()) {
            self.last_taker = peer;
            let asker = self.mailbox.asker();
            let taken = self.ask(peer, Peer::Offer { asker, pages: batch.clone(), urgency });
            if !taken.is_empty() {
                self.await_departure(&taken);
                taken.iter().for_each(|&(extent, pages)| {
                    memory.shard(extent).policy.extents.on_evicted(extent, pages)
                });
                let count = taken.iter().map(|(_, pages)| pages.count()).sum();
                self.under_way.push_back((peer, taken));
                return count;
            }
        }
        0
    }

    /// Returns once no more than `most` offers are on their way. Only the taker can tell: a page that
    /// has left may wait in a send buffer, and one that is here may have been kept, or have come back.
    pub fn await_arrivals(&mut self, most: usize) {
        while self.under_way.len() > most
            && let Some((peer, pages)) = self.under_way.pop_front()
        {
            let left = self.ask(peer, Peer::StillToCome { asker: self.mailbox.asker(), pages });
            if !left.is_empty() {
                self.under_way.push_front((peer, left));
                thread::sleep(ASK_AGAIN);
            }
        }
    }

    fn ask(&self, peer: NodeId, question: Peer) -> Batch {
        self.link.tell(peer, question);
        unpack!(self.mailbox.peer_reply(), PeerReply::Adopting(pages) => pages)
    }

    /// Without this the same room would be made twice.
    fn await_departure(&self, taken: &Batch) {
        let is_here =
            |&(extent, pages): &(Extent, PageSet)| self.memory.holdings(extent).owned.covers(pages);
        let deadline = self.link.now() + DEPARTURE;
        while taken.iter().any(is_here) && self.link.now() < deadline {
            thread::sleep(LOOK_HERE);
        }
    }
}
