//! One guest thread's claim to a core.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use antidote::Mutex;
use tessellate_net::monotonic_now;
use tessellate_policy::scheduler::{History, Section};
use tessellate_sys::thread::HostThread;
use tessellate_sys::{Kicker, interrupt};

use super::idle::{LONG_SPIN, SPIN};
use super::{Cores, Wake};

/// A loose thread that has been awake for so long is taken to compute.
const LONGEST_LOOSE: Duration = Duration::from_millis(2);

/// A guest thread, as those who wake or preempt it see it.
pub struct Task {
    thread: Thread,
    host: HostThread,
    /// A service core's thread has none.
    kicker: Option<Kicker>,
    /// Its lock comes after the scheduler's.
    sleep: Mutex<Sleep>,
    has_core: AtomicBool,
    /// The scheduler does not know that it runs.
    is_loose: AtomicBool,
    /// It may have been so while it was loose, when it was in no queue.
    was_hurried: AtomicBool,
    affinity: Mutex<Affinity>,
    is_victim: AtomicBool,
}

/// Where the kernel may run a thread.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Affinity {
    Anywhere,
    /// On the core that it was last given.
    Steered(usize),
    /// It shares a real core with others, and must not be steered.
    Confined,
}

#[derive(Default)]
struct Sleep {
    /// While it sleeps: how it will ask for a core.
    asleep: Option<Wake>,
    /// It is in a wait that only it can end.
    is_away: bool,
    /// It was woken before it slept.
    is_notified: bool,
    history: History,
}

impl PartialEq for Task {
    fn eq(&self, other: &Task) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Task {
    /// Neither running nor waiting for a core.
    pub fn is_asleep(&self) -> bool {
        let sleep = self.sleep.lock();
        sleep.asleep.is_some() || sleep.is_away
    }

    pub fn has_core(&self) -> bool {
        self.has_core.load(SeqCst)
    }

    /// If it was asleep, the caller must find it a core.
    pub(super) fn notify(&self) -> Option<Wake> {
        let mut sleep = self.sleep.lock();
        sleep.is_notified = sleep.asleep.is_none();
        sleep.asleep.take()
    }

    pub(super) fn history(&self) -> History {
        self.sleep.lock().history
    }

    /// The kernel would wake it on its last core even if that is busy, and leave ours idle.
    pub(super) fn admit(&self, steer_to: Option<usize>) {
        steer_to.inspect(|&core| self.steer(core));
        self.has_core.store(true, SeqCst);
        self.thread.unpark();
    }

    pub(super) fn let_loose(&self) {
        self.is_loose.store(true, SeqCst);
        self.admit(None);
    }

    pub(super) fn mark_hurried(&self) {
        self.was_hurried.store(true, SeqCst);
    }

    fn steer(&self, core: usize) {
        let (mut affinity, wanted) = (self.affinity.lock(), Affinity::Steered(core));
        if ![Affinity::Confined, wanted].contains(&affinity) && self.host.pin(&[core]).is_ok() {
            *affinity = wanted;
        }
    }

    /// When this returns, it runs nowhere else.
    pub(super) fn confine(&self, core: Option<usize>, allowed: &[usize]) -> io::Result<()> {
        let mut affinity = self.affinity.lock();
        let new = if core.is_some() { Affinity::Confined } else { Affinity::Anywhere };
        match (std::mem::replace(&mut *affinity, new), core) {
            (_, Some(core)) => self.host.pin(&[core]),
            (Affinity::Anywhere, None) => Ok(()),
            (_, None) => self.host.pin(allowed),
        }
    }

    pub(super) fn mark_victim(&self) {
        self.is_victim.store(true, SeqCst);
    }

    pub(super) fn is_current(&self) -> bool {
        self.thread.id() == thread::current().id()
    }

    pub(super) fn kick(&self) {
        self.kicker.iter().filter(|_| !self.is_current()).for_each(Kicker::kick);
    }
}

/// The thread that made it has a core, except inside its methods. They may handle messages, so no
/// lock may be held across them.
pub struct Admission {
    cores: &'static Cores,
    task: Arc<Task>,
    /// Spent on the node's work and on spinning, and not on the thread's own.
    borrowed: Cell<Duration>,
    has_queued: Cell<bool>,
    /// While it is loose: since when it has run.
    loose_since: Cell<Option<Instant>>,
    last_reply_was_quick: Cell<bool>,
    /// The one core that the program lets it use, by the program's number.
    only_core: Cell<Option<u32>>,
}

impl Admission {
    pub fn new(cores: &'static Cores, kicker: Kicker) -> Admission {
        Admission::asleep(cores, Some(kicker), Wake::Start)
    }

