//! What a node tells the controller about its threads.

use std::iter::Sum;

use serde::{Deserialize, Serialize};

/// A kilobyte of the program's code. A phase is known by where its threads are found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spot(pub u64);

impl Spot {
    pub fn of(rip: u64) -> Spot {
        Spot(rip >> 10)
    }
}

/// One node's last tick. Times are divided by its length, so 2.0 is two cores' or threads' worth.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// Spent in the program's own code, getting somewhere.
    pub useful: f64,
    /// Spent spinning, polling, or in the runtime on a thread's behalf.
    pub wasted: f64,
    /// Threads that are running or waiting for a core.
    pub awake: f64,
    /// Threads that are waiting for another node.
    pub stalled: f64,
    /// Waits for pages that the node had not asked for lately. These come to an end.
    pub cold_waits: f64,
    /// The part of those that brought whole extents of a table.
    pub table_waits: f64,
    /// Waits for pages that it had fetched and lost again. These do not.
    pub repeat_waits: f64,
    /// Threads that have been awake or stalled for most of the last few ticks.
    pub busy: u32,
    /// Threads that nobody put there by hand.
    pub movable: u32,
    /// Each page of the job is owned by exactly one node.
    pub owned_bytes: u64,
    /// Where threads were found, once for each time.
    pub spots: Vec<Spot>,
}

impl Sample {
    pub fn cpu(&self) -> f64 {
        self.useful + self.wasted
    }

    pub fn useful_share(&self) -> f64 {
        share(self.useful, self.wasted)
    }

    pub fn repeat_share(&self) -> f64 {
        share(self.repeat_waits, self.cold_waits)
    }

    pub fn is_copying_tables(&self) -> bool {
        self.table_waits > (self.cold_waits + self.repeat_waits) / 2.0
    }

    /// Threads that are awake, less those that are polling for a page and so never seem to stall.
    pub fn running(&self) -> f64 {
        let unseen = (self.cold_waits + self.repeat_waits - self.stalled).max(0.0);
        (self.awake - unseen).max(0.0)
    }

    /// The threads that would get something done if each had a core.
    pub fn demand(&self) -> f64 {
        self.awake * self.useful_share()
    }
}

fn share(part: f64, rest: f64) -> f64 {
    if part > 0.0 { part / (part + rest) } else { 0.0 }
}

impl<'a> Sum<&'a Sample> for Sample {
    fn sum<I: Iterator<Item = &'a Sample>>(nodes: I) -> Sample {
        nodes.fold(Sample::default(), |mut all, node| {
            all.useful += node.useful;
            all.wasted += node.wasted;
            all.awake += node.awake;
            all.stalled += node.stalled;
            all.cold_waits += node.cold_waits;
            all.table_waits += node.table_waits;
            all.repeat_waits += node.repeat_waits;
            all.busy += node.busy;
            all.movable += node.movable;
            all.owned_bytes += node.owned_bytes;
            all.spots.extend(&node.spots);
            all
        })
    }
}
