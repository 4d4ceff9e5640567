//! Who runs on the node's cores: the guest threads that the [`Scheduler`] admits, and a few loose ones.
//!
//! No thread is woken to handle a message while any core is busy. An [`interrupt`] borrows a running
//! guest thread for it, and a thread that waits for a reply looks for it on the core that it has
//! given up. Only [`idle`] cores run threads of the runtime's own. A saturated node does without most
//! interrupts, by [`coalescing`] them, and a large one with many messages leaves them to [`service`] cores.
//!
//! While the job is gathered here, a thread that wakes is *loose*: it runs at once, wherever the kernel
//! puts it, and asks the scheduler for a core only if it goes on computing or yields.
//!
//! A guest thread holds an [`Admission`], and others wake it through its [`Task`].

mod admission;
mod alarm;
mod coalescing;
mod confinement;
mod idle;
mod service;

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use admission::{Admission, Task};
use alarm::Alarm;
use antidote::{Mutex, MutexGuard};
use coalescing::Batch;
use confinement::Confinements;
use idle::Idle;
use service::ServiceCores;
use smallvec::SmallVec;
use tessellate_net::monotonic_now;
pub use tessellate_policy::scheduler::Wake;
use tessellate_policy::scheduler::{Grant, Review, Scheduler};
use tessellate_sys::interrupt;
use tessellate_sys::thread::current_core;
use tessellate_types::JobTime;

/// More would keep the runtime's own threads, and the holders of its locks, waiting for the kernel's turns.
const LOOSE_PER_CORE: usize = 4;

/// What there is to do when an interrupt comes.
pub trait Service: Sync {
    /// Serves those that have expired, and sets the alarm for the next.
    fn on_timers(&self);
    /// Handles what is ready, without waiting, and sends all that is queued. Returns whether it
    /// found anything.
    fn poll(&self, caller: Poller) -> bool;
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Poller {
    /// It has guest code, or more polling, to go back to.
    Busy,
    Idle,
}

pub struct Cores {
    /// The host's numbers for the cores that this process may use.
    allowed: Vec<usize>,
    scheduler: Mutex<Scheduler<Arc<Task>>>,
    /// Whether those are all ours, so that the scheduler's cores can stand for them.
    steers: AtomicBool,
    /// Copies of the scheduler's counts, for those who must not wait for its lock.
    free: AtomicUsize,
    is_taken: Vec<AtomicBool>,
    waiting: AtomicUsize,
    is_gathered: AtomicBool,
    loose: AtomicUsize,
    batch: Batch,
    confinements: Confinements,
    alarm: Alarm,
    idle: Idle,
    service_cores: ServiceCores,
    service: OnceLock<&'static dyn Service>,
}

impl Cores {
    pub fn new(allowed: Vec<usize>) -> std::io::Result<Cores> {
        Ok(Cores {
            scheduler: Mutex::new(Scheduler::new(allowed.len())),
            steers: AtomicBool::new(true),
            free: allowed.len().into(),
            is_taken: allowed.iter().map(|_| false.into()).collect(),
            waiting: 0.into(),
            is_gathered: false.into(),
            loose: 0.into(),
            batch: Batch::default(),
            confinements: Confinements::default(),
            alarm: Alarm::new()?,
            idle: Idle::default(),
            service_cores: ServiceCores::default(),
            service: OnceLock::new(),
            allowed,
        })
    }

    /// Only the main thread can do this: the kernel offers it each interrupt first.
    pub fn listen(&'static self, service: &'static dyn Service) -> ! {
        assert!(self.service.set(service).is_ok(), "a node has one listener");
        self.idle.listen(self)
    }

    pub fn allowed(&self) -> &[usize] {
        &self.allowed
    }

    /// Before any guest thread comes: nodes on one host may have to share its cores.
    pub fn limit(&self, count: usize) {
        let count = count.clamp(1, self.allowed.len());
        *self.scheduler.lock() = Scheduler::new(count);
        self.free.store(count, SeqCst);
        self.steers.store(count == self.allowed.len() && count > 1, SeqCst);
    }

    /// Whether all of the job's threads are meant to be on this node.
    pub fn set_gathered(&self, is_gathered: bool) {
        self.is_gathered.store(is_gathered, Relaxed);
    }

    pub fn has_free(&self) -> bool {
        self.free.load(SeqCst) > self.loose.load(Relaxed)
    }

    /// Whether interrupts are left to the listener. While any thread computes, the kernel may wake
    /// the listener on that thread's core, where it waits for a tick.
    fn listens(&self) -> bool {
        let free = self.free.load(SeqCst);
        free > 0 && (free == self.allowed.len() || !self.steers.load(Relaxed))
    }

    /// Whether threads are waiting for a core.
    pub fn is_crowded(&self) -> bool {
        self.waiting() > 0
    }

    pub fn waiting(&self) -> usize {
        let beyond_free = self.loose.load(Relaxed).saturating_sub(self.free.load(Relaxed));
        self.waiting.load(Relaxed) + beyond_free
    }

    /// If so, the service will be polled soon. Whoever has queued a message must ask afterwards.
    pub fn is_coalescing(&self) -> bool {
        self.service_cores.are_polling() || self.batch.is_under_way()
    }

    /// Has the service's timers served, and the service polled, within `time` or as this batch ends.
    pub fn set_alarm(&self, time: Duration) {
        if !self.batch.is_under_way() {
            self.set_alarm_at(monotonic_now() + time);
        }
    }

