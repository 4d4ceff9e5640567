//! How many nodes a heap needs, and which of them are too full to run threads.

use tessellate_types::Capacity;

use super::{Reading, Sample};
use crate::Watermarks;

/// A heap that needs more nodes than this is never left with one that it does not fit.
const PAGED_NODES: usize = 8;
/// The speed that is expected of one node with a heap that does not fit it. A node that cannot hold
/// even this share of the heap is never left with it: all of it would pass through one link.
pub const PAGING_SPEED: f64 = 0.25;
/// What threads use of a heap below this size is counted with their own moves.
const SMALL_BYTES: u64 = 2 << 30;
/// Threads get this long to leave a node that they are filling.
const NOTICE: f64 = 3.0;
/// A gathered job that loses less than this share of its time to eviction has no need to leave.
const MOST_STALLED: f64 = 0.5;

/// How the heap has fared over about `NOTICE`.
#[derive(Clone, Copy, Default)]
pub struct Trend {
    heap_bytes: u64,
    /// In a second.
    growth: f64,
    is_gathered: bool,
    stalled: f64,
    struggles: bool,
}

impl Trend {
    pub fn on_tick(&mut self, now: &Reading, is_gathered: bool) {
        let grown = now.all.owned_bytes as f64 - self.heap_bytes as f64;
        self.growth += (grown - self.growth * now.seconds) / NOTICE;
        (self.heap_bytes, self.is_gathered) = (now.all.owned_bytes, is_gathered);
    }

    pub fn copes(self) -> bool {
        self.is_gathered && !self.struggles
    }

    /// While no thread is away.
    pub fn on_speed(&mut self, seconds: f64, unstalled: f64) {
        self.stalled += (1.0 - unstalled - self.stalled) * seconds / NOTICE;
        self.struggles =
            self.stalled > if self.struggles { MOST_STALLED / 2.0 } else { MOST_STALLED };
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// A few nodes that hold the heap, or all of them if that would leave out less than half.
    pub narrowest: usize,
    /// Whether the first node could run the job by keeping the rest of the heap on others.
    pub may_page: bool,
}

impl Room {
    /// A heap that `has_needed_all` nodes keeps them when it shrinks, since it is likely to grow again,
    /// and is not left with a node that it does not fit.
    /// A job that copes on the first node stays until its heap is about to overfill that by an eighth.
    pub fn of(trend: Trend, nodes: &[Capacity], has_needed_all: bool) -> Room {
        let Trend { heap_bytes, growth, .. } = trend;
        let first = Watermarks { budget: nodes[0].memory_bytes };
        let soon = heap_bytes + (NOTICE * growth) as u64;
        let room = |width: usize| -> u64 {
            nodes[..width].iter().map(|node| Watermarks { budget: node.memory_bytes }.low()).sum()
        };
        // Each widening moves working sets, so the first goes half way, on a scale of ratios.
        let few = (nodes.len() - 1).isqrt() + 1;
        let narrowest = match heap_bytes {
            _ if has_needed_all => nodes.len(),
            bytes if bytes <= room(1) => 1,
            _ if soon
                < if trend.copes() { first.budget + first.budget / 8 } else { first.high() } =>
            {
                1
            }
            bytes if 2 * few <= nodes.len() && bytes as f64 <= share(few) * room(few) as f64 => few,
            _ => nodes.len(),
        };
        let most_paged =
            if narrowest <= PAGED_NODES && !has_needed_all { 1.0 / PAGING_SPEED } else { 1.0 };
        Room { narrowest, may_page: heap_bytes as f64 <= most_paged * room(1) as f64 }
    }

    pub fn fits_one(self) -> bool {
        self.narrowest == 1
    }
}

/// How much of a few nodes a heap may fill. It needs room for copies and to grow, and what it has
/// put there stays when it moves on to all nodes, which should then be about evenly full.
fn share(few: usize) -> f64 {
    (2.0 / few as f64).min(2.0 / 3.0)
}

/// What each of the `gathered` nodes would have to fetch of a large heap.
pub fn bytes_to_fetch(owned_bytes: &[u64], gathered: &[Capacity]) -> u64 {
    let away: u64 = owned_bytes.iter().skip(gathered.len()).sum();
    let is_large = away > SMALL_BYTES.min(gathered[0].memory_bytes / 4);
    if is_large { away / gathered.len() as u64 } else { 0 }
}

/// The nodes whose threads have made pages faster than they could be evicted. Moving those threads
/// to a node with room is far cheaper than moving all that they will make.
#[derive(Default)]
pub struct Overflow(Vec<bool>);

impl Overflow {
    /// `nodes`, with no cores for those that should have no busy threads.
    pub fn usable(&mut self, nodes: &[Capacity], samples: &[Sample]) -> Vec<Capacity> {
        self.0.resize(nodes.len(), false);
        let mut any_has_room = false;
        for ((is_over, node), sample) in self.0.iter_mut().zip(nodes).zip(samples) {
            let marks = Watermarks { budget: node.memory_bytes };
            let has_room = sample.owned_bytes < marks.tight();
            *is_over = !has_room && (*is_over || sample.owned_bytes > marks.high());
            any_has_room |= has_room;
        }
        let usable = |(&node, &is_over): (&Capacity, &bool)| match is_over && any_has_room {
            true => Capacity { cores: 0, ..node },
            false => node,
        };
        nodes.iter().zip(&self.0).map(usable).collect()
    }
}
