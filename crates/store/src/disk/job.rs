//! One job's part of a store. The [`Ledger`] decides, and this makes its decisions durable.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use rustix::fs::{CWD, OFlags, RenameFlags, renameat_with};
use rustix::io::Errno;
use tempfile::NamedTempFile;
use tessellate_protocol::commit::{Ledger, Mark, Refusal, Sweep};
use tessellate_sys::ours;
use tessellate_sys::process::{is_known_dead, pid_space};
use tessellate_types::{Epoch, JobId, Segment};

use super::{Directory, IDENTITY, format, names, read, read_identity};
use crate::{Cause, seal};

const DAEMON: &str = "daemon";
const LEDGER: &str = "ledger";
const LOCK: &str = "lock";
const SPARE: &str = "spare";

pub struct JobShelf<'a> {
    store: &'a Directory,
    job: JobId,
    pub(super) path: PathBuf,
}

impl JobShelf<'_> {
    pub(super) fn new(store: &Directory, job: JobId) -> JobShelf<'_> {
        JobShelf { store, job, path: store.0.join(format!("{:016x}", job.0)) }
    }

    pub(super) fn path_of(&self, segment: Segment) -> PathBuf {
        self.path.join(names::of(segment))
    }

    /// Under the lock, so that nothing is listed between its renaming and its sync. There is no
    /// ledger if it is damaged.
    pub fn list(&self) -> Result<(Option<Ledger>, BTreeMap<Segment, u64>), Cause> {
        if !self.path.try_exists()? {
            return Ok((Some(Ledger::default()), BTreeMap::new()));
        }
        let _lock = match self.lock() {
            // Then nobody is renaming anything.
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => None,
            lock => Some(lock?),
        };
        Ok((self.load()?, self.segments()?))
    }

    /// A damaged ledger is begun again, and the answer shows a store that remembers nothing.
    pub fn fence(&self, epoch: Epoch) -> Result<Ledger, Cause> {
        let _lock = self.lock()?;
        self.step(self.load()?.unwrap_or_default(), |ledger| ledger.raise_fence(epoch))
    }

    /// The store's, as it was at the job's first mark.
    pub fn identity(&self) -> Option<String> {
        read_identity(&self.path).ok()
    }

    /// The mark counts only under the store's `identity`, which a cleaner of /tmp may take. Every member
    /// must take it, so a disk that is too full for that has failed.
    pub fn mark(&self, mark: Mark, identity: &str) -> Result<(), Cause> {
        match self.write_mark(mark, identity) {
            Err(Cause::Full) => Err(Cause::Disk(Cause::Full.to_string())),
            marked => marked,
        }
    }

    fn write_mark(&self, mark: Mark, identity: &str) -> Result<(), Cause> {
        let _lock = self.lock()?;
        let before = self.ledger()?;
        self.step(before, |ledger| ledger.record(mark))?;
        if before.mark < Some(mark) {
            // If this fails, the last seal still tells a copy from the original.
            let _ = seal::renew(&self.path);
            let _ = self.sign(mark.epoch);
            for (name, text) in [(SPARE, "room for a ledger"), (IDENTITY, identity)] {
                if !self.path.join(name).exists() {
                    // It is tried again with the next mark.
                    let _ = self.put(text.as_bytes(), name);
                }
            }
        }
        Ok(())
    }

    /// Without it, a successor only has longer to wait.
    fn sign(&self, epoch: Epoch) -> io::Result<()> {
        let note = postcard::to_stdvec(&(epoch, std::process::id(), pid_space()));
        let mut draft = self.store.draft()?;
        draft.write_all(&note.expect("it is plain data"))?;
        Ok(draft.persist(self.path.join(DAEMON)).map(drop)?)
    }

    /// The epoch of the last mark, if the daemon that took it is known to be dead.
    pub fn deserted_epoch(&self) -> Option<Epoch> {
        let note = read(&self.path.join(DAEMON)).ok()?;
        let (epoch, pid, space) = postcard::from_bytes(&note).ok()?;
        is_known_dead(pid, space).then_some(epoch)
    }

    /// Whether it has come back from a backup since its last mark, and so may have forgotten others.
    pub fn is_copy(&self) -> bool {
        // Its identity is written after its first seal. Format 1 had neither.
        seal::fits(&self.path).map_or_else(|| self.identity().is_some(), |it| !it)
    }

    pub fn witness(&self, epoch: Epoch, revision: u64) -> Result<(), Cause> {
        let _lock = self.lock()?;
        self.step(self.ledger()?, |ledger| ledger.witness(epoch, revision))
    }

    pub fn collect(&self, sweep: &Sweep) -> Result<(), Cause> {
        let lock = self.lock()?;
        let step = |ledger: &mut Ledger| ledger.raise_fence(sweep.epoch).map(drop);
        self.step_and_delete(lock, self.ledger()?, step, |segment| sweep.condemns(segment))
    }

    /// The same for a launcher, which must not wait for a paused daemon's lock. It only deletes, so
    /// it brings back no store that is being removed.
    pub fn collect_unless_busy(&self, sweep: &Sweep) -> Result<(), Cause> {
        if !self.segments()?.keys().any(|segment| sweep.condemns(segment)) {
            return Ok(());
        }
        let lock = ours::open_to_write(&self.path.join(LOCK))?;
        lock.try_lock().map_err(io::Error::from)?;
        tessellate_sys::revalidate(&self.path);
        self.ledger()?.admit(sweep.epoch)?;
        let _unlinked = self.unlink(|segment| sweep.condemns(segment))?;
        drop(lock);
        Ok(())
    }

    pub fn discard(&self, epoch: Epoch, segments: &BTreeSet<Segment>) -> Result<(), Cause> {
        let lock = self.lock()?;
        let step = |ledger: &mut Ledger| ledger.raise_fence(epoch).map(drop);
        self.step_and_delete(lock, self.ledger()?, step, |segment| segments.contains(segment))
    }

    /// The ledger stays, to refuse whoever wakes up later.
    pub fn forget(&self, epoch: Epoch) -> Result<(), Cause> {
        if !self.path.try_exists()? {
            return Ok(());
        }
        let lock = self.lock()?;
        let ledger = self.load()?.unwrap_or_default();
        self.step_and_delete(lock, ledger, |ledger| ledger.close(epoch), |_| true)?;
        let _ = seal::remove(&self.path);
        let _ = [DAEMON, IDENTITY, SPARE].map(|name| fs::remove_file(self.path.join(name)));
        Ok(())
    }

    /// Whether [`JobShelf::publish`] would succeed now. A copy may replace a damaged one.
    pub fn admit(&self, segment: Segment, by: Epoch, is_copy: bool) -> Result<(), Cause> {
        self.ledger()?.admit(by)?;
        if !is_copy && self.path_of(segment).try_exists()? {
            return Err(Cause::Exists);
        }
        Ok(())
    }

    /// `draft` is complete and synced.
    pub fn publish(
        &self,
        draft: NamedTempFile,
        segment: Segment,
        by: Epoch,
        is_copy: bool,
    ) -> Result<(), Cause> {
        let _lock = self.lock()?;
        self.admit(segment, by, is_copy)?;
        let path = self.path_of(segment);
        draft.persist(&path).map_err(io::Error::from)?;
        // Whatever is listed counts as a copy.
        Ok(self.sync().inspect_err(|_| _ = fs::remove_file(&path))?)
    }

    fn lock(&self) -> io::Result<File> {
        self.store.make(&self.path)?;
        let path = self.path.join(LOCK);
        // Whoever finds the file can count on this having been done.
        if !path.try_exists()? {
            self.sync_parents()?;
        }
        let lock = File::options()
            .create(true)
            .append(true)
            .mode(0o600)
            .custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32)
            .open(path)?;
        lock.lock()?;
        // Its last holder may be on another machine.
        tessellate_sys::revalidate(&self.path);
        Ok(lock)
    }

    /// `None` if it is damaged.
    fn load(&self) -> io::Result<Option<Ledger>> {
        match read(&self.path.join(LEDGER)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Some(Ledger::default())),
            // A bad sector. A new ledger is a new file, and does not need it.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => Ok(None),
            bytes => Ok(format::decode_ledger(&bytes?)),
        }
    }

    pub fn ledger(&self) -> Result<Ledger, Cause> {
        self.load()?.ok_or(Cause::DamagedLedger)
    }

    fn step<T>(
        &self,
        before: Ledger,
        step: impl FnOnce(&mut Ledger) -> Result<T, Refusal>,
    ) -> Result<T, Cause> {
        let mut after = before;
        let answer = step(&mut after)?;
        if after == before {
            // An earlier attempt may have died between renaming and syncing.
            self.sync()?;
        } else {
            let bytes = format::encode_ledger(&after);
            match self.put(&bytes, LEDGER).map_err(Cause::from) {
                Err(Cause::Full) => self.write_in_spare(&bytes).map_err(|_| Cause::Full)?,
                written => written?,
            }
        }
        Ok(answer)
    }

    fn put(&self, bytes: &[u8], name: &str) -> io::Result<()> {
        let mut draft = self.store.draft()?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(self.path.join(name))?;
        self.sync()
    }

    /// A full disk must not keep a store from being fenced. The spare has its block already, and the
    /// old ledger becomes the next spare.
    fn write_in_spare(&self, bytes: &[u8]) -> io::Result<()> {
        let (spare, ledger) = (self.path.join(SPARE), self.path.join(LEDGER));
        // The last exchange may not be on disk yet, and the spare would then still be the ledger.
        self.sync()?;
        let file = ours::open_to_write(&spare)?;
        file.write_all_at(bytes, 0)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()?;
        renameat_with(CWD, &spare, CWD, &ledger, RenameFlags::EXCHANGE)
            .or_else(|_| fs::rename(&spare, &ledger))?;
        self.sync()
    }

    fn sync(&self) -> io::Result<()> {
        ours::open(&self.path)?.sync_all()
    }

    /// Any of them may be new. Each waits for the disk even if it is not, so this is done once.
    fn sync_parents(&self) -> io::Result<()> {
        for directory in self.path.ancestors().skip(1).take(3) {
            match File::open(directory) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => break,
                directory => directory?.sync_all()?,
            }
        }
        Ok(())
    }

    fn segments(&self) -> io::Result<BTreeMap<Segment, u64>> {
        let mut segments = BTreeMap::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if let Some(segment) = names::parse(self.job, &entry.file_name().to_string_lossy()) {
                segments.insert(segment, entry.metadata()?.len());
            }
        }
        Ok(segments)
    }

    fn step_and_delete(
        &self,
        lock: File,
        before: Ledger,
        step: impl Fn(&mut Ledger) -> Result<(), Refusal>,
        condemned: impl Fn(&Segment) -> bool,
    ) -> Result<(), Cause> {
        match self.step(before, &step) {
            // The step is allowed, but there is no room to record it until we have made some.
            Err(Cause::Full) => {
                self.unlink(condemned)?;
                self.sync()?;
                self.step(before, &step)
            }
            Err(cause) => Err(cause),
            Ok(()) => {
                let _unlinked = self.unlink(condemned)?;
                drop(lock);
                Ok(())
            }
        }
    }

    /// Freeing a large file's blocks is slow. It happens when what this returns is dropped.
    fn unlink(&self, condemned: impl Fn(&Segment) -> bool) -> io::Result<Vec<File>> {
        let mut unlinked = Vec::new();
        for segment in self.segments()?.into_keys().filter(condemned) {
            unlinked.extend(ours::open(&self.path_of(segment)));
            fs::remove_file(self.path_of(segment))?;
        }
        Ok(unlinked)
    }
}
