//! The [trustees](tessellate_sys::process::trustee) that ended workers have left, until their successors come.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitOptions, waitpid};
use tessellate_net::Seat;
use tessellate_sys::process::Handle;
use tessellate_sys::process::trustee::await_pid;

/// Longer than a lost node's lease and a roll call. The job may have halted, or gone on without this node.
const UNCLAIMED: Timespec = Timespec { tv_sec: 15, tv_nsec: 0 };
const EXIT_PATIENCE: Timespec = Timespec { tv_sec: 4, tv_nsec: 0 };
const GREETING_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Clone, Default)]
pub struct Trustees(Arc<Mutex<Vec<Waiting>>>);

struct Waiting {
    seat: Seat,
    socket: OwnedFd,
    has_pages: bool,
    process: Arc<Handle>,
}

impl Trustees {
    /// For the worker that had the other end of `socket`, once it has been killed.
    pub fn receive(&self, seat: Seat, socket: OwnedFd) {
        let Some((pid, has_pages)) = await_pid(&socket, Some(GREETING_PATIENCE)) else {
            // One that is only late ends as soon as it has greeted, and must be reaped.
            let reap_late = move || {
                let pid = await_pid(&socket, None).map(|it| it.0);
                drop(socket);
                pid.map(reap)
            };
            return drop(thread::Builder::new().name("trustee".into()).spawn(reap_late));
        };
        let Ok(process) = Handle::open(pid).map(Arc::new) else {
            drop(socket);
            return reap(pid);
        };
        self.0.lock().push(Waiting { seat, socket, has_pages, process: process.clone() });
        let trustees = self.clone();
        let watch = move || {
            if !has_pages {
                // It stays listed meanwhile, so that a new worker waits for the memory.
                let _ = process.kill_and_free();
            }
            has_ended(&process, &UNCLAIMED);
            trustees.take(|it| it == seat).into_iter().for_each(Waiting::end);
            reap(pid);
        };
        if thread::Builder::new().name("trustee".into()).spawn(watch).is_err() {
            self.take(|it| it == seat).into_iter().for_each(Waiting::end);
            reap(pid);
        }
    }

    /// For a new worker. It measures the free memory as it starts, so any other trustee must go first.
    pub fn hand_over(&self, seat: Seat) -> Option<OwnedFd> {
        let mut all = self.take(|_| true);
        let own = all
            .iter()
            .rposition(|it| it.seat.job == seat.job && it.has_pages)
            .map(|it| all.remove(it));
        all.into_iter().for_each(Waiting::end);
        own.map(|it| it.socket)
    }

    fn take(&self, is_wanted: impl Fn(Seat) -> bool) -> Vec<Waiting> {
        self.0.lock().extract_if(.., |it| is_wanted(it.seat)).collect()
    }
}

impl Waiting {
    fn end(self) {
        let _ = self.process.kill_and_free();
        has_ended(&self.process, &EXIT_PATIENCE);
    }
}

fn has_ended(process: &Handle, patience: &Timespec) -> bool {
    retry_on_intr(|| poll(&mut [PollFd::new(process, PollFlags::IN)], Some(patience))) == Ok(1)
}

fn reap(pid: Pid) {
    let _ = retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()));
}
