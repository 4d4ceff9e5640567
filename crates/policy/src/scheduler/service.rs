//! When a node gives a core to its messages, and when it takes that back.
//!
//! A *service core* spares the other cores their interrupts, and their writes to sockets. That is
//! worth a core which nobody wants as soon as there are messages to speak of, and worth one that a
//! thread wants only when they take a good part of a core anyway.

use std::time::Duration;

/// The load is judged this often.
pub const PERIOD: Duration = Duration::from_millis(10);
/// What a thread loses to an interrupt, apart from the handling: the signal, and some of its cache.
pub const SIGNAL_COST: Duration = Duration::from_micros(10);

/// These are in cores. The first two count interrupts, and the rest a service core's own time.
const TO_TAKE_SPARE: f64 = 0.03;
const TO_TAKE: f64 = 0.6;
const TO_KEEP_SPARE: f64 = 0.005;
const TO_KEEP: f64 = 0.4;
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
}

impl Load {
    /// For a poll that found work.
    pub fn on_poll(&mut self, took: Duration) {
        self.busy += took;
        if took >= LONG_POLL {
            self.behind += took;
        }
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
