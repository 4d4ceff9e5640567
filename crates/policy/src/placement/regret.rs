//! What it costs to keep one phase gathered while earlier trials are being paid for.
//!
//! Credit comes in at a few percent of the run time. That bounds the losses of a program that never
//! gains, but it would leave a long phase that does gain on one node for minutes. So a phase that
//! lasts may stake a share of what it might have won by now.

use std::collections::BTreeSet;

use super::Spot;

const SHARE_STAKED: f64 = 0.1;

#[derive(Default)]
pub struct Regret {
    forgone: f64,
    spots: BTreeSet<Spot>,
}

impl Regret {
    /// Threads found at `spots` might have won `forgone` more. A new phase starts from nothing.
    pub fn add(&mut self, forgone: f64, spots: &[Spot]) {
        let familiar = spots.iter().filter(|spot| self.spots.contains(spot)).count();
        if familiar * 2 < spots.len() {
            *self = Regret::default();
        }
        self.forgone += forgone;
        self.spots.extend(spots);
    }

    /// How many seconds more than usual a trial may owe, and may lose.
    pub fn stake(&self) -> f64 {
        self.forgone * SHARE_STAKED
    }
}
