//! How many nodes a heap needs, and which of them are too full to run threads.

use tessellate_types::Capacity;

use super::Sample;
use crate::Watermarks;

/// A heap that is shared among nodes needs this many times its size, for copies and to grow.
const HEADROOM: f64 = 1.5;
/// The speed that is expected of one node with a heap that does not fit it. A node that cannot hold
/// even this share of the heap is never left with it: all of it would pass through one link.
pub const PAGING_SPEED: f64 = 0.25;
/// Bytes a second that one node takes in: about what ten-gigabit Ethernet carries.
const FETCH_RATE: f64 = 1e9;

#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// A few nodes that hold the heap, or all of them if that would leave out less than half.
    pub narrowest: usize,
    /// Whether the first node could run the job by keeping the rest of the heap on others.
    pub may_page: bool,
}

impl Room {
    pub fn of(heap_bytes: u64, nodes: &[Capacity]) -> Room {
        let room = |width: usize| -> u64 {
            nodes[..width].iter().map(|node| Watermarks { budget: node.memory_bytes }.low()).sum()
        };
        let is_enough = |&width: &usize| room(width) as f64 >= HEADROOM * heap_bytes as f64;
        let narrowest = match heap_bytes <= room(1) {
            true => 1,
            // Each widening moves working sets, so the first goes half way, on a scale of ratios.
            false => ((nodes.len() - 1).isqrt() + 1..=nodes.len() / 2)
                .find(is_enough)
                .unwrap_or(nodes.len()),
        };
        Room { narrowest, may_page: heap_bytes as f64 * PAGING_SPEED <= room(1) as f64 }
    }

    pub fn fits_one(self) -> bool {
        self.narrowest == 1
    }
}

/// How long the `gathered` nodes would take to fetch the rest of a large heap. What threads use of a
/// small one is counted with their own moves.
pub fn fetch_time(owned_bytes: &[u64], gathered: &[Capacity]) -> f64 {
    let away: u64 = owned_bytes.iter().skip(gathered.len()).sum();
    let is_large = away > gathered[0].memory_bytes / 4;
    if is_large { away as f64 / (gathered.len() as f64 * FETCH_RATE) } else { 0.0 }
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
