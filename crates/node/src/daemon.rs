//! The daemon: one thread at the port, and one for each worker and each client of the store.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::net::TcpListener;
use std::os::fd::{AsFd, OwnedFd};
use std::process::{self, Child};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use tessellate_net::{Credentials, Gate, Hatch, Purpose, Seat, Session};
use tessellate_store::Store;
use tessellate_sys::process::{Handle, can_free_the_killed, is_running, kernel, pid_space};

use crate::tenancy::{Claim, Ending, GRACE, Processes, SILENCE_LIMIT, Started};
use crate::trustees::Trustees;
use crate::wards::Wards;
use crate::{child, freeing, lifeline};

const SECOND: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
const BETWEEN_SIGNS: Duration = Duration::from_secs(1);
const REMEMBERED_ENDINGS: usize = 16;

struct Daemon {
    credentials: Credentials,
    store: Option<Store>,
    workers: Mutex<HashMap<Seat, Arc<Tenant>>>,
    /// For a launcher that asks only afterwards, since another held the connection.
    endings: Mutex<VecDeque<(Seat, String)>>,
    trustees: Trustees,
}

/// A worker.
struct Tenant {
    seat: Seat,
    token: u64,
    pid: u32,
    pidfd: Handle,
    process: Mutex<Child>,
    hatch: Hatch,
    /// Leads to the trustee that it may leave.
    to_trustee: Mutex<Option<OwnedFd>>,
    wards: Wards,
    /// How many levels of the tree are below it.
    levels: u32,
    /// Its holders' open connections. There may be two, if one died without our knowing yet.
    connections: AtomicU64,
    /// Since one was last opened, the seconds in which there was none.
    seconds_alone: AtomicU64,
    is_fenced: AtomicBool,
    is_killed: AtomicBool,
}

/// Serves any number of jobs, one after another or at once, until the process is killed.
pub fn serve(
    listener: TcpListener,
    credentials: Credentials,
    store: Option<Store>,
) -> Result<Infallible> {
    let mut gate = Gate::new(listener, credentials.clone())?;
    // Workers inherit it. One that many nodes turn to has two connections to each.
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    // And this. A write beyond `ulimit -f` must fail its checkpoint, and not kill the writer.
    tessellate_sys::outsiders::ignore(&[rustix::process::Signal::XFSZ.as_raw()]);
    tessellate_sys::thread::be_patient();
    tessellate_sys::memory::limit_arenas(tessellate_sys::memory::FEW_ARENAS);
    let (workers, endings, trustees) = Default::default();
    let daemon = Arc::new(Daemon { credentials, store, workers, endings, trustees });
    loop {
        match gate.admit().context("cannot listen")? {
            (Purpose::Mesh(call), session) => {
                call.pass_on(session, daemon.workers.lock().get(&call.to).map(|it| &it.hatch));
            }
            (Purpose::Store, session) => {
                let daemon = daemon.clone();
                let serve = move || Store::serve(daemon.store.as_ref(), session);
                let _ = thread::Builder::new().name("store".into()).spawn(serve);
            }
            (Purpose::Doctor, session) => {
                let daemon = daemon.clone();
                let _ = thread::Builder::new().spawn(move || {
                    tessellate_doctor::answer(session, &daemon.credentials, daemon.store.as_ref())
                });
            }
            (Purpose::Sounding, session) => {
                let daemon = daemon.clone();
                let _ = thread::Builder::new()
                    .spawn(move || tessellate_net::sounding::answer(session, &daemon.credentials));
            }
            (Purpose::Lifeline, session) => {
                let daemon = daemon.clone();
                let _ = thread::Builder::new()
                    .spawn(move || lifeline::serve(session, &daemon.credentials));
            }
            (Purpose::Control, session) => {
                let daemon = daemon.clone();
                // A failure of either kind closes the connection, and the launcher tries again.
                let _ = thread::Builder::new().spawn(move || daemon.host(session));
            }
        }
    }
}

