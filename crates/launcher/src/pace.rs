//! How long a job runs between the end of one checkpoint and the start of the next.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Cheap checkpoints gain nothing by being further apart, and output waits for them.
const SHORTEST: Duration = Duration::from_secs(60);
/// So at most a twentieth of the job's time is spent saving.
const REST_PER_COST: u32 = 19;
/// One slow checkpoint must not put a day's work at risk.
const LONGEST: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    Fixed(Duration),
    /// Follows what checkpoints are found to cost.
    Automatic,
}

impl Pace {
    /// `cost` is how long the last one took, from stopping the threads to its commit.
    pub(crate) fn interval_after(self, cost: Duration) -> Duration {
        match self {
            Pace::Fixed(interval) => interval,
            Pace::Automatic => (cost * REST_PER_COST).clamp(SHORTEST, LONGEST),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_automatic_pace_follows_the_cost() {
        let after = |pace: Pace| {
            [0, 10, 1000].map(|it| pace.interval_after(Duration::from_secs(it)).as_secs())
        };
        assert_eq!(after(Pace::Automatic), [60, 190, 3600]);
        assert_eq!(after(Pace::Fixed(Duration::from_secs(5))), [5; 3]);
    }
}
