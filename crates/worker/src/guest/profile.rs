//! Finding out whether a thread's CPU time is progress, by interrupting it now and then.

use std::time::Duration;

use tessellate_policy::placement::{Spinning, Spot, TICK, has_pause, stood_still};
use tessellate_sys::{CpuTicker, idle};
use tessellate_types::{Addr, JobTime, Registers};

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
    last_found: Registers,
    /// A thread that is watched closely must not outweigh the others.
    next_sample: Duration,
    next_fault_sample: JobTime,
    spinning: Spinning,
}

impl Profile {
    /// For the calling thread, if anyone wants to know.
    pub fn start(node: &Node) -> Option<Profile> {
        node.placer.meter.as_ref()?;
        let ticker = CpuTicker::for_this_thread(PERIOD).unwrap_or_else(|error| {
            node.fail(format!("cannot make a timer: {error}: raise `ulimit -i`"))
        });
        Some(Profile {
            _ticker: ticker,
            booked: Duration::ZERO,
            was_useful: false,
            last_found: Registers::default(),
            next_sample: Duration::ZERO,
            next_fault_sample: JobTime(0),
            spinning: Spinning::default(),
        })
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
        let stood_still = stood_still(let_go, found);
        profile.was_useful = !pauses && !stood_still;
        // After a trap, standing still may only mean that the runtime took the time.
        let spins = pauses || (stood_still && profile.last_found == *let_go);
        profile.last_found = *found;
        let must_yield = profile.spinning.on_look(spins, self.node.placer.is_crowded());

        self.book_cpu_time();
        if let Some(profile) = self.profile.as_mut().filter(|it| it.booked >= it.next_sample) {
            profile.next_sample = profile.booked + PERIOD / 2;
            meter.on_sample(Spot::of(found.rip));
        }
        if must_yield {
            std::thread::yield_now();
        }
    }

    /// A thread that only waits for pages uses no CPU time, and would never be found.
    pub fn sample_fault(&mut self, registers: &Registers) {
        if let (Some(profile), Some(meter)) = (&mut self.profile, &self.node.placer.meter)
            && self.node.placer.is_spread()
            && self.node.now() >= profile.next_fault_sample
        {
            profile.next_fault_sample = self.node.now() + TICK;
            meter.on_sample(Spot::of(registers.rip));
        }
    }

    /// How soon to interrupt the thread again, if sooner than usual.
    pub fn next_look(&self) -> Option<Duration> {
        self.profile.as_ref()?.spinning.next_look()
    }

    pub fn book_cpu_time(&mut self) {
        if let (Some(profile), Some(meter)) = (&mut self.profile, &self.node.placer.meter) {
            let before = std::mem::replace(&mut profile.booked, self.attention.cpu_time());
            let used = (profile.booked - before).saturating_sub(idle::take_time_polled());
            meter.on_cpu(used, profile.was_useful);
        }
    }
}
