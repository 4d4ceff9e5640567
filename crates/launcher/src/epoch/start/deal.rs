//! Deals a checkpoint's pages and threads out to the nodes of a new epoch.

use tessellate_store::Catalog;
use tessellate_types::Capacity;
use tessellate_wire::{Share, ThreadImage};

use crate::commit::SavedNode;
use crate::pool::Member;

/// A lost node's pages are spread over no more nodes than this.
const MOST_SHARES: usize = 32;

#[derive(Default)]
pub struct Hand {
    pub shares: Vec<Share>,
    pub threads: Vec<ThreadImage>,
    pub bytes: u64,
}

impl Hand {
    fn inherit(&mut self, node: SavedNode) {
        self.shares.push(Share { index: node.part.index, number: 0, of: 1 });
        self.threads.extend(node.image.threads);
        self.bytes += node.part.resident_bytes;
    }

    /// A job with barriers goes at the pace of its most crowded node, so this one may not get far more
    /// than a `fair` number of threads. Nor may it have to evict.
    fn can_bear(&self, orphan: &SavedNode, capacity: &Capacity, fair: usize) -> bool {
        let threads = self.threads.len() + orphan.image.threads.len();
        let is_crowded = threads > (capacity.cores as usize).max(fair + fair / 3);
        (self.threads.is_empty() || !is_crowded)
            && self.bytes + orphan.part.resident_bytes <= capacity.memory_bytes / 4 * 3
    }
}

/// A node that was saved gets back what it had, and a newcomer inherits from one that is gone.
/// What is left goes whole to a node that can bear it, or else in shares to those with the least.
pub fn deal(
    saved: Vec<SavedNode>,
    members: &[Member],
    capacities: &[Capacity],
    catalog: &Catalog,
) -> Vec<Hand> {
    let mut hands: Vec<_> = members.iter().map(|_| Hand::default()).collect();
    let is_new = |&place: &usize| saved.iter().all(|node| node.name != members[place].name);
    let mut newcomers = Vec::from_iter((0..members.len()).filter(is_new)).into_iter();
    let fair = saved.iter().map(|it| it.image.threads.len()).sum::<usize>().div_ceil(members.len());
    let mut orphans = Vec::new();
    for node in saved {
        match members.iter().position(|it| it.name == node.name).or_else(|| newcomers.next()) {
            Some(heir) => hands[heir].inherit(node),
            None => orphans.push(node),
        }
    }
    for orphan in orphans {
        let holders = catalog.holders(orphan.part.index.segment);
        let can_bear = |&place: &usize| hands[place].can_bear(&orphan, &capacities[place], fair);
        // The first idle node is where a gathered job would go. Any other had best have a copy.
        let drawbacks = |&place: &usize| match hands[place].threads.is_empty() {
            true => None,
            false => Some((!holders.contains(&members[place].address), hands[place].bytes)),
        };
        match (0..hands.len()).filter(can_bear).min_by_key(drawbacks) {
            Some(heir) => hands[heir].inherit(orphan),
            None => share_out(orphan, &mut hands),
        }
    }
    newcomers.for_each(|newcomer| give_work(newcomer, &mut hands));
    hands
}

fn share_out(orphan: SavedNode, hands: &mut [Hand]) {
    let of = hands.len().min(MOST_SHARES) as u16;
    for number in 0..of {
        let hand = hands.iter_mut().min_by_key(|hand| hand.bytes).expect("there is a member");
        hand.shares.push(Share { index: orphan.part.index, number, of });
        hand.bytes += orphan.part.resident_bytes / u64::from(of);
    }
    for thread in orphan.image.threads {
        let hand = hands.iter_mut().min_by_key(|hand| hand.threads.len());
        hand.expect("there is a member").threads.push(thread);
    }
}

/// The threads' pages will follow them.
fn give_work(newcomer: usize, hands: &mut [Hand]) {
    let fair = hands.iter().map(|hand| hand.threads.len()).sum::<usize>() / hands.len();
    while hands[newcomer].threads.len() < fair {
        let busiest = hands.iter_mut().max_by_key(|hand| hand.threads.len());
        let thread = busiest.and_then(|hand| hand.threads.pop());
        hands[newcomer].threads.push(thread.expect("someone has more than a fair share"));
    }
}