impl Daemon {
    /// Serves one control connection. If that starts a worker, this thread must outlive it.
    fn host(self: &Arc<Self>, mut session: Session) -> Result<()> {
        session.keep_alive(SILENCE_LIMIT)?;
        session.send(&process::id())?;
        let claim: Claim = session.receive()?;
        let (node, limits) = (claim.assignment.node, claim.assignment.membership.limits);
        session.keep_alive(limits.stretch(SILENCE_LIMIT))?;
        let (tenant, is_new) = match giving_signs(&mut session, || self.find_or_start(&claim)) {
            Ok(found) => found,
            Err(error) => {
                return Ok(session.send(&Some(Started::Err((node, format!("{error:#}")))))?);
            }
        };
        if is_new {
            self.watch_fence(&tenant).inspect_err(|_| drop(self.evict(&tenant)))?;
        }
        tenant.connections.fetch_add(1, Ordering::SeqCst);
        tenant.seconds_alone.store(0, Ordering::SeqCst);
        let (daemon_pid, worker_pid) = (process::id(), tenant.pid);
        let own =
            Processes { node, daemon_pid, worker_pid, pid_space: pid_space(), kernel: kernel() };
        let start = || tenant.wards.start(&claim, &self.credentials, own);
        let started = if tenant.levels == 0 { start() } else { giving_signs(&mut session, start) };
        if started.is_err() {
            self.evict(&tenant);
            return Ok(session.send(&Some(started))?);
        }
        if tenant.attend(&mut session, started).is_ok() {
            // One that neither runs nor ends, as under a debugger, is not to be waited for.
            let ending =
                giving_signs_if(&mut session, || is_running(tenant.pid), || self.evict(&tenant));
            return Ok(session.send(&Some(ending))?);
        }
        tenant.connections.fetch_sub(1, Ordering::SeqCst);
        drop(session);
        if is_new {
            tenant.await_end_or_abandonment(limits.stretch(GRACE));
            self.evict(&tenant);
        }
        Ok(())
    }

    /// This job's, whose launcher may have died just now, and any other job's that has yet to free its memory.
    fn end_predecessors(&self, seat: Seat) {
        let is_outdated = |old: &&Arc<Tenant>| {
            old.seat.job == seat.job && old.seat.epoch < seat.epoch
                || old.is_killed.load(Ordering::SeqCst)
        };
        let outdated: Vec<_> = self.workers.lock().values().filter(is_outdated).cloned().collect();
        for tenant in outdated {
            tenant.put_down(freeing::PATIENCE);
            self.receive_trustee(&tenant);
        }
    }

    fn receive_trustee(&self, tenant: &Tenant) {
        // Held meanwhile, so that a successor waits for it.
        let mut socket = tenant.to_trustee.lock();
        socket.take().into_iter().for_each(|it| self.trustees.receive(tenant.seat, it));
    }

    /// Also says whether it is new.
    fn find_or_start(&self, claim: &Claim) -> Result<(Arc<Tenant>, bool)> {
        let &Claim { ref assignment, token, may_start } = claim;
        let seat = assignment.membership.seat(assignment.node);
        let mut trustee = None;
        if may_start {
            self.end_predecessors(seat);
            trustee = self.trustees.hand_over(seat);
        }
        let mut workers = self.workers.lock();
        match workers.get(&seat) {
            Some(tenant) if tenant.token == token => return Ok((tenant.clone(), false)),
            Some(_) => bail!("it already runs {} of this job", seat.node),
            None if !may_start => match self.endings.lock().iter().find(|(it, _)| *it == seat) {
                Some((_, how)) => bail!("{how}"),
                None => bail!("its daemon no longer knows of it"),
            },
            None => {}
        }
        let mut command = child::command("worker");
        tessellate_sys::pass_on_inherited(&mut command, &assignment.inherited);
        tessellate_sys::leave_room_for_window(&mut command);
        // Otherwise it uses the disk through us, since one thread that stuck there would keep its heap.
        let store = self.store.as_ref().filter(|_| can_free_the_killed());
        let store = store.map(|store| store.path().as_os_str());
        let (Hatch(to_trustee), Hatch(for_trustee)) = Hatch::pair()?;
        let orders = (assignment, &self.credentials, store);
        let (mut worker, hatch) = child::spawn(command, &orders, Some(for_trustee.as_fd()))?;
        // A worker that has died already is found out as any other is.
        let _ = hatch.send(&true, trustee.as_ref().map(AsFd::as_fd));
        let pidfd = Handle::open(Pid::from_child(&worker))
            .inspect_err(|_| drop(child::end(&mut worker)))?;
        let (pid, process) = (worker.id(), Mutex::new(worker));
        let (connections, seconds_alone, is_fenced, is_killed) = Default::default();
        let tenant = Arc::new(Tenant {
            seat,
            token,
            pid,
            pidfd,
            process,
            hatch,
            to_trustee: Mutex::new(Some(to_trustee)),
            wards: Wards::default(),
            levels: assignment.membership.tree().height(seat.node),
            connections,
            seconds_alone,
            is_fenced,
            is_killed,
        });
        workers.insert(seat, tenant.clone());
        Ok((tenant, true))
    }

