//! Finding out whether a thread's CPU time is progress, by interrupting it now and then.

use std::sync::Arc;
use std::time::Duration;

use tessellate_policy::placement::{Spinning, Spot, TICK, has_pause, stood_still};
use tessellate_sys::{CpuTicker, idle};
use tessellate_types::{Addr, JobTime, Registers};

use super::{Meter, Placer};
use crate::threads::ThreadHandle;

/// The kernel rounds this up to its own tick. Each interruption costs a few microseconds.
const PERIOD: Duration = Duration::from_millis(2);
/// How far to either side of the instruction a `PAUSE` is looked for.
const NEARBY_BYTES: usize = 8;

pub struct Profile {
    placer: &'static Placer,
    meter: &'static Meter,
    thread: Arc<ThreadHandle>,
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
    pub fn start(placer: &'static Placer, thread: Arc<ThreadHandle>) -> Option<Profile> {
        let meter = placer.meter.as_ref()?;
        let ticker = CpuTicker::for_this_thread(PERIOD).unwrap_or_else(|error| {
            placer.link.fail(format!("cannot make a timer: {error}: raise `ulimit -i`"))
        });
        Some(Profile {
            placer,
            meter,
            thread,
            _ticker: ticker,
            booked: Duration::ZERO,
            was_useful: false,
            last_found: Registers::default(),
            next_sample: Duration::ZERO,
            next_fault_sample: JobTime(0),
            spinning: Spinning::default(),
        })
    }

    /// What the thread is found doing stands for all its time since it was last interrupted.
    /// Returns whether it should yield its core.
    pub fn on_interruption(&mut self, let_go: &Registers, found: &Registers) -> bool {
        let mut code = [0; 2 * NEARBY_BYTES];
        let from = Addr(found.rip.saturating_sub(NEARBY_BYTES as u64));
        let pauses =
            self.placer.memory.window.try_read(from, &mut code).is_ok() && has_pause(&code);
        let stood_still = stood_still(let_go, found);
        self.was_useful = !pauses && !stood_still;
        // After a trap, standing still may only mean that the runtime took the time.
        let spins = pauses || (stood_still && self.last_found == *let_go);
        self.last_found = *found;
        let must_yield = self.spinning.on_look(spins, self.placer.is_crowded());

        self.book_cpu_time();
        if self.booked >= self.next_sample {
            self.next_sample = self.booked + PERIOD / 2;
            self.meter.on_sample(Spot::of(found.rip));
        }
        must_yield
    }

    /// A thread that only waits for pages uses no CPU time, and would never be found.
    pub fn sample_fault(&mut self, registers: &Registers) {
        if self.placer.is_spread() && self.placer.link.now() >= self.next_fault_sample {
            self.next_fault_sample = self.placer.link.now() + TICK;
            self.meter.on_sample(Spot::of(registers.rip));
        }
    }

    /// How soon to interrupt the thread again, if sooner than usual.
    pub fn next_look(&self) -> Option<Duration> {
        self.spinning.next_look()
    }

    pub fn book_cpu_time(&mut self) {
        let before = std::mem::replace(&mut self.booked, self.thread.cpu_time());
        let used = (self.booked - before).saturating_sub(idle::take_time_polled());
        self.meter.on_cpu(used, self.was_useful);
    }
}
