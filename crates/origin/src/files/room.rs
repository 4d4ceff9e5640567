//! Checkpoints may share a disk, or a quota, with the program's files. It must not be told that
//! there is no room when they are the reason: few programs check, and the others would give up.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use super::request::{Outcome, Stop};
use super::{Description, Files, Kind};
use crate::disk::is_full;

/// What a store has dropped takes a moment to be free.
const FREEING_TIME: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Room(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    is_borrowed: bool,
    returned_at: Option<Instant>,
    /// Of the job's directory, once a checkpoint has been committed.
    shared_device: Option<u64>,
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

    pub fn note_commit(&self, device: Option<u64>) {
        self.0.lock().shared_device = device;
    }

    /// The epoch is over, so nothing waits any more.
    pub fn close(&self) {
        self.0.lock().is_closed = true;
    }

    /// Whether a checkpoint may be why a write was cut short. Past a limit on its size, another would
    /// raise a signal.
    pub fn may_be_taken(&self, file: &Description) -> bool {
        let is_shared = self.0.lock().shared_device == Some(file.inode.device);
        (is_shared || self.may_return()) && getrlimit(Resource::Fsize).current.is_none()
    }

    fn may_return(&self) -> bool {
        let state = self.0.lock();
        let is_recent = state.returned_at.is_some_and(|at| at.elapsed() < FREEING_TIME);
        !state.is_closed && (state.is_borrowed || is_recent)
    }

    /// `call` must have no effect if it fails, and no lock may be held that a save needs.
    pub fn wait_for<T>(&self, mut call: impl FnMut() -> Outcome<T>) -> Outcome<T> {
        loop {
            match call() {
                outcome if lacks_room(&outcome) && self.may_return() => thread::sleep(RETRY_PAUSE),
                outcome => return outcome,
            }
        }
    }
}

impl Files {
    /// As [`Room::wait_for`]. If a committed checkpoint may be what is in the way, the job halts.
    pub fn with_room<T>(
        &self,
        file: &Description,
        mut change: impl FnMut() -> Outcome<T>,
    ) -> Outcome<T> {
        let (Some(tracker), Kind::Regular(inode)) = (self.tracker(), file.kind) else {
            return change();
        };
        let outcome = self.room.wait_for(change);
        if lacks_room(&outcome) && self.room.0.lock().shared_device == Some(inode.device) {
            tracker.halt(format!(
                "there is no room for {} beside the job's checkpoint: make some, and go on",
                String::from_utf8_lossy(&file.path().unwrap_or_default())
            ));
        }
        outcome
    }
}

fn lacks_room<T>(outcome: &Outcome<T>) -> bool {
    matches!(outcome, Err(Stop::Failed(errno)) if is_full(errno.0))
}

#[test]
fn a_call_that_finds_no_room_is_made_again_only_while_some_may_return() {
    let (room, calls) = (Room::default(), std::cell::Cell::new(0));
    let full = || Err::<(), _>(Stop::Failed(tessellate_linux::Errno(libc::EDQUOT)));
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
