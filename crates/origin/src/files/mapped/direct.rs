//! Shared mappings that are not copies. No node has their pages, and every load, store and futex
//! operation is made here, on a real mapping of the file. So other processes see them as on Linux.
//!
//! That is slow, so it is for small files, which is what programs talk through, and for any that another
//! process has changed. One that is much used becomes a copy if nobody else seems to want it. A small
//! one is direct again when a child is started.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tessellate_linux::Errno;
use tessellate_linux::calls::{DirectAccess, FileReply};
use tessellate_protocol::loan::Scope;
use tessellate_sys::FileView;
use tessellate_types::{FileId, PAGE_SIZE};

use super::exchange::words;
use super::{Mapped, MappedFiles};
use crate::files::Description;
use crate::files::request::{Outcome, Request, Stop};

pub const LARGEST: u64 = 256 << 10;
/// For one whose bytes stand for locks. SQLite's index grows so.
const LARGEST_IN_DEMAND: u64 = 16 << 20;
/// After so many accesses it is asked whether the file may be copied, and then ever less often.
const FIRST_REVIEW: u64 = 1024;
const LONGEST_REVIEW_GAP: u64 = 64 << 10;
const POLLS_PER_ACCESS: u64 = 32;
/// So many accesses have taken ten seconds at least.
const COSTLY: u64 = 500_000;

#[derive(Default)]
pub struct Direct {
    view: Option<Arc<FileView>>,
    /// The words on which the job's threads wait.
    waiters: Arc<Mutex<Vec<u64>>>,
    accesses: u64,
    /// Repeated loads of one word, few of which are among those.
    polls: u64,
    total: u64,
    reviewed_at: u64,
    last_load: Option<u64>,
    /// What that found, unless there has been another access since.
    last_found: Vec<u8>,
}

impl Direct {
    /// `None` if its file system has no such mappings.
    pub fn of(writer: &Description) -> Option<Direct> {
        let mut direct = Direct::default();
        direct.view(writer, 0).ok().map(|_| direct)
    }

    fn view(&mut self, writer: &Description, offset: u64) -> Outcome<Arc<FileView>> {
        if let Some(view) = self.view.as_ref().filter(|view| view.covers(offset)) {
            return Ok(view.clone());
        }
        let view = FileView::new(writer.as_fd(), 0..LARGEST.max((offset + 1).next_power_of_two()))?;
        Ok(self.view.insert(Arc::new(view)).clone())
    }

    /// Returns whether a review is due. A thread that polls one word may be waiting for somebody, so
    /// that counts for less.
    fn count(&mut self, load: Option<u64>) -> bool {
        let is_polling = std::mem::replace(&mut self.last_load, load) == load && load.is_some();
        if !is_polling {
            self.last_found.clear();
        }
        self.polls += u64::from(is_polling);
        self.total += 1;
        self.accesses += u64::from(!is_polling || self.polls.is_multiple_of(POLLS_PER_ACCESS));
        self.accesses >= self.reviewed_at + self.reviewed_at.clamp(FIRST_REVIEW, LONGEST_REVIEW_GAP)
    }
}

impl MappedFiles {
    pub fn is_direct(&self, id: FileId) -> bool {
        self.direct.lock().contains_key(&id)
    }

    pub fn direct_files(&self) -> Vec<FileId> {
        self.direct.lock().keys().copied().collect()
    }

    pub fn make_direct(&self, id: FileId) {
        let direct = self.get(id).and_then(|it| Direct::of(it.writer.as_ref()?));
        if let Some(direct) = direct {
            self.direct.lock().entry(id).or_insert(direct);
        }
    }

    /// Only another process can have changed a word between two loads in a row.
    fn note_found(&self, id: FileId, found: &[u8]) {
        let last = |it: &mut Direct| std::mem::replace(&mut it.last_found, found.to_vec());
        let last = self.direct.lock().get_mut(&id).map(last).unwrap_or_default();
        if last.iter().zip(found).any(|(old, new)| old != new) {
            self.watch.lock().on_trial.remove(&id);
        }
    }

    fn is_for_locking(&self, id: FileId, len: u64) -> bool {
        len == size_of::<libc::sem_t>() as u64
            || len <= LARGEST_IN_DEMAND && self.get(id).is_some_and(|it| it.has_lock_bytes)
    }

    pub fn note_lock_bytes(&self, file: &Description) {
        if let Some(id) = self.shared(file.kind) {
            self.known.write().files.entry(id).and_modify(|it| it.has_lock_bytes = true);
        }
    }
}

