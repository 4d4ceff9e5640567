//! How long a route's packets wait in queues: in either machine, and between them.
//!
//! Now and then a write ends with a [`Timing`], and the peer's next write gives that back. What such
//! a round trip takes beyond the shortest is queueing. The two clocks need not agree.
//!
//! While there is a queue, the route keeps a [gap](crate::bulk::gaps) between its writes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_trace::{self as trace, Event};
use tessellate_types::JobTime;

use super::{Channel, Route, Shared, monotonic_now};
use crate::bulk::gaps::{gap_for_misses, note_misses};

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
    latest: Duration,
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
        let before = if now.since(self.measured) < STALE { self.mean } else { Duration::ZERO };
        self.mean = (before * (SMOOTHING - 1) + queued) / SMOOTHING;
        (self.latest, self.measured) = (queued, now);
        Some(queued)
    }

    /// Two writes may come at once, so that an exchange with an otherwise quiet peer is never held.
    pub fn hold_until(&mut self, peers: u16, now: JobTime) -> Option<JobTime> {
        let (gap, owed) = (gap_for_misses(self.standing(now), peers), self.paid_until.since(now));
        // One that is nearly due goes with those that are, which saves an alarm.
        if !gap.is_zero() && owed > gap + gap / 4 {
            return Some(now + (owed - gap).min(gap));
        }
        self.paid_until = now + (owed + gap).min(3 * gap);
        None
    }

    pub fn owes_timing(&self) -> bool {
        self.unanswered >= MOST_UNANSWERED
    }

    /// One late round trip is no queue, and one quick one shows that it has gone.
    fn standing(&self, now: JobTime) -> Duration {
        if now.since(self.measured) < STALE { self.mean.min(self.latest) } else { Duration::ZERO }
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
        note_misses(now);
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
        fn queued_for(queue: Duration) -> Pair {
            let mut pair = Pair::default();
            pair.trip(MS, MS);
            (0..80).for_each(|_| _ = pair.trip(MS + queue / 2, MS));
            pair
        }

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
    fn a_queue_stands_only_while_it_is_seen() {
        let mut pair = Pair::queued_for(8 * MS);
        assert!(pair.near.standing(pair.now).abs_diff(8 * MS) < MS / 100);
        assert!(pair.near.standing(pair.now + STALE).is_zero());
        pair.trip(MS, MS);
        assert!(pair.near.standing(pair.now).is_zero());
    }

    /// How many writes are made in 200 ms, if a message comes so often.
    fn writes(queue: Duration, apart_us: usize) -> usize {
        let Pair { mut near, now, .. } = Pair::queued_for(queue);
        let times = (0..200_000).step_by(apart_us).map(|it| now + Duration::from_micros(it));
        times.filter(|&time| near.hold_until(31, time).is_none()).count()
    }

    #[test]
    fn a_route_writes_about_once_in_the_time_of_its_queue() {
        assert_eq!(writes(Duration::ZERO, 100), 2000);
        assert_eq!(writes(4 * MS, 100), 52);
        assert_eq!(writes(4 * MS, 5000), 40, "it seldom writes anyway");
    }

    #[test]
    fn a_held_write_may_be_made_when_it_is_due() {
        let Pair { mut near, mut now, .. } = Pair::queued_for(4 * MS);
        assert_eq!([(); 2].map(|()| near.hold_until(31, now)), [None; 2]);
        for _ in 0..20 {
            let due = near.hold_until(31, now).expect("it has only just written");
            assert!(due.since(now) <= 4 * MS && near.hold_until(31, due).is_none());
            now = due;
        }
    }
}
