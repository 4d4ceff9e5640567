//! Notices when a mapped file has left the job's copies of it behind, and has a thread drop them.
//!
//! The files are looked at after each call that could tell the program of another process's work, and
//! the calling thread then runs no further until the copies have gone. For a program that only polls
//! its mapping, they are also looked at every so often.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::take;
use std::sync::Weak;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{Stat, fstat};
use tessellate_linux::calls::{
    Call, Caller, Errand, FileCall, Position, ProcessCall, ProcessReply, Reply, SigSet,
};
use tessellate_types::{FileId, Tid};

use super::{MappedFiles, direct, is_code};
use crate::Job;
use crate::files::Description;
use crate::files::read::read_once;
use crate::files::sharers::Sharers;

const PERIOD: Duration = Duration::from_millis(20);
/// Looking takes no more than this share of the time. Nor does following one file, beyond the credit.
/// Otherwise tasks that each fill their own part of a file would do little but drop their pages.
const REST_PER_WORK: u32 = 10;
const CREDIT: Duration = Duration::from_secs(30);
/// Roughly what it takes to read again what has been dropped.
const NANOS_PER_BYTE: u64 = 2;
/// A call looks at no more than these, the latest to be mapped.
const MOST_FILES_PER_CALL: usize = 64;

#[derive(Default)]
pub struct Watch {
    files: BTreeMap<FileId, Watched>,
    /// The threads that must do [`Errand::ReadFiles`].
    owing: BTreeSet<Tid>,
    /// Which file each thread is changing.
    changers: HashMap<Tid, FileId>,
    /// When a thread last set out to drop copies.
    began: Option<Instant>,
}

#[derive(Default)]
struct Watched {
    /// As of when the copies were last right. `None` if a further change might not have altered it.
    stamp: Option<Stamp>,
    /// Of a small file, since a store to a mapping may alter no time.
    hash: Option<blake3::Hash>,
    /// Counts the beginnings and ends of the job's own changes, which spoil a look that they overlap.
    version: u64,
    /// By another process.
    is_changed: bool,
    may_be_private: bool,
    /// Its private mappings are.
    is_behind: bool,
    bytes_read: u64,
    is_being_dropped: bool,
    /// When the work that it has caused will have been made up for.
    owes_until: Option<Instant>,
}

impl Watched {
    fn must_be_dropped(&self) -> bool {
        self.is_changed && self.owes_until.is_none_or(|end| end <= Instant::now() + CREDIT)
    }
}

type Stamp = (i64, i64, u64);

fn stamp_of(status: Stat) -> Stamp {
    (status.st_size, status.st_mtime, status.st_mtime_nsec)
}

/// Every program maps libraries, locales and our copy of the loader's cache, and would pay for them.
fn is_worth_watching(file: &Description) -> bool {
    let path = file.path().unwrap_or_default();
    !path.starts_with(b"/usr/lib") && !path.starts_with(b"/memfd:tessellate") && !is_code(file)
}

impl Watch {
    /// Returns whether the file is watched.
    pub fn note_read(&mut self, id: FileId, len: u64) -> bool {
        self.files.get_mut(&id).map(|it| it.bytes_read += len).is_some()
    }