impl Request<'_> {
    pub fn access_directly(&self, id: FileId, offset: u64, access: &DirectAccess) -> Outcome {
        use DirectAccess::*;
        let mapped = &self.files.mapped;
        let Some(writer) = mapped.get(id).and_then(|it| it.writer).filter(|_| mapped.is_direct(id))
        else {
            return Ok(FileReply::IsDirect(false));
        };
        if matches!(access, Store(_) | Exchange { .. } | Add { .. }) {
            // It may tell another process that a file is ready.
            self.exclude(Scope::Writes)?;
        }
        self.files.will_use_mapping(&writer)?;
        // No call of the job's can now cut the file short.
        let settling = mapped.settling.lock();
        let mut all = mapped.direct.lock();
        let Some(direct) = all.get_mut(&id) else { return Ok(FileReply::IsDirect(false)) };
        if offset >= writer.len()?.next_multiple_of(PAGE_SIZE) {
            return Err(Errno::EFAULT.into());
        }
        let is_due = direct.count(matches!(access, Load(_)).then_some(offset));
        let (view, waiters) = (direct.view(&writer, offset)?, direct.waiters.clone());
        let is_costly = direct.total == COSTLY;
        drop(all);
        if is_costly {
            self.warn_of_cost(id, &writer);
        }

        let number = |number: u64| number.to_le_bytes().to_vec();
        let update = |len: u8, change: &dyn Fn(u64) -> Option<u64>| {
            let change = || view.update(offset, len.into(), change);
            self.store(id, &writer, &view, offset, len.into(), change).map(number)
        };
        let bytes = match *access {
            Load(len) => {
                let found = load(&view, offset, len.into())?;
                mapped.note_found(id, &found);
                found
            }
            Store(ref bytes) => {
                let store = |(at, len, value)| view.update(at, len, |_| Some(value)).map(drop);
                let change = || words(offset, bytes).try_for_each(store);
                self.store(id, &writer, &view, offset, bytes.len(), change)?;
                Vec::new()
            }
            Exchange { len, expected, new } => {
                update(len, &|old| (old == expected).then_some(new))?
            }
            Add { len, amount } => update(len, &|old| Some(old.wrapping_add(amount)))?,
            Wake { count, bitset } => number(view.wake(offset, count, bitset)?.into()),
            Wait { expected, bitset, timeout } => {
                waiters.lock().push(offset);
                drop(settling);
                let outcome = self.blocking(|| view.wait(offset, expected, bitset, timeout));
                let mut waiters = waiters.lock();
                let place = waiters.iter().position(|&it| it == offset).expect("it was listed");
                waiters.swap_remove(place);
                outcome.map(|()| Vec::new())?
            }
        };
        Ok(FileReply::Accessed { bytes: bytes.into(), is_due })
    }

    fn store<T>(
        &self,
        id: FileId,
        writer: &Description,
        view: &FileView,
        offset: u64,
        len: usize,
        change: impl FnMut() -> io::Result<T>,
    ) -> Outcome<T> {
        let stored = self.files.store_through((writer, view), offset..offset + len as u64, change);
        if let Err(Stop::Failed(Errno(code))) = stored {
            let error = std::io::Error::from_raw_os_error(code);
            self.job.events.halt(&format!("cannot save a shared mapping to its file: {error}"));
            return Err(Stop::Interrupted);
        }
        self.files.mapped.note_own_change(id);
        self.files.mapped.watch.lock().note_stored(self.caller.thread, id);
        stored?.ok_or(Errno::EFAULT.into())
    }

    /// The caller has its turn, so no other call on the file is half done.
    pub fn review_direct(&self, id: FileId, must_copy: bool) -> Outcome {
        let mapped = &self.files.mapped;
        match mapped.direct.lock().get_mut(&id) {
            Some(direct) => direct.reviewed_at = direct.accesses,
            None => return Ok(FileReply::IsDirect(false)),
        }
        let Some(Mapped { reader, .. }) = mapped.get(id) else {
            return Ok(FileReply::IsDirect(false));
        };
        let len = reader.len()?;
        let may_stay = || !must_copy && self.may_be_wanted(id, len);
        // Those who take turns by a lock can have copies, since no page is kept across one.
        let takes_turns = len > LARGEST && self.files.has_locks.load(SeqCst);
        let is_on_trial = mapped.watch.lock().on_trial.remove(&id);
        if may_stay() || !takes_turns && !is_on_trial && self.files.sharers.has_any(reader.inode) {
            return Ok(FileReply::IsDirect(true));
        }
        // That search was slow. A child that begins after this second look will find a copy.
        let _settling = mapped.settling.lock();
        if may_stay() {
            return Ok(FileReply::IsDirect(true));
        }
        mapped.begin_copy(id);
        let direct = mapped.direct.lock().remove(&id);
        // A futex's waiters may always be woken early. They wait again where the copy is.
        while let Some(Direct { view: Some(view), waiters, .. }) = &direct
            && let waiting @ [_, ..] = &{ waiters.lock().clone() }[..]
        {
            waiting.iter().for_each(|&offset| _ = view.wake(offset, u32::MAX, u32::MAX));
            thread::sleep(Duration::from_micros(100));
        }
        Ok(FileReply::IsDirect(false))
    }

    /// By a process that does not have it mapped yet.
    fn may_be_wanted(&self, id: FileId, len: u64) -> bool {
        let is_starting_child = self.job.table.lock().plays_a_child();
        self.files.mapped.is_for_locking(id, len)
            || len <= LARGEST && (is_starting_child || self.job.has_descendant())
    }

    /// Or the job would only seem to hang.
    fn warn_of_cost(&self, id: FileId, file: &Description) {
        if file.len().is_ok_and(|len| !self.files.mapped.is_for_locking(id, len)) {
            self.job.events.warn(&format!(
                "each access to the mapped file {} is slow, since another program or a private \
                 mapping may be using it. If none is, make the file and its mapping larger than 256 KiB",
                file.path().unwrap_or_default().escape_ascii()
            ));
        }
    }
}

fn load(view: &FileView, offset: u64, len: u64) -> io::Result<Vec<u8>> {
    let words = (offset & !7..offset + len).step_by(8).map(|at| view.load(at));
    let bytes = words.collect::<io::Result<Vec<_>>>()?.into_iter().flat_map(u64::to_le_bytes);
    Ok(bytes.skip(offset as usize % 8).take(len as usize).collect())
}
