//! The launcher's end of a control connection.
//!
//! ```text
//! daemon:    its process id
//! launcher:  a Claim
//! daemon:    the worker's process id, or why there is none
//! launcher:  (), when it wants the worker ended
//! daemon:    how the worker ended, when it has
//! ```
//!
//! A daemon cannot tell a broken connection from a dead launcher, except by waiting: a living one
//! dials again, and repeats its claim.

use std::os::fd::OwnedFd;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::retry_on_intr;
use serde::{Deserialize, Serialize};
use tessellate_net::{Credentials, Error, Membership, Purpose, Session};
use tessellate_types::{JobTime, NodeId};

use crate::worker::Assignment;

/// A connection to a machine that gives no sign for this long is broken.
pub(crate) const SILENCE_LIMIT: Duration = Duration::from_secs(5);
/// How long a worker lives without a control connection.
pub(crate) const GRACE_SECONDS: u64 = 15;

const PATIENCE: Duration = Duration::from_secs(10);
/// Short enough for several attempts within the grace.
const REDIAL_PATIENCE: Duration = Duration::from_secs(4);
const REDIAL_PAUSE: Duration = Duration::from_millis(100);
/// For a connection that breaks while the worker is starting.
const START_ATTEMPTS: usize = 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    pub assignment: Assignment,
    /// Tells a repeated claim from a rival's.
    pub token: u64,
    /// A worker that has been heard of must never be replaced by a fresh one.
    pub may_start: bool,
}

pub(crate) type Started = Result<u32, String>;

/// A worker on some node. Its daemon kills it when this is dropped, or soon after this process dies.
pub struct Tenancy {
    pub daemon_pid: u32,
    pub worker_pid: u32,
    /// Readable once the worker is no longer wanted.
    notice: Arc<OwnedFd>,
    ending: mpsc::Receiver<Result<String, Error>>,
}

/// The thread that keeps a control connection open.
struct Keeper {
    credentials: Credentials,
    claim: Claim,
    notice: Arc<OwnedFd>,
}

impl Tenancy {
    /// `launched` is a reading of the job clock.
    pub fn begin(
        node: NodeId,
        membership: &Membership,
        credentials: &Credentials,
        launched: JobTime,
    ) -> Result<Tenancy, Error> {
        let assignment = Assignment { node, membership: membership.clone(), launched };
        let claim = Claim { assignment, token: rand::random(), may_start: true };
        let notice = Arc::new(eventfd(0, EventfdFlags::CLOEXEC)?);
        let mut keeper = Keeper { credentials: credentials.clone(), claim, notice: notice.clone() };
        let (session, daemon_pid, worker_pid) = (0..START_ATTEMPTS)
            .map(|_| keeper.dial(PATIENCE))
            .find(|outcome| !matches!(outcome, Err(Error::Closed)))
            .unwrap_or(Err(Error::Closed))?;
        keeper.claim.may_start = false;
        let (report, ending) = mpsc::channel();
        thread::Builder::new()
            .name("tenancy".into())
            .spawn(move || report.send(keeper.keep(session)))?;
        Ok(Tenancy { daemon_pid, worker_pid, notice, ending })
    }

    /// Has the worker killed, without waiting.
    pub fn end(&self) {
        rustix::io::write(&self.notice, &1_u64.to_ne_bytes()).expect("the counter has room");
    }

    /// Waits until the daemon has reaped the worker, and returns how it ended. [`Error::Closed`]
    /// means that the daemon is gone, or that this has been answered before.
    pub fn await_end(&mut self, patience: Duration) -> Result<String, Error> {
        self.ending.recv_timeout(patience).map_err(|error| match error {
            mpsc::RecvTimeoutError::Timeout => Error::Silent,
            mpsc::RecvTimeoutError::Disconnected => Error::Closed,
        })?
    }
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        self.end();
    }
}

impl Keeper {
    /// Returns the daemon's process id and the worker's too.
    fn dial(&self, patience: Duration) -> Result<(Session, u32, u32), Error> {
        let Assignment { node, membership, .. } = &self.claim.assignment;
        let address = &membership.addresses[node.index()];
        let (mut session, daemon_pid) =
            Session::dial(address, &self.credentials, Purpose::Control, patience)?;
        session.keep_alive(SILENCE_LIMIT)?;
        session.send(&self.claim)?;
        let worker_pid = session.receive::<Started>()?.map_err(Error::Refused)?;
        session.set_patience(PATIENCE)?;
        Ok((session, daemon_pid, worker_pid))
    }

    fn keep(&self, mut session: Session) -> Result<String, Error> {
        loop {
            if let Ok(how) = self.listen(session) {
                return Ok(how);
            }
            session = loop {
                match self.dial(REDIAL_PATIENCE) {
                    Ok((session, ..)) => break session,
                    Err(Error::Refused(why)) => return Ok(why),
                    Err(error) if error.is_deserted() => return Err(Error::Closed),
                    // Left alone, the daemon ends it.
                    Err(_) if self.has_notice() => return Err(Error::Silent),
                    Err(_) => thread::sleep(REDIAL_PAUSE),
                }
            };
        }
    }

    fn listen(&self, mut session: Session) -> Result<String, Error> {
        let mut either =
            [PollFd::new(&session, PollFlags::IN), PollFd::new(&self.notice, PollFlags::IN)];
        retry_on_intr(|| poll(&mut either, None))?;
        if either[0].revents().is_empty() {
            session.send(&())?;
        }
        session.receive()
    }

    fn has_notice(&self) -> bool {
        poll(&mut [PollFd::new(&self.notice, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
    }
}
