//! Drives the lender of [`tessellate_protocol::loan`] against the real files.
//!
//! Lock order: the process table, then the lender, then a descriptor table or a habit.

mod habit;
mod offer;
mod serve;
mod turns;

use std::sync::{Arc, OnceLock};

pub use habit::Habit;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tessellate_hostfs::{Kind, start_thread};
use tessellate_linux::Interrupted;
use tessellate_linux::calls::{Call, Caller, Fd, FileCall, ProcessCall, Subject};
use tessellate_protocol::loan::{Descriptor, ExclusionId, Lender, Scope, Terms, ToBorrower};
use tessellate_types::{NodeId, Tid};

use self::habit::RecentWrites;
pub use self::turns::Turn;
use self::turns::Turns;
use super::request::{Outcome, Request, Stop};
use super::{Description, Files};

type Post = Box<dyn Fn(NodeId, Descriptor, ToBorrower) + Send + Sync>;

#[derive(Default)]
pub struct Loans {
    /// Nothing is lent unless this is set.
    pub post: OnceLock<Post>,
    state: Mutex<State>,
    /// A loan has been recalled or returned.
    changed: Condvar,
    turns: Turns,
}

#[derive(Default)]
struct State {
    lender: Lender<Lent>,
    recent_writes: RecentWrites,
    /// Whether a thread is looking out for changes by other processes.
    is_watched: bool,
    is_abandoned: bool,
}

struct Lent {
    file: Arc<Description>,
    terms: Terms,
    stamp: offer::Stamp,
}

/// While it lasts, no loan in its scope is out.
pub struct Exclusion(Arc<Loans>, ExclusionId);

impl Drop for Exclusion {
    fn drop(&mut self) {
        self.0.state.lock().lender.lift(self.1);
    }
}

impl Loans {
    /// Waits for the loans to come home. Fails only if the epoch ends first.
    pub fn exclude(self: &Arc<Loans>, scope: Scope) -> Result<Exclusion, Interrupted> {
        let exclusion = self.impose(scope.clone());
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| !state.lender.is_clear(&scope));
        let is_abandoned = state.is_abandoned;
        drop(state);
        if is_abandoned { Err(Interrupted) } else { Ok(exclusion) }
    }

    /// For the threads that receive messages, which must not wait for one.
    pub fn try_exclusion(self: &Arc<Loans>, scope: Scope) -> Option<Exclusion> {
        let exclusion = self.impose(scope.clone());
        self.is_clear(&scope).then_some(exclusion)
    }

    pub fn is_clear(&self, scope: &Scope) -> bool {
        let state = self.state.lock();
        state.lender.is_clear(scope) && !state.is_abandoned
    }

    /// Ends lending for good, and calls `then` once all that was written is in the files.
    pub fn wind_up(self: &Arc<Loans>, then: impl FnOnce() + Send + 'static) {
        self.update(|lender| lender.impose(Scope::Everything));
        if self.is_clear(&Scope::Everything) {
            return then();
        }
        let loans = self.clone();
        start_thread("origin-recall", move || {
            if loans.exclude(Scope::Everything).is_ok() {
                then();
            }
        });
    }

    /// The epoch is over, and what the nodes hold is lost with them.
    pub fn abandon(&self) {
        self.turns.abandon();
        let mut state = self.state.lock();
        state.is_abandoned |= !state.lender.loans().is_empty();
        state.lender.write_off();
        state.lender.impose(Scope::Everything);
        self.changed.notify_all();
    }

    fn impose(self: &Arc<Loans>, scope: Scope) -> Exclusion {
        Exclusion(self.clone(), self.update(|lender| lender.impose(scope)))
    }

    fn update<T>(&self, change: impl FnOnce(&mut Lender<Lent>) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state.lender);
        self.flush(&mut state);
        result
    }

    /// Under the lock, so that a recall cannot overtake its loan.
    fn flush(&self, state: &mut MutexGuard<State>) {
        for (node, descriptor, message) in state.lender.outbox.drain(..) {
            self.send(node, descriptor, message);
            self.changed.notify_all();
        }
    }

    fn send(&self, node: NodeId, descriptor: Descriptor, message: ToBorrower) {
        self.post.get().expect("something was lent")(node, descriptor, message);
    }
}

