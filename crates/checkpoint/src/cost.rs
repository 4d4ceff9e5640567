//! What saving takes from the program.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The time for which the whole node might as well have stood still.
pub struct Cost {
    cores: u32,
    state: Mutex<State>,
}

struct State {
    total: Duration,
    /// How many of the program's threads have been copying, or waiting for room, `since` then.
    held_up: u32,
    since: Instant,
}

impl Cost {
    pub fn new(cores: usize) -> Cost {
        let state = State { total: Duration::ZERO, held_up: 0, since: Instant::now() };
        Cost { cores: cores as u32, state: Mutex::new(state) }
    }

    /// One core worked on the checkpoint.
    pub fn add_core(&self, time: Duration) {
        self.add_node(time / self.cores);
    }

    pub fn add_node(&self, time: Duration) {
        self.state.lock().total += time;
    }

    /// For `work` that one of the program's threads has to do, or to wait for.
    pub fn hold_up<T>(&self, work: impl FnOnce() -> T) -> T {
        self.count(1, Instant::now());
        let result = work();
        self.count(-1, Instant::now());
        result
    }

    fn count(&self, threads: i32, now: Instant) {
        let State { total, held_up, since } = &mut *self.state.lock();
        *total += (now - *since) * self.cores.min(*held_up) / self.cores;
        (*held_up, *since) = (held_up.saturating_add_signed(threads), now.max(*since));
    }

    pub fn total(&self) -> Duration {
        self.state.lock().total
    }
}

#[test]
fn threads_that_wait_together_cost_no_more_than_all_the_cores() {
    let (cost, ms) = (Cost::new(8), Duration::from_millis);
    let began = Instant::now();
    cost.count(2, began);
    cost.count(30, began + ms(40));
    assert_eq!(cost.total(), ms(10));
    cost.count(-32, began + ms(140));
    cost.count(1, began + ms(900));
    assert_eq!(cost.total(), ms(110));
}
