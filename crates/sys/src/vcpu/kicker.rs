use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{read_clock, signals};

/// Lets other threads interrupt a [`Vcpu`](crate::Vcpu) and read its clock. It may outlive it.
#[derive(Clone, Debug)]
pub struct Kicker(Arc<Mutex<Target>>);

/// It is locked while in use, so that the thread's id cannot meanwhile pass to another thread.
#[derive(Debug)]
enum Target {
    Thread { process: i32, thread: i32, used_before: Duration },
    Gone { cpu_time: Duration },
}

impl Kicker {
    pub(super) fn for_this_thread() -> Kicker {
        // SAFETY: neither call takes an argument or can fail.
        let (process, thread) = unsafe { (libc::getpid(), libc::gettid()) };
        let used_before = thread_cpu_time(thread);
        Kicker(Arc::new(Mutex::new(Target::Thread { process, thread, used_before })))
    }

    pub(super) fn retire(&self) {
        let cpu_time = self.cpu_time();
        *self.0.lock() = Target::Gone { cpu_time };
    }

    /// Makes the guest return [`Trap::Kicked`](crate::Trap): promptly if it is running, and
    /// otherwise before its next instruction. Kicks that are not yet seen count as one.
    /// The runtime's own system calls are never interrupted.
    pub fn kick(&self) {
        if let Target::Thread { process, thread, .. } = *self.0.lock() {
            // SAFETY: the call takes only numbers, and the signal has a handler.
            unsafe { libc::syscall(libc::SYS_tgkill, process, thread, signals::KICK) };
        }
    }

    /// What the host thread has used since this was made, in the guest and in the runtime.
    pub fn cpu_time(&self) -> Duration {
        match *self.0.lock() {
            Target::Thread { thread, used_before, .. } => thread_cpu_time(thread) - used_before,
            Target::Gone { cpu_time } => cpu_time,
        }
    }
}

fn thread_cpu_time(thread: i32) -> Duration {
    const ONE_THREAD_AS_SCHEDULED: i32 = 0b110;
    read_clock(!thread << 3 | ONE_THREAD_AS_SCHEDULED)
        .expect("a thread drops its Vcpu before it exits")
}
