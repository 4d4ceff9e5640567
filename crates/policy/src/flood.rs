//! When messages come so fast that it pays to let them pile up.

use std::time::Duration;

use tessellate_types::JobTime;

const WINDOW: Duration = Duration::from_millis(2);
/// In a window. One thread that faults as fast as it can stays below this.
const MANY: u32 = 50;

/// Counts the messages that one thread handles.
#[derive(Default)]
pub struct Flood {
    since: JobTime,
    count: u32,
    is_on: bool,
}

impl Flood {
    /// Returns whether there were many in the last window.
    pub fn note(&mut self, messages: u32, now: JobTime) -> bool {
        let elapsed = now.since(self.since);
        if elapsed >= WINDOW {
            let is_on = WINDOW * self.count >= elapsed * MANY;
            *self = Flood { since: now, count: 0, is_on };
        }
        self.count += messages;
        self.is_on
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_high_rate_is_a_flood() {
        let mut flood = Flood::default();
        assert!((1..100).all(|step| !flood.note(1, JobTime(step * 100_000))));
        let fast = (1000..2000).map(|step| flood.note(1, JobTime(step * 10_000)));
        assert!(fast.filter(|&is_on| is_on).count() > 500);
        assert!(!flood.note(1, JobTime(1_000_000_000)));
    }
}
