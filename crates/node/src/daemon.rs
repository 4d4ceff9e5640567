//! The daemon: one thread at the port, and one for each worker and each client of the store.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::convert::Infallible;
use std::net::TcpListener;
use std::process::{self, Child};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tessellate_net::{Credentials, Gate, Hatch, Purpose, Seat, Session};
use tessellate_store::Store;

use crate::child;
use crate::tenancy::Started;
use crate::worker::Assignment;

struct Daemon {
    credentials: Credentials,
    store: Option<Store>,
    workers: Mutex<HashMap<Seat, Hatch>>,
}

/// Serves any number of jobs, one after another or at once, until the process is killed.
pub fn serve(
    listener: TcpListener,
    credentials: Credentials,
    store: Option<Store>,
) -> Result<Infallible> {
    let mut gate = Gate::new(listener, credentials.clone())?;
    let daemon = Arc::new(Daemon { credentials, store, workers: Mutex::default() });
    loop {
        match gate.admit().context("cannot listen")? {
            (Purpose::Mesh(call), session) => {
                call.pass_on(session, daemon.workers.lock().get(&call.to));
            }
            (Purpose::Store, session) => {
                let daemon = daemon.clone();
                let serve = move || Store::serve(daemon.store.as_ref(), session);
                let _ = thread::Builder::new().name("store".into()).spawn(serve);
            }
            (Purpose::Control, session) => {
                let daemon = daemon.clone();
                // A failure of either kind closes the connection, and the launcher reports that.
                let _ = thread::Builder::new().spawn(move || daemon.host(session));
            }
        }
    }
}

impl Daemon {
    /// Runs one worker for the launcher at the other end of `session`.
    fn host(&self, mut session: Session) -> Result<()> {
        session.keep_alive()?;
        session.send(&process::id())?;
        let assignment: Assignment = session.receive()?;
        let seat = assignment.membership.seat(assignment.node);
        let mut worker = match self.start(seat, assignment) {
            Ok(worker) => worker,
            Err(error) => return Ok(session.send(&Started::Err(format!("{error:#}")))?),
        };
        let watched = watch(&mut session, &worker);
        self.workers.lock().remove(&seat);
        session.send(&child::end(&mut worker))?;
        watched
    }

    fn start(&self, seat: Seat, assignment: Assignment) -> Result<Child> {
        let mut workers = self.workers.lock();
        let Entry::Vacant(vacancy) = workers.entry(seat) else {
            bail!("it already runs {} of this job", seat.node);
        };
        let mut command = child::command("worker");
        tessellate_sys::leave_room_for_window(&mut command);
        let store = self.store.as_ref().map(|store| store.path().as_os_str());
        let (worker, hatch) = child::spawn(command, &(assignment, &self.credentials, store), None)?;
        vacancy.insert(hatch);
        Ok(worker)
    }
}

/// Returns when the worker has ended or the launcher has gone.
fn watch(session: &mut Session, worker: &Child) -> Result<()> {
    session.send(&Started::Ok(worker.id()))?;
    let worker = pidfd_open(Pid::from_child(worker), PidfdFlags::empty())?;
    let mut either = [PollFd::new(session, PollFlags::IN), PollFd::new(&worker, PollFlags::IN)];
    retry_on_intr(|| poll(&mut either, None))?;
    Ok(())
}
