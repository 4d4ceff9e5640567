//! Remembering which code did badly when it was spread, so that only other code is tried soon.

use std::collections::{BTreeMap, BTreeSet};

use super::Spot;

/// Seconds before a first retry, however little the failure cost.
const SHORTEST_BAR: f64 = 1.0;
/// And at least this many times what it cost.
const BAR_PER_SECOND_LOST: f64 = 4.0;
/// That doubles too, until the next trial can afford to be about half as long again.
const MOST_PER_SECOND_LOST: f64 = 50.0;
const MOST_DOUBLINGS: i32 = 8;

#[derive(Default)]
pub struct Blame {
    spots: BTreeMap<Spot, Record>,
    /// Code that has gained, and not failed since.
    trusted: BTreeSet<Spot>,
}

#[derive(Default)]
struct Record {
    failures: i32,
    barred_until: f64,
}

impl Blame {
    pub fn on_failure(&mut self, suspects: &BTreeSet<Spot>, cost: f64, stakes: f64, now: f64) {
        for &spot in suspects {
            let record = self.spots.entry(spot).or_default();
            let growth = 2_f64.powi(record.failures.min(MOST_DOUBLINGS));
            let to_repay = cost * (BAR_PER_SECOND_LOST * growth).min(MOST_PER_SECOND_LOST);
            record.barred_until = now + to_repay.max(SHORTEST_BAR * growth) / stakes;
            record.failures += 1;
            self.trusted.remove(&spot);
        }
    }

    /// Code that gains is forgiven, or a phase would suffer for the one that follows it. The code
    /// of a `lull` that was worth sitting out is trusted too.
    pub fn on_gain(&mut self, spots: &[Spot], lull: BTreeSet<Spot>) {
        spots.iter().for_each(|spot| _ = self.spots.remove(spot));
        self.trusted.extend(spots.iter().chain(&lull));
    }

    pub fn is_trusted(&self, spots: &[Spot]) -> bool {
        spots.iter().filter(|spot| self.trusted.contains(spot)).count() * 3 > spots.len() * 2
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
