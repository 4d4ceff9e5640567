//! What it costs to keep one phase gathered while earlier trials are being paid for.
//!
//! Credit comes in at a few percent of the run time. That bounds the losses of a program that never
//! gains, but it would leave a long phase that does gain on one node for minutes. So a phase that
//! lasts may stake a share of what it might have won by now.

use std::collections::BTreeSet;

use super::Spot;
use super::credit::excess;

const SHARE_STAKED: f64 = 0.1;
const LATER_SHARE: f64 = 0.25;

#[derive(Default)]
pub struct Regret {
    stake: f64,
    spots: BTreeSet<Spot>,
}

impl Regret {
    /// Threads found at `spots` might have run `potential` times as fast for this long. A new phase
    /// starts from nothing, and code that has failed before stakes only a share of the excess.
    pub fn add(&mut self, seconds: f64, potential: f64, spots: &[Spot], is_new: bool) {
        let familiar = spots.iter().filter(|spot| self.spots.contains(spot)).count();
        if familiar * 2 < spots.len() {
            *self = Regret::default();
        }
        let most = SHARE_STAKED * (potential - 1.0);
        self.stake +=
            seconds * if is_new { most } else { most.min(LATER_SHARE * excess(potential)) };
        self.spots.extend(spots);
    }

    /// How many seconds more than usual a trial may owe, and may lose.
    pub fn stake(&self) -> f64 {
        self.stake
    }
}
