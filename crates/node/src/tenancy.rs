//! The near end of a control connection. The launcher holds one to each of its children in the
//! tree, and each daemon one to each child of its worker.
//!
//! ```text
//! daemon:  its process id
//! holder:  a Claim
//! daemon:  None, each second while it waits for memory, or starts those below it
//! daemon:  the process ids of its whole branch, or who could not be started and why
//! holder:  (), when it wants the branch ended
//! daemon:  None, each second while the worker frees its memory
//! daemon:  how its worker ended, when it has
//! ```
//!
//! A daemon cannot tell a broken connection from a dead holder, except by waiting: a living one
//! dials again, and repeats its claim. So does the launcher, where the tree has broken.

use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::retry_on_intr;
use serde::{Deserialize, Serialize};
use tessellate_net::{Credentials, Error, Membership, Purpose, Session};
use tessellate_sys::thread::try_start;
use tessellate_types::{JobTime, NodeId, Span};

use crate::worker::Assignment;

/// A connection to a machine that gives no sign for this long is broken.
pub(crate) const SILENCE_LIMIT: Duration = Duration::from_secs(5);
/// How long a worker lives without a control connection.
pub(crate) const GRACE: Duration = Duration::from_secs(15);
// A lost launcher's workers must be gone within 20 s.
const _: () = assert!(SILENCE_LIMIT.as_millis() + GRACE.as_millis() <= 20_000);
/// How long each level of the tree waits to hear that the one below has ended.
pub const ENDING_PATIENCE: Duration = Duration::from_millis(500);

const PATIENCE: Duration = Duration::from_secs(10);
/// Short enough for several attempts within the grace.
const REDIAL_PATIENCE: Duration = Duration::from_secs(4);
const REDIAL_PAUSE: Duration = Duration::from_millis(100);
/// For a connection that breaks while the worker is starting.
const START_ATTEMPTS: usize = 10;

#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    pub(crate) assignment: Assignment,
    /// Tells a repeated claim from a rival's.
    pub(crate) token: u64,
    /// A worker that has been heard of must never be replaced by a fresh one.
    pub(crate) may_start: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Processes {
    pub node: NodeId,
    pub daemon_pid: u32,
    pub worker_pid: u32,
    /// Where those numbers mean something.
    pub pid_space: Option<u64>,
    pub kernel: Option<u64>,
}

impl Processes {
    /// Whether the worker is. False if that cannot be told from here.
    pub fn is_known_dead(&self) -> bool {
        tessellate_sys::process::is_known_dead(self.worker_pid, self.pid_space)
    }
}

/// The node that could not be started, and why.
pub type Refusal = (NodeId, String);
pub(crate) type Started = Result<Vec<Processes>, Refusal>;

#[derive(Serialize, Deserialize)]
pub struct Ending {
    pub how: String,
    /// The workers below it that are known to have been reaped.
    pub below: Vec<NodeId>,
}

/// A worker on some node, and those below it. Their daemons kill them when this is dropped, or
/// soon after this process dies.
pub struct Tenancy {
    pub node: NodeId,
    notice: Arc<Notice>,
    ending: mpsc::Receiver<Result<Ending, Error>>,
    /// What to say once the daemon's last word has been returned.
    afterwards: fn() -> Error,
}

struct Notice {
    /// Readable once the worker is no longer wanted.
    bell: OwnedFd,
    /// It is to be left to another holder, and not ended.
    is_released: AtomicBool,
    /// The daemon has said that the worker is still ending.
    has_sign: AtomicBool,
}

impl Notice {
    fn new() -> io::Result<Notice> {
        let (is_released, has_sign) = Default::default();
        Ok(Notice { bell: eventfd(0, EventfdFlags::CLOEXEC)?, is_released, has_sign })
    }
}

/// The thread that keeps a control connection open.
struct Keeper {
    credentials: Credentials,
    claim: Claim,
    notice: Arc<Notice>,
}

impl Claim {
    /// The launcher's, on a whole epoch. `launched` is a reading of the job clock.
    pub fn new(membership: Membership, launched: JobTime, inherited: Vec<Span>) -> Claim {
        let assignment = Assignment { node: NodeId::LAUNCHER, membership, launched, inherited };
        Claim { assignment, token: rand::random(), may_start: true }
    }

    /// Starts all children at once, and they theirs. So a worker exists before any below it.
    pub fn start_children(
        &self,
        credentials: &Credentials,
    ) -> Result<(Vec<Tenancy>, Vec<Processes>), Refusal> {
        let start = |child| match self.keeper(child, credentials).map(Keeper::start) {
            Ok(outcome) => outcome,
            Err(error) => Err((child, error.to_string())),
        };
        let children = self.assignment.membership.tree().children(self.assignment.node);
        let (tenancies, processes): (_, Vec<_>) = thread::scope(|scope| {
            let starts = Vec::from_iter(
                children.map(|child| tessellate_sys::thread::start_in(scope, move || start(child))),
            );
            let join = |it: thread::ScopedJoinHandle<_>| it.join().expect("a panic ends us");
            starts.into_iter().map(join).collect::<Result<_, _>>()
        })?;
        Ok((tenancies, processes.concat()))
    }

    /// Reaches, without waiting, a worker that another holder started.
    pub fn rejoin(&self, node: NodeId, credentials: &Credentials) -> io::Result<Tenancy> {
        self.keeper(node, credentials)?.spawn(None)
    }