    /// By way of a shared mapping.
    pub fn note_stored(&mut self, thread: Tid, id: FileId) {
        if let Some(file) = self.files.get_mut(&id).filter(|it| it.may_be_private) {
            file.is_behind = true;
            self.owing.insert(thread);
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(&FileId) -> bool) {
        self.files.retain(|id, _| is_kept(id));
    }

    pub fn is_idle(&self) -> bool {
        self.files.is_empty()
    }

    pub fn includes(&self, id: FileId) -> bool {
        self.files.contains_key(&id)
    }

    pub fn is_owed_by(&self, thread: Tid) -> bool {
        self.owing.contains(&thread)
    }

    pub fn changed(&mut self) -> Vec<FileId> {
        self.began.get_or_insert_with(Instant::now);
        self.files.iter().filter(|(_, it)| it.must_be_dropped()).map(|(&id, _)| id).collect()
    }

    /// The shared copies have been dropped.
    pub fn take_behind(&mut self) -> Vec<FileId> {
        let (now, taken) = (Instant::now(), self.began.take().map(|it| it.elapsed()));
        for file in self.files.values_mut().filter(|it| it.is_being_dropped) {
            let reading = Duration::from_nanos(take(&mut file.bytes_read) * NANOS_PER_BYTE);
            let work = taken.unwrap_or_default().min(CREDIT / REST_PER_WORK) + reading;
            file.owes_until = Some(file.owes_until.unwrap_or(now).max(now) + work * REST_PER_WORK);
            file.is_being_dropped = false;
        }
        let all = self.files.iter_mut();
        all.filter_map(|(&id, it)| take(&mut it.is_behind).then_some(id)).collect()
    }

    fn is_due(&self) -> bool {
        self.files.values().any(|it| it.must_be_dropped() || it.is_behind)
    }
}

impl MappedFiles {
    /// The file is about to be mapped.
    pub(super) fn start_watching(&self, id: FileId, is_private: bool) {
        if !self.watch.lock().includes(id) {
            let Some(file) = self.reader(id).filter(|it| is_worth_watching(it)) else {
                return self.start_serving(id);
            };
            let stamp = fstat(&file).ok().map(stamp_of);
            self.watch.lock().files.entry(id).or_insert(Watched { stamp, ..Watched::default() });
        }
        self.watch.lock().files.entry(id).and_modify(|it| it.may_be_private |= is_private);
    }

    /// Another process may store to the file without altering its times.
    pub(super) fn distrust_times(&self, id: FileId) {
        self.watch.lock().files.entry(id).and_modify(|it| it.stamp = None);
    }

    /// A thread in its turn has found no private mapping of the file.
    pub fn note_not_private(&self, id: FileId) {
        let known = self.known.read();
        if !known.latest.values().flatten().any(|&it| it == id) {
            self.watch.lock().files.entry(id).and_modify(|it| it.may_be_private = false);
        }
    }

    /// The thread's call will change the file, and will itself bring the mappings up to date.
    pub(super) fn begin_own_change(&self, thread: Tid, id: FileId) {
        self.note_own_change(id);
        self.look(id, false);
        let mut watch = self.watch.lock();
        watch.changers.insert(thread, id);
        watch.files.entry(id).and_modify(|it| it.version += 1);
    }

    pub(super) fn end_own_change(&self, thread: Tid) {
        let Some(&id) = self.watch.lock().changers.get(&thread) else { return };
        self.restamp(id, false);
        self.watch.lock().changers.remove(&thread);
    }

    /// The copies are right as the file is now, or there are none.
    pub(super) fn restamp(&self, id: FileId, with_hash: bool) {
        let Some(file) = self.reader(id).filter(|_| self.watch.lock().includes(id)) else {
            return;
        };
        let stamp = fstat(&file).ok().map(stamp_of);
        let hash = with_hash.then(|| hash_of(&file)).flatten();
        self.watch.lock().files.entry(id).and_modify(|it| {
            (it.stamp, it.hash, it.version) = (it.stamp.and(stamp), hash, it.version + 1)
        });
    }

    /// No thread runs until the copies of these files have been dropped.
    pub fn take_changed(&self, sharers: &Sharers) -> Vec<FileId> {
        let changed = self.watch.lock().changed();
        for &id in &changed {
            let status = self.reader(id).and_then(|file| {
                fstat(&file).ok().filter(|status| !sharers.may_store_unseen(file.inode, status))
            });
            self.watch.lock().files.entry(id).and_modify(|it| {
                (it.stamp, it.hash, it.version) = (status.map(stamp_of), None, it.version + 1);
                (it.is_changed, it.is_being_dropped) = (false, true);
                it.is_behind = it.may_be_private;
            });
        }
        changed
    }

