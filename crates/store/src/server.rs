//! The daemon's side: one thread for each client.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs, thread};

use rustix::fs::{StatVfsMountFlags, stat, statfs, statvfs};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};
use tempfile::NamedTempFile;
use tessellate_net::bulk;
use tessellate_net::{Credentials, Session, encode};
use tessellate_protocol::commit::Sweep;
use tessellate_sys::Disk;
use tessellate_types::{Epoch, JobId, Segment};

use crate::client::{Relay, Routine, Successes};
use crate::copying::{self, Stop};
use crate::disk::{Directory, Fetched, Meter, Note, Spool, at_disk};
use crate::request::{Answer, MOST_READ_BYTES, Progress, Request, TRANSFER_PATIENCE};
use crate::scrub::Scrubber;
use crate::trial::{read_back, spoiling, write_sample};
use crate::{Cause, Client, Inventory};

/// A checkpoint may be long in the writing, but a client that is paused for good must not keep its
/// draft for ever.
const CLIENT_PATIENCE: Duration = Duration::from_secs(3600);

/// What fails as one. Two copies count only if their machines differ.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Machine(pub String);

impl Machine {
    /// The running kernel, which containers share.
    pub fn this() -> io::Result<Machine> {
        Ok(Machine(fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().into()))
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Whether the file system that has this place, or would, is tmpfs or ramfs.
pub fn is_in_memory(path: &Path) -> bool {
    let path = Path::new(".").join(path);
    let kind = path.ancestors().find_map(|it| statfs(it).ok()).map(|it| it.f_type as u32);
    matches!(kind, Some(0x0102_1994 | 0x8584_58f6))
}

pub struct Store {
    directory: Directory,
    scrubber: Arc<Scrubber>,
    meter: Meter,
    identity: String,
    machine: Machine,
    domain: Option<String>,
    /// For copying to other stores.
    credentials: Credentials,
}

impl Store {
    /// Makes the directory if need be.
    pub fn open(path: &Path, machine: Machine, credentials: Credentials) -> io::Result<Store> {
        let directory = Directory::prepare(path)?;
        let (identity, scrubber) = (directory.identity()?, Scrubber::start(directory.clone())?);
        let meter = Meter::of(stat(path));
        Ok(Store { identity, directory, scrubber, meter, machine, domain: None, credentials })
    }

    /// The same, on the machine that the user has named, or else on this one. What is in
    /// memory is lost at a restart, so that is refused unless the user `trusts_memory`.
    pub fn open_on(
        path: &Path,
        machine: Option<String>,
        trusts_memory: bool,
        credentials: Credentials,
    ) -> io::Result<Store> {
        if !trusts_memory && is_in_memory(path) {
            return Err(io::Error::other("it is in memory, and checkpoints need a disk"));
        }
        Store::open(path, machine.map(Machine).map_or_else(Machine::this, Ok)?, credentials)
    }

    /// For a node that stands in for a machine. Its identity is its directory's name.
    pub fn stand_in(path: &Path, credentials: Credentials) -> io::Result<Store> {
        let directory = Directory::prepare(path)?;
        let identity = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        directory.show_identity(&identity);
        let machine = Machine(format!("the stand-in at {}", path.display()));
        let scrubber = Scrubber::start(directory.clone())?;
        let meter = Meter::of(stat(path));
        Ok(Store { identity, directory, scrubber, meter, machine, domain: None, credentials })
    }

    /// See [`Inventory::domain`].
    pub fn in_domain(self, domain: Option<String>) -> Store {
        Store { domain, ..self }
    }

    /// Removes a stand-in's store, once its daemon has ended. What cannot be removed is left.
    pub fn demolish(path: &Path) {
        let _ = Store::try_demolish(path);
    }

    pub fn try_demolish(path: &Path) -> io::Result<()> {
        Directory(path.into()).demolish()
    }

    /// Sweeps a stand-in's store without its daemon, which may be lost. What cannot be deleted is left.
    pub fn sweep_unserved(path: &Path, job: JobId, sweep: &Sweep) {
        let directory = Directory(path.into());
        let _ = directory.remove_dead_drafts();
        let _ = directory.job(job).collect_unless_busy(sweep);
    }

    /// Like [`Client::forget`], on the store's own machine and without its daemon.
    pub fn forget_unserved(path: &Path, job: JobId, epoch: Epoch) -> Result<(), Cause> {
        let directory = Directory(path.into());
        let _ = directory.remove_dead_drafts();
        directory.job(job).forget(epoch)
    }

    /// See [`Inventory::identity`].
    pub fn identity(&self) -> &str {
        &self.identity
    }

    pub fn machine(&self) -> &Machine {
        &self.machine
    }

    pub fn path(&self) -> &Path {
        &self.directory.0
    }

    /// That of the daemon which listens at this address.
    pub fn note(&self, address: SocketAddr) -> Note {
        Note::new(self.directory.clone(), address)
    }

    /// Whether a newer epoch of the job has begun here. It waits for no lock.
    pub fn has_fenced(&self, job: JobId, epoch: Epoch) -> bool {
        self.directory.job(job).ledger().is_ok_and(|ledger| ledger.admit(epoch).is_err())
    }

    /// Answers one client until it hangs up. A node that has no store says so.
    pub fn serve(store: Option<&Store>, mut session: Session) -> Result<(), tessellate_net::Error> {
        session.keep_alive(TRANSFER_PATIENCE)?;
        session.set_patience(CLIENT_PATIENCE)?;
        session.send(&store.map(drop).ok_or(Cause::NoStore))?;
        let Some(store) = store else { return Ok(()) };
        let mut room = None;
        loop {
            store.answer(&mut session, &mut room)?;
        }
    }

    fn answer(
        &self,
        session: &mut Session,
        room: &mut Option<Fetched>,
    ) -> Result<(), tessellate_net::Error> {
        let shelf = |job| self.directory.job(job);
        match session.receive()? {
            Request::List(job) => session.send(&at_disk(|| self.list(job))),
            Request::Jobs => {
                session.send(&at_disk(|| self.directory.marked_jobs().map_err(Cause::from)))
            }
            Request::Fence(job, epoch) => session.send(&at_disk(|| shelf(job).fence(epoch))),
            Request::Mark(job, mark) => {
                session.send(&at_disk(|| shelf(job).mark(mark, &self.identity)))
            }
            Request::Witness(job, by, revision) => {
                session.send(&at_disk(|| shelf(job).witness(by, revision)))
            }
            Request::Collect(job, sweep) => session.send(&at_disk(|| shelf(job).collect(&sweep))),
            Request::Discard(job, by, these) => {
                session.send(&at_disk(|| shelf(job).discard(by, &these)))
            }
            Request::Forget(job, epoch) => session.send(&at_disk(|| shelf(job).forget(epoch))),
            Request::Relay(relay) => session.send(&Answer::Ok(self.relay(&relay))),
            Request::Pulse => session.send(&Answer::Ok(self.meter.read())),
            Request::Trial(job) => {
                session.send(&Answer::Ok(self.directory.backlog()))?;
                let sample = |_| match self.scrubber.has_relapsed() {
                    true => Err(spoiling().into()),
                    false => Ok(write_sample(&self.directory)?),
                };
                session.send(&shelf(job).list().and_then(sample))
            }
            Request::Read { segment, offset, len } => {
                let bytes = self.directory.read(
                    segment,
                    offset,
                    len.min(MOST_READ_BYTES),
                    room.get_or_insert_default(),
                );
                session.send(&bytes.map(Bytes::new).map_err(Cause::from))
            }
            Request::Draft(segment) => {
                let outcome = self.lend_draft(session, segment);
                session.send(&outcome)
            }
            Request::Put { segment, by, is_copy } => self.take_in(session, segment, by, is_copy),
            Request::Copy { segment, by, to } => {
                let client = Client::new(self.credentials.clone(), segment.job, by);
                let outcome = match copying::send(&self.directory, session, &client, segment, &to) {
                    Ok(()) => Ok(Progress::Done),
                    Err(Stop::There(cause)) => Ok(Progress::FailedThere(cause)),
                    Err(Stop::Here(cause)) => Err(cause),
                };
                if let Err(Cause::Damaged | Cause::Disk(_)) = outcome {
                    self.scrubber.note_damaged(segment);
                }
                session.send(&outcome)
            }
        }
    }

    fn relay(&self, relay: &Relay) -> Successes {
        let (shelf, done) = (self.directory.job(relay.job), |()| encode(&()));
        let client = Client::new(self.credentials.clone(), relay.job, relay.epoch);
        thread::scope(|scope| {
            let below = tessellate_sys::thread::start_in(scope, || client.pass_on(relay));
            let own = at_disk(|| match &relay.routine {
                Routine::List => self.list(relay.job).map(|inventory| encode(&inventory)),
                Routine::Mark(mark) => shelf.mark(*mark, &self.identity).map(done),
                Routine::Witness(revision) => shelf.witness(relay.epoch, *revision).map(done),
                Routine::Collect(sweep) => shelf.collect(sweep).map(done),
                Routine::Forget => shelf.forget(relay.epoch).map(done),
            });
            let below = below.join().expect("a panic ends the process");
            [vec![own.ok().map(ByteBuf::from)], below].concat()
        })
    }

    fn list(&self, job: JobId) -> Answer<Inventory> {
        let shelf = self.directory.job(job);
        let (ledger, segments) = shelf.list()?;
        // The directory is made again if it has been deleted.
        let disk = self.path().ancestors().find_map(|path| statvfs(path).ok());
        let writable = disk.iter().find(|it| !it.f_flag.contains(StatVfsMountFlags::RDONLY));
        Ok(Inventory {
            identity: shelf.identity().unwrap_or_else(|| self.identity.clone()),
            machine: self.machine.clone(),
            domain: self.domain.clone(),
            ledger: ledger.unwrap_or_default(),
            is_ledger_damaged: ledger.is_none(),
            is_in_memory: is_in_memory(self.path()),
            is_copy: shelf.is_copy(),
            deserted_epoch: shelf.deserted_epoch(),
            disk: fs::File::open(self.path()).and_then(Disk::of).ok(),
            free_bytes: writable
                .filter(|it| it.f_favail > 0 || it.f_files == 0)
                .map_or(0, |disk| disk.f_bavail * disk.f_frsize),
            damaged: segments.keys().copied().filter(|&it| !self.scrubber.is_sound(it)).collect(),
            segments,
            is_ailing: self.scrubber.is_held_up() || writable.is_none(),
        })
    }

    /// The draft is ours, so it goes when its writer does, however that dies.
    fn lend_draft(&self, session: &mut Session, segment: Segment) -> Answer<()> {
        let draft = at_disk(|| self.begin(segment, segment.epoch, false))?;
        session.send(&Answer::Ok(draft.path().as_os_str()))?;
        session.receive::<()>()?;
        at_disk(|| self.publish(draft, segment, segment.epoch, false))
    }

    fn begin(&self, segment: Segment, by: Epoch, is_copy: bool) -> Answer<NamedTempFile> {
        self.directory.job(segment.job).admit(segment, by, is_copy)?;
        Ok(self.directory.draft()?)
    }

    fn publish(
        &self,
        draft: NamedTempFile,
        segment: Segment,
        by: Epoch,
        is_copy: bool,
    ) -> Answer<()> {
        read_back(&draft.reopen()?)?;
        self.directory.job(segment.job).publish(draft, segment, by, is_copy)?;
        self.scrubber.note_new(segment);
        Ok(())
    }

    fn take_in(
        &self,
        session: &mut Session,
        segment: Segment,
        by: Epoch,
        is_copy: bool,
    ) -> Result<(), tessellate_net::Error> {
        let begun = at_disk(|| -> Answer<_> {
            let draft = self.begin(segment, by, is_copy)?;
            Ok((Spool::new(draft.reopen()?)?, draft))
        });
        session.send(&begun.as_ref().map(drop))?;
        let Ok(begun) = begun else { return Ok(()) };
        bulk::take_in(
            session,
            begun,
            |(spool, _), piece| spool.append(piece).map(|()| spool.is_behind()),
            |(spool, draft)| {
                spool.finish()?;
                at_disk(|| self.publish(draft, segment, by, is_copy))
            },
        )
    }
}
