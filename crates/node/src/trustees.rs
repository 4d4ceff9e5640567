//! The [trustees](tessellate_sys::process::trustee) that ended workers have left. Each is listed until its
//! memory is back, whoever has it.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;
use std::{mem, thread};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitOptions, waitpid};
use tessellate_net::Seat;
use tessellate_sys::process::Handle;
use tessellate_sys::process::trustee::await_pid;

use crate::freeing::{PATIENCE, put_down};

/// Longer than a lost node's lease and a roll call. The job may have halted, or gone on without this node.
const UNCLAIMED: Timespec = Timespec { tv_sec: 15, tv_nsec: 0 };
const GREETING_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Clone, Default)]
pub struct Trustees(Arc<Mutex<Vec<Arc<Trustee>>>>);

struct Trustee {
    /// Of the worker that left it.
    seat: Seat,
    pid: Pid,
    process: Handle,
    state: Mutex<State>,
}

enum State {
    /// For the job's next worker.
    Waiting(OwnedFd),
    Serving(Seat),
    Ending,
}

impl Trustees {
    /// For the worker that had the other end of `socket`, once it has been killed.
    pub fn receive(&self, seat: Seat, socket: OwnedFd) {
        // It may have been loading from its predecessor's.
        for trustee in self.0.lock().iter() {
            let mut state = trustee.state.lock();
            if matches!(*state, State::Serving(heir) if heir == seat) {
                *state = State::Ending;
            }
        }
        let Some((pid, has_pages)) = await_pid(&socket, Some(GREETING_PATIENCE)) else {
            // One that is only late ends as soon as it has greeted, and must be reaped.
            let reap_late = move || {
                let pid = await_pid(&socket, None).map(|it| it.0);
                drop(socket);
                pid.map(reap)
            };
            return drop(thread::Builder::new().name("trustee".into()).spawn(reap_late));
        };
        let Ok(process) = Handle::open(pid) else {
            drop(socket);
            return reap(pid);
        };
        let state = Mutex::new(if has_pages { State::Waiting(socket) } else { State::Ending });
        let trustee = Arc::new(Trustee { seat, pid, process, state });
        self.0.lock().push(trustee.clone());
        let (trustees, watched) = (self.clone(), trustee.clone());
        let watch = move || {
            if has_pages {
                watched.await_end(&UNCLAIMED);
            }
            trustees.see_off(&watched);
        };
        if thread::Builder::new().name("trustee".into()).spawn(watch).is_err() {
            self.see_off(&trustee);
        }
    }

    /// For a new worker. Any trustee that is of no use to it or another has gone when this returns.
    pub fn hand_over(&self, seat: Seat) -> Option<OwnedFd> {
        let all = self.0.lock().clone();
        let mut own = all.iter().rev().filter(|it| it.seat.job == seat.job);
        let socket = own.find_map(|it| it.take_socket(State::Serving(seat)));
        all.iter().for_each(|it| it.end_unless_serving());
        socket
    }

    fn see_off(&self, trustee: &Arc<Trustee>) {
        trustee.end_unless_serving();
        reap(trustee.pid);
        self.0.lock().retain(|it| !Arc::ptr_eq(it, trustee));
    }
}

impl Trustee {
    /// If it is waiting.
    fn take_socket(&self, next: State) -> Option<OwnedFd> {
        let mut state = self.state.lock();
        match mem::replace(&mut *state, next) {
            State::Waiting(socket) => Some(socket),
            other => {
                *state = other;
                None
            }
        }
    }

    fn end_unless_serving(&self) {
        drop(self.take_socket(State::Ending));
        if matches!(*self.state.lock(), State::Ending) {
            put_down(&self.process, self.pid.as_raw_pid() as u32, PATIENCE);
        }
    }

    fn await_end(&self, patience: &Timespec) {
        let end = &mut [PollFd::new(&self.process, PollFlags::IN)];
        let _ = retry_on_intr(|| poll(end, Some(patience)));
    }
}

fn reap(pid: Pid) {
    let _ = retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()));
}