    /// Waits for a core, which the calling thread keeps until it drops the result.
    pub(super) fn for_service(cores: &'static Cores) -> Admission {
        // Its creator may have been steered. This fails only if cores have been taken from the process.
        let _ = HostThread::current().pin(&cores.allowed);
        let admission = Admission::asleep(cores, None, Wake::Service);
        admission.start();
        admission
    }

    fn asleep(cores: &'static Cores, kicker: Option<Kicker>, why: Wake) -> Admission {
        let task = Arc::new(Task {
            thread: thread::current(),
            host: HostThread::current(),
            kicker,
            sleep: Mutex::new(Sleep { asleep: Some(why), ..Sleep::default() }),
            has_core: false.into(),
            is_loose: false.into(),
            was_hurried: false.into(),
            affinity: Mutex::new(Affinity::Anywhere),
            is_victim: false.into(),
        });
        Admission {
            cores,
            task,
            borrowed: Cell::default(),
            has_queued: Cell::default(),
            loose_since: Cell::default(),
            last_reply_was_quick: Cell::default(),
            only_core: Cell::default(),
        }
    }

    pub fn task(&self) -> &Arc<Task> {
        &self.task
    }

    /// It must be let go again before its host thread is.
    pub fn confine(&self, core: Option<u32>) -> io::Result<()> {
        let (old, Cores { confinements, allowed, .. }) = (self.only_core.replace(core), self.cores);
        if old != core {
            old.map_or(Ok(()), |old| confinements.leave(&self.task, old, allowed))?;
            core.map_or(Ok(()), |core| confinements.join(&self.task, core, allowed))?;
        }
        Ok(())
    }

    /// Waits for its first core. Until then the thread counts as asleep, and can be hurried.
    pub fn start(&self) {
        self.wake_self();
        self.await_core();
        self.unsteer();
    }

    /// Lets the kernel move the thread again. One that only goes from miss to miss stays steered, which
    /// saves two system calls for each.
    pub fn unsteer(&self) {
        let mut affinity = self.task.affinity.lock();
        if let Affinity::Steered(_) = *affinity {
            // It fails only if cores have been taken from the process, and then it is moved anyway.
            let _ = self.task.host.pin(&self.cores.allowed);
            *affinity = Affinity::Anywhere;
        }
    }

    /// Between two runs of guest code: takes any interrupt, and gives way if it must.
    pub fn pause(&self, holds_shared_mutex: impl FnOnce() -> bool) {
        self.take_interrupt();
        if self.task.is_victim.load(SeqCst) {
            if holds_shared_mutex() {
                self.note_section(Section::Inside);
            }
            self.give_way(false);
        } else if self.loose_since.get().is_some_and(|it| it.elapsed() >= LONGEST_LOOSE) {
            self.take_turns();
        }
    }

    pub fn take_interrupt(&self) {
        if interrupt::take() {
            self.lend(|| self.cores.on_interrupt());
        }
    }

    /// Whether other threads are waiting for a core.
    pub fn is_crowded(&self) -> bool {
        self.cores.is_crowded()
    }

    /// Whether one of them is to have this one.
    pub fn must_give_way(&self) -> bool {
        self.task.is_victim.load(Relaxed)
    }

    pub fn note_section(&self, section: Section) {
        self.cores.scheduler.lock().note_section(&self.task, section);
    }

    pub fn lead(&self) {
        self.cores.scheduler.lock().lead(self.task.clone());
    }

    /// For a thread that is only waiting for another.
    pub fn yield_now(&self) {
        if self.cores.is_crowded() {
            self.take_turns();
        }
        match self.loose_since.get().is_none() && self.cores.waiting.load(Relaxed) > 0 {
            true => self.give_way(true),
            false => thread::yield_now(),
        }
    }

