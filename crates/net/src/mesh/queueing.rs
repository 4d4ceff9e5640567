//! How long a route's packets wait in queues: in either machine, and between them.
//!
//! Now and then a write ends with a [`Timing`], and the peer's next write gives that back. What such
//! a round trip takes beyond the shortest is queueing. The two clocks need not agree.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_trace::{self as trace, Event};
use tessellate_types::JobTime;

use super::{Channel, Route, Shared, monotonic_now};

const BETWEEN_TIMINGS: Duration = Duration::from_millis(1);
/// What was measured longer ago says nothing of the queues now.
const STALE: Duration = Duration::from_millis(250);
/// A peer that has nothing to say answers so many timings with one of its own.
const MOST_UNANSWERED: u32 = 16;
/// A reading moves the mean by one part in this many.
const SMOOTHING: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// By the sender's own clock.
    sent: JobTime,
    /// The last `sent` that it heard, plus the time since.
    echo: Option<JobTime>,
}

#[derive(Default)]
pub struct Queueing {
    next_timing: JobTime,
    /// The peer's last `sent`, and when that came.
    heard: Option<(JobTime, JobTime)>,
    unanswered: u32,
    shortest_trip: Option<Duration>,
    mean: Duration,
    measured: JobTime,
    /// When the writes so far will have had their gaps.
    paid_until: JobTime,
}

impl Queueing {
    /// What a write should end with.
    pub fn timing(&mut self, now: JobTime) -> Option<Timing> {
        (now >= self.next_timing).then(|| {
            (self.next_timing, self.unanswered) = (now + BETWEEN_TIMINGS, 0);
            let heard = self.heard.take().filter(|&(_, came)| now.since(came) < STALE);
            Timing { sent: now, echo: heard.map(|(sent, came)| sent + now.since(came)) }
        })
    }

    /// Returns how long its round trip was queued.
    pub fn on_timing(&mut self, Timing { sent, echo }: Timing, now: JobTime) -> Option<Duration> {
        (self.heard, self.unanswered) = (Some((sent, now)), self.unanswered + 1);
        let trip = now.since(echo?);
        let queued =
            trip - *self.shortest_trip.insert(self.shortest_trip.unwrap_or(trip).min(trip));
        self.mean = (self.mean(now) * (SMOOTHING - 1) + queued) / SMOOTHING;
        self.measured = now;
        Some(queued)
    }

    pub fn hold_until(&mut self, now: JobTime) -> Option<JobTime> {
        let gap = self
            .mean(now)
            .mul_f64(crate::knob!("ALPHA", 0.5))
            .min(Duration::from_micros(crate::knob!("MOST", 40000.0) as u64));
        if gap < Duration::from_micros(crate::knob!("LEAST", 200.0) as u64) {
            return None;
        }
        let (owed, allowed) = (self.paid_until.since(now), gap.mul_f64(crate::knob!("BURST", 1.0)));
        if owed > allowed + gap / 4 {
            return Some(now + (owed - allowed));
        }
        self.paid_until = now + owed + gap;
        None
    }

    pub fn owes_timing(&self) -> bool {
        self.unanswered >= MOST_UNANSWERED
    }

    pub fn mean(&self, now: JobTime) -> Duration {
        if now.since(self.measured) < STALE { self.mean } else { Duration::ZERO }
    }
}

impl Shared {
    pub(super) fn on_timing(&self, route: Route, timing: Timing) {
        let Channel { outbox, tally, .. } = self.channel(route);
        let (mut outbox, now) = (outbox.lock(), monotonic_now());
        let queued = outbox.queueing.on_timing(timing, now);
        if outbox.queueing.owes_timing() {
            outbox.add_timing(tally, now);
            outbox.write_if_room();
        }
        drop(outbox);
        crate::bulk::note_miss(now);
        if let Some(queued) = queued {
            let began = JobTime(self.clock.now().0.saturating_sub(queued.as_nanos() as u64));
            let text = "a round trip's wait in queues";
            trace::since(began, || Event::Note { text: text.into(), value: route.peer.0.into() });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Two ends, whose clocks are an hour apart.
    #[derive(Default)]
    struct Pair {
        near: Queueing,
        far: Queueing,
        now: JobTime,
    }

    impl Pair {
        fn trip(&mut self, each_way: Duration, at_peer: Duration) -> Option<Duration> {
            let there = self.now + Duration::from_secs(3600) + each_way;
            self.far.on_timing(self.near.timing(self.now)?, there);
            self.now = self.now + 2 * each_way + at_peer;
            self.near.on_timing(self.far.timing(there + at_peer)?, self.now)
        }
    }

    #[test]
    fn neither_distance_nor_a_late_answer_is_queueing() {
        let mut pair = Pair::default();
        assert_eq!(pair.trip(20 * MS, MS), Some(Duration::ZERO));
        assert_eq!(pair.trip(20 * MS, 90 * MS), Some(Duration::ZERO));
        assert_eq!(pair.trip(23 * MS, 50 * MS), Some(6 * MS));
        assert_eq!(pair.trip(23 * MS, STALE), None);
    }

    #[test]
    fn the_mean_follows_the_queue_and_is_forgotten() {
        let mut pair = Pair::default();
        pair.trip(MS, MS);
        (0..40).for_each(|_| _ = pair.trip(5 * MS, MS));
        assert!(pair.near.mean(pair.now).abs_diff(8 * MS) < MS / 100);
        assert!(pair.near.mean(pair.now + STALE).is_zero());
    }
}
