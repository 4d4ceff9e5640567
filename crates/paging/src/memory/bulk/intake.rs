//! How fast pages have lately come to this node, which says how many may be on their way.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessellate_policy::prefetch::LEAST_WINDOW;
use tessellate_types::JobTime;

/// A window is what the link has carried in this time: several round trips, even with queues.
const PERIOD: Duration = Duration::from_millis(16);
/// It shrinks by one part in this many after a period that brought less.
const DECAY: u64 = 16;

pub struct Intake {
    /// Each core can install no more than about the least window in a period.
    widest: u64,
    window: AtomicU64,
    period: AtomicU64,
    /// In this period.
    arrived: AtomicU64,
    /// The pages of a table that have yet to be copied here in the background, or 0.
    pub left_to_copy: AtomicU64,
}

impl Intake {
    pub fn new(cores: usize) -> Intake {
        let (period, arrived, left_to_copy) = Default::default();
        let (widest, window) = (LEAST_WINDOW * cores.div_ceil(2) as u64, LEAST_WINDOW.into());
        Intake { widest, window, period, arrived, left_to_copy }
    }

    /// The most pages that guesses may have on their way.
    pub fn window(&self) -> u64 {
        self.window.load(Relaxed)
    }

    pub(super) fn on_arrival(&self, pages: u32, now: JobTime) {
        let period = now.0 / PERIOD.as_nanos() as u64;
        if self.period.load(Relaxed) < period && self.period.fetch_max(period, Relaxed) < period {
            let window = self.arrived.swap(0, Relaxed).max(self.window() - self.window() / DECAY);
            self.window.store(window.clamp(LEAST_WINDOW, self.widest), Relaxed);
        }
        self.arrived.fetch_add(pages.into(), Relaxed);
    }
}

#[test]
fn the_window_follows_the_link_as_far_as_the_cores_can() {
    let (intake, mut now) = (Intake::new(8), JobTime(0));
    let mut window_after = |pages_in_each_period| {
        for _ in 0..100 {
            now = now + PERIOD;
            intake.on_arrival(pages_in_each_period, now);
        }
        intake.window()
    };
    assert_eq!([5000, 50_000, 3000, 10].map(&mut window_after), [5000, 8192, 3000, LEAST_WINDOW]);
}
