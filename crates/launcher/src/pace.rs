//! How long a job runs between the end of one checkpoint and the start of the next.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Cheap checkpoints gain nothing by being further apart, and output waits for them.
const SHORTEST: Duration = Duration::from_secs(60);
/// So at most a twentieth of the job's time is lost to saving.
const PERIOD_PER_COST: u32 = 20;
/// One slow checkpoint must not put a day's work at risk.
const LONGEST: Duration = Duration::from_secs(3600);
/// A checkpoint of so much work is progress, however long the interval.
const REAL_WORK: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    Fixed(Duration),
    /// Follows what checkpoints are found to cost.
    Automatic,
}

/// The times of a checkpoint that was committed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timing {
    /// From its beginning to its commit. The program runs for most of that.
    pub took: Duration,
    /// What the program lost: the time until its threads went on, and then the most that saving
    /// took from any node.
    pub cost: Duration,
}

impl Pace {
    /// How much of the time since the last commit counts towards an epoch's first interval. However
    /// overdue it is, a checkpoint of the epoch's first moments would pass for progress.
    pub(crate) fn head_start(self, waited: Duration) -> Duration {
        let interval = self.interval_after(Timing::default());
        waited.min(interval - (interval / 2).min(REAL_WORK))
    }

    pub(crate) fn interval_after(self, last: Timing) -> Duration {
        match self {
            Pace::Fixed(interval) => interval,
            Pace::Automatic => {
                (last.cost * PERIOD_PER_COST).saturating_sub(last.took).clamp(SHORTEST, LONGEST)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_automatic_pace_follows_the_cost() {
        let after = |pace: Pace| {
            [[0, 0], [10, 10], [100, 10], [100, 2], [1000, 1000]].map(|times| {
                let [took, cost] = times.map(Duration::from_secs);
                pace.interval_after(Timing { took, cost }).as_secs()
            })
        };
        assert_eq!(after(Pace::Automatic), [60, 190, 100, 60, 3600]);
        assert_eq!(after(Pace::Fixed(Duration::from_secs(5))), [5; 5]);
    }
}