    fn keeper(&self, node: NodeId, credentials: &Credentials) -> io::Result<Keeper> {
        let mut claim = self.clone();
        claim.assignment.node = node;
        Ok(Keeper { credentials: credentials.clone(), claim, notice: Arc::new(Notice::new()?) })
    }
}

impl Tenancy {
    /// Has the workers killed, without waiting.
    pub fn end(&self) {
        rustix::io::write(&self.notice.bell, &1_u64.to_ne_bytes()).expect("the counter has room");
    }

    /// Whether its daemon has said, since the last call, that the worker is still freeing its memory.
    pub fn is_freeing(&self) -> bool {
        self.notice.has_sign.swap(false, SeqCst)
    }

    pub(crate) fn release(self) {
        self.notice.is_released.store(true, SeqCst);
    }

    /// Waits until the daemon has reaped the worker. [`Error::Closed`] means that the ending has been
    /// returned before. [`Error::Vacant`] means that the daemon seems to be gone, but a firewall or a
    /// broken tunnel looks the same, so the worker may live on.
    pub fn await_end(&mut self, patience: Duration) -> Result<Ending, Error> {
        let outcome = self.ending.recv_timeout(patience).map_err(|error| match error {
            mpsc::RecvTimeoutError::Disconnected => (self.afterwards)(),
            mpsc::RecvTimeoutError::Timeout => Error::Silent,
        })?;
        self.afterwards = match outcome {
            Ok(_) => || Error::Closed,
            Err(Error::Vacant) => || Error::Vacant,
            Err(_) => || Error::Silent,
        };
        outcome
    }
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        self.end();
    }
}

impl Keeper {
    fn start(self) -> Result<(Tenancy, Vec<Processes>), Refusal> {
        let node = self.claim.assignment.node;
        let (session, started) = (0..START_ATTEMPTS)
            .map(|_| self.dial(PATIENCE))
            .find(|outcome| !matches!(outcome, Err(Error::Closed)))
            .unwrap_or(Err(Error::Closed))
            .map_err(|error| (node, error.to_string()))?;
        let processes = started?;
        Ok((self.spawn(Some(session)).map_err(|error| (node, error.to_string()))?, processes))
    }

    fn spawn(mut self, session: Option<Session>) -> io::Result<Tenancy> {
        self.claim.may_start = false;
        let (node, notice) = (self.claim.assignment.node, self.notice.clone());
        let (report, ending) = mpsc::channel();
        let keep = move || report.send(self.keep(session));
        try_start("tenancy", keep)?;
        Ok(Tenancy { node, notice, ending, afterwards: || Error::Silent })
    }

    fn dial(&self, usual_patience: Duration) -> Result<(Session, Started), Error> {
        let Assignment { node, membership, .. } = &self.claim.assignment;
        let (address, limits) = (&membership.addresses[node.index()], membership.limits);
        let patience = limits.stretch(usual_patience);
        let (mut session, _): (_, u32) =
            Session::dial(address, &self.credentials, Purpose::Control, patience)?;
        session.keep_alive(limits.stretch(SILENCE_LIMIT))?;
        session.set_patience(patience)?;
        session.send(&self.claim)?;
        let started = loop {
            if let Some(started) = session.receive()? {
                break started;
            }
        };
        session.set_patience(PATIENCE)?;
        Ok((session, started))
    }

    fn keep(&self, mut session: Option<Session>) -> Result<Ending, Error> {
        loop {
            if let Some(Ok(ending)) = session.take().map(|it| self.listen(it)) {
                return Ok(ending);
            }
            if self.notice.is_released.load(SeqCst) {
                return Err(Error::Silent);
            }
            match self.dial(REDIAL_PATIENCE) {
                Ok((new, Ok(_))) => session = Some(new),
                Ok((_, Err((_, how)))) => return Ok(Ending { how, below: Vec::new() }),
                Err(Error::Vacant) => return Err(Error::Vacant),
                // Left alone, the daemon ends it.
                Err(_) if self.has_notice() => return Err(Error::Silent),
                Err(_) => thread::sleep(REDIAL_PAUSE),
            }
        }
    }

    fn listen(&self, mut session: Session) -> Result<Ending, Error> {
        let mut either =
            [PollFd::new(&session, PollFlags::IN), PollFd::new(&self.notice.bell, PollFlags::IN)];
        retry_on_intr(|| poll(&mut either, None))?;
        if self.notice.is_released.load(SeqCst) {
            return Err(Error::Closed);
        }
        if either[0].revents().is_empty() {
            session.send(&())?;
        }
        loop {
            match session.receive()? {
                Some(ending) => return Ok(ending),
                None => self.notice.has_sign.store(true, SeqCst),
            }
        }
    }

    fn has_notice(&self) -> bool {
        let bell = PollFd::new(&self.notice.bell, PollFlags::IN);
        poll(&mut [bell], Some(&Timespec::default())) == Ok(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The launcher asks twice about the head of a branch, and takes `Closed` for proof of death.
    #[test]
    fn a_daemon_that_was_out_of_reach_is_never_said_to_be_gone() {
        let notice = Arc::new(Notice::new().unwrap());
        let (report, ending) = mpsc::channel();
        let mut tenancy = Tenancy { node: NodeId(0), notice, ending, afterwards: || Error::Silent };
        assert!(report.send(Err(Error::Silent)).is_ok());
        drop(report);
        for _ in 0..3 {
            assert!(matches!(tenancy.await_end(Duration::ZERO), Err(Error::Silent)));
        }
    }
}
