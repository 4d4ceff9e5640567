//! What the meeting place's own threads are owed for the time that stays have kept them waiting.
//!
//! A thread on a stay goes ahead of them, and keeps its core for milliseconds. While others keep
//! coming, a thread that lives here would give way at once whenever it had a core.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Stays have this many times as long.
const ODDS: u32 = 4;
const LONGEST: Duration = Duration::from_millis(20);

/// In nanoseconds.
#[derive(Default)]
pub struct Amends(AtomicU64);

impl Amends {
    /// A stay has run for so long while threads were waiting for a core.
    pub fn on_stay(&self, ran: Duration) {
        self.0.fetch_add((ran / ODDS).as_nanos() as u64, Relaxed);
    }

    /// How long a thread that is told to give way may keep its core instead.
    pub fn take(&self) -> Duration {
        LONGEST.min(Duration::from_nanos(self.0.swap(0, Relaxed)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amends_are_made_once_and_are_not_saved_up() {
        let (amends, ms) = (Amends::default(), Duration::from_millis);
        assert_eq!(amends.take(), ms(0));
        (0..3).for_each(|_| amends.on_stay(ms(4)));
        assert_eq!([amends.take(), amends.take()], [ms(3), ms(0)]);
        amends.on_stay(ms(60_000));
        assert_eq!([amends.take(), amends.take()], [LONGEST, ms(0)]);
    }
}
