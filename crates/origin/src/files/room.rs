//! Checkpoints may share a disk, or a quota, with the program's files. It must not be told that
//! there is no room when they are the reason: few programs check, and the others would give up.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, openat};
use rustix::process::{Resource, getrlimit};
use tessellate_hostfs::disk::{is_full, may_be_remote};
use tessellate_hostfs::{Kind, Location};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Change, FileCall};
use tessellate_sys::Disk;

use super::request::{Outcome, Request, Stop};
use super::{Description, Files, Rollback};

/// What a store has dropped takes a moment to be free.
const FREEING_TIME: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Room(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    is_borrowed: bool,
    returned_at: Option<Instant>,
    has_committed: bool,
    store_disks: BTreeSet<Disk>,
    is_closed: bool,
}

/// While it lasts, a call that finds no room waits for some. So no thread can be stopped meanwhile.
pub struct BorrowedRoom(Arc<Mutex<State>>);

impl Drop for BorrowedRoom {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        (state.is_borrowed, state.returned_at) = (false, Some(Instant::now()));
    }
}

impl Room {
    pub fn borrow(&self) -> BorrowedRoom {
        self.0.lock().is_borrowed = true;
        BorrowedRoom(self.0.clone())
    }

    pub fn note_commit(&self) {
        self.0.lock().has_committed = true;
    }

    fn note_return(&self) {
        self.0.lock().returned_at = Some(Instant::now());
    }

    pub fn note_store_disks(&self, disks: &BTreeSet<Disk>) {
        self.0.lock().store_disks.extend(disks.iter().cloned());
    }

    /// The epoch is over, so nothing waits any more.
    pub fn close(&self) {
        self.0.lock().is_closed = true;
    }

    pub fn may_return(&self) -> bool {
        let state = self.0.lock();
        let is_recent = state.returned_at.is_some_and(|at| at.elapsed() < FREEING_TIME);
        !state.is_closed && (state.is_borrowed || is_recent)
    }

    /// `call` must have no effect if it fails, and no lock may be held that a save needs.
    fn wait_for<T>(&self, mut call: impl FnMut() -> Outcome<T>) -> Outcome<T> {
        loop {
            match call() {
                outcome if lacks_room(&outcome) && self.may_return() => thread::sleep(RETRY_PAUSE),
                outcome => return outcome,
            }
        }
    }
}

impl Files {
    /// As [`Room::wait_for`]. If what we keep may be in the way for good, the job halts.
    pub fn with_room<T>(
        &self,
        file: &Description,
        mut change: impl FnMut() -> Outcome<T>,
    ) -> Outcome<T> {
        if !matches!(file.kind, Kind::Regular(_)) {
            return change();
        }
        let mut has_failed = false;
        let outcome = self.wait_for_room(|| {
            if std::mem::replace(&mut has_failed, true) {
                self.halt_if_write_was_lost(file)?;
            }
            change()
        });
        if lacks_room(&outcome) {
            self.halt_if_crowded(file);
        }
        outcome
    }

    /// A server may tell of one write's failure at another. To repeat that would hide the loss.
    fn halt_if_write_was_lost(&self, file: &Description) -> Result<(), Errno> {
        let is_lost = || may_be_remote(file) && self.disks.may_have_lost_write(file.inode.device);
        let Some(tracker) = self.tracker().filter(|_| is_lost()) else { return Ok(()) };
        Err(tracker.halt(format!(
            "there is no room for {}, and a write that the program was told had succeeded may have \
             failed: make some, and go on",
            Location::shown(file.as_fd()).display()
        )))
    }

    /// As [`Room::wait_for`], but the spare undo log gives way first.
    fn wait_for_room<T>(&self, mut call: impl FnMut() -> Outcome<T>) -> Outcome<T> {
        self.room.wait_for(|| {
            let outcome = call();
            if let Some(tracker) = self.tracker().filter(|_| lacks_room(&outcome)) {
                // Held until the return is noted, for other calls that have just failed.
                let mut spare = tracker.fence.spare.lock();
                spare.give_way().then(|| self.room.note_return());
            }
            outcome
        })
    }

    /// Whether we may be why a write was cut short. Past a limit on its size, another would raise a signal.
    pub fn may_have_taken_room(&self, file: &Description) -> bool {
        (self.room.may_return() || self.is_crowded(file))
            && getrlimit(Resource::Fsize).current.is_none()
    }

