//! Where the job's output is, so that a checkpoint or a status counts only once it is on disk.
//!
//! The undo tracker answers for the files that the program writes in a job with checkpoints. This
//! answers for the rest: what children write, and everything in a job without checkpoints.
//!
//! - `names` has the files, where they are known, and `listed` what is recorded of them at the end.
//! - `copies` can put back what the shell empties after that.
//! - A file system that the job is known to use is synced, and any write that fails there counts.
//! - Where that proves nothing, the files are synced `singly` too.
//! - The machine's `other` disks are synced too, but the job may have nothing to do with those.

pub mod copies;
mod listed;
mod names;
mod other;
mod singly;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Result, bail, ensure};
pub use listed::{Output, Outputs};
pub use names::Names;
use parking_lot::Mutex;
use rustix::fs::{OFlags, StatVfsMountFlags, fstat, fstatvfs, syncfs};
use rustix::time::Timespec;
pub use singly::{Singly, await_writes};
use tessellate_hostfs::disk::{self, Proof, open_directory};
use tessellate_hostfs::{Location, reopen};
use tessellate_sys::Disk;
use tessellate_sys::child::ask_at_a_distance;

use self::other::Outset;

/// How long a program waits, before its first write or child, for what others have written.
const CLEARING_PATIENCE: Duration = Duration::from_secs(3);
const TRUST_SYNCS: &str = "TESSELLATE_TRUST_SYNCS";

/// It stays lost, though the kernel tells of it only once.
#[derive(Clone, Debug)]
pub struct LostWrite(String);

impl LostWrite {
    fn at(place: &Path, error: &io::Error) -> LostWrite {
        LostWrite(format!(
            "a write to the file system of {} has failed, and may have been the job's: {error}",
            place.display()
        ))
    }
}

impl std::fmt::Display for LostWrite {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for LostWrite {}

pub struct Disks {
    pub names: Mutex<Names>,
    pub singly: Singly,
    /// A directory on each device that the job is known to use.
    places: Mutex<BTreeMap<u64, PathBuf>>,
    /// One on each local disk where the program has written, opened before it did. A closed file
    /// forgets a failed write once anybody has been told of it, or when it leaves the cache.
    own: Mutex<BTreeMap<u64, Option<Arc<File>>>>,
    /// The same on each server, which may refuse other people's writes at any time.
    remote: Mutex<BTreeMap<u64, Arc<File>>>,
    /// Where a child has been seen to write, or was given a file to.
    childrens: Mutex<BTreeMap<u64, Disk>>,
    /// A child has written by a path that we do not follow.
    has_strayed: AtomicBool,
    /// A child of this epoch could not be followed at all.
    has_escaped: AtomicBool,
    /// `None` unless something has been written behind our back since the last sync.
    doubt: Mutex<Option<Doubt>>,
    /// Held throughout a sync, since one that was given up may still be under way.
    lost: Mutex<Option<LostWrite>>,
    /// The devices whose old failures are behind us. `None` once any failure may be the job's.
    cleared: Mutex<Option<BTreeSet<u64>>>,
    /// When the first child started, unless the job may have written before this epoch.
    first_child: OnceLock<Timespec>,
    /// The devices that were mounted before the job began. It may want to unmount any other.
    older: BTreeSet<u64>,
}

struct Doubt {
    outset: Outset,
    /// By their devices in `places`. Once anybody's sync has been told of a failed write, only a
    /// directory that was open before still hears of it.
    listeners: BTreeMap<u64, Option<File>>,
    may_have_dirtied: bool,
}

impl Disks {
    /// `has_written` says whether the job may have written something before now.
    pub fn new(has_written: bool) -> Arc<Disks> {
        let (names, places, own, remote, childrens, has_strayed, doubt, lost) = Default::default();
        let older = other::mounted_devices();
        let cleared = (!has_written).then(BTreeSet::new).into();
        Arc::new(Disks {
            names,
            singly: Singly::default(),
            places,
            own,
            remote,
            childrens,
            has_strayed,
            has_escaped: false.into(),
            doubt,
            lost,
            cleared,
            first_child: OnceLock::new(),
            older,
        })
    }

