//! What saving takes from the program.

use std::time::Duration;

use parking_lot::Mutex;
use tessellate_net::bulk::Burst;

/// The time for which the whole node might as well have stood still.
pub struct Cost {
    cores: u32,
    total: Mutex<Duration>,
}

impl Cost {
    pub fn new(cores: usize) -> Cost {
        Cost { cores: cores as u32, total: Mutex::default() }
    }

    /// One core worked on the checkpoint, or waited for it.
    pub fn add_core(&self, time: Duration) {
        *self.total.lock() += time / self.cores;
    }

    /// Of the second copy.
    pub fn add_burst(&self, Burst { time, was_link_busy }: Burst) {
        match was_link_busy {
            true => *self.total.lock() += time,
            false => self.add_core(time),
        }
    }

    pub fn total(&self) -> Duration {
        *self.total.lock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_counted_in_full_only_when_it_is_busy() {
        let (cost, ms) = (Cost::new(8), Duration::from_millis);
        cost.add_burst(Burst { time: ms(40), was_link_busy: false });
        assert_eq!(cost.total(), ms(5));
        cost.add_burst(Burst { time: ms(40), was_link_busy: true });
        assert_eq!(cost.total(), ms(45));
    }
}