    /// Until it is woken or `limit` passes. May return early.
    pub fn sleep(&self, why: Wake, limit: Option<Duration>) {
        if std::mem::take(&mut self.task.sleep.lock().is_notified) {
            return;
        }
        let deadline = limit.and_then(|limit| Instant::now().checked_add(limit));
        if deadline.is_some() {
            // The kernel will wake it, and should be free to choose an idle core.
            self.unsteer();
        }
        if self.cores.batch.is_under_way() {
            self.lend(|| self.cores.before_sleep());
        }
        if !self.release(Some(why)) {
            return;
        }
        let began = Instant::now();
        if why == Wake::Reply {
            let is_long = self.last_reply_was_quick.get() && self.cores.steers.load(Relaxed);
            let spin = if is_long { LONG_SPIN } else { SPIN };
            let limit = limit.map_or(spin, |limit| limit.min(spin));
            self.lend(|| self.cores.idle.spin(self.cores, limit, |_| self.task.has_core()));
        }
        self.leave_interrupts();
        while let Some(deadline) = deadline.filter(|_| self.task.is_asleep()) {
            match deadline.checked_duration_since(Instant::now()) {
                Some(left) => thread::park_timeout(left),
                None => self.wake_self(),
            }
        }
        self.await_core();
        if why == Wake::Reply {
            self.last_reply_was_quick.set(began.elapsed() < LONG_SPIN);
        }
    }

    /// For a wait that is not ended through the task.
    pub fn without_core<T>(&self, why: Wake, wait: impl FnOnce() -> T) -> T {
        let stays_loose = why == Wake::Reply && self.loose_since.get().is_some();
        self.unsteer();
        self.release(None);
        self.leave_interrupts();
        let result = wait();
        self.task.sleep.lock().is_away = false;
        self.note_core();
        match stays_loose {
            true => self.cores.start(&self.task, Wake::Signal),
            false => self.cores.request(&self.task, why),
        }
        self.await_core();
        result
    }

    /// For what another process on this host is about to do. If there is no core to spare for
    /// that, this thread keeps its own and calls `sleep`, which the host then gives to the other.
    pub fn wait_briefly(&self, is_done: impl Fn() -> bool, sleep: impl FnOnce(Duration)) {
        let end = Instant::now() + SPIN;
        if !(self.cores.has_free() && self.cores.idle.may_spin()) {
            return sleep(SPIN);
        }
        self.lend(|| {
            while !is_done() && Instant::now() < end && !self.task.is_victim.load(Relaxed) {
                self.cores.idle.yield_to_host(self.cores);
            }
        });
    }

    /// Whether a kick may have come while it was queued, since this was last asked.
    pub fn take_late_start(&self) -> bool {
        self.has_queued.take()
    }

    pub fn take_borrowed_time(&self) -> Duration {
        self.borrowed.take()
    }

    /// Returns false, and keeps the core, if the thread was to sleep and has been woken already.
    fn release(&self, asleep: Option<Wake>) -> bool {
        let scheduler = self.loose_since.get().is_none().then(|| self.cores.scheduler.lock());
        let mut sleep = self.task.sleep.lock();
        if asleep.is_some() && std::mem::take(&mut sleep.is_notified) {
            return false;
        }
        (sleep.asleep, sleep.is_away) = (asleep, asleep.is_none());
        let Some(mut scheduler) = scheduler else {
            self.end_looseness();
            return true;
        };
        let (history, next) = scheduler.release(&self.task, self.cores.here(), monotonic_now());
        sleep.history = history;
        self.task.has_core.store(false, SeqCst);
        self.task.is_victim.store(false, SeqCst);
        drop(sleep);
        self.cores.carry_out(scheduler, next);
        true
    }

    /// From now until it sleeps, it runs only when the scheduler says so.
    fn take_turns(&self) {
        if self.loose_since.get().is_some() {
            self.end_looseness();
            self.note_core();
            self.cores.request(&self.task, Wake::Signal);
            if self.task.was_hurried.swap(false, SeqCst) {
                let mut scheduler = self.cores.scheduler.lock();
                scheduler.hurry(&self.task);
                self.cores.carry_out(scheduler, None);
            }
            self.leave_interrupts();
            self.await_core();
            self.has_queued.set(true);
        }
    }