    fn set_alarm_at(&self, at: JobTime) {
        self.alarm.set(at, || self.service_cores.are_polling());
    }

    /// Has the service polled soon, and by another core if there is one.
    pub fn ask_for_help(&self) {
        if !self.wake_idle_core() && !self.service_cores.are_polling() {
            interrupt::raise();
        }
    }

    /// Returns whether there was one, which will then poll the service.
    pub fn wake_idle_core(&self) -> bool {
        self.has_free() && self.idle.wake_helper()
    }

    pub fn wake(&self, task: &Arc<Task>) {
        if let Some(why) = task.notify() {
            self.start(task, why);
        }
    }

    /// The same, and the thread need not wait its turn.
    pub fn hurry(&self, task: &Arc<Task>) {
        task.mark_hurried();
        self.wake(task);
        if !task.has_core() {
            let mut scheduler = self.scheduler.lock();
            scheduler.hurry(task);
            self.carry_out(scheduler, None);
        }
    }

    /// For a thread that has been asleep. One that is new queues, so that its maker can go on. So does
    /// one with a reply, which may hold a lock for which all that have cores are spinning.
    fn start(&self, task: &Arc<Task>, why: Wake) {
        let most = LOOSE_PER_CORE * self.allowed.len();
        let count_in = |count| (count < most).then_some(count + 1);
        let is_loose = matches!(why, Wake::Signal | Wake::Lock)
            && self.is_gathered.load(Relaxed)
            && self.steers.load(Relaxed)
            && self.loose.try_update(Relaxed, Relaxed, count_in).is_ok();
        if is_loose { task.let_loose() } else { self.request(task, why) }
    }

    fn request(&self, task: &Arc<Task>, why: Wake) {
        let mut scheduler = self.scheduler.lock();
        let grant = scheduler.request(task.clone(), task.history(), why, monotonic_now());
        self.carry_out(scheduler, grant);
    }

    /// Ends a change to the scheduler. The system calls are made once it is unlocked.
    fn carry_out(
        &self,
        mut scheduler: MutexGuard<Scheduler<Arc<Task>>>,
        grant: Option<Grant<Arc<Task>>>,
    ) {
        self.free.store(scheduler.taken().filter(|taken| !taken).count(), SeqCst);
        self.is_taken
            .iter()
            .zip(scheduler.taken())
            .for_each(|(it, taken)| it.store(taken, Relaxed));
        self.waiting.store(scheduler.waiting(), Relaxed);
        let mut victims = SmallVec::<[_; 2]>::new();
        let again = if self.batch.is_under_way() {
            None
        } else {
            self.review(&mut scheduler, &mut victims)
        };
        drop(scheduler);
        if let Some(Grant { thread, core, has_moved }) = grant {
            // Or the kernel might wake it on a core that we are about to give to another.
            let is_astray = has_moved || !thread.is_current();
            thread.admit((is_astray && self.steers.load(Relaxed)).then(|| self.allowed[core]));
        }
        victims.iter().for_each(|victim| victim.kick());
        again.inspect(|&at| self.set_alarm_at(at));
    }

    /// Names the threads that must give way, and begins a batch if that is not enough. Returns when
    /// the alarm is next needed.
    fn review(
        &self,
        scheduler: &mut Scheduler<Arc<Task>>,
        victims: &mut impl Extend<Arc<Task>>,
    ) -> Option<JobTime> {
        let (here, now) = (self.here(), monotonic_now());
        loop {
            match scheduler.review(here, now) {
                Review::Preempt(victim) => {
                    victim.mark_victim();
                    victims.extend([victim]);
                }
                _ if scheduler.is_saturated() && !self.service_cores.are_polling() => {
                    return Some(self.batch.begin(now));
                }
                Review::Again(at) => return Some(at),
                Review::Nothing => return None,
            }
        }
    }

    /// Which of the scheduler's cores the calling thread is on.
    fn here(&self) -> Option<usize> {
        self.steers.load(Relaxed).then(|| self.allowed.binary_search(&current_core()).ok())?
    }

    fn is_free_here(&self) -> bool {
        self.has_free() && self.here().is_none_or(|core| !self.is_taken[core].load(Relaxed))
    }

    fn on_interrupt(&'static self) {
        let now = monotonic_now();
        // The alarm first: once it has been taken, it is the end of this batch that serves timers.
        let rang = self.alarm.take_due(now);
        match self.batch.on_interrupt(now) {
            Some(deadline) => self.set_alarm_at(deadline),
            None => _ = self.serve(Poller::Busy, rang),
        }
        self.service_cores.on_interrupt(self, now);
    }

    /// For a thread that is about to give up its core.
    fn before_sleep(&'static self) {
        if self.batch.is_over_at_switch(self.is_crowded(), monotonic_now) {
            let began = monotonic_now();
            self.poll(Poller::Busy);
            self.service_cores.on_interrupt(self, began);
        }
    }

    fn poll(&self, caller: Poller) -> bool {
        interrupt::take();
        self.serve(caller, self.alarm.take_due(monotonic_now()))
    }

    fn serve(&self, caller: Poller, alarm_rang: bool) -> bool {
        if self.batch.end() || alarm_rang {
            self.carry_out(self.scheduler.lock(), None);
            self.service.get().inspect(|service| service.on_timers());
        }
        self.service.get().is_some_and(|service| service.poll(caller))
    }
}
