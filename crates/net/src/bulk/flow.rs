//! How far a long transfer may run ahead of its receipts.
//!
//! The window is what has arrived in the last two round trips and [`QUEUE`]. So it grows with the link,
//! and the program's pages wait about that long behind it, however many flows share the link.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A sender or a receiver may wait this long for a core.
const QUEUE: Duration = Duration::from_millis(20);
/// Bytes that are this much overdue are waiting for the link, or for the far disk.
const LATE: Duration = Duration::from_millis(5);
/// A sender prepares about this much at a time, and the link must not be idle meanwhile.
const LEAST_WINDOW_BYTES: u64 = 2 << 20;

/// The credit of one transfer. It sends nothing itself, and reads no clock.
pub struct Flow {
    /// Each piece that is on its way, with the time that it left.
    unanswered: Pieces,
    /// Each piece that counts towards the window, with the time of its receipt.
    lately_arrived: Pieces,
    shortest_trip: Duration,
}

#[derive(Default)]
struct Pieces {
    oldest_first: VecDeque<(u64, Instant)>,
    bytes: u64,
}

impl Pieces {
    fn push(&mut self, bytes: u64, time: Instant) {
        self.oldest_first.push_back((bytes, time));
        self.bytes += bytes;
    }

    fn pop(&mut self) -> Option<(u64, Instant)> {
        self.oldest_first.pop_front().inspect(|(bytes, _)| self.bytes -= bytes)
    }

    fn has_older_than(&self, age: Duration, now: Instant) -> bool {
        self.oldest_first.front().is_some_and(|&(_, time)| now - time > age)
    }
}

impl Flow {
    pub fn new() -> Flow {
        let (unanswered, lately_arrived) = Default::default();
        Flow { unanswered, lately_arrived, shortest_trip: Duration::from_secs(1) }
    }

    pub fn has_credit(&self) -> bool {
        self.unanswered.bytes < self.lately_arrived.bytes.max(LEAST_WINDOW_BYTES)
    }

    pub fn is_behind(&self, now: Instant) -> bool {
        self.unanswered.has_older_than(2 * self.shortest_trip + LATE, now)
    }

    pub fn on_sent(&mut self, bytes: u64, now: Instant) {
        self.unanswered.push(bytes, now);
    }

    /// The oldest piece has arrived.
    pub fn on_receipt(&mut self, now: Instant) {
        let Some((bytes, left)) = self.unanswered.pop() else { return };
        self.shortest_trip = self.shortest_trip.min(now - left);
        self.lately_arrived.push(bytes, now);
        while self.lately_arrived.has_older_than(2 * self.shortest_trip + QUEUE, now) {
            self.lately_arrived.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: u64 = 256 << 10;

    /// Four flows share a link for two seconds. Returns the part of it that they used, how long their
    /// last piece queued, and whether they then knew that they were behind.
    fn share(bytes_per_second: f64, trip: Duration) -> (f64, Duration, bool) {
        let (began, mut flows) = (Instant::now(), [(); 4].map(|()| Flow::new()));
        let on_wire = Duration::from_secs_f64(PIECE as f64 / bytes_per_second);
        let (mut now, mut free_at, mut receipts, mut count) = (began, began, VecDeque::new(), 0);
        // A segment begins with a few bytes.
        for flow in &mut flows {
            flow.on_sent(48, now - trip);
            flow.on_receipt(now);
        }
        while now < began + Duration::from_secs(2) {
            for (index, flow) in flows.iter_mut().enumerate() {
                while flow.has_credit() {
                    flow.on_sent(PIECE, now);
                    free_at = free_at.max(now) + on_wire;
                    receipts.push_back((index, free_at + trip));
                }
            }
            let (index, time) = receipts.pop_front().unwrap();
            flows[index].on_receipt(time);
            (now, count) = (time, count + 1);
        }
        let is_behind = flows.iter().any(|flow| flow.is_behind(now));
        ((on_wire * count).div_duration_f64(now - began), free_at - now, is_behind)
    }

    #[test]
    fn flows_fill_any_link_and_keep_its_queue_short() {
        for (rate, trip_us) in [(0.4e9, 2000), (3e9, 200), (3e9, 16_000), (12e9, 1000)] {
            let trip = Duration::from_micros(trip_us);
            let (used, queue, is_behind) = share(rate, trip);
            assert!(used > 0.95 && queue < 2 * QUEUE + trip && is_behind, "{used} {queue:?}");
        }
    }

    #[test]
    fn a_flow_is_not_behind_for_being_far_away() {
        let (mut flow, now, trip) = (Flow::new(), Instant::now(), Duration::from_millis(30));
        flow.on_sent(PIECE, now);
        flow.on_receipt(now + trip);
        flow.on_sent(PIECE, now + trip);
        assert!(!flow.is_behind(now + 2 * trip) && flow.is_behind(now + 4 * trip));
    }
}
