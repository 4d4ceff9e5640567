//! How many nodes a heap needs, and which of them are too full to run threads.
//!
//! What counts is the part of the heap that a phase uses at random. One node can run a walk whose graph
//! fits it, and keep the rest on others. But if threads mostly wait for pages that their nodes have
//! evicted, that part fits no node, and the job needs the memory and the links of several.

use std::time::Duration;

use tessellate_types::{Capacity, JobTime};

use super::{Reading, Sample};
use crate::Watermarks;
use crate::trial::{Backoff, Rest};

/// A heap that needs more nodes than this is never left with one: all of it would pass through one link.
const PAGED_NODES: usize = 8;
/// The speed that is expected of one node with a heap that does not fit it.
pub const PAGING_SPEED: f64 = 0.25;
/// What threads use of a heap below this size is counted with their own moves.
const SMALL_BYTES: u64 = 2 << 30;
/// Threads get this long to leave a node that they are filling.
const NOTICE: f64 = 3.0;
/// A gathered job that loses less than this share of its time to eviction has no need to leave.
const MOST_STALLED: f64 = 0.5;
/// After the first node has turned its memory over, it is not left with such a heap for this long.
const TURNED_OVER: Backoff = Backoff {
    least: Duration::from_secs(8),
    growth: 4,
    memory: Duration::from_secs(30),
    most: Duration::from_secs(600),
    ..Backoff::THRIFTY
};

/// How the heap has fared over about `NOTICE`.
#[derive(Clone, Copy, Default)]
pub struct Trend {
    heap_bytes: u64,
    /// In a second.
    growth: f64,
    is_gathered: bool,
    stalled: f64,
    struggles: bool,
    /// These are as in [`Sample`].
    useful: f64,
    refetch_waits: f64,
    repeat_waits: f64,
    most_threads: u32,
    now: JobTime,
    rest: Rest,
}

impl Trend {
    pub fn on_tick(&mut self, now: &Reading, is_gathered: bool) {
        let grown = now.all.owned_bytes as f64 - self.heap_bytes as f64;
        self.growth += (grown - self.growth * now.seconds) / NOTICE;
        (self.heap_bytes, self.is_gathered) = (now.all.owned_bytes, is_gathered);
        let blend = |mean: &mut f64, new: f64| *mean += (new - *mean) * now.seconds / NOTICE;
        blend(&mut self.useful, now.all.useful);
        blend(&mut self.refetch_waits, now.all.refetch_waits);
        blend(&mut self.repeat_waits, now.all.repeat_waits);
        self.most_threads = self.most_threads.max(now.all.movable);
        self.now = self.now + Duration::from_secs_f64(now.seconds);
        if is_gathered && self.is_turning_over() && self.rest.is_over(self.now) {
            self.rest.begin(TURNED_OVER, Duration::ZERO, self.now);
        }
    }

    /// Whether threads wait longer for evicted pages than they run, and than they wait for each other's.
    fn is_turning_over(self) -> bool {
        self.refetch_waits > self.useful.max(self.repeat_waits)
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
    /// Whether the heap is too large for that, whatever part of it is in use.
    pub needs_all: bool,
}

impl Room {
    /// A heap that `has_needed_all` nodes keeps them when it shrinks, since it is likely to grow again,
    /// and is not left with a node that it does not fit. Nor is one whose shared part fits no node.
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
        // Threads that could fill many nodes have too much to lose.
        let is_crowd =
            narrowest > PAGED_NODES && trend.most_threads > PAGED_NODES as u32 * nodes[0].cores;
        let most_paged = if is_crowd || has_needed_all { 1 } else { PAGED_NODES as u64 };
        let is_small = heap_bytes <= most_paged * room(1);
        let may_fit = !trend.is_turning_over() && trend.rest.is_over(trend.now);
        Room {
            narrowest,
            may_page: heap_bytes <= room(1) || is_small && may_fit,
            needs_all: narrowest == nodes.len() && !is_small,
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;
    const NODES: [Capacity; 32] = [Capacity { cores: 8, memory_bytes: 16 * GIB }; 32];

    /// A heap of six nodes, whose threads run, wait for evicted pages and wait for each other's, in that order.
    fn after(trend: &mut Trend, seconds: u32, is_gathered: bool, shares: [f64; 3]) -> Room {
        let [useful, refetch_waits, repeat_waits] = shares;
        let (movable, owned_bytes) = (trend.most_threads.max(32), 84 * GIB);
        let all = Sample {
            useful,
            refetch_waits,
            repeat_waits,
            movable,
            owned_bytes,
            ..Sample::default()
        };
        let reading = Reading { seconds: 0.1, all, ..Reading::default() };
        (0..10 * seconds).for_each(|_| trend.on_tick(&reading, is_gathered));
        Room::of(*trend, &NODES, false)
    }

    #[test]
    fn a_walk_may_be_gathered_unless_its_nodes_lack_room_or_it_is_a_crowd() {
        let (fight, lack) = ([0.1, 1.0, 30.0], [0.1, 30.0, 1.0]);
        let mut trend = Trend::default();
        let rooms = [fight, lack, fight].map(|it| after(&mut trend, 10, false, it));
        assert_eq!(rooms.map(|it| it.may_page), [true, false, true]);
        assert!(rooms.iter().all(|it| it.narrowest == 32 && !it.needs_all));
        assert!(after(&mut trend, 60, true, [7.0, 1.0, 0.0]).may_page);

        let crowd = after(&mut Trend { most_threads: 1024, ..Trend::default() }, 10, false, fight);
        assert!(!crowd.may_page && crowd.needs_all);
    }

    #[test]
    fn a_node_that_turns_its_memory_over_is_spared_for_ever_longer() {
        let mut trend = Trend::default();
        let rests = [(); 3].map(|()| {
            assert!(!after(&mut trend, 3, true, [0.1, 30.0, 0.0]).may_page);
            (1..).find(|_| after(&mut trend, 1, false, [0.1, 0.0, 30.0]).may_page).unwrap()
        });
        // The first began at once, and the others only when the fight before them had faded.
        assert_eq!(rests, [8 - 2, 32 - 1, 128]);
    }
}
