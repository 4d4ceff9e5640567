//! The cores that may pack messages. Every guest thread can be reading at once, and heartbeats need a core too.

use std::sync::LazyLock;
use std::thread;

use parking_lot::{Condvar, Mutex};

static MOST: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2)));

#[derive(Default)]
pub struct Packers {
    busy: Mutex<usize>,
    vacated: Condvar,
}

impl Packers {
    /// Waits for a vacancy first.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut busy = self.busy.lock();
        self.vacated.wait_while(&mut busy, |busy| *busy >= *MOST);
        *busy += 1;
        drop(busy);
        let result = work();
        *self.busy.lock() -= 1;
        self.vacated.notify_one();
        result
    }
}
