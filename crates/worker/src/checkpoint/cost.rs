//! What saving takes from the program, and giving way to it on the link.

use std::time::Duration;

use parking_lot::Mutex;

/// A program that is waiting for the link keeps three quarters of it.
const REST_PER_SEND: u32 = 3;
/// A batch that took longer was held up by something else, such as a disk.
const LONGEST_REST: Duration = Duration::from_secs(1);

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

    /// A batch of the second copy took `time` to arrive. Returns how long to rest before the next.
    pub fn add_batch(&self, time: Duration, is_link_wanted: bool) -> Duration {
        if is_link_wanted {
            *self.total.lock() += time;
            return (time * REST_PER_SEND).min(LONGEST_REST);
        }
        self.add_core(time);
        Duration::ZERO
    }

    pub fn total(&self) -> Duration {
        *self.total.lock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_given_up_and_counted_in_full_only_when_it_is_wanted() {
        let (cost, ms) = (Cost::new(8), Duration::from_millis);
        assert_eq!((cost.add_batch(ms(40), false), cost.total()), (ms(0), ms(5)));
        assert_eq!((cost.add_batch(ms(40), true), cost.total()), (ms(120), ms(45)));
        assert_eq!(cost.add_batch(ms(9000), true), LONGEST_REST);
    }
}
