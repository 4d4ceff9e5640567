//! What a core does while no guest thread wants it: it looks for messages for a moment, since
//! waking a core that has gone to sleep takes longer than handling one, and then it sleeps.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::Duration;

use antidote::Mutex;
use tessellate_net::monotonic_now;
use tessellate_sys::interrupt;

use super::{Cores, Poller};

/// A few round trips on a fast network.
pub const SPIN: Duration = Duration::from_micros(250);
/// For a reply, if the last came within this time. To sleep would add about 60 us to it.
pub const LONG_SPIN: Duration = Duration::from_millis(1);
/// After finding that other processes want the core, nobody spins for this long.
pub const BACK_OFF: Duration = Duration::from_millis(50);
/// Every core's thread may be in a long system call, and leases must still be renewed.
const LONGEST_SLEEP: Duration = Duration::from_millis(50);
/// With the listener, enough to fill a link with pages in both directions, as a chain does.
const MOST_HELPERS: usize = 7;

#[derive(Default)]
pub struct Idle {
    listener: OnceLock<Thread>,
    sleeping_helpers: Mutex<Vec<Thread>>,
    no_spinning_until: AtomicU64,
}

impl Idle {
    /// A core is free, and no guest thread is left to take interrupts on it.
    pub fn wake_listener(&self) {
        self.listener.get().inspect(|listener| listener.unpark());
    }

    /// Returns whether any was asleep.
    pub fn wake_helper(&self) -> bool {
        let helper = self.sleeping_helpers.lock().pop();
        helper.inspect(Thread::unpark).is_some()
    }

    pub fn listen(&'static self, cores: &'static Cores) -> ! {
        self.listener.get_or_init(thread::current);
        tessellate_sys::thread::mark_latency_critical();
        for _ in 0..MOST_HELPERS.min(cores.allowed.len() - 1) {
            // The node is only slower without it.
            let _ = thread::Builder::new().name("idle".into()).spawn(|| self.help(cores));
        }
        loop {
            self.work_until_idle(cores);
            if cores.listens() {
                interrupt::accept(true);
                interrupt::wait(LONGEST_SLEEP);
                interrupt::accept(false);
            } else {
                thread::park_timeout(LONGEST_SLEEP);
            }
        }
    }

    fn help(&self, cores: &Cores) {
        let me = thread::current();
        loop {
            let mut sleeping = self.sleeping_helpers.lock();
            sleeping.retain(|it| it.id() != me.id());
            sleeping.push(me.clone());
            drop(sleeping);
            thread::park();
            while cores.poll(Poller::Idle) && cores.has_free() {}
        }
    }

    fn work_until_idle(&self, cores: &Cores) {
        let mut found = cores.poll(Poller::Idle);
        while found {
            found = self.spin(cores, SPIN, |found| found);
        }
    }

    /// Polls until `is_done`, which is told whether the poll found work, unless that takes longer
    /// than `limit` or somebody has a better use for the core. Interrupts must be masked.
    pub fn spin(&self, cores: &Cores, limit: Duration, is_done: impl Fn(bool) -> bool) -> bool {
        let end = monotonic_now() + limit;
        while cores.is_free_here() {
            if is_done(cores.poll(Poller::Idle)) {
                return true;
            }
            if monotonic_now() >= end || !self.may_spin() || !cores.is_free_here() {
                break;
            }
            self.yield_to_host(cores);
        }
        false
    }

    pub fn may_spin(&self) -> bool {
        monotonic_now().0 >= self.no_spinning_until.load(Relaxed)
    }

    /// Returns how long the core was gone, if that was long.
    pub fn yield_to_host(&self, cores: &Cores) -> Option<Duration> {
        let (before, free) = (monotonic_now(), cores.free.load(Relaxed));
        thread::yield_now();
        let now = monotonic_now();
        // Unless it was one of our own threads that took the core.
        if now.since(before) > SPIN && cores.free.load(Relaxed) >= free {
            self.no_spinning_until.store((now + BACK_OFF).0, Relaxed);
        }
        Some(now.since(before)).filter(|&time| time > SPIN)
    }
}
