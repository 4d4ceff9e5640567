//! Sharing threads among nodes in proportion to their cores.

use serde::{Deserialize, Serialize};
use tessellate_types::{Capacity, NodeId};

/// Between nodes with no idle core, a smaller difference in load is not worth a thread's pages.
pub const TOLERATED_RATIO: f64 = 1.25;
/// A node with this many threads for each core stays busy, so more would gain nothing yet.
const SATURATED: f64 = 1.5;
/// An imbalance is left alone until it has lasted this long.
const LASTING: f64 = 0.06;
/// Samples take this long to show the effect of a move.
const SETTLING: f64 = 0.1;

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

/// Evens out a new layout at once, and an old one only if it stays uneven.
#[derive(Default)]
pub struct Balancer {
    not_before: f64,
}

impl Balancer {
    pub fn on_tick(
        &mut self,
        now: f64,
        busy: Vec<u32>,
        nodes: &[Capacity],
        is_new: bool,
    ) -> Vec<Move> {
        let moves = balance(busy, nodes, if is_new { 1.0 } else { TOLERATED_RATIO });
        if moves.is_empty() {
            self.not_before = self.not_before.max(now + LASTING);
        } else if is_new || now >= self.not_before {
            self.not_before = now + SETTLING;
            return moves;
        }
        Vec::new()
    }
}

/// The moves that even out `busy` threads. None leaves a node where it has a core to itself,
/// or joins a full node unless its own is `tolerance` times as loaded. With any tolerance, none
/// joins a saturated node.
pub fn balance(mut busy: Vec<u32>, nodes: &[Capacity], tolerance: f64) -> Vec<Move> {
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
        let margin = if there > 1.0 { tolerance } else { 1.0 };
        if here <= 1.0 || here <= there * margin || (margin > 1.0 && there > SATURATED) {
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