    /// A launcher that took the job over by way of the stores has no other way to stop the old one.
    /// The thread that looks may stick on the disk.
    fn watch_fence(self: &Arc<Self>, tenant: &Arc<Tenant>) -> Result<()> {
        let (daemon, seat, tenant) = (self.clone(), tenant.seat, Arc::downgrade(tenant));
        let watch = move || {
            while tenant.strong_count() > 0 {
                thread::sleep(Duration::from_secs(1));
                if daemon.store.iter().any(|store| store.has_fenced(seat.job, seat.epoch)) {
                    tenant.upgrade().inspect(|it| it.is_fenced.store(true, Ordering::SeqCst));
                }
            }
        };
        if self.store.is_some() {
            thread::Builder::new().name("fence".into()).spawn(watch)?;
        }
        Ok(())
    }

    /// Says how the worker ended. Callers are told that it is gone only once it can run no more.
    fn evict(&self, tenant: &Arc<Tenant>) -> Ending {
        let mut process = tenant.process.lock();
        if process.try_wait().is_ok_and(|status| status.is_some()) {
            tenant.wards.release();
        }
        let how = match tenant.put_down(Duration::MAX) && tenant.clone().reap_later().is_ok() {
            true => "killed while it was stuck on a disk".into(),
            false => child::end(&mut process),
        };
        drop(process);
        self.receive_trustee(tenant);
        let mut endings = self.endings.lock();
        endings.push_front((tenant.seat, how.clone()));
        endings.truncate(REMEMBERED_ENDINGS);
        drop(endings);
        self.workers.lock().retain(|_, other| !Arc::ptr_eq(other, tenant));
        Ending { how, below: tenant.wards.end(tenant.levels) }
    }
}

/// The holder must not blame this node for the time that those below it take, or that memory takes to free.
fn giving_signs<T>(session: &mut Session, work: impl FnOnce() -> T) -> T {
    giving_signs_if(session, || true, work)
}

fn giving_signs_if<T>(
    session: &mut Session,
    is_due: impl Fn() -> bool + Send,
    work: impl FnOnce() -> T,
) -> T {
    thread::scope(|scope| {
        let (_until_done, done) = mpsc::channel::<()>();
        // Without a thread, the work has as long as a node with none below it.
        let _ = thread::Builder::new().spawn_scoped(scope, move || {
            while done.recv_timeout(BETWEEN_SIGNS) == Err(RecvTimeoutError::Timeout)
                && (!is_due() || session.send(&None::<()>).is_ok())
            {}
        });
        work()
    })
}

impl Tenant {
    /// See [`freeing::put_down`].
    fn put_down(&self, patience: Duration) -> bool {
        self.is_killed.store(true, Ordering::SeqCst);
        freeing::put_down(&self.pidfd, self.pid, patience)
    }

    fn reap_later(self: Arc<Self>) -> io::Result<()> {
        let reap = move || {
            let _ = retry_on_intr(|| poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], None));
            child::end(&mut self.process.lock())
        };
        thread::Builder::new().name("reaper".into()).spawn(reap).map(drop)
    }

    /// Returns when the worker has ended or is to be. Fails if the connection does.
    fn attend(&self, session: &mut Session, started: &Started) -> Result<()> {
        session.send(&Some(started))?;
        let mut either =
            [PollFd::new(session, PollFlags::IN), PollFd::new(&self.pidfd, PollFlags::IN)];
        while retry_on_intr(|| poll(&mut either, Some(&SECOND)))? == 0 {
            if self.is_fenced.load(Ordering::SeqCst) {
                return Ok(());
            }
        }
        if either[1].revents().is_empty() {
            session.receive::<()>()?;
        }
        Ok(())
    }

    /// Seconds are counted one by one, so that a pause of this daemon is not held against anyone.
    fn await_end_or_abandonment(&self, grace: Duration) {
        while self.seconds_alone.load(Ordering::SeqCst) < grace.as_secs()
            && !self.is_fenced.load(Ordering::SeqCst)
        {
            if poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], Some(&SECOND)) == Ok(1) {
                return;
            }
            if self.connections.load(Ordering::SeqCst) == 0 {
                self.seconds_alone.fetch_add(1, Ordering::SeqCst);
            }
        }
    }
}