    /// For just before the job first writes there. A sync tells of any failure that none has told of,
    /// however old, and nothing else uses that news up. `listener` stays if the sync is slow, since
    /// that may then use up news of the job's own writes, which only an older listener would hear.
    fn clear_old_failures(
        &self,
        device: u64,
        listener: &mut File,
        sync: impl FnOnce() -> io::Result<bool> + Send + 'static,
    ) {
        let mut cleared = self.cleared.lock();
        if cleared.as_mut().is_some_and(|it| it.insert(device))
            && answer_soon(sync).is_some()
            && let Ok(newer) = reopen(&*listener, OFlags::RDONLY)
        {
            *listener = newer.into();
        }
    }

    /// The same, for a disk that the job first meets once a child has run. A failure there is another's
    /// only if every child was followed, none wrote there, and a search finds no change either, as a
    /// service could have made for one. Otherwise `listener` stays, and still hears of it.
    fn clear_others_failures(
        &self,
        device: u64,
        listener: &mut File,
        sync: impl FnOnce() -> io::Result<bool> + Send + 'static,
    ) {
        let is_new_to_job = || {
            !self.is_unseen()
                && !self.childrens.lock().contains_key(&device)
                && !self.own.lock().contains_key(&device)
        };
        // A sync that is under way has no listener there, and would miss the news.
        if let Some(&since) = self.first_child.get()
            && let Some(_no_sync) = self.lost.try_lock()
            && is_new_to_job()
            && answer_soon(sync) == Some(false)
            && let Ok(newer) = reopen(&*listener, OFlags::RDONLY)
            && other::is_untouched(device, since)
            && is_new_to_job()
        {
            *listener = newer.into();
        }
    }

    /// `is_synced_whole` says whether [`Disks::sync_own`] may follow.
    pub fn note_file(&self, device: u64, name: &Location, is_synced_whole: bool) {
        if let Some(directory) = name.parent().filter(|_| !name.is_kernels()) {
            self.places.lock().entry(device).or_insert_with(|| directory.into());
            if !self.own.lock().contains_key(&device) {
                let mut listener = open_place(directory).filter(|_| self.older.contains(&device));
                // There each file is asked by itself.
                if let Some(listener) = listener.take_if(|it| disk::may_be_remote(it)) {
                    self.remote.lock().entry(device).or_insert(Arc::new(listener));
                }
                if let Some(listener) = listener.as_mut().filter(|_| is_synced_whole) {
                    let path = directory.to_owned();
                    if let Some(doubt) = &mut *self.doubt.lock()
                        && let Entry::Vacant(place) = doubt.listeners.entry(device)
                        && let Some(heard) = place.insert(self.listen(device, path.clone()))
                        && let Ok(newer) = reopen(&*heard, OFlags::RDONLY)
                    {
                        // That one answers for all that has failed so far.
                        *listener = newer.into();
                    }
                    self.clear_old_failures(device, listener, move || Ok(sync_place(&path)));
                }
                self.own.lock().entry(device).or_insert(listener.map(Arc::new));
            }
        }
    }

    /// The program has been told of a failed write, so what to do about that is up to it.
    pub fn note_told(&self) {
        self.own.lock().values_mut().for_each(|it| *it = None);
    }

    /// For a file on a server, to which a write has failed. Whether that may have told of an earlier one.
    pub fn may_have_lost_write(&self, device: u64) -> bool {
        let listener = self.remote.lock().get(&device).cloned();
        listener.is_none_or(|it| disk::sync_file_system(it).is_err())
    }

    /// Fails if any write has, on a local disk where the program has written.
    pub fn sync_own(&self) -> Result<(), LostWrite> {
        let own = self.own.lock().clone();
        for directory in own.into_values().flatten() {
            let lost = |error| LostWrite::at(&Location::shown(&directory), &error);
            disk::sync_file_system(&directory).map_err(lost)?;
        }
        Ok(())
    }

    /// The job may write there, or somewhere below it. It need not exist yet.
    pub fn note_path(&self, path: &Path) {
        let is_directory = |it: &fs::Metadata| it.is_dir();
        let mut above = path.ancestors().filter(|it| !Location::from(it).is_kernels());
        let found = above.find_map(|it| Some((it, it.metadata().ok().filter(is_directory)?)));
        if let Some((directory, status)) = found
            && !self.places.lock().contains_key(&status.dev())
            && let Ok(directory) = directory.canonicalize()
        {
            self.places.lock().insert(status.dev(), directory);
        }
    }

