//! Finding out whether a thread's CPU time is progress, by interrupting it now and then.

use std::time::Duration;

use tessellate_policy::placement::{Spot, has_pause, stood_still};
use tessellate_sys::CpuTicker;
use tessellate_types::{Addr, Registers};

use super::Guest;
use crate::node::Node;

/// The kernel rounds this up to its own tick. Each interruption costs a few microseconds.
const PERIOD: Duration = Duration::from_millis(2);
/// How far to either side of the instruction a `PAUSE` is looked for.
const NEARBY_BYTES: usize = 8;

pub struct Profile {
    _ticker: CpuTicker,
    /// The thread's CPU time, as far as the meter has been told of it.
    booked: Duration,
    was_useful: bool,
}

impl Profile {
    /// For the calling thread, if anyone wants to know.
    pub fn start(node: &Node) -> Option<Profile> {
        node.placer.meter.as_ref()?;
        let ticker = CpuTicker::for_this_thread(PERIOD)
            .unwrap_or_else(|error| node.fail(format!("cannot make a timer: {error}")));
        Some(Profile { _ticker: ticker, booked: Duration::ZERO, was_useful: false })
    }
}

impl Guest {
    /// What the thread is found doing stands for all its time since it was last interrupted.
    pub fn on_interruption(&mut self, let_go: &Registers, found: &Registers) {
        let (Some(profile), Some(meter)) = (&mut self.profile, &self.node.placer.meter) else {
            return;
        };
        let mut code = [0; 2 * NEARBY_BYTES];
        let from = Addr(found.rip.saturating_sub(NEARBY_BYTES as u64));
        let pauses = self.node.window.try_read(from, &mut code).is_ok() && has_pause(&code);
        profile.was_useful = !pauses && !stood_still(let_go, found);
        meter.on_sighting(Spot::of(found.rip));
        self.book_cpu_time();
        if pauses {
            // The program was told of the whole cluster's cores, and may be spinning on the one that
            // the thread which it waits for needs.
            std::thread::yield_now();
        }
    }

    pub fn book_cpu_time(&mut self) {
        if let (Some(profile), Some(meter)) = (&mut self.profile, &self.node.placer.meter) {
            let before = std::mem::replace(&mut profile.booked, self.attention.cpu_time());
            meter.on_cpu(profile.booked - before, profile.was_useful);
        }
    }
}
