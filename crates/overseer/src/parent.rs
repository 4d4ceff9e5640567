//! A shell and `make` tell a death by a signal from an exit with the same status. So under them a run
//! ends as the native program would have. Any other parent gets the status that is promised.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{env, fs};

use libc::{SIGINT, SIGTERM};
use rustix::process::{Pid, getpgid, getpgrp};
use tessellate_sys::child::kill;
use tessellate_sys::inbox::act_by_default;
use tessellate_sys::process::{Stat, is_shell};

static WAS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// This process has been sent that signal.
pub fn has_heard(signal: i32) {
    WAS_INTERRUPTED.fetch_or(signal == SIGINT, Relaxed);
}

/// Returns if an exit will do. `is_abandoned` says that the run is unfinished, and has no overseer.
pub fn die_if_due(status: u8, is_abandoned: bool) {
    let parent = std::os::unix::process::parent_id();
    let Ok(program) = fs::read_link(format!("/proc/{parent}/exe")) else { return };
    // Otherwise it takes it that Ctrl-C was meant for us alone, and goes on.
    if WAS_INTERRUPTED.load(Relaxed) && i32::from(status) == 128 + SIGINT && is_shell(&program) {
        act_by_default(SIGINT);
    }
    // Otherwise it keeps a half-made target.
    if is_abandoned && is_make(parent) {
        act_by_default(SIGTERM);
    } else if is_abandoned && is_shell(&program) && is_plain_recipe(parent) {
        let _ = kill(parent as i32, SIGTERM);
    }
}

/// Whether that shell has a line of `make`'s which fails if any of its commands does.
fn is_plain_recipe(shell: u32) -> bool {
    let words = fs::read_to_string(format!("/proc/{shell}/cmdline")).unwrap_or_default();
    let is_plain = |line: &str| {
        !line.contains(['|', ';', '\n', '(', '`', '!'])
            && ![". ", "source "].iter().any(|it| line.contains(it))
    };
    words.split_once("\0-c\0").is_some_and(|it| is_plain(it.1))
        && Stat::of(shell).is_some_and(|it| is_make(it.relatives()[0] as u32))
}

/// It counts itself in its children's variable. A scheduler's daemon may only have passed that on,
/// but it starts another process group.
fn is_make(parent: u32) -> bool {
    let (Ok(level), Ok(theirs)) =
        (env::var("MAKELEVEL"), fs::read(format!("/proc/{parent}/environ")))
    else {
        return false;
    };
    getpgid(Pid::from_raw(parent as i32)) == Ok(getpgrp())
        && !theirs.split(|&it| it == 0).any(|it| it == format!("MAKELEVEL={level}").as_bytes())
}