    fn end_looseness(&self) {
        self.loose_since.set(None);
        self.task.is_loose.store(false, SeqCst);
        self.task.has_core.store(false, SeqCst);
        self.cores.loose.fetch_sub(1, Relaxed);
    }

    fn give_way(&self, is_idle: bool) {
        // A spinner is kicked only once it runs again.
        self.has_queued.set(self.has_queued.get() || !is_idle);
        let mut scheduler = self.cores.scheduler.lock();
        let next = scheduler.preempt(&self.task, self.cores.here(), is_idle, monotonic_now());
        self.task.has_core.store(next.is_none(), SeqCst);
        self.task.is_victim.store(false, SeqCst);
        self.cores.carry_out(scheduler, next);
        self.leave_interrupts();
        self.await_core();
    }

    /// Before sleeping: an interrupt that this thread has been sent must not sleep with it.
    fn leave_interrupts(&self) {
        if interrupt::take() {
            interrupt::raise();
        }
        if !self.task.has_core() && self.cores.listens() {
            self.cores.idle.wake_listener();
        }
    }

    fn wake_self(&self) {
        self.note_core();
        self.cores.wake(&self.task);
    }

    /// The kernel has chosen a core for it already.
    fn note_core(&self) {
        self.cores.here().inspect(|&core| self.task.sleep.lock().history.last_core = core);
    }

    fn await_core(&self) {
        while !self.task.has_core() {
            thread::park();
        }
        self.loose_since.set(self.task.is_loose.load(SeqCst).then(Instant::now));
        // On a host that is slow to wake threads, each in turn would give way without having run.
        if self.task.is_victim.load(SeqCst) {
            let mut scheduler = self.cores.scheduler.lock();
            scheduler.begin_late(&self.task, monotonic_now());
            self.task.is_victim.store(false, SeqCst);
            self.cores.carry_out(scheduler, None);
            self.has_queued.set(true);
        }
    }

    fn lend<T>(&self, work: impl FnOnce() -> T) {
        let began = Instant::now();
        work();
        self.borrowed.set(self.borrowed.get() + began.elapsed());
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.release(None);
        self.leave_interrupts();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cores::LOOSE_PER_CORE;

    /// No thread comes to queue, so the numbers need not be those of real cores.
    fn cores(is_gathered: bool) -> &'static Cores {
        let cores = Box::leak(Box::new(Cores::new(vec![1000, 1001]).unwrap()));
        cores.set_gathered(is_gathered);
        cores
    }

    fn woken(cores: &'static Cores, why: Wake) -> Admission {
        let admission = Admission::asleep(cores, None, why);
        admission.start();
        admission
    }

    fn loose_and_free(cores: &Cores) -> [usize; 2] {
        [&cores.loose, &cores.free].map(|it| it.load(SeqCst))
    }

    #[test]
    fn a_thread_is_loose_only_when_gathered_and_until_it_has_computed() {
        let (spread, gathered) = (cores(false), cores(true));
        let threads = [woken(spread, Wake::Signal), woken(gathered, Wake::Signal)];
        assert_eq!([spread, gathered].map(loose_and_free), [[0, 1], [1, 2]]);
        threads[1].without_core(Wake::Reply, || assert_eq!(loose_and_free(gathered), [0, 2]));
        assert_eq!(loose_and_free(gathered), [1, 2]);
        thread::sleep(LONGEST_LOOSE);
        threads[1].pause(|| false);
        threads[1].without_core(Wake::Reply, || ());
        assert_eq!(loose_and_free(gathered), [0, 1]);
        drop(threads);
        assert_eq!([spread, gathered].map(loose_and_free), [[0, 2]; 2]);
    }

    #[test]
    fn only_so_many_are_loose_and_they_count_as_a_crowd() {
        let (cores, most) = (cores(true), 2 * LOOSE_PER_CORE);
        let _threads = Vec::from_iter((0..=most).map(|_| woken(cores, Wake::Signal)));
        assert_eq!((loose_and_free(cores), cores.waiting()), ([most, 1], most - 1));
        assert!(!cores.has_free());
    }
}
