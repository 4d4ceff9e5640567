//! An original whose launcher died between the commit and the hand-over. It is left stopped, with
//! its memory and its locks.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use procfs::process::{Process, Stat};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde::{Deserialize, Serialize};

/// Its threads need a core to take the stop that is pending.
const TIME_TO_STOP: Duration = Duration::from_secs(5);
/// It may have much memory to free.
const TIME_TO_END: Timespec = Timespec { tv_sec: 300, tv_nsec: 0 };

/// Tells the original from any other process, and from the proxy that it becomes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub pid: i32,
    boot: Option<String>,
    started: u64,
    stack: u64,
}

impl Fingerprint {
    pub(crate) fn of(stat: &Stat) -> Fingerprint {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
        Fingerprint { pid: stat.pid, boot, started: stat.starttime, stack: stat.startstack }
    }

    /// Returns whether it was still there. Fails if it is running, since the job would be its twin.
    pub fn end_leftover(&self) -> Result<bool> {
        let pid = self.pid;
        let handle = pidfd_open(Pid::from_raw(pid).context("no process id")?, PidfdFlags::empty());
        let deadline = Instant::now() + TIME_TO_STOP;
        loop {
            let stat = Process::new(pid).and_then(|process| process.stat());
            match stat.ok().filter(|stat| Fingerprint::of(stat) == *self).map(|it| it.state) {
                None => return Ok(false),
                Some('T' | 't') => break,
                Some(_) => sleep(Duration::from_millis(20)),
            }
            ensure!(
                Instant::now() < deadline,
                "process {pid} has gone on by itself since it was adopted: let it finish, and \
                 discard this job with `tessellate remove`"
            );
        }
        let handle = handle?;
        pidfd_send_signal(&handle, Signal::KILL)?;
        let mut ended = [PollFd::new(&handle, PollFlags::IN)];
        let has_ended = retry_on_intr(|| poll(&mut ended, Some(&TIME_TO_END)))? == 1;
        ensure!(has_ended, "process {pid}, which was adopted, does not end: try again once it has");
        Ok(true)
    }
}
