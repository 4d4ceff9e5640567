//! Deals a checkpoint's pages and threads out to the nodes of a new epoch.

use tessellate_wire::{Share, ThreadImage};

use crate::commit::SavedNode;
use crate::pool::Name;

/// A lost node's pages are spread over no more nodes than this.
const MOST_SHARES: usize = 32;

#[derive(Default)]
pub struct Hand {
    pub shares: Vec<Share>,
    pub threads: Vec<ThreadImage>,
    bytes: u64,
}

/// A node that was saved gets back what it had, and a newcomer inherits from one that is gone.
/// What is left goes to those with the least.
pub fn deal(saved: Vec<SavedNode>, members: &[Name]) -> Vec<Hand> {
    let mut hands: Vec<_> = members.iter().map(|_| Hand::default()).collect();
    let is_new = |&place: &usize| saved.iter().all(|node| node.name != members[place]);
    let mut newcomers = Vec::from_iter((0..members.len()).filter(is_new)).into_iter();
    let mut orphans = Vec::new();
    for node in saved {
        match members.iter().position(|name| *name == node.name).or_else(|| newcomers.next()) {
            Some(heir) => {
                let shares = vec![Share { index: node.part.index, number: 0, of: 1 }];
                let (threads, bytes) = (node.image.threads, node.part.resident_bytes);
                hands[heir] = Hand { shares, threads, bytes };
            }
            None => orphans.push(node),
        }
    }
    orphans.into_iter().for_each(|orphan| share_out(orphan, &mut hands));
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
