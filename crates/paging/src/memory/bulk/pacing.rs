//! Holding small messages back, so that many share a packet.
//!
//! In a shuffle each peer gets only a message or two in a millisecond, and a packet costs more than a
//! page. But with hundreds of transfers under way, each spends most of its time behind the others.
//! So the node writes only now and then, at a small share of the time that a transfer takes anyway.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use tessellate_protocol::coherence::{Body, Goal, Message};
use tessellate_types::JobTime;

use super::LEAST_PAGES;
use crate::link::Link;

const PERIOD: Duration = Duration::from_millis(64);
const LEAST_UNDER_WAY: u64 = 64;
/// The first requests of a burst are those that threads are waiting for.
const MOST_URGENT: i64 = 8;
/// Of a transfer's time, which has three messages.
const HOLD_SHARE: u32 = 6;
/// Beyond this, the packets are too few to matter.
const HOLD_FOR_A_PEER: Duration = Duration::from_micros(200);
const LONGEST_HOLD: Duration = Duration::from_millis(6);
const NEVER: u64 = u64::MAX;

pub struct Pacing {
    longest: Duration,
    /// In nanoseconds, as the last period has shown.
    hold: AtomicU64,
    period_began: AtomicU64,
    /// When what is held must leave.
    due: AtomicU64,
    counts: Counts,
}

#[derive(Default)]
#[repr(align(128))]
struct Counts {
    under_way: AtomicI64,
    /// How many have ended in this period, and the sum of how many were under way each time.
    ended: AtomicU64,
    depths: AtomicU64,
}

impl Pacing {
    pub fn new(nodes: u16) -> Pacing {
        let longest = LONGEST_HOLD.min(HOLD_FOR_A_PEER * u32::from(nodes - 1));
        let (hold, period_began, counts) = Default::default();
        Pacing { longest, hold, period_began, due: NEVER.into(), counts }
    }

    pub fn on_request(&self) {
        self.counts.under_way.fetch_add(1, Relaxed);
    }

    /// A transfer has ended, and so many pages are still awaited.
    pub fn on_done(&self, pages: u64, now: JobTime) {
        let Counts { under_way, ended, depths } = &self.counts;
        let depth = under_way.fetch_sub(1, Relaxed).max(0) as u64;
        if pages < depth * u64::from(LEAST_PAGES) {
            depths.fetch_add(depth, Relaxed);
        }
        ended.fetch_add(1, Relaxed);
        let renew = |began| (now >= JobTime(began) + PERIOD).then_some(now.0);
        let Ok(began) = self.period_began.fetch_update(Relaxed, Relaxed, renew) else { return };
        let (ended, took) = (ended.swap(0, Relaxed).max(1), now.since(JobTime(began)));
        let depth = depths.swap(0, Relaxed) / ended;
        let hold = match depth.min(ended) >= LEAST_UNDER_WAY {
            // By Little's law.
            true => took.mul_f64(depth as f64 / ended as f64) / HOLD_SHARE,
            false => self.hold_since(JobTime(began), now) / 2,
        };
        self.hold.store(hold.min(self.longest).as_micros() as u64 * 1000, Relaxed);
    }

    fn hold_since(&self, measured: JobTime, now: JobTime) -> Duration {
        let is_fresh = now.since(measured) < 2 * PERIOD;
        Duration::from_nanos(if is_fresh { self.hold.load(Relaxed) } else { 0 })
    }

    /// Until when the message may be held. Locks and stores never wait for it.
    pub fn deadline<C>(&self, message: &Message<C>, now: impl Fn() -> JobTime) -> Option<JobTime> {
        let goal = match &message.body {
            _ if self.hold.load(Relaxed) == 0 || message.extent.is_parts() => return None,
            _ if message.content_pages() >= LEAST_PAGES => return None,
            Body::Request(_) if self.counts.under_way.load(Relaxed) <= MOST_URGENT => return None,
            Body::Request(request) => request.goal,
            Body::Recall(recall) | Body::Supply { recall, .. } => recall.grant.goal,
            Body::Branch(branch) => branch.grant.goal,
            Body::Response(response) => response.grant.goal,
            Body::Done(done) if done.sole.is_empty() => Goal::Read,
            _ => return None,
        };
        let now = matches!(goal, Goal::Read | Goal::Discard).then(now)?;
        let hold = self.hold_since(JobTime(self.period_began.load(Relaxed)), now);
        (!hold.is_zero()).then(|| now + hold)
    }

    /// Comes after the message has been given to the mesh.
    pub fn on_held(&self, deadline: JobTime) {
        if deadline.0 < self.due.load(SeqCst) {
            self.due.fetch_min(deadline.0, SeqCst);
        }
    }

    /// Queues what is held if it is due, and otherwise has this called again by then.
    pub fn attend(&self, link: &Link) {
        let due = self.due.load(SeqCst);
        if due == NEVER {
            return;
        }
        match JobTime(due).since(link.now()) {
            Duration::ZERO => {
                self.due.store(NEVER, SeqCst);
                link.mesh.queue_held();
            }
            left => link.cores.set_alarm(left),
        }
    }
}

#[test]
fn only_many_small_transfers_are_held_and_for_a_share_of_their_time() {
    let hold_us = |nodes, depth: u64, pages_each: u64, apart_us| {
        let (pacing, mut now) = (Pacing::new(nodes), JobTime(0));
        (1..depth).for_each(|_| pacing.on_request());
        for _ in 0..10_000 {
            now = now + Duration::from_micros(apart_us);
            pacing.on_request();
            pacing.on_done(depth * pages_each, now);
        }
        let measured = JobTime(pacing.period_began.load(Relaxed));
        assert!(pacing.hold_since(measured, now + 2 * PERIOD).is_zero());
        pacing.hold_since(measured, now).as_micros()
    };
    assert_eq!(hold_us(32, 600, 1, 100), 6000);
    assert_eq!(hold_us(32, 600, 1, 10), 1000);
    assert_eq!(hold_us(2, 600, 1, 100), 200);
    assert_eq!(hold_us(32, 600, 64, 100), 0);
    assert_eq!(hold_us(32, 32, 1, 100), 0);
}
