//! Finds all that is descended from a job's children, wherever it has gone.
//!
//! Parents, groups and sessions change, and the launcher has children of its own. But a hard limit
//! is handed down through every `fork` and `execve`, cannot be raised again, and shows in `/proc`.
//! So each child gets one that is too large to matter, and that no other job has.

use std::collections::HashSet;
use std::io::{self, Read};
use std::ops::RangeInclusive;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};
use std::{fs, thread};

use serde::{Deserialize, Serialize};

use super::{fork_helper, kill, reap};

/// The first that is unlimited is used, so a job that a child starts marks its own with the next.
const RESOURCES: [usize; 3] =
    [libc::RLIMIT_LOCKS as _, libc::RLIMIT_RTTIME as _, libc::RLIMIT_RSS as _];
const EPOCH_MASK: u64 = (1 << 22) - 1;
const LEAST_MARK: u64 = 1 << 62;
/// A process that has been killed may be waiting for a disk.
const DEATH_PATIENCE: Duration = Duration::from_secs(60);

/// Of one epoch's children.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Mark(u64);

impl Mark {
    /// `job` must be as good as random.
    pub fn new(job: u64, epoch: u64) -> Mark {
        Mark(LEAST_MARK | job & (LEAST_MARK - 1) & !EPOCH_MASK | epoch & EPOCH_MASK)
    }

    /// Puts it among the limits that a child is to have. Returns false if none can bear it.
    #[must_use]
    pub fn put_in(self, wanted: &mut [[u64; 2]]) -> bool {
        let own = crate::limits::of_process(0);
        let free = RESOURCES.into_iter().find(|&it| own[it][1] == libc::RLIM_INFINITY);
        free.inspect(|&it| wanted[it] = [wanted[it][0].min(self.0), self.0]).is_some()
    }

    /// Whether this process has it, and has not ended.
    pub fn is_on(self, pid: i32) -> bool {
        look_at(pid, &(self.0..=self.0)).is_ok_and(|found| found == Found::Living)
    }

    pub fn living(self) -> io::Result<Vec<i32>> {
        living(&(self.0..=self.0))
    }

    /// Kills all that have it, or that of an earlier epoch, and returns when they have gone.
    pub fn kill_all(self) -> io::Result<()> {
        let began = Instant::now();
        loop {
            let pids = living(&(self.0 & !EPOCH_MASK..=self.0))?;
            let Some(first) = pids.first() else { return Ok(()) };
            // None may see another end, and take half of its input for the whole.
            pids.iter().for_each(|&pid| drop(kill(pid, libc::SIGSTOP)));
            pids.iter().for_each(|&pid| drop(kill(pid, libc::SIGKILL)));
            if began.elapsed() > DEATH_PATIENCE {
                let why = format!("process {first}, which the job started, cannot be killed");
                return Err(io::Error::other(why));
            }
            thread::sleep(Duration::from_millis(2) + began.elapsed() / 8);
        }
    }
}

#[derive(PartialEq)]
enum Found {
    Stranger,
    Living,
    /// Perhaps just now, and after a `fork`.
    Ended,
}

/// A list of processes is not of one instant, so it is read until a second has no news.
fn living(marks: &RangeInclusive<u64>) -> io::Result<Vec<i32>> {
    let (mut seen, mut found) = (HashSet::new(), Vec::new());
    loop {
        let mut may_have_missed = seen.is_empty();
        let entries = fs::read_dir("/proc")?.collect::<io::Result<Vec<_>>>()?;
        let pids = entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        for pid in Vec::from_iter(pids.filter(|&pid| seen.insert(pid))) {
            match look_at(pid, marks)? {
                Found::Stranger => {}
                Found::Living => found.push(pid),
                Found::Ended => may_have_missed = true,
            }
        }
        if !may_have_missed || !found.is_empty() || seen.is_empty() {
            return Ok(found);
        }
    }
}

fn look_at(pid: i32, marks: &RangeInclusive<u64>) -> io::Result<Found> {
    let limits = read(pid, "limits")?;
    let is_mark = |word: &str| word.parse().is_ok_and(|it| marks.contains(&it));
    if !limits.is_empty() && !limits.split_whitespace().any(is_mark) {
        return Ok(Found::Stranger);
    }
    let status = read(pid, "status")?;
    // A process whose first thread has left looks like a zombie.
    let is_zombie = status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
    let has_ended = limits.is_empty() || status.is_empty() || is_zombie;
    Ok(if has_ended { Found::Ended } else { Found::Living })
}

/// Empty if the process has gone, or is hidden from us.
fn read(pid: i32, name: &str) -> io::Result<String> {
    use libc::{EACCES, ENOENT, EPERM, ESRCH};
    match fs::read(format!("/proc/{pid}/{name}")) {
        Err(error) if matches!(error.raw_os_error(), Some(ENOENT | ESRCH | EACCES | EPERM)) => {
            Ok(String::new())
        }
        bytes => Ok(String::from_utf8_lossy(&bytes?).into_owned()),
    }
}

/// A process that kills all that have a mark if we die, however that happens. Dropping it spares them.
pub struct Reaper {
    pid: i32,
    _lifeline: UnixStream,
}

impl Reaper {
    /// It also kills them once `await_successor` returns, though we may only be paused or cut off. That may
    /// take no lock but the C allocator's.
    pub fn new(
        mark: Mark,
        await_successor: Option<impl FnOnce() + Send + 'static>,
    ) -> io::Result<Reaper> {
        let (pid, _lifeline) = fork_helper(|mut lifeline| {
            // SAFETY: it takes only numbers.
            unsafe { libc::setpgid(0, 0) };
            // It may be stuck at a server just when we die.
            if let Some(wait) = await_successor {
                let _ = thread::Builder::new().spawn(move || (wait(), mark.kill_all()));
            }
            let _ = lifeline.read_exact(&mut [0]);
            mark.kill_all()
        })?;
        Ok(Reaper { pid, _lifeline })
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        if kill(self.pid, libc::SIGKILL).is_ok() {
            reap(self.pid);
        }
    }
}
