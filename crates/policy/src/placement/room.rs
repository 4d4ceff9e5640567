//! How many nodes a heap needs.

use tessellate_types::Capacity;

use crate::Watermarks;

/// A heap that is shared among nodes needs this many times its size, for copies and to grow.
const HEADROOM: f64 = 1.5;
/// The speed that is expected of one node with a heap that does not fit it. A node that cannot hold
/// even this share of the heap is never left with it: all of it would pass through one link.
pub const PAGING_SPEED: f64 = 0.25;

#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// The fewest nodes that hold the heap, or all of them if that would leave out less than half.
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
            false => (2..=nodes.len() / 2).find(is_enough).unwrap_or(nodes.len()),
        };
        Room { narrowest, may_page: heap_bytes as f64 * PAGING_SPEED <= room(1) as f64 }
    }

    pub fn fits_one(self) -> bool {
        self.narrowest == 1
    }
}