    fn look(&self, id: FileId, with_hash: bool) {
        let is_copied = self.get(id).is_some_and(|it| it.was_shared) && !self.is_direct(id);
        let version = |watch: &Watch| {
            let is_changing = watch.changers.values().any(|&it| it == id);
            let file = watch.files.get(&id).filter(|it| is_copied || it.may_be_private)?;
            (!is_changing && !file.is_changed).then_some(file.version)
        };
        let before = version(&self.watch.lock());
        let Some(file) = before.and_then(|_| self.reader(id)) else { return };
        let Ok(stamp) = fstat(&file).map(stamp_of) else { return };
        let hash = (with_hash && is_copied).then(|| hash_of(&file)).flatten();
        let mut watch = self.watch.lock();
        if version(&watch) == before {
            watch.files.entry(id).and_modify(|it| {
                it.is_changed =
                    it.stamp != Some(stamp) || hash.zip(it.hash).is_some_and(|(a, b)| a != b);
                it.hash = hash.or(it.hash);
            });
        }
    }
}

fn hash_of(file: &Description) -> Option<blake3::Hash> {
    let len = file.len().ok().filter(|&len| len <= direct::LARGEST)?;
    Some(blake3::hash(&read_once(file, Position::At(0), len as usize).ok()?))
}

/// What a call has to do with the watch.
#[derive(Clone, Copy, PartialEq)]
pub enum Bearing {
    /// It may tell of another process's work.
    Tells,
    /// It saves a shared mapping.
    Saves,
    /// It asks for a signal or an errand.
    Takes,
}

impl Job {
    pub(crate) fn bearing_of(&self, caller: Caller, call: &Call, is_news: bool) -> Option<Bearing> {
        use FileCall::{LockFile, LockRange, WriteMapped};
        if caller.process != self.pid || self.files.mapped.watch.lock().is_idle() {
            return None;
        }
        match call {
            Call::Process(ProcessCall::Take(_)) => Some(Bearing::Takes),
            Call::File(WriteMapped { .. }) => Some(Bearing::Saves),
            Call::Process(ProcessCall::Wait { .. })
            | Call::File(LockFile { .. } | LockRange { .. })
            | Call::FileAgain(..) => Some(Bearing::Tells),
            _ => is_news.then_some(Bearing::Tells),
        }
    }

    /// Before the reply goes.
    pub(crate) fn follow_up(&self, thread: Tid, bearing: Bearing, reply: &mut Reply) {
        let mapped = &self.files.mapped;
        let taken = match reply {
            Reply::Process(ProcessReply::Taken(taken)) if bearing == Bearing::Takes => Some(taken),
            _ => None,
        };
        if bearing == Bearing::Tells || taken.as_ref().is_some_and(|it| it.signal.is_some()) {
            let files = Vec::from_iter(
                mapped.watch.lock().files.keys().copied().rev().take(MOST_FILES_PER_CALL),
            );
            files.into_iter().for_each(|id| mapped.look(id, false));
        }
        let mut watch = mapped.watch.lock();
        let is_due = watch.is_due();
        match taken {
            Some(taken) if taken.signal.is_some() && is_due => {
                watch.owing.insert(thread);
                taken.left = SigSet::ALL;
            }
            Some(taken) if taken.errand.is_none() && watch.is_owed_by(thread) => {
                taken.left = SigSet::ALL;
                if taken.signal.is_none() {
                    watch.owing.remove(&thread);
                    taken.errand = Some(Errand::ReadFiles);
                }
            }
            None if (is_due || watch.is_owed_by(thread)) && bearing != Bearing::Takes => {
                drop(watch);
                self.ask_to_read_files(thread);
            }
            _ => {}
        }
    }

    pub(crate) fn owes_reading(&self, thread: Tid) -> bool {
        self.files.mapped.watch.lock().is_owed_by(thread)
    }

    pub(crate) fn ask_to_read_files(&self, thread: Tid) {
        self.files.mapped.watch.lock().owing.insert(thread);
        self.events.poke(thread);
    }

    /// Makes the periodic looks, until the job ends.
    pub(crate) fn watch_mapped_files(job: Weak<Job>) {
        let mut rest = PERIOD;
        loop {
            thread::sleep(rest);
            let Some(job) = job.upgrade().filter(|it| !it.table.lock().is_finished) else { return };
            let (mapped, start) = (&job.files.mapped, Instant::now());
            let files = Vec::from_iter(mapped.watch.lock().files.keys().copied());
            files.into_iter().for_each(|id| mapped.look(id, true));
            rest = PERIOD.max(start.elapsed() * REST_PER_WORK);

            if mapped.watch.lock().is_due() {
                let table = job.table.lock();
                // One that has not answered may be waiting for a child of `vfork`.
                let threads = table.processes.get(&job.pid).map(|it| it.threads.keys());
                let thread = threads.into_iter().flatten().find(|&&it| !job.owes_reading(it));
                thread.inspect(|&&thread| job.ask_to_read_files(thread));
            }
        }
    }
}
