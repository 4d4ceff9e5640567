//! Starting threads, and hints to the host's scheduler about the calling one. Threads that it starts inherit them.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread::{Builder, JoinHandle, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use crate::checked;

/// Enough for any kernel's set of cores.
const MASK_WORDS: usize = 128;

/// Other programs of the user's may use up `ulimit -u` for a while.
const SHORTAGE_PATIENCE: Duration = Duration::from_secs(120);
const BETWEEN_TRIES: Duration = Duration::from_millis(20);

static IS_PATIENT: AtomicBool = AtomicBool::new(false);

/// For a process that has work to lose: from now on, [`start`] waits out a shortage of threads.
pub fn be_patient() {
    IS_PATIENT.store(true, Ordering::Relaxed);
}

/// For a thread that we cannot do without. It panics if there is none to be had.
pub fn start(name: &str, body: impl FnOnce() + Send + 'static) {
    try_start(name, body).unwrap_or_else(give_up);
}

/// The same, for a caller that can report a lasting shortage.
pub fn try_start<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    insist(body, |body| Builder::new().name(name.into()).spawn(body))
}

/// The same, in a scope.
pub fn start_in<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    body: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    insist(body, |body| Builder::new().spawn_scoped(scope, body)).unwrap_or_else(give_up)
}

/// In the standard library's words, which the launcher turns into advice.
fn give_up<T>(error: io::Error) -> T {
    panic!("failed to spawn thread: {error}")
}

fn insist<'a, T, H, F: FnOnce() -> T + Send + 'a>(
    body: F,
    spawn: impl Fn(Box<dyn FnOnce() -> T + Send + 'a>) -> io::Result<H>,
) -> io::Result<H> {
    let began = Instant::now();
    loop {
        // An attempt that fails drops what it was given.
        let (to_thread, from_starter) = mpsc::channel::<F>();
        match spawn(Box::new(move || from_starter.recv().expect("it is sent next")())) {
            Ok(thread) => return to_thread.send(body).map(|()| Ok(thread)).expect("it is waiting"),
            Err(_) if IS_PATIENT.load(Ordering::Relaxed) && began.elapsed() < SHORTAGE_PATIENCE => {
                std::thread::sleep(BETWEEN_TRIES)
            }
            Err(error) => return Err(error),
        }
    }
}

/// How late Linux lets an ordinary thread's timers be. Programs that poll with the shortest
/// possible sleep depend on it not to spin.
pub const TIMER_SLACK: Duration = Duration::from_micros(50);

/// For a thread that others wait on: when it wakes it goes ahead of guests that are computing
/// (from Linux 6.12), and its timers are exact. It gets no larger share of the CPU. Best effort.
pub fn mark_latency_critical() {
    const SHORTEST_SLICE: Duration = Duration::from_micros(100);
    set_policy(libc::SCHED_OTHER, SHORTEST_SLICE);
    set_timer_slack(Duration::from_nanos(1));
}

/// What the calling thread has used.
pub fn cpu_time() -> Duration {
    crate::read_clock(libc::CLOCK_THREAD_CPUTIME_ID).expect("every thread has a clock")
}

/// For bulk work: when it wakes it preempts nobody. Best effort.
pub fn mark_batch() {
    set_policy(libc::SCHED_BATCH, Duration::ZERO);
}

/// For a thread that runs guest code, in place of any mark that it inherited. Its slice is a little
/// longer than the kernel's usual one, so whatever else wakes on its core goes first (from Linux
/// 6.12): the launcher, or a process that carries the network. It keeps its share. Best effort.
pub fn mark_computing() {
    const SLICE: Duration = Duration::from_micros(3200);
    // Or it would take the core from the thread that hands it over, before that has sent its messages.
    set_policy(libc::SCHED_BATCH, SLICE);
    set_timer_slack(TIMER_SLACK);
}

fn set_timer_slack(slack: Duration) {
    // SAFETY: the call takes only numbers.
    unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, slack.as_nanos() as u64) };
}

/// A `slice` of zero asks for the default.
fn set_policy(policy: i32, slice: Duration) {
    // SAFETY: all zeroes is a valid `sched_attr`, and the pointer is to one of the size given.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        attributes.size = size_of::<libc::sched_attr>() as u32;
        attributes.sched_policy = policy as u32;
        // Asking for less than the present niceness would be refused.
        attributes.sched_nice = libc::getpriority(libc::PRIO_PROCESS, 0);
        attributes.sched_runtime = slice.as_nanos() as u64;
        libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0);
    }
}

/// The kernel's name for a thread of this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostThread(libc::pid_t);

impl HostThread {
    pub fn current() -> HostThread {
        // SAFETY: the call takes no argument and cannot fail.
        HostThread(unsafe { libc::gettid() })
    }

    /// Confines it to these cores. It must not have ended.
    pub fn pin(self, cores: &[usize]) -> io::Result<()> {
        let mut mask = [0_u64; MASK_WORDS];
        cores.iter().for_each(|core| mask[core / 64] |= 1 << (core % 64));
        // SAFETY: the mask is as long as we say.
        checked(unsafe {
            libc::sched_setaffinity(self.0, size_of_val(&mask), mask.as_ptr().cast())
        })
        .map(drop)
    }
}

/// Where the calling thread was running a moment ago.
pub fn current_core() -> usize {
    // SAFETY: the call takes no argument.
    unsafe { libc::sched_getcpu() as usize }
}

/// Confines the calling thread to these cores.
pub fn pin(cores: &[usize]) -> io::Result<()> {
    HostThread::current().pin(cores)
}

/// The cores that the thread may run on, in ascending order.
pub fn allowed_cores() -> io::Result<Vec<usize>> {
    let mut mask = [0_u64; MASK_WORDS];
    // SAFETY: the mask is as long as we say.
    checked(unsafe { libc::sched_getaffinity(0, size_of_val(&mask), mask.as_mut_ptr().cast()) })?;
    Ok((0..mask.len() * 64).filter(|core| mask[core / 64] >> (core % 64) & 1 == 1).collect())
}
