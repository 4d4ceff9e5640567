//! Deciding when a spread job has lost enough to be gathered.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::{Sample, Spot};

/// A spread job that is not this much faster counts as losing: it has costs that we do not see.
pub const WORTHWHILE: f64 = 1.1;

/// The losses in a row that are borne for each time over that the job might run faster.
pub const PATIENCE_PER_GAIN: f64 = 0.3;
pub const PATIENCE: RangeInclusive<f64> = 0.3..=10.0;
/// The same, for a trial that has yet to gain.
const LEAST_PATIENCE: f64 = 0.15;
/// Losses to pages that keep coming back use up patience this many times as fast.
const THRASH_WEIGHT: f64 = 8.0;
/// Other losses count for less the nearer the job is to breaking even, down to this.
const LEAST_WEIGHT: f64 = 0.25;

/// The first ticks of any trial look good, since the threads have yet to leave. Winning this much
/// is no such accident.
const PROOF: f64 = 0.3;

/// The latest run of losses.
#[derive(Default)]
pub struct Trial {
    /// How many times faster the job might be, at the most that it has shown.
    pub potential: f64,
    pub lost: f64,
    /// The same, counted from a worthwhile speed, and less what has been won back.
    behind: f64,
    /// The same again, weighted by how little hope there is that it will end.
    strain: f64,
    /// What has been won beyond that.
    ahead: f64,
    pub suspects: BTreeSet<Spot>,
    /// Scouts did well, or this code has gained before.
    pub is_promising: bool,
    /// The job has gained by being spread, so its losses may be a lull.
    has_gained: bool,
    /// How long that took, which gathering would throw away.
    warm_up: f64,
    /// What was lost by a crowd in code that has never gained: a new phase, and a bad one.
    pub upset: f64,
}

/// How many times more than once a loss counts. Squared, as a few repeats are part of any warm-up.
pub fn thrash_weight(all: &Sample) -> f64 {
    (THRASH_WEIGHT - 1.0) * all.repeat_share().powi(2)
}

impl Trial {
    pub fn new(potential: f64, suspects: BTreeSet<Spot>) -> Trial {
        Trial { potential, suspects, ..Trial::default() }
    }

    /// It was spread when it was checkpointed.
    pub fn restored() -> Trial {
        Trial { has_gained: true, ..Trial::default() }
    }

    /// Once the losses have been made good, and the gain is more than a lucky tick, returns the code
    /// that they were put down to.
    pub fn win(&mut self, seconds: f64, won: f64) -> Option<BTreeSet<Spot>> {
        self.pass(seconds);
        self.strain = (self.strain - won).max(0.0);
        self.upset = (self.upset - won).max(0.0);
        self.ahead += (won - self.behind).max(0.0);
        self.behind = (self.behind - won).max(0.0);
        (self.ahead >= PROOF).then(|| {
            let Trial { potential, warm_up, .. } = *self;
            let next =
                Trial { potential, warm_up, ahead: PROOF, has_gained: true, ..Trial::default() };
            std::mem::replace(self, next).suspects
        })
    }

    fn pass(&mut self, seconds: f64) {
        self.warm_up += if self.has_gained { 0.0 } else { seconds };
    }

    /// Returns how much time was lost.
    pub fn lose(&mut self, seconds: f64, speed: f64, all: &Sample) -> f64 {
        let (lost, behind) = (seconds * (1.0 - speed).max(0.0), seconds * (WORTHWHILE - speed));
        self.pass(seconds);
        self.lost += lost;
        self.behind += behind;
        self.ahead = (self.ahead - behind).max(0.0);
        self.strain +=
            behind - lost + lost * ((1.0 - speed).max(LEAST_WEIGHT) + thrash_weight(all));
        self.suspects.extend(&all.spots);
        lost
    }

    /// It may spend the `allowance` that it began with. With reason to hope it may spend more, and is
    /// not given up for less than the `price` of gathering.
    pub fn has_failed(&self, allowance: f64, price: f64) -> bool {
        if !self.has_gained && !self.is_promising {
            return self.strain >= LEAST_PATIENCE + allowance;
        }
        let hope = (self.potential - 1.0) * PATIENCE_PER_GAIN;
        let patience = hope.clamp(*PATIENCE.start(), *PATIENCE.end()) + allowance;
        let is_upset = self.has_gained && self.upset >= price + self.warm_up.max(LEAST_PATIENCE);
        is_upset || (self.strain >= patience && self.behind >= price)
    }
}
