//! A model of a slower network between nodes on one host.
//!
//! Frames cross the real socket at once, stamped with the time at which they would have left the
//! sender's network card. The receiver holds each for the flight, and then for its turn through
//! its own card. Holding at this end hides the real transit inside the delay, not on top of it.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use antidote::Mutex;
use serde::{Deserialize, Serialize};
use tessellate_types::{JobTime, NodeId};

use super::{Lane, Route, monotonic_now};
use crate::secure::frame::OVERHEAD_BYTES;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SlowLink {
    /// Added to every round trip.
    pub round_trip: Duration,
    /// The most that a node sends, and the most that it receives.
    pub bytes_per_second: Option<NonZeroU64>,
}

/// One process's network card.
pub struct Shaper {
    link: SlowLink,
    outward: Mutex<Queue>,
    inward: Mutex<Queue>,
}

/// When each lane has passed all that it was given. A real link interleaves connections by the
/// packet, so an urgent frame does not wait for a bulk one, but takes its time from later ones.
#[derive(Default)]
struct Queue {
    urgent_free: JobTime,
    bulk_free: JobTime,
}

impl Queue {
    /// When a frame that could begin at `ready` has passed.
    fn pass(&mut self, lane: Lane, ready: JobTime, cost: Duration) -> JobTime {
        self.bulk_free = self.bulk_free.max(ready) + cost;
        if lane.is_bulk() {
            return self.bulk_free;
        }
        self.urgent_free = self.urgent_free.max(ready) + cost;
        self.urgent_free
    }
}

impl Shaper {
    pub fn new(link: SlowLink) -> Shaper {
        Shaper { link, outward: Mutex::default(), inward: Mutex::default() }
    }

    /// When the last byte of a message leaves, by the host's clock.
    pub fn depart(&self, lane: Lane, bytes: usize) -> JobTime {
        self.outward.lock().pass(lane, monotonic_now(), self.cost(bytes + OVERHEAD_BYTES))
    }

    /// How many bytes have yet to leave.
    pub fn backlog(&self) -> u64 {
        let wait = self.outward.lock().bulk_free.since(monotonic_now());
        (wait.as_secs_f64() * self.link.bytes_per_second.map_or(0, u64::from) as f64) as u64
    }

    /// When a frame is in, whose last byte reaches the card at `arrival`. The two cards work at
    /// the same time, so it is later only if other senders were in the way.
    fn land(&self, lane: Lane, arrival: JobTime, bytes: usize) -> JobTime {
        let cost = self.cost(bytes);
        let first_byte = JobTime(arrival.0.saturating_sub(cost.as_nanos() as u64));
        self.inward.lock().pass(lane, first_byte, cost)
    }

    fn cost(&self, bytes: usize) -> Duration {
        let nanos = |rate| bytes as u64 * 1_000_000_000 / rate;
        Duration::from_nanos(self.link.bytes_per_second.map_or(0, nanos))
    }
}

pub enum Delivery {
    Message(Vec<u8>),
    Farewell,
}

struct Held {
    route: Route,
    delivery: Delivery,
    landed: bool,
}

/// What has been received and may not yet be delivered.
#[derive(Default)]
pub struct DelayLine {
    /// By when it is due, then by when it came.
    held: BTreeMap<(JobTime, u64), Held>,
    count: u64,
    /// The peers of which a message is being handled. Their next must wait, as in a real connection.
    busy: Vec<NodeId>,
}

impl DelayLine {
    pub fn hold_message(&mut self, shaper: &Shaper, route: Route, left: JobTime, bytes: &[u8]) {
        self.hold(left + shaper.link.round_trip / 2, route, Delivery::Message(bytes.to_vec()));
    }

    /// It follows the messages that came before it.
    pub fn hold_farewell(&mut self, shaper: &Shaper, route: Route) {
        let arrival = monotonic_now() + shaper.link.round_trip / 2;
        let last = self.held.last_key_value().map_or(arrival, |(&(due, _), _)| due);
        self.hold(arrival.max(last), route, Delivery::Farewell);
    }

    fn hold(&mut self, arrival: JobTime, route: Route, delivery: Delivery) {
        self.count += 1;
        self.held.insert((arrival, self.count), Held { route, delivery, landed: false });
    }

    /// The next delivery that is due. No other of its peer's follows until it is [`handled`](DelayLine::handled).
    pub fn release(&mut self, shaper: &Shaper) -> Option<(NodeId, Delivery)> {
        while let Some((arrival, order)) = self.first().filter(|it| it.0 <= monotonic_now()) {
            let held = self.held.remove(&(arrival, order))?;
            let bytes = match &held.delivery {
                _ if held.landed => {
                    self.busy.push(held.route.peer);
                    return Some((held.route.peer, held.delivery));
                }
                Delivery::Message(bytes) => bytes.len() + OVERHEAD_BYTES,
                Delivery::Farewell => 0,
            };
            let due = shaper.land(held.route.lane, arrival, bytes);
            self.held.insert((due, order), Held { landed: true, ..held });
        }
        None
    }

    pub fn handled(&mut self, peer: NodeId) {
        self.busy.retain(|&it| it != peer);
    }

    /// By the host's clock. Whoever is handling a peer's message asks again afterwards.
    pub fn next_due(&self) -> Option<JobTime> {
        self.first().map(|(due, _)| due)
    }

    fn first(&self) -> Option<(JobTime, u64)> {
        self.held.iter().find(|(_, held)| !self.busy.contains(&held.route.peer)).map(|it| *it.0)
    }
}
