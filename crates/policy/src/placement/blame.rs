//! Remembering which code did badly when it was spread, so that only other code is tried soon.

use std::collections::{BTreeMap, BTreeSet};

use super::Spot;

/// Seconds before a first retry, however little the failure cost.
const SHORTEST_BAR: f64 = 1.0;
/// And at least this many times what it cost.
const BAR_PER_SECOND_LOST: f64 = 4.0;
const MOST_DOUBLINGS: i32 = 8;

#[derive(Default)]
pub struct Blame {
    spots: BTreeMap<Spot, Record>,
}

#[derive(Default)]
struct Record {
    failures: i32,
    barred_until: f64,
}

impl Blame {
    pub fn on_failure(&mut self, suspects: &BTreeSet<Spot>, cost: f64, stakes: f64, now: f64) {
        let bar = SHORTEST_BAR.max(cost * BAR_PER_SECOND_LOST) / stakes;
        for &spot in suspects {
            let record = self.spots.entry(spot).or_default();
            record.barred_until = now + bar * 2_f64.powi(record.failures.min(MOST_DOUBLINGS));
            record.failures += 1;
        }
    }

    /// Code that gains is forgiven, or a phase would suffer for the one that follows it.
    pub fn on_gain(&mut self, spots: &[Spot]) {
        spots.iter().for_each(|spot| _ = self.spots.remove(spot));
    }

    /// Whether threads found at `spots` are mostly in code that has never failed.
    pub fn is_new(&self, spots: &[Spot]) -> bool {
        self.are_few(spots, |_| true)
    }

    /// Whether they are mostly in code that is not waiting out a failure.
    pub fn is_due(&self, spots: &[Spot], now: f64) -> bool {
        self.are_few(spots, |record| record.barred_until > now)
    }

    fn are_few(&self, spots: &[Spot], counts: impl Fn(&Record) -> bool) -> bool {
        let counted = spots.iter().filter(|spot| self.spots.get(spot).is_some_and(&counts));
        counted.count() * 3 <= spots.len()
    }
}
