//! When a node's visits to one page should wait for each other and travel together.
//!
//! The owner hears from every thread of every node, and spends far longer on a message than on
//! the delegation in it.

use std::time::Duration;

use tessellate_types::JobTime;

/// The share of a round trip that a visit may wait.
const SHARE: u32 = 5;
/// No timer is good for less.
const SHORTEST: Duration = Duration::from_micros(40);
const LONGEST: Duration = Duration::from_millis(2);
/// After this many waits in a row that nobody joined, visits go at once again.
const PATIENCE: u8 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct Convoy {
    round_trip: Duration,
    last_left: JobTime,
    hope: u8,
}

impl Convoy {
    /// Falls at once and rises slowly, so that waiting cannot feed itself.
    pub fn on_answer(&mut self, took: Duration) {
        self.round_trip = match self.round_trip {
            Duration::ZERO => took,
            usual => took.min(usual + usual / 256),
        };
    }

    /// How long a visit that finds no others waiting should wait for some.
    pub fn linger(&self, now: JobTime) -> Option<Duration> {
        let time = (self.round_trip / SHARE).min(LONGEST);
        (time >= SHORTEST && (self.hope > 0 || now.since(self.last_left) < time)).then_some(time)
    }

    pub fn on_departure(&mut self, visits: usize, now: JobTime) {
        self.hope = if visits > 2 { PATIENCE } else { self.hope.saturating_sub(1) };
        self.last_left = now;
    }
}