/// How the answer to a call may tell the job that another process has made a file ready.
#[derive(Clone, Copy, PartialEq)]
pub enum News {
    /// By way of a file that is open. Such calls are too common to cost loans whose files look the same.
    /// If it is a read, any loan of that descriptor is newer than its answer.
    Found { read: Option<(Tid, Fd)> },
    /// By a message or a name. Every loan for reading goes, since a store to a mapping may alter no time.
    Told,
}

impl Files {
    pub fn news_in(&self, caller: Caller, call: &Call) -> Option<News> {
        use FileCall::*;
        let call = match call {
            Call::File(call) => call,
            Call::FileAgain(_, call) => call,
            Call::Process(call) => {
                use ProcessCall::*;
                return matches!(call, Take { .. } | Accept(_) | Pending { .. } | Send(..))
                    .then_some(News::Told);
            }
        };
        let file = |fd| self.table(caller.process).ok()?.lock().get(fd).ok();
        match *call {
            Read { fd, .. } | Copy { from: (fd, _), .. } if file(fd)?.kind == Kind::Stream => {
                Some(News::Told)
            }
            Socket(..) | Poll { .. } | EpollWait { .. } => Some(News::Told),
            Read { fd, .. } => Some(News::Found { read: Some((caller.process, fd)) }),
            Seek { whence: libc::SEEK_SET | libc::SEEK_CUR, .. } => None,
            Copy { .. } | Device { .. } | Seek { .. } | ReadMapped { .. } => {
                Some(News::Found { read: None })
            }
            Open { .. } | Change(_) | List { .. } | ReadLink(_) => Some(News::Told),
            Status(Subject::Open(_)) => Some(News::Found { read: None }),
            Status(_) | Access { .. } | Attribute { .. } => Some(News::Told),
            FileSystem(_) | ChangeDirectory(_) | WorkingDirectory | AccessMapped { .. } => {
                Some(News::Told)
            }
            _ => None,
        }
    }
}

impl Description {
    /// The same for all that may share an offset, as two of the launcher's own descriptors can.
    /// A chance match costs only a recall.
    fn key(&self) -> usize {
        if self.given.is_some() {
            self.inode.number as usize
        } else {
            std::ptr::from_ref(self).addr()
        }
    }
}

impl Request<'_> {
    /// It lasts until the call ends.
    pub fn exclude(&self, scope: Scope) -> Outcome<()> {
        let loans = &self.files.loans;
        let exclusion = match self.may_wait {
            true => loans.exclude(scope)?,
            false => loans.try_exclusion(scope).ok_or(Stop::WouldWait)?,
        };
        self.exclusions.lock().push(exclusion);
        Ok(())
    }

    pub fn will_use(&self, file: &Description) -> Outcome<()> {
        self.exclude(Scope::Use { description: file.key(), inode: file.inode.key() })
    }

    /// Writing to a stream or closing it may tell another process that a file is ready.
    pub fn will_change(&self, kind: Kind) -> Outcome<()> {
        match kind {
            Kind::Regular(inode) => self.exclude(Scope::Change(inode.key())),
            Kind::Stream => self.exclude(Scope::Writes),
            Kind::Directory | Kind::Device => Ok(()),
        }
    }

    /// What a call needs, beyond what it finds out as it goes.
    pub fn will_serve(&self, call: &FileCall) -> Outcome<()> {
        use FileCall::*;
        if self.files.may_tell(self.caller, call) {
            // It may wait for long, and cannot tell of what is written meanwhile.
            drop(self.files.loans.exclude(Scope::Writes)?);
        }
        let number = |number: u32| number.try_into().unwrap_or(i32::MAX);
        self.exclude(match *call {
            Close(fd) | DuplicateOnto { onto: fd, .. } => Scope::Numbers(fd.0..=fd.0),
            CloseRange { first, last, .. } => Scope::Numbers(number(first)..=number(last)),
            // A lock may guard any file against any process.
            LockRange { .. } | LockFile { .. } => Scope::Everything,
            // A name may lead to any file, and a new name may tell others that one is ready.
            Status(Subject::Named { .. }) | Change(_) => Scope::Writes,
            SyncDisks { .. } => Scope::Writes,
            _ => return Ok(()),
        })
    }
}
