//! Calls to stores. Each has a connection of its own, so a dead store holds up only its callers.

mod copy;
mod peer;
mod reader;
mod relay;
mod silence;
mod vigil;
mod writer;

use std::collections::BTreeSet;
use std::sync::Weak;
use std::thread;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tessellate_net::{Credentials, Limits, Purpose, Session};
use tessellate_protocol::commit::{Ledger, Mark, Sweep};
use tessellate_types::{Author, Block, Checkpoint, Epoch, JobId, Segment};

pub use reader::{Catalog, Reader};
pub use relay::{Relay, Routine, Successes};
pub use writer::{Home, Lag, Stripe, Writer, upload};

use crate::request::{Answer, Backlog, Request, TRANSFER_PATIENCE};
use crate::{Cause, Error, Inventory};

/// A call whose connection drops is made this many times in all.
const ATTEMPTS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(10);

/// Speaks for one epoch of one job. It holds no connection.
#[derive(Clone)]
pub struct Client {
    credentials: Credentials,
    pub job: JobId,
    pub epoch: Epoch,
    /// How long a store may be silent while its disk [does nothing](vigil). One that is moving a segment gets longer.
    pub patience: Duration,
    /// That longer time.
    pub transfer_patience: Duration,
    /// For calls that go [`everywhere`](Client::everywhere).
    pub limits: Limits,
    silences: Weak<silence::Silences>,
}

impl Client {
    pub fn new(credentials: Credentials, job: JobId, epoch: Epoch) -> Client {
        Client {
            credentials,
            job,
            epoch,
            patience: PATIENCE,
            transfer_patience: TRANSFER_PATIENCE,
            limits: Limits::default(),
            silences: Weak::new(),
        }
    }

    pub fn within(self, limits: Limits) -> Client {
        Client { patience: limits.stretch(PATIENCE), limits, ..self }
    }

    pub fn segment(&self, checkpoint: Checkpoint, author: Author) -> Segment {
        Segment { job: self.job, epoch: self.epoch, checkpoint, author }
    }

    pub fn list(&self, store: &str) -> Result<Inventory, Error> {
        self.call(store, &Request::List(self.job))
    }

    /// The same, but silence from a daemon that has taken the call is put down to its disk.
    /// A stuck one can still say that it has nothing of the job, so with `may_write` it must make its folder.
    pub fn list_or_find_stuck(&self, store: &str, may_write: bool) -> Result<Inventory, Error> {
        let list = |mut session| {
            let inventory: Inventory = ask(&mut session, &Request::List(self.job))?;
            let touch = Request::Witness(self.job, Epoch(0), 0);
            match may_write
                && inventory.ledger.fence.is_none()
                && ask::<()>(&mut session, &touch) == Err(Cause::Silent)
            {
                true => Err(Cause::Silent),
                false => Ok(inventory),
            }
        };
        let attempt = || match list(self.dial(store)?) {
            Err(Cause::Silent) => Err(Cause::Stuck),
            answer => answer,
        };
        persist(|| attempt().map_err(|cause| cause.at(store)))
    }

    /// Has it write and sync a sample. `hear` is told when it has begun, and of the bytes that it
    /// has to write besides. Returns how long it then took to read the sample back.
    pub fn try_disk(
        &self,
        store: &str,
        patience: Duration,
        hear: impl Fn(Backlog),
    ) -> Result<Duration, Error> {
        let attempt = || {
            let mut session = self.dial(store)?;
            wait_up_to(&session, patience)?;
            hear(Backlog::default());
            hear(ask(&mut session, &Request::Trial(self.job))?);
            answer(&mut session)
        };
        persist(|| attempt().map_err(|cause| cause.at(store)))
    }

    /// The jobs that have a commit mark there, whichever this client speaks for.
    pub fn jobs(&self, store: &str) -> Result<Vec<JobId>, Error> {
        self.call(store, &Request::Jobs)
    }

    /// Durably shuts out older epochs. Returns the ledger as it was, with the newest mark.
    pub fn fence(&self, store: &str) -> Result<Ledger, Error> {
        self.call(store, &Request::Fence(self.job, self.epoch))
    }

