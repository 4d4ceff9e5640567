//! Hints to the host's scheduler about the calling thread. Threads that it starts inherit them.

use std::io;
use std::time::Duration;

use crate::checked;

/// Enough for any kernel's set of cores.
const MASK_WORDS: usize = 128;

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
