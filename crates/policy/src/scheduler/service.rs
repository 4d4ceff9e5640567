//! When a node gives a core to its messages, and when it takes that back.
//!
//! A *service core* spares the other cores their interrupts, and their writes to sockets. That is
//! worth a core which nobody wants as soon as there are messages to speak of, and worth one that a
//! thread wants only when they take a good part of a core anyway.

use std::time::Duration;

/// The load is judged this often.
pub const PERIOD: Duration = Duration::from_millis(10);
/// What an interrupt costs apart from the handling: raising the signal, passing it from thread to
/// thread, taking it, setting timers, and some of a cache.
pub const SIGNAL_COST: Duration = Duration::from_micros(25);

/// What interrupts cost, or would cost, in cores.
const TO_TAKE_SPARE: f64 = 0.05;
const TO_KEEP_SPARE: f64 = 0.01;
const TO_TAKE: f64 = 0.6;
const TO_KEEP: f64 = 0.3;
/// With other processes on its core for this share of the time, a poller is slower than a signal.
const MOST_STOLEN: f64 = 0.25;
/// The share of a service core's time that is in long polls.
const BEHIND_TO_ADD: f64 = 0.7;
const BEHIND_TO_KEEP: f64 = 0.1;
/// A poll that takes longer has kept messages waiting for about a round trip.
const LONG_POLL: Duration = Duration::from_micros(200);

/// The most that a node of so many cores may have.
pub fn most_service_cores(cores: usize) -> usize {
    cores / 4
}

/// Whether a node with none should have one, if interrupts took `lost` of the last `elapsed`.
pub fn is_due(lost: Duration, elapsed: Duration, had_spare_core: bool) -> bool {
    lost.div_duration_f64(elapsed) >= if had_spare_core { TO_TAKE_SPARE } else { TO_TAKE }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Leave,
    /// Until a thread waits for a core.
    StayWhileSpare,
    Stay,
    AddAnother,
}

/// What one service core has done in a period.
#[derive(Default)]
pub struct Load {
    busy: Duration,
    behind: Duration,
    stolen: Duration,
}

impl Load {
    /// For a poll that found work.
    pub fn on_poll(&mut self, took: Duration) {
        self.busy += took + SIGNAL_COST;
        if took >= LONG_POLL {
            self.behind += took;
        }
    }

    /// The host has run something else for a long time. Returns whether to leave.
    pub fn on_theft(&mut self, took: Duration) -> bool {
        self.stolen += took;
        self.stolen.div_duration_f64(PERIOD) >= MOST_STOLEN
    }

    pub fn verdict(self, elapsed: Duration, is_alone: bool) -> Verdict {
        let [busy, behind] = [self.busy, self.behind].map(|it| it.div_duration_f64(elapsed));
        match is_alone {
            _ if behind >= BEHIND_TO_ADD => Verdict::AddAnother,
            false if behind >= BEHIND_TO_KEEP && busy >= TO_KEEP => Verdict::Stay,
            true if busy >= TO_KEEP => Verdict::Stay,
            true if busy >= TO_KEEP_SPARE => Verdict::StayWhileSpare,
            _ => Verdict::Leave,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(polls: u32, micros: u64, is_alone: bool) -> Verdict {
        let mut load = Load::default();
        (0..polls).for_each(|_| load.on_poll(Duration::from_micros(micros)));
        load.verdict(PERIOD, is_alone)
    }

    #[test]
    fn cores_are_added_and_given_back_with_the_load() {
        assert_eq!(after(1, 5, true), Verdict::Leave);
        assert_eq!(after(20, 5, true), Verdict::StayWhileSpare);
        assert_eq!(after(500, 15, true), Verdict::Stay);
        assert_eq!(after(20, 450, true), Verdict::AddAnother);
        assert_eq!(after(20, 250, false), Verdict::Stay);
        // However many polls find something, short ones show that one core fewer would keep up.
        assert_eq!(after(500, 15, false), Verdict::Leave);
    }

    #[test]
    fn a_load_that_takes_a_core_also_keeps_it() {
        for (polls, is_spare, kept) in
            [(17, true, Verdict::StayWhileSpare), (201, false, Verdict::Stay)]
        {
            let lost = (SIGNAL_COST + Duration::from_micros(5)) * polls;
            assert!(is_due(lost, PERIOD, is_spare) && !is_due(lost / 2, PERIOD, is_spare));
            assert_eq!(after(polls, 5, true), kept);
        }
    }
}
