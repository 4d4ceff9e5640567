//! Sharing threads among nodes in proportion to their cores.

use serde::{Deserialize, Serialize};
use tessellate_types::{Capacity, NodeId};

/// A node with this many threads for each core hides their misses, so more would gain nothing.
const SATURATED: f64 = 1.5;

/// Deals threads round the nodes. The main thread is number zero.
pub fn spread(ordinal: u64, nodes: u16) -> NodeId {
    NodeId((ordinal % u64::from(nodes)) as u16)
}

/// The same, but a node drops out of the deal once each of its cores has had a thread.
pub fn deal(ordinal: u64, nodes: &[Capacity]) -> NodeId {
    let seats: u64 = nodes.iter().map(|node| u64::from(node.cores)).sum();
    let round = |round| (0..).zip(nodes).filter(move |(_, node)| node.cores > round);
    let seat = (0..).flat_map(round).nth((ordinal % seats) as usize);
    NodeId(seat.expect("there are that many seats").0)
}

/// Some busy threads should change nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub from: NodeId,
    pub to: NodeId,
    pub threads: u32,
}

/// The moves that even out `busy` threads. None leaves a node where it has a core to itself. Unless
/// the layout `is_new`, a thread's pages are moved only for an idle core or from a saturated node
/// to one that is not.
pub fn balance(mut busy: Vec<u32>, nodes: &[Capacity], is_new: bool) -> Vec<Move> {
    let load = |node: usize, threads: u32| f64::from(threads) / f64::from(nodes[node].cores);
    let mut moves: Vec<Move> = Vec::new();
    loop {
        let by_load = |extra: u32| {
            let busy = &busy;
            move |a: &usize, b: &usize| {
                load(*a, busy[*a] + extra).total_cmp(&load(*b, busy[*b] + extra))
            }
        };
        let from = (0..nodes.len()).max_by(by_load(0)).expect("there is a node");
        let to = (0..nodes.len()).min_by(by_load(1)).expect("there is a node");
        let (here, there) = (load(from, busy[from]), load(to, busy[to] + 1));
        let is_worth_it = is_new || there <= 1.0 || (there <= SATURATED && here > SATURATED);
        if here <= there.max(1.0) || !is_worth_it {
            return moves;
        }
        busy[from] -= 1;
        busy[to] += 1;
        let (from, to) = (NodeId(from as u16), NodeId(to as u16));
        match moves.iter_mut().find(|it| (it.from, it.to) == (from, to)) {
            Some(earlier) => earlier.threads += 1,
            None => moves.push(Move { from, to, threads: 1 }),
        }
    }
}