    /// Those that can be written, each with its directory or the nearest above that is still there.
    pub fn open_places(&self) -> Vec<(PathBuf, File)> {
        let places = self.places.lock().clone();
        places.into_values().filter_map(|path| open_place(&path).map(|it| (path, it))).collect()
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubt.lock().is_some()
    }

    /// Before a child starts or writes somewhere new, once the places have been noted.
    pub fn expect_writes(&self) {
        let doubt = &mut *self.doubt.lock();
        let doubt = doubt.get_or_insert_with(Doubt::new);
        let places = self.places.lock().clone();
        for (device, path) in places {
            doubt.listeners.entry(device).or_insert_with(|| self.listen(device, path));
        }
        if self.cleared.lock().take().is_some() {
            self.first_child.get_or_init(|| doubt.outset.at);
        }
    }

    /// Opens a directory that will hear of any failure there that may be the job's.
    fn listen(&self, device: u64, path: PathBuf) -> Option<File> {
        let mut directory = open_place(&path)?;
        // A server refuses other people's writes all the time, and the news waits for a sync.
        if disk::may_be_remote(&directory) {
            let _ = syncfs(&directory);
        } else if self.older.contains(&device) {
            // The exit may need no sync of its own, and must not wait for this one.
            let sync = move || ask_at_a_distance(|| sync_place(&path));
            self.clear_old_failures(device, &mut directory, sync.clone());
            self.clear_others_failures(device, &mut directory, sync);
        }
        self.older.contains(&device).then_some(directory)
    }

    /// It waits meanwhile, and may yet fail. It may be renaming a directory `from` that.
    pub fn child_will_change(&self, name: &Location, from: Option<&Location>) {
        if let Some(directory) = name.parent().filter(|_| !name.is_kernels()) {
            self.note_path(directory);
            self.expect_writes();
            // For a file without a name, `name` is its directory.
            if let Some(found) = name.ancestors().find_map(|it| Location::from(it).find().ok()?) {
                self.child_may_write(found);
            }
            from.inspect(|from| self.singly.note_alias(from, name));
            self.singly.note(name);
            let mut names = self.names.lock();
            from.inspect(|from| names.add_alias(from, name));
            names.add(name.clone());
        }
    }

    pub fn child_may_write(&self, file: impl AsFd) {
        let Ok(status) = fstat(&file) else { return self.lose_sight() };
        if !self.childrens.lock().contains_key(&status.st_dev) {
            let Ok(disk) = Disk::of(&file) else { return self.lose_sight() };
            self.childrens.lock().insert(status.st_dev, disk);
        }
    }

    pub fn child_may_write_anywhere(&self) {
        self.has_strayed.store(true, Ordering::SeqCst);
    }

    /// Whether a child that we follow may have needed room there.
    pub fn may_be_childs(&self, directory: &File) -> bool {
        let Ok(disk) = Disk::of(directory) else { return true };
        self.is_unseen() || self.childrens.lock().values().any(|it| it.may_share_room(&disk))
    }

    fn is_unseen(&self) -> bool {
        self.names.lock().is_incomplete || self.has_strayed.load(Ordering::SeqCst)
    }

    /// A child may write files that we do not hear of.
    pub fn lose_sight(&self) {
        self.names.lock().is_incomplete = true;
    }

    /// It cannot be followed, so its files cannot be synced singly.
    pub fn child_has_escaped(&self) {
        self.lose_sight();
        self.has_escaped.store(true, Ordering::SeqCst);
    }

    pub fn note_dirty_pages(&self) {
        // A checkpoint that was given up may have synced since the child began.
        self.doubt.lock().get_or_insert_with(Doubt::new).may_have_dirtied = true;
    }

    /// For what children have written. Unless it `must_last` a loss of power, this is only to hear
    /// of failures. An error that is not a [`LostWrite`] may pass.
    pub fn sync(&self, must_last: bool, warn: impl Fn(&str)) -> Result<()> {
        let mut lost = self.lost.lock();
        if let Some(lost) = &*lost {
            return Err(lost.clone().into());
        }
        self.singly.sync()?;
        let Some(doubt) = self.doubt.lock().take() else { return Ok(()) };
        if !must_last && !doubt.may_have_dirtied {
            return Ok(());
        }
        let synced = self.sync_used(&doubt, must_last).and_then(|used| match must_last {
            true => other::sync_all(
                used,
                &doubt.outset,
                self.is_unseen() && doubt.may_have_dirtied,
                warn,
            ),
            false => Ok(()),
        });
        if let Err(error) = &synced {
            *lost = error.downcast_ref().cloned();
            let current = &mut *self.doubt.lock();
            let mut listeners = current.take().map(|it| it.listeners).unwrap_or_default();
            listeners.extend(doubt.listeners);
            *current = Some(Doubt { listeners, ..doubt });
        }
        synced
    }

