//! Ends what a time limit would have ended, while the run's pipes are still open.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::thread::sleep;
use std::time::{Duration, Instant};

use libc::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use rustix::io::ioctl_fionread;
use tessellate_sys::child::kill;
use tessellate_sys::frozen::Freezing;
use tessellate_sys::process::status;

use super::family::{Family, is_launcher, is_make, stat};
use super::{STOPPED, Unfinished, heed};
use crate::slurm;

/// For the readers to pass on what they have had.
const READERS_PATIENCE: Duration = Duration::from_secs(20);
/// For the script's other runs to take their last checkpoints.
const RUNS_PATIENCE: Duration = Duration::from_secs(600);
/// For a process to act on `SIGTERM`.
const SIGNAL_PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

/// Nothing of the script runs from the run's end until all of it has been signalled.
pub fn end_script(family: &Family, run: &mut Unfinished, is_watched: bool) {
    send(family.ancestors.iter().rev(), SIGSTOP);
    run.call = None;
    let mut runs = family.everyone().1;
    runs.retain(|&it| is_launcher(it));
    // One that we are holding has not begun.
    runs.retain(|&it| status(it).is_ok_and(|it| it.tracerpid as u32 != std::process::id()));
    send(&runs, SIGTERM);
    wait_until(RUNS_PATIENCE, || have_ended(&runs));
    await_readers(family, &run.pipes, false);
    slurm::await_end_of_grace_time();

    send(&family.everyone().0, SIGSTOP);
    // Now none can start another.
    let mut everyone = family.everyone().0;
    everyone.extend(&family.ancestors);
    let is_cancelled = slurm::cancel_job();
    let would_go_on = |&&pid: &&i32| {
        heed::shrugs_off_sigterm(pid) || pid == family.script && !is_watched && !is_cancelled
    };
    send(&everyone, SIGTERM);
    send(family.ancestors.iter().filter(would_go_on), SIGKILL);
    send(&everyone, SIGCONT);
    // None can end before its tracer attends to it, and that may be us.
    everyone.retain(|&it| stat(it).is_some_and(|it| it.state != 't'));
    wait_until(SIGNAL_PATIENCE, || have_ended(&everyone));
}

/// For a script that goes on. Those end who would keep half an output, whatever the script does.
pub fn end_consumers(family: &Family, pipes: &BTreeMap<i32, OwnedFd>, status: u8) {
    let mut readers = await_readers(family, pipes, true);
    // `SIGTERM` gives a pipeline the status of a stop, which must not hide that of a halt.
    if status != STOPPED {
        // A log's may still have the reason in their buffers.
        let of_log = family.readers_of_errors(true);
        readers.retain(|it| !of_log.contains(it));
        end_with(&readers, status);
        readers.clear();
    }
    // `make` deletes a half-made target only after a signal.
    let children = [family.launcher].into_iter().chain(family.ancestors.iter().copied());
    let makes = children.zip(&family.ancestors).filter(|it| is_make(*it.1, it.0)).map(|it| it.1);
    let all = Vec::from_iter(makes.chain(&readers).copied());
    for signal in [SIGSTOP, SIGTERM, SIGCONT] {
        send(&all, signal);
    }
    wait_until(SIGNAL_PATIENCE, || have_ended(&readers));
}

/// One that cannot be made to exit is killed.
fn end_with(readers: &[i32], status: u8) {
    let freeze = |&pid: &i32| (pid, Freezing::begin(pid).and_then(Freezing::finish));
    // The last goes first, so that none sees the end of the one before.
    for (pid, reader) in Vec::from_iter(readers.iter().rev().map(freeze)) {
        let _ =
            reader.and_then(|mut it| it.call_unprepared(libc::SYS_exit_group, &[status.into()]));
        send(stat(pid).map(|_| &pid), SIGKILL);
    }
}

/// Returns them, once they have taken all that there is, and wait for more.
fn await_readers(family: &Family, pipes: &BTreeMap<i32, OwnedFd>, only_own: bool) -> Vec<i32> {
    let (readers, numbers) = family.readers(only_own);
    let are_idle = || {
        let is_empty =
            |number| pipes.get(number).is_none_or(|it| !ioctl_fionread(it).is_ok_and(|it| it > 0));
        numbers.iter().all(is_empty)
            && readers.iter().filter_map(|&it| stat(it)).all(|it| it.state == 'S')
    };
    let stay_idle = || (0..3).all(|_| are_idle().then(|| sleep(POLL)).is_some());
    wait_until(READERS_PATIENCE, || have_ended(&readers) || stay_idle());
    readers
}

fn have_ended(processes: &[i32]) -> bool {
    processes.iter().all(|&it| stat(it).is_none())
}

fn wait_until(patience: Duration, is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() && began.elapsed() < patience {
        sleep(POLL);
    }
}

fn send<'a>(processes: impl IntoIterator<Item = &'a i32>, signal: i32) {
    // One may have just ended.
    processes.into_iter().for_each(|&pid| _ = kill(pid, signal));
}
