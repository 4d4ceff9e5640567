//! A hold on one process, which cannot come to mean another that has the same pid.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{Mode, OFlags, open, openat};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::Stat;

const LOOK: Duration = Duration::from_millis(10);

/// It polls as readable once the process has ended.
pub struct Handle {
    process: Arc<OwnedFd>,
    end: Arc<OwnedFd>,
}

impl Handle {
    /// Fails with `ESRCH` if there is no such process.
    pub fn open(pid: Pid) -> rustix::io::Result<Handle> {
        match pidfd_open(pid, PidfdFlags::empty()).map(Arc::new) {
            Err(Errno::NOSYS) => Handle::through_proc(pid),
            opened => opened.map(|it| Handle { process: it.clone(), end: it }),
        }
    }

    /// RHEL 8 has no `pidfd_open`. The directory in `/proc` takes signals, but cannot be polled.
    fn through_proc(pid: Pid) -> rustix::io::Result<Handle> {
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        let process = match open(format!("/proc/{}", pid.as_raw_nonzero()), flags, Mode::empty()) {
            Err(Errno::NOENT) => return Err(Errno::SRCH),
            opened => Arc::new(opened?),
        };
        let end = Arc::new(eventfd(0, EventfdFlags::CLOEXEC)?);
        let (watched, bell) = (Arc::downgrade(&process), end.clone());
        let watch = move || {
            while watched.upgrade().is_some_and(|it| !has_ended(&it)) {
                thread::sleep(LOOK);
            }
            rustix::io::write(bell, &1_u64.to_ne_bytes())
        };
        thread::Builder::new().spawn(watch).or(Err(Errno::AGAIN))?;
        Ok(Handle { process, end })
    }

    pub fn kill(&self) -> rustix::io::Result<()> {
        pidfd_send_signal(&self.process, Signal::KILL)
    }

    /// A thread that is stuck on a disk would keep all of the memory. Linux before 5.15 only kills.
    pub fn kill_and_free(&self) -> io::Result<()> {
        self.kill()?;
        let process = self.process.as_raw_fd();
        // SAFETY: it takes only numbers, and touches only a process that has been killed.
        crate::checked(unsafe { libc::syscall(libc::SYS_process_mrelease, process, 0) }).map(drop)
    }
}

/// Whether [`Handle::kill_and_free`] frees anything here.
pub fn can_free_the_killed() -> bool {
    // SAFETY: it takes only numbers, and this one is no process's.
    let outcome = crate::checked(unsafe { libc::syscall(libc::SYS_process_mrelease, -1, 0) });
    outcome.is_err_and(|it| it.raw_os_error() == Some(libc::EBADF))
}

impl AsFd for Handle {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.end.as_fd()
    }
}

/// A first thread is a zombie already while the others are still ending.
fn has_ended(directory: &OwnedFd) -> bool {
    use io::Read;

    let (mut bytes, file) = (Vec::new(), openat(directory, "stat", OFlags::CLOEXEC, Mode::empty()));
    match file.map_err(Into::into).and_then(|it| fs::File::from(it).read_to_end(&mut bytes)) {
        Ok(_) => Stat::parse(&bytes).is_some_and(|it| (it.0.state, it.0.num_threads) == ('Z', 1)),
        Err(error) => matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)),
    }
}

#[test]
fn an_end_is_seen_in_both_ways() {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    for open in [Handle::open, Handle::through_proc] {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let handle = open(Pid::from_child(&child)).unwrap();
        let poll = |tv_sec| {
            let patience = Timespec { tv_sec, tv_nsec: 0 };
            rustix::io::retry_on_intr(|| {
                poll(&mut [PollFd::new(&handle, PollFlags::IN)], Some(&patience))
            })
        };
        assert_eq!(poll(0), Ok(0));
        handle.kill().unwrap();
        assert_eq!(poll(60), Ok(1));
        child.wait().unwrap();
    }
}
