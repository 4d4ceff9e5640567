//! A worker measures the free memory as it starts, and a core frees only some gigabytes a second. So none
//! is started while a process that the daemon has killed is still giving memory back.

use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tessellate_sys::process::{Handle, is_running, is_stuck};

/// For a killed process that neither runs nor ends, as under a debugger.
pub const PATIENCE: Duration = Duration::from_secs(8);
const LOOK: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
/// One that waits for a disk in so many looks in a row is left behind.
const LOOKS_AT_THE_STUCK: u32 = 5;

/// Kills it, and waits for its end for as long as it is at work on that, and then for `patience`. Says whether
/// it is stuck instead: then it will never run again, and has no memory to give back.
pub fn put_down(process: &Handle, pid: u32, patience: Duration) -> bool {
    let _ = process.kill_and_free();
    let (mut last_at_work, mut looks) = (Instant::now(), 0);
    while looks < LOOKS_AT_THE_STUCK && last_at_work.elapsed() < patience {
        if poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&LOOK)) == Ok(1) {
            return false;
        }
        looks = if is_stuck(pid) { looks + 1 } else { 0 };
        if is_running(pid) {
            last_at_work = Instant::now();
        }
    }
    looks == LOOKS_AT_THE_STUCK
}
