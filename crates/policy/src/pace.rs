//! How long a job runs between the end of one checkpoint and the start of the next.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// Cheap checkpoints gain nothing by being further apart, and output waits for them.
const SHORTEST: Duration = Duration::from_secs(60);
/// So at most a twentieth of the job's time is lost to saving.
const PERIOD_PER_COST: u32 = 20;
/// One slow checkpoint must not put a day's work at risk.
const LONGEST: Duration = Duration::from_secs(3600);
/// What a node's growth is expected to add to the cost of the next checkpoint.
const BYTES_SAVED_PER_SECOND: f64 = 500e6;
/// A heap that has not grown by a sixteenth for so long has settled, and waiting makes its save no smaller.
const SETTLING: Duration = Duration::from_secs(15);
/// A guess puts no more work at risk than this.
const LONGEST_FORESEEN: Duration = Duration::from_secs(600);
/// A checkpoint of so much work is progress, however long the interval.
const REAL_WORK: Duration = Duration::from_secs(10);
/// Failures that are closer together than this are taken to have one cause.
pub const ONE_INCIDENT: Duration = Duration::from_secs(10);
/// However often things fail.
const SHORTEST_AMID_FAILURES: Duration = Duration::from_secs(5);
/// The time between failures is the mean of so many, and so follows a change in it.
const REMEMBERED_FAILURES: usize = 4;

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

/// What one launcher has seen of checkpoints and of failures, through all of its epochs.
pub struct Experience {
    pub last_checkpoint: Timing,
    /// What the fullest node owned when that began.
    pub fullest_bytes: u64,
    /// When that node was last seen to have grown, and the least that it has owned since.
    last_growth: (Instant, u64),
    /// When the last few failures came, after the one before them or else the launcher's start.
    times: VecDeque<Instant>,
}

impl Experience {
    pub fn since(start: Instant) -> Experience {
        let (last_checkpoint, times) = (Timing::default(), [start].into());
        Experience { last_checkpoint, fullest_bytes: 0, last_growth: (start, 0), times }
    }

    pub fn note_size(&mut self, fullest_bytes: u64, now: Instant) {
        let (when, least) = self.last_growth;
        self.last_growth = match fullest_bytes > least + least / 16 {
            true => (now, fullest_bytes),
            false => (when, least.min(fullest_bytes)),
        };
    }

    pub fn note_failure(&mut self, now: Instant) {
        if self.times.back().is_some_and(|&last| now - last >= ONE_INCIDENT) {
            self.times.push_back(now);
            self.times.drain(..self.times.len().saturating_sub(REMEMBERED_FAILURES + 1));
        }
    }

    /// How much of the time since the last commit counts towards an epoch's first interval. However
    /// overdue it is, a checkpoint of the epoch's first moments would pass for progress.
    pub fn head_start(&self, pace: Pace, waited: Duration) -> Duration {
        let interval = self.interval(pace, self.fullest_bytes, Instant::now());
        waited.min(interval - (interval / 2).min(REAL_WORK))
    }

    pub fn interval(&self, pace: Pace, fullest_bytes: u64, now: Instant) -> Duration {
        if let Pace::Fixed(interval) = pace {
            return interval;
        }
        let Timing { took, cost } = self.last_checkpoint;
        let is_growing = now - self.last_growth.0 < SETTLING;
        let growth =
            fullest_bytes.saturating_sub(self.fullest_bytes) as f64 * f64::from(is_growing);
        let foreseen = Duration::from_secs_f64(growth / BYTES_SAVED_PER_SECOND) * PERIOD_PER_COST;
        let shortest = foreseen.clamp(SHORTEST, LONGEST_FORESEEN);
        let usual = (cost * PERIOD_PER_COST).saturating_sub(took).clamp(shortest, LONGEST);
        let Some(between_failures) = (now - self.times[0]).checked_div(self.times.len() as u32 - 1)
        else {
            return usual;
        };
        // Young's period, at which saving costs as much as the work that failures undo.
        let period = (2.0 * cost.as_secs_f64() * between_failures.as_secs_f64()).sqrt();
        // A checkpoint that seems to cost nothing is still not worth taking to save under 2%.
        let least = SHORTEST_AMID_FAILURES.max(between_failures / 25);
        Duration::from_secs_f64(period).saturating_sub(took).max(least).min(usual)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All in seconds.
    fn interval(pace: Pace, times: [u64; 2], failures: &[u64], now: u64) -> u64 {
        let (start, [took, cost]) = (Instant::now(), times.map(Duration::from_secs));
        let mut experience = Experience::since(start);
        experience.last_checkpoint = Timing { took, cost };
        failures.iter().for_each(|&it| experience.note_failure(start + Duration::from_secs(it)));
        experience.interval(pace, 0, start + Duration::from_secs(now)).as_secs()
    }

    #[test]
    fn only_an_automatic_pace_follows_the_cost() {
        let after = |pace: Pace| {
            [[0, 0], [10, 10], [100, 10], [100, 2], [1000, 1000]]
                .map(|it| interval(pace, it, &[], 0))
        };
        assert_eq!(after(Pace::Automatic), [60, 190, 100, 60, 3600]);
        assert_eq!(after(Pace::Fixed(Duration::from_secs(5))), [5; 5]);
    }

    #[test]
    fn a_node_that_has_grown_puts_off_an_automatic_checkpoint() {
        let now = Instant::now();
        let experience = Experience { fullest_bytes: 4_000_000_000, ..Experience::since(now) };
        let after = |pace| {
            [1, 5, 14, 200].map(|gb| experience.interval(pace, gb * 1_000_000_000, now).as_secs())
        };
        assert_eq!(after(Pace::Automatic), [60, 60, 400, 600]);
        assert_eq!(after(Pace::Fixed(Duration::from_secs(5))), [5; 4]);
    }

    #[test]
    fn a_heap_that_has_settled_puts_nothing_off() {
        let start = Instant::now();
        let mut experience = Experience::since(start);
        let intervals = [(10, 5), (20, 10), (30, 10), (40, 10), (50, 12)].map(|(second, gb)| {
            let (now, bytes) = (start + Duration::from_secs(second), gb * 1_000_000_000);
            experience.note_size(bytes, now);
            experience.interval(Pace::Automatic, bytes, now).as_secs()
        });
        assert_eq!(intervals, [200, 400, 400, 60, 480]);
    }

    #[test]
    fn failures_shorten_an_automatic_interval_until_they_cease() {
        let auto = |times, failures: &[u64], now| interval(Pace::Automatic, times, failures, now);
        assert_eq!(auto([0, 0], &[25], 25), 5);
        assert_eq!(auto([0, 0], &[25], 3600), 60);
        assert_eq!(auto([30, 30], &[1500, 3000], 3000), 270);
        assert_eq!(auto([30, 30], &[1500, 1501, 1502, 3000], 3000), 270);
        assert_eq!(auto([30, 30], &[1500, 3000], 30_000), 570);
        assert_eq!(auto([1, 1], &[30_000, 30_050, 30_100, 30_150, 30_200], 30_200), 9);
        assert_eq!(interval(Pace::Fixed(LONGEST), [0, 0], &[25], 25), 3600);
    }
}
