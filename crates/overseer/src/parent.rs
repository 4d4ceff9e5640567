//! A shell and `make` tell a death by a signal from an exit with the same status. So under them a run
//! ends as the native program would have. Any other parent gets the status that is promised.

use std::fs;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::SIGINT;
use tessellate_sys::inbox::act_by_default;
use tessellate_sys::process::is_shell;

static IF_ABANDONED: OnceLock<Box<dyn Fn(u8) + Send + Sync>> = OnceLock::new();
static WAS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// This process has been sent that signal.
pub fn has_heard(signal: i32) {
    WAS_INTERRUPTED.fetch_or(signal == SIGINT, Relaxed);
}

/// `act` is for a run that is unfinished, and has no overseer. It gets the status.
pub fn if_abandoned(act: impl Fn(u8) + Send + Sync + 'static) {
    let _ = IF_ABANDONED.set(Box::new(act));
}

/// Returns if an exit will do.
pub fn die_if_due(status: u8, is_abandoned: bool) {
    let parent = std::os::unix::process::parent_id();
    let is_under_shell = fs::read_link(format!("/proc/{parent}/exe")).is_ok_and(|it| is_shell(&it));
    // Otherwise it takes it that Ctrl-C was meant for us alone, and goes on.
    if WAS_INTERRUPTED.load(Relaxed) && i32::from(status) == 128 + SIGINT && is_under_shell {
        act_by_default(SIGINT);
    }
    IF_ABANDONED.get().filter(|_| is_abandoned).inspect(|act| act(status));
}
