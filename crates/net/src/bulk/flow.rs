//! When the next bytes of a long transfer may be sent.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use super::Bulk;

/// More than a socket's buffers hold, so that it is the link that sets the pace.
const DEMAND_WINDOW_BYTES: u64 = 16 << 20;
/// The most that a flow in the background puts ahead of the program's pages.
const BACKGROUND_WINDOW_BYTES: u64 = 4 << 20;
/// After this much, a flow in the background looks whether the link is busy.
const BURST_BYTES: u64 = 4 << 20;
/// A program that is waiting for the link keeps three quarters of it.
const REST_PER_BURST: u32 = 3;
/// A burst that took longer was held up by something else, such as a disk.
const LONGEST_REST: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub enum Priority {
    /// Somebody waits for the bytes, so they go as fast as the peer takes them.
    Demand,
    /// They take at most a quarter of this link while it is busy, and all of it otherwise.
    Background(Arc<Bulk>),
}

/// What a stretch of a flow in the background took from the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Burst {
    pub time: Duration,
    pub was_link_busy: bool,
}

impl Burst {
    fn rest(self) -> Duration {
        match self.was_link_busy {
            true => (self.time * REST_PER_BURST).min(LONGEST_REST),
            false => Duration::ZERO,
        }
    }
}

/// The credit of one transfer. It sends nothing itself, so it can also pace another process.
pub struct Flow {
    priority: Priority,
    sent: u64,
    arrived: u64,
    burst: Start,
}

/// How things stood when a burst began.
struct Start {
    sent: u64,
    arrived: u64,
    time: Instant,
}

impl Flow {
    pub fn new(priority: Priority) -> Flow {
        Flow {
            priority,
            sent: 0,
            arrived: 0,
            burst: Start { sent: 0, arrived: 0, time: Instant::now() },
        }
    }

    pub fn arrived(&self) -> u64 {
        self.arrived
    }

    pub fn is_drained(&self) -> bool {
        self.arrived >= self.sent
    }

    /// The peer has this many bytes in all.
    pub fn note_arrived(&mut self, total: u64) {
        self.arrived = total;
    }

    /// Returns once `bytes` more may be sent, with the burst that ended before them, if one did.
    /// `await_receipt` waits until the peer next says how many it has in all.
    pub fn admit<E>(
        &mut self,
        bytes: u64,
        mut await_receipt: impl FnMut() -> Result<u64, E>,
    ) -> Result<Option<Burst>, E> {
        let window = match self.priority {
            Priority::Demand => DEMAND_WINDOW_BYTES,
            Priority::Background(_) => BACKGROUND_WINDOW_BYTES,
        };
        while !self.is_drained() && self.sent + bytes > self.arrived + window {
            self.arrived = await_receipt()?;
        }
        let ended = self.give_way(await_receipt)?;
        self.sent += bytes;
        Ok(ended)
    }

    fn give_way<E>(
        &mut self,
        mut await_receipt: impl FnMut() -> Result<u64, E>,
    ) -> Result<Option<Burst>, E> {
        let Priority::Background(link) = &self.priority else { return Ok(None) };
        let mut ended = None;
        if self.sent >= self.burst.sent + BURST_BYTES {
            let was_link_busy = link.is_busy();
            // Only an empty pipe shows how long the link was taken for.
            while was_link_busy && !self.is_drained() {
                self.arrived = await_receipt()?;
            }
            // Some of that time went to the burst before, unless that too was waited for.
            let (own, all) = (self.sent - self.burst.sent, self.arrived - self.burst.arrived);
            let time = self.burst.time.elapsed().mul_f64(own as f64 / all.max(own) as f64);
            let burst = *ended.insert(Burst { time, was_link_busy });
            self.burst = Start { sent: self.sent, arrived: self.arrived, time: Instant::now() };
            let mut quiet_until = link.quiet_until.lock();
            *quiet_until = quiet_until.max(self.burst.time + burst.rest());
        }
        let rest = link.quiet_until.lock().saturating_duration_since(Instant::now());
        thread::sleep(rest);
        self.burst.time += rest;
        Ok(ended)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    const MIB: u64 = 1 << 20;

    fn link(is_starved: bool) -> Arc<Bulk> {
        let link = Bulk::new(MIB);
        link.watch_demand(move || is_starved);
        Arc::new(link)
    }

    /// Sends to a peer that answers only when it is waited for, a mebibyte at a time. Returns how many
    /// were on their way after each, and the bursts.
    fn send(priority: Priority, mebibytes: u64) -> (Vec<u64>, Vec<Burst>) {
        let (mut flow, arrived, mut bursts) = (Flow::new(priority), Cell::new(0), Vec::new());
        let await_receipt = || {
            thread::sleep(Duration::from_millis(1));
            arrived.set(arrived.get() + 1);
            Ok::<u64, ()>(arrived.get() * MIB)
        };
        let in_flight = (1..=mebibytes).map(|sent| {
            bursts.extend(flow.admit(MIB, await_receipt).unwrap());
            sent - arrived.get()
        });
        (in_flight.collect(), bursts)
    }

    #[test]
    fn a_window_stays_full_unless_the_flow_has_to_give_way() {
        assert_eq!(send(Priority::Demand, 18).0[14..], [15, 16, 16, 16]);
        assert_eq!(send(Priority::Background(link(false)), 9).0, [1, 2, 3, 4, 4, 4, 4, 4, 4]);
        assert_eq!(send(Priority::Background(link(true)), 9).0, [1, 2, 3, 4, 1, 2, 3, 4, 1]);
    }

    #[test]
    fn a_flow_in_the_background_takes_a_quarter_of_a_busy_link() {
        let congested = link(false);
        congested.credits.adjust(0, MIB);
        for link in [link(true), congested] {
            let began = Instant::now();
            let (_, bursts) = send(Priority::Background(link), 13);
            assert_eq!(Vec::from_iter(bursts.iter().map(|it| it.was_link_busy)), [true; 3]);
            assert!(began.elapsed() >= bursts.iter().map(|it| it.time + it.rest()).sum());
        }
        let ms = Duration::from_millis;
        let rest = |time, was_link_busy| Burst { time: ms(time), was_link_busy }.rest();
        assert_eq!([rest(40, false), rest(40, true), rest(9000, true)], [0, 120, 1000].map(ms));
    }

    #[test]
    fn no_rest_is_taken_for_a_burst_that_found_the_link_free() {
        let (link, looks) = (Bulk::new(MIB), AtomicU32::new(0));
        link.watch_demand(move || looks.fetch_add(1, Relaxed) > 0);
        let began = Instant::now();
        let (_, bursts) = send(Priority::Background(Arc::new(link)), 9);
        assert_eq!(Vec::from_iter(bursts.iter().map(|it| it.was_link_busy)), [false, true]);
        // Seven mebibytes arrived during the second, and four were its own.
        assert!(bursts[1].time.mul_f64(1.74) + bursts[1].rest() <= began.elapsed());
    }

    #[test]
    fn all_flows_of_a_link_rest_together() {
        let (link, until) = (link(false), Instant::now() + Duration::from_millis(20));
        *link.quiet_until.lock() = until;
        send(Priority::Background(link), 1);
        assert!(Instant::now() >= until);
    }
}
