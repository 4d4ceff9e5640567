//! A prototype of the other design: one loop for each core, which polls the network and switches
//! between guest threads without the kernel. `TESSELLATE_LOOPS=1` chooses it.
//!
//! It has no direct calls, split pages, CPU times or leases.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, OnceLock};
use std::thread::{self, Thread};

use antidote::Mutex;
use tessellate_net::monotonic_now;
use tessellate_sys::fiber::{Fiber, Next};
use tessellate_sys::{CpuTicker, Kicker, interrupt};
use tessellate_types::JobTime;

use super::idle::SPIN;
use super::{Cores, Task};

pub static USES_LOOPS: LazyLock<bool> = LazyLock::new(|| std::env::var("TESSELLATE_LOOPS").is_ok());

#[derive(Default)]
pub struct Loop {
    thread: OnceLock<(Thread, Kicker)>,
    next: Mutex<Option<Arc<Fiber>>>,
}

impl Loop {
    pub fn run_next(&self, fiber: Arc<Fiber>) {
        assert!(self.next.lock().replace(fiber).is_none());
        self.thread.wait().0.unpark();
    }

    pub fn kick(&self) {
        let (thread, kicker) = self.thread.wait();
        if thread.id() != thread::current().id() {
            kicker.kick();
        }
    }
}

pub type Sleepers = Mutex<BTreeMap<JobTime, Vec<Arc<Task>>>>;

/// Runs the fiber until it asks for a core.
pub fn run_apart(fiber: Arc<Fiber>) {
    let run = move || while fiber.resume() == Some(Next::Block) {};
    interrupt::masked(|| thread::spawn(run));
}

impl Cores {
    pub fn start_loops(&'static self) {
        for core in 0..self.allowed.len() {
            interrupt::masked(|| thread::spawn(move || self.run_loop(core)));
        }
    }

    fn run_loop(&self, core: usize) {
        let me = &self.loops[core];
        tessellate_sys::thread::mark_computing();
        tessellate_sys::thread::pin(&[self.allowed[core]]).expect("the core is ours");
        let _vcpu = tessellate_sys::Vcpu::new(&Default::default());
        let _ticker = CpuTicker::for_this_thread(std::time::Duration::from_millis(2));
        // To unbind that `Vcpu`, which is only there for its signal mask.
        Fiber::new(|| {}).resume();
        me.thread.get_or_init(|| (thread::current(), Kicker::for_this_thread()));
        let has_next = || me.next.lock().is_some();
        loop {
            if !has_next() && !self.spin(SPIN, |_| has_next()) && !has_next() {
                if interrupt::take() {
                    interrupt::raise();
                }
                self.idle.wake_listener();
                thread::park();
            }
            let next = me.next.lock().take();
            if let Some(fiber) = next.filter(|it| it.resume() == Some(Next::Block)) {
                run_apart(fiber);
            }
        }
    }

    pub(super) fn wake_at(&self, task: &Arc<Task>, at: JobTime) {
        self.sleepers.lock().entry(at).or_default().push(task.clone());
        self.set_alarm(at.since(monotonic_now()));
    }

    pub(super) fn wake_sleepers(&self) {
        let (mut sleepers, now) = (self.sleepers.lock(), monotonic_now());
        let due: Vec<_> = sleepers.extract_if(..=now, |_, _| true).collect();
        sleepers.keys().next().inspect(|at| self.set_alarm(at.since(now)));
        drop(sleepers);
        due.iter().flat_map(|(_, tasks)| tasks).for_each(|task| self.wake(task));
    }
}
