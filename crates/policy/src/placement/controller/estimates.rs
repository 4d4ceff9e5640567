//! What the samples say about the job's speed, and about what another layout would gain or cost.

use super::{Controller, SLOWEST_PACE, Tick};
use crate::Watermarks;
use crate::placement::Sample;
use crate::placement::credit::excess;

/// For the price of gathering: pages come back at about this many bytes a second, and a thread's
/// journey there and back takes about this long.
const GATHER_RATE: f64 = 5e8;
const JOURNEY: f64 = 0.0003;

/// A phase must also have lasted this long for each node of a large cluster. A shorter one is over
/// before its data could have reached them.
const DWELL: f64 = 0.03;
/// With this many times the memory that the first node has, a job is spread whatever else is seen:
/// gathered, all its pages would have to pass through that node's one link.
const FAR_TOO_LARGE: u64 = 2;

impl Controller {
    /// What gathering would cost, if all threads were away.
    pub(super) fn price(&self, tick: &Tick) -> f64 {
        let returning_bytes = self.home_room().min(tick.away.owned_bytes);
        returning_bytes as f64 / GATHER_RATE + f64::from(tick.all.movable) * JOURNEY
    }

    /// The job's speed, where one is what it would do if gathered.
    pub(super) fn speed(&self, all: &Sample) -> f64 {
        let pace = match self.overflows(all) {
            true => self.paging_pace.unwrap_or(self.home_room() as f64 / all.owned_bytes as f64),
            false => 1.0,
        };
        self.efficiency(all) / pace.max(SLOWEST_PACE)
    }

    /// The same, if the first node had memory enough.
    pub(super) fn efficiency(&self, all: &Sample) -> f64 {
        let possible = (all.cpu() + all.stalled).min(self.home_cores());
        if possible > 0.0 { all.useful / possible } else { 1.0 }
    }

    /// How many times faster this many threads might run if spread.
    pub(super) fn potential(&self, threads: f64) -> f64 {
        let cores: f64 = self.nodes.iter().map(|node| f64::from(node.cores)).sum();
        threads.min(cores) / self.home_cores()
    }

    pub(super) fn overflows(&self, all: &Sample) -> bool {
        all.owned_bytes > self.home_room()
    }

    pub(super) fn is_far_too_large(&self, all: &Sample) -> bool {
        all.owned_bytes / FAR_TOO_LARGE > self.home_room()
    }

    pub(super) fn dwell(&self) -> f64 {
        excess(self.potential(f64::INFINITY)) * DWELL
    }

    pub(super) fn home_cores(&self) -> f64 {
        self.nodes[0].cores.into()
    }

    pub(super) fn home_room(&self) -> u64 {
        Watermarks { budget: self.nodes[0].memory_bytes }.low()
    }
}