    /// Returns their devices.
    fn sync_used(&self, doubt: &Doubt, must_last: bool) -> Result<BTreeSet<u64>> {
        let needs_whole_sync =
            must_last && self.has_escaped.load(Ordering::SeqCst) && !are_syncs_trusted();
        let (places, mut synced) = (self.places.lock().clone(), BTreeSet::new());
        for (device, path) in places {
            let listener = doubt.listeners.get(&device).and_then(Option::as_ref);
            let opened = listener.is_none().then(|| open_place(&path)).flatten();
            let Some(directory) = listener.or(opened.as_ref()) else { continue };
            disk::sync_file_system(directory).map_err(|error| LostWrite::at(&path, &error))?;
            ensure!(
                !needs_whole_sync
                    || Proof::of(directory).has_whole_sync()
                    || other::is_untouched(device, doubt.outset.at),
                LostWrite(format!(
                    "a child that could not be followed may have written to the file system of {}, \
                     where only a sync of each file shows that it is on disk: use another, or set \
                     {TRUST_SYNCS}=1 to go on without that proof",
                    path.display()
                ))
            );
            // A server tells nothing of a directory that has been removed.
            synced.insert(directory.metadata().map_or(device, |it| it.dev()));
        }
        Ok(synced)
    }

    /// Nothing names the files that a process had closed before its adoption. Fails if one of the
    /// places so far `needs_names`.
    pub fn refuse_unknown_past(&self, needs_names: impl Fn(Proof) -> bool) -> Result<()> {
        for (path, directory) in self.open_places() {
            ensure!(!needs_names(Proof::of(directory)) || are_syncs_trusted(), unknown_past(&path));
        }
        Ok(())
    }

    /// The same for the servers where it has nothing open now.
    pub fn refuse_past_elsewhere(&self) -> Result<()> {
        if !are_syncs_trusted()
            && let Some(path) = other::first_unsynced_server()?
        {
            bail!(unknown_past(&path));
        }
        Ok(())
    }

    /// For the names that the program has changed in a job without checkpoints.
    pub fn sync_places(&self) -> Result<()> {
        for (path, directory) in self.open_places() {
            // The first call also tells of others' failures. Each of the program's files is asked.
            let sync = || disk::sync_file_system(&directory);
            sync().or_else(|_| sync()).map_err(|error| LostWrite::at(&path, &error))?;
        }
        Ok(())
    }
}

impl Doubt {
    fn new() -> Doubt {
        Doubt { outset: Outset::now(), listeners: BTreeMap::new(), may_have_dirtied: false }
    }
}

fn unknown_past(path: &Path) -> String {
    format!(
        "the process may have written and closed files on the file system of {}, where only a sync \
         of each shows that it is on disk: `sync` those that matter, and set {TRUST_SYNCS}=1",
        path.display()
    )
}

fn are_syncs_trusted() -> bool {
    std::env::var_os(TRUST_SYNCS).is_some_and(|it| it == "1")
}

/// `None` unless it has been made in time. It then goes on.
fn answer_soon(sync: impl FnOnce() -> io::Result<bool> + Send + 'static) -> Option<bool> {
    let (to_answer, answer) = mpsc::channel();
    thread::Builder::new().name("disk".into()).spawn(move || to_answer.send(sync())).ok()?;
    answer.recv_timeout(CLEARING_PATIENCE).ok()?.ok()
}

fn sync_place(path: &Path) -> bool {
    open_place(path).is_some_and(|it| syncfs(it).is_ok())
}

fn open_place(path: &Path) -> Option<File> {
    let directory = path.ancestors().find_map(|it| open_directory(it).ok())?;
    let is_read_only =
        fstatvfs(&directory).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY));
    (!is_read_only).then_some(directory)
}
