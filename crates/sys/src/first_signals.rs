//! The signals that this process was started with blocked or ignored. They are the program's to
//! inherit, and must not get in our own way.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::signals::{bit, replace_mask};

static BLOCKED: AtomicU64 = AtomicU64::new(0);
static IGNORED: AtomicU64 = AtomicU64::new(0);

/// Before `main`, since Rust's start-up ignores `SIGPIPE`.
#[used]
#[unsafe(link_section = ".init_array")]
static NOTE_IGNORED: extern "C" fn() = note_ignored;

extern "C" fn note_ignored() {
    for signal in 1..=64 {
        let mut action = [0_usize; 4];
        // SAFETY: it only fills `action`, which has the size of the kernel's `sigaction`.
        unsafe { libc::syscall(libc::SYS_rt_sigaction, signal, 0_usize, &raw mut action, 8_usize) };
        if action[0] == libc::SIG_IGN {
            IGNORED.fetch_or(bit(signal), Relaxed);
        }
    }
}

/// Call it before any thread or process is started.
pub fn set_aside() {
    BLOCKED.store(replace_mask(0), Relaxed);
    // SAFETY: no handler is installed. While it is ignored, no child can be waited for.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

/// Signal 1 is the lowest bit.
pub fn blocked() -> u64 {
    BLOCKED.load(Relaxed)
}

pub fn ignored() -> u64 {
    // So that the linker keeps it.
    std::hint::black_box(&NOTE_IGNORED);
    IGNORED.load(Relaxed)
}
