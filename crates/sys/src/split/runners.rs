//! The threads that run translated code, and how to stop them.
//!
//! A check and its access are two steps, and a thread may rest between them for as long as it has no
//! core. We do not wait for it. A thread with a signal pending runs no further instruction before it
//! takes the signal, and translated code that is interrupted starts its instruction again.

use std::ptr::NonNull;
use std::sync::LazyLock;
use std::sync::atomic::{self, AtomicU64, Ordering};

use parking_lot::RwLock;
use tessellate_translate::{LONGEST_ACCESS, Slots};
use tessellate_types::{Addr, Span};

use crate::cpu::host;
use crate::{checked, signals};

static RUNNERS: RwLock<Vec<Listed>> = RwLock::new(Vec::new());

/// What other threads may see of one that has a `Vcpu`. It is valid as all zeroes.
#[repr(C)]
pub struct Runner {
    pub slots: Slots,
    /// Where it last faulted on a split page.
    pub last_fault: AtomicU64,
}

struct Listed {
    runner: NonNull<Runner>,
    thread: libc::pid_t,
}

// SAFETY: a `Runner` is all atomics.
unsafe impl Send for Listed {}
// SAFETY: as above.
unsafe impl Sync for Listed {}

impl Listed {
    fn runner(&self) -> &Runner {
        // SAFETY: see `list`.
        unsafe { self.runner.as_ref() }
    }

    fn is_inside(&self) -> bool {
        self.runner().slots.is_inside.load(Ordering::SeqCst)
    }

    fn hazard(&self) -> Addr {
        Addr(self.runner().slots.hazard.load(Ordering::Acquire))
    }

    fn kick(&self) {
        // SAFETY: the call takes only numbers, and the thread lives while it is listed.
        unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), self.thread, signals::KICK) };
    }
}

/// Whether this machine has what translated code needs.
pub fn are_possible() -> bool {
    static ANSWER: LazyLock<bool> = LazyLock::new(|| {
        host::has_fsgsbase()
            && is_x86_feature_detected!("bmi2")
            && membarrier(libc::MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED).is_ok()
    });
    *ANSWER
}

/// # Safety
/// The calling thread must `unlist` the runner before either of them ends.
pub unsafe fn list(runner: &Runner) {
    // SAFETY: the call takes no argument and cannot fail.
    RUNNERS.write().push(Listed { runner: runner.into(), thread: unsafe { libc::gettid() } });
}

pub fn unlist(runner: &Runner) {
    RUNNERS.write().retain(|listed| listed.runner != runner.into());
}

/// When this returns, any access to the spans whose check began before the call is complete, or
/// will never be made.
pub fn stop_accesses(spans: &[Span]) {
    stop(|hazard| spans.iter().any(|span| span.overlaps(Span::at(hazard, LONGEST_ACCESS))));
}

/// When this returns, no thread runs translated code that it entered before the call.
pub fn stop_all() {
    stop(|_| true);
}

fn stop(is_suspect: impl Fn(Addr) -> bool) {
    atomic::fence(Ordering::SeqCst);
    let runners = RUNNERS.read();
    let mut others: Vec<&Listed> = runners.iter().filter(|it| it.is_inside()).collect();
    if others.is_empty() {
        return;
    }
    let mut kick_suspects =
        || others.extract_if(.., |it| is_suspect(it.hazard())).map(Listed::kick).count();
    // A barrier makes running threads take their signals, and shows us the hazards that were still
    // in their store buffers. Most suspects are known beforehand, so one is usually enough.
    kick_suspects();
    interrupt_cores();
    if kick_suspects() > 0 {
        interrupt_cores();
    }
}

/// Interrupts all threads in translated code, and returns some addresses that threads used lately.
pub fn sample() -> Vec<Addr> {
    let mut used = Vec::new();
    for listed in RUNNERS.read().iter() {
        used.push(Addr(listed.runner().last_fault.swap(0, Ordering::Relaxed)));
        if listed.is_inside() {
            used.push(listed.hazard());
            listed.kick();
        }
    }
    used
}

fn interrupt_cores() {
    membarrier(libc::MEMBARRIER_CMD_PRIVATE_EXPEDITED).expect("the process has registered");
}

fn membarrier(command: libc::c_int) -> std::io::Result<i64> {
    // SAFETY: the call takes only numbers.
    checked(unsafe { libc::syscall(libc::SYS_membarrier, command, 0, 0) })
}
