//! Sharing threads among nodes in proportion to their cores.

use serde::{Deserialize, Serialize};
use tessellate_types::{Capacity, JobTime, NodeId};

use super::WINDOW;

/// A node with this many threads for each core hides their misses, so more would gain nothing.
const SATURATED: f64 = 1.5;

/// Deals threads round the nodes. The main thread is number zero.
pub fn spread(ordinal: u64, nodes: u16) -> NodeId {
    NodeId((ordinal % u64::from(nodes)) as u16)
}

/// Gives each node in turn a thread for each of its cores. Threads that are made one after another
/// tend to use neighbouring bytes.
pub fn deal(ordinal: u64, nodes: &[Capacity]) -> NodeId {
    let seats: u64 = nodes.iter().map(|node| u64::from(node.cores)).sum();
    let mut all = (0..).zip(nodes).flat_map(|(id, node)| (0..node.cores).map(move |_| NodeId(id)));
    all.nth((ordinal % seats) as usize).expect("there are that many seats")
}

/// One parent's threads, as they are dealt.
#[derive(Default)]
pub struct Team {
    /// Of its latest thread.
    ordinal: u64,
    seat: u64,
    at: JobTime,
}

impl Team {
    /// Threads that are made in one loop start at a node's first core. So if they take turns at an
    /// array, each node's share of it is aligned as the array is.
    pub fn deal(&mut self, ordinal: u64, nodes: &[Capacity], now: JobTime) -> NodeId {
        let goes_on =
            self.ordinal > 0 && ordinal == self.ordinal + 1 && now.since(self.at) < WINDOW;
        let before = &nodes[..deal(ordinal, nodes).index()];
        let seat =
            if goes_on { self.seat + 1 } else { before.iter().map(|it| u64::from(it.cores)).sum() };
        *self = Team { ordinal, seat, at: now };
        deal(seat, nodes)
    }
}

/// Some threads should change nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub from: NodeId,
    pub to: NodeId,
    pub threads: u32,
    pub are_busy: bool,
}

/// The moves that even out `busy` threads. None leaves a node where it has a core to itself. Unless
/// the layout `is_new`, a thread's pages are moved only for an idle core or from a saturated node
/// to one that is not.
///
/// A node with no cores is emptied.
pub fn balance(mut busy: Vec<u32>, nodes: &[Capacity], is_new: bool) -> Vec<Move> {
    let load = |node: usize, threads: u32| match threads {
        0 => 0.0,
        _ => f64::from(threads) / f64::from(nodes[node].cores),
    };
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
        let is_worth_it = is_new
            || nodes[from].cores == 0
            || there <= 1.0
            || (there <= SATURATED && here > SATURATED);
        if here <= there.max(1.0) || !is_worth_it {
            return moves;
        }
        busy[from] -= 1;
        busy[to] += 1;
        let (from, to) = (NodeId(from as u16), NodeId(to as u16));
        match moves.iter_mut().find(|it| (it.from, it.to) == (from, to)) {
            Some(earlier) => earlier.threads += 1,
            None => moves.push(Move { from, to, threads: 1, are_busy: true }),
        }
    }
}
