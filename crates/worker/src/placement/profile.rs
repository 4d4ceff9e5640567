//! Telling placement and reports how much of a thread's CPU time is progress, and where it is spent.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tessellate_policy::placement::Spot;
use tessellate_types::Registers;

use super::Placer;
use crate::mailbox::Mailbox;
use crate::stats::Stats;
use crate::threads::ThreadHandle;

const BETWEEN_SAMPLES: Duration = Duration::from_millis(1);

pub struct Profile {
    placer: &'static Placer,
    stats: &'static Stats,
    thread: Arc<ThreadHandle>,
    mailbox: Rc<Mailbox>,
    /// The thread's CPU time, as far as the meter has been told of it.
    booked: Duration,
    was_useful: bool,
    /// A thread that is watched closely must not outweigh the others.
    next_sample: Duration,
}

impl Profile {
    /// For the calling thread.
    pub fn start(
        placer: &'static Placer,
        stats: &'static Stats,
        thread: Arc<ThreadHandle>,
        mailbox: Rc<Mailbox>,
    ) -> Profile {
        Profile {
            placer,
            stats,
            thread,
            mailbox,
            booked: Duration::ZERO,
            was_useful: false,
            next_sample: Duration::ZERO,
        }
    }

    /// What the thread is found doing stands for all its time since it was last interrupted.
    pub fn on_kick(&mut self, found: &Registers, is_useful: bool) {
        self.was_useful = is_useful;
        self.book_cpu_time();
        // Phases are recognised only where a trial could start from.
        if self.placer.may_widen() && self.booked >= self.next_sample {
            self.next_sample = self.booked + BETWEEN_SAMPLES;
            self.placer.meter.iter().for_each(|meter| meter.on_sample(Spot::of(found.rip)));
        }
    }

    pub fn book_cpu_time(&mut self) {
        let before = std::mem::replace(&mut self.booked, self.thread.cpu_time());
        let used = self.booked - before;
        let borrowed = self.mailbox.admission().take_borrowed_time().min(used);
        let useful = if self.was_useful { used - borrowed } else { Duration::ZERO };
        self.stats.useful_micros.add(useful.as_micros() as u32);
        self.stats.wasted_micros.add((used - useful).as_micros() as u32);
        if let Some(meter) = &self.placer.meter {
            meter.on_cpu(useful, true);
            meter.on_cpu(used - useful, false);
        }
    }
}