    /// Durably records that `checkpoint` is committed. It fences too.
    pub fn mark(&self, store: &str, checkpoint: Checkpoint, manifest: Block) -> Result<(), Error> {
        self.call(store, &Request::Mark(self.job, Mark { epoch: self.epoch, checkpoint, manifest }))
    }

    /// Deletes the segments of older epochs, and this epoch's up to and including checkpoint
    /// `through`, except those in `keep`. It fences too.
    pub fn collect(
        &self,
        store: &str,
        through: Checkpoint,
        keep: &BTreeSet<Segment>,
    ) -> Result<(), Error> {
        let sweep = Sweep { epoch: self.epoch, through, keep: keep.clone() };
        self.call(store, &Request::Collect(self.job, sweep))
    }

    /// Deletes these. It is sent only once, so after an answer nothing is on its way that could delete a later copy.
    pub fn discard(&self, store: &str, segments: &BTreeSet<Segment>) -> Result<(), Error> {
        self.call_once(store, &Request::Discard(self.job, self.epoch, segments.clone()))
    }

    /// Deletes all of the job's segments. If it had anything there, it can never write there again.
    pub fn forget(&self, store: &str) -> Result<(), Error> {
        self.call(store, &Request::Forget(self.job, self.epoch))
    }

    /// Begins a segment at each of `stores`, for a process that has none of its own.
    pub fn writer<'a>(
        &self,
        checkpoint: Checkpoint,
        author: Author,
        stores: impl IntoIterator<Item = &'a str>,
    ) -> Result<Writer, Error> {
        Writer::begin(self, self.segment(checkpoint, author), stores, None)
    }

    /// Whether its daemon takes a connection, whatever the state of its disk.
    pub fn can_reach(&self, store: &str) -> bool {
        (0..ATTEMPTS)
            .map(|_| self.dial(store))
            .find(|it| !matches!(it, Err(Cause::Dropped)))
            .is_some_and(|it| it.is_ok())
    }

    fn call<T: DeserializeOwned>(&self, store: &str, request: &Request) -> Result<T, Error> {
        persist(|| self.call_once(store, request))
    }

    fn call_once<T: DeserializeOwned>(&self, store: &str, request: &Request) -> Result<T, Error> {
        let attempt = || {
            let mut session = self.dial(store)?;
            self.wait_for_disks(&mut session, &[store], self.patience)?;
            ask(&mut session, request).inspect_err(|cause| self.on_no_answer(store, cause))
        };
        attempt().map_err(|cause| cause.at(store))
    }

    fn dial(&self, store: &str) -> Answer<Session> {
        self.ensure_not_silent(store)?;
        let dialled =
            Session::dial(store, &self.credentials, Purpose::Store, self.patience_for_greeting());
        let (session, welcome): (_, Answer<()>) =
            dialled.map_err(Cause::from).inspect_err(|cause| self.on_no_greeting(store, cause))?;
        wait_up_to(&session, self.patience)?;
        welcome.map(|()| session)
    }
}

/// Makes a call to all `stores` at once. The answers are in the same order.
pub fn at_each<T: Send>(stores: &[impl AsRef<str>], call: impl Fn(&str) -> T + Sync) -> Vec<T> {
    let call = &call;
    thread::scope(|scope| {
        let stores = stores.iter().map(AsRef::as_ref);
        let calls: Vec<_> = stores
            .map(|store| tessellate_sys::thread::start_in(scope, move || call(store)))
            .collect();
        calls.into_iter().map(|call| call.join().expect("a panic ends the process")).collect()
    })
}

/// For a request that can safely be repeated.
fn persist<T>(attempt: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 1..ATTEMPTS {
        match attempt() {
            Err(Error::At { cause: Cause::Dropped, .. }) => {}
            outcome => return outcome,
        }
    }
    attempt()
}

fn ask<T: DeserializeOwned>(session: &mut Session, request: &Request) -> Answer<T> {
    session.send(request)?;
    answer(session)
}

fn answer<T: DeserializeOwned>(session: &mut Session) -> Answer<T> {
    session.receive()?
}

fn wait_up_to(session: &Session, patience: Duration) -> Answer<()> {
    Ok(session.set_patience(patience).map_err(tessellate_net::Error::from)?)
}