    fn halt_if_crowded(&self, file: impl AsFd) {
        if let Some(tracker) = self.tracker().filter(|_| self.is_crowded(&file)) {
            tracker.halt(format!(
                "there is no room for {} beside what the job keeps to recover: make some, and go on",
                Location::shown(file.as_fd()).display()
            ));
        }
    }

    /// Whether its file system may hold a checkpoint, files that are kept for a rollback, or a stream.
    pub(super) fn is_crowded(&self, file: impl AsFd) -> bool {
        let Some(Rollback { host, tracker }) = &self.rollback else { return false };
        let has_committed = self.room.0.lock().has_committed;
        let home = File::open(tracker.fence.directory()).and_then(Disk::of);
        let has_undo =
            Disk::of(&file).is_ok_and(|it| home.is_ok_and(|home| home.may_share_room(&it)));
        has_committed && (has_undo || self.holds_store(&file))
            || Disk::of(&file).is_ok_and(|it| tracker.fence.spare.lock().takes_room_on(&it))
            || has_undo
                && (host.streams.takes_room()
                    || self.feeds.take_room()
                    || !tracker.ledger.lock().kept.is_empty())
    }

    pub(super) fn holds_store(&self, file: impl AsFd) -> bool {
        let Ok(disk) = Disk::of(file) else { return false };
        self.room.0.lock().store_disks.iter().any(|it| it.may_share_room(&disk))
    }

    /// The stores' disks, once they may hold anything.
    pub(super) fn used_store_disks(&self) -> BTreeSet<Disk> {
        let (may_return, state) = (self.room.may_return(), self.room.0.lock());
        if may_return || state.has_committed { state.store_disks.clone() } else { BTreeSet::new() }
    }
}

impl Request<'_> {
    /// As [`Files::with_room`], for the calls that make a file or set room aside.
    pub fn serve_with_room(&self, call: &FileCall) -> Outcome {
        if !matches!(call, FileCall::Open { .. } | FileCall::Change(_)) {
            return self.serve(call);
        }
        let outcome = self.files.wait_for_room(|| self.serve(call));
        if lacks_room(&outcome) {
            self.find_crowding(call);
        }
        outcome
    }

    fn find_crowding(&self, call: &FileCall) -> Option<()> {
        match call {
            // What could never fit is not our doing.
            FileCall::Change(Change::Allocate { fd, len, .. }) => {
                let file = self.file(*fd).ok()?;
                (*len <= Disk::of(&file).ok()?.bytes).then(|| self.files.halt_if_crowded(&file))
            }
            FileCall::Open { path, .. }
            | FileCall::Change(
                Change::MakeDirectory { path, .. }
                | Change::MakeNode { path, .. }
                | Change::Symlink { path, .. }
                | Change::Link { path, .. }
                | Change::Rename { to: path, .. },
            ) => {
                let name = self.entry(path).ok()?;
                let whole = Path::new(OsStr::from_bytes(&name.path));
                let parent = Path::new(".").join(whole.parent()?);
                let flags = OFlags::PATH | OFlags::CLOEXEC;
                self.files.halt_if_crowded(openat(&name.from, parent, flags, Mode::empty()).ok()?);
                Some(())
            }
            _ => None,
        }
    }
}

fn lacks_room<T>(outcome: &Outcome<T>) -> bool {
    matches!(outcome, Err(Stop::Failed(errno)) if is_full(errno.0))
}

#[test]
fn a_call_that_finds_no_room_is_made_again_only_while_some_may_return() {
    let (room, calls) = (Room::default(), std::cell::Cell::new(0));
    let full = || Err::<(), _>(Stop::Failed(Errno(libc::EDQUOT)));
    assert!(room.wait_for(full).is_err());
    let mut borrowed = Some(room.borrow());
    let fourth_succeeds = || {
        calls.set(calls.get() + 1);
        borrowed.take_if(|_| calls.get() == 2);
        if calls.get() < 4 { full() } else { Ok(()) }
    };
    assert!(room.wait_for(fourth_succeeds).is_ok());
    let _borrowed = room.borrow();
    room.close();
    assert!(room.wait_for(full).is_err());
}
