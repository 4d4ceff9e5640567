//! `make` deletes a half-made target only if its own child dies of a signal. A run that has no
//! guard sees to that itself, unless something between the two may try it again.

use std::iter;
use std::path::Path;

use libc::{SIGKILL, SIGTERM};
use procfs::process::{FDPermissions, Stat};
use tessellate_sys::child::kill;
use tessellate_sys::inbox::act_by_default;

use super::family::{files, is_make, stat, words};
use super::heed;
use crate::Scheduler;

/// For an unfinished run that is about to exit. `spares_script` is `--script-checks-status`.
pub fn end_recipe(spares_script: bool) {
    let line =
        Vec::from_iter(iter::successors(stat(std::process::id() as i32), |it| stat(it.ppid)));
    // A scheduler's daemon may only have passed `make`'s variable on, but it starts another process
    // group. So does `timeout`.
    let has_recipe = |pair: &[Stat]| {
        is_make(pair[1].pid, pair[0].pid)
            && (pair[0].pgrp == pair[1].pgrp
                || Scheduler::current().is_none() && is_wrapper(pair[0].pid))
    };
    let Some(count) = line.windows(2).position(has_recipe) else { return };
    let between = &line[1..=count];
    if between.is_empty() {
        act_by_default(SIGTERM);
    }
    if !spares_script && between.iter().all(|it| is_wrapper(it.pid) || heed::gives_up(it.pid)) {
        for (at, pid) in between.iter().rev().map(|it| it.pid).enumerate() {
            let _ = match heed::is_shell(pid) && !heed::shrugs_off_sigterm(pid) {
                true => kill(pid, SIGTERM),
                false if at == 0 || heed::is_shell(pid) => kill(pid, SIGKILL),
                false => Ok(()),
            };
        }
    }
}

/// Such as `timeout` and `time`. One that is given a script of its own may be trying again.
fn is_wrapper(pid: i32) -> bool {
    let (own, theirs) = (words(std::process::id() as i32), words(pid));
    // An interpreter has closed its script. A lock or a report is still open.
    let open = files(pid, FDPermissions::empty());
    let is_script = |word: &String| {
        let file = Path::new(&format!("/proc/{pid}/cwd")).join(word).canonicalize();
        file.is_ok_and(|it| it.is_file() && !open.contains(&it))
    };
    let options = theirs.strip_suffix(&own[..]).and_then(|it| it.get(1..));
    !heed::is_shell(pid) && options.is_some_and(|it| !it.iter().any(is_script))
}
