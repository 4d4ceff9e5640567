//! Deciding when a spread job has lost enough to be gathered.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::{Sample, Spot};

/// A spread job that is not this much faster counts as losing: it has costs that we do not see.
pub const WORTHWHILE: f64 = 1.1;

/// The losses in a row that are borne for each time over that the job might run faster.
const PATIENCE_PER_GAIN: f64 = 0.3;
const PATIENCE: RangeInclusive<f64> = 0.3..=4.0;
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
}

impl Trial {
    pub fn new(potential: f64, suspects: BTreeSet<Spot>) -> Trial {
        Trial { potential, suspects, ..Trial::default() }
    }

    /// Returns whether the losses have been made good, and the gain is more than a lucky tick.
    pub fn win(&mut self, won: f64) -> bool {
        self.strain = (self.strain - won).max(0.0);
        self.ahead += (won - self.behind).max(0.0);
        self.behind = (self.behind - won).max(0.0);
        let is_proven = self.ahead >= PROOF;
        if is_proven {
            *self = Trial { ahead: PROOF, ..Trial::new(self.potential, BTreeSet::new()) };
        }
        is_proven
    }

    /// Returns how much time was lost.
    pub fn lose(&mut self, seconds: f64, speed: f64, all: &Sample) -> f64 {
        let (lost, behind) = (seconds * (1.0 - speed).max(0.0), seconds * (WORTHWHILE - speed));
        self.lost += lost;
        self.behind += behind;
        self.ahead = (self.ahead - behind).max(0.0);
        // Squared, because a few repeats are part of any warm-up.
        let thrash = (THRASH_WEIGHT - 1.0) * all.repeat_share().powi(2);
        self.strain += behind - lost + lost * ((1.0 - speed).max(LEAST_WEIGHT) + thrash);
        self.suspects.extend(&all.spots);
        lost
    }

    /// It may spend all the credit that it began with, and is not given up for less than the `price`
    /// of gathering.
    pub fn has_failed(&self, credit: f64, price: f64) -> bool {
        let hope = (self.potential - 1.0) * PATIENCE_PER_GAIN;
        let patience =
            hope.clamp(*PATIENCE.start(), *PATIENCE.end()) + (credit + self.lost).max(0.0);
        self.strain >= patience && self.behind >= price
    }
}
