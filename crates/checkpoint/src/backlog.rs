//! Copies that wait for a disk, which may stick. They are made straight into the blocks that will be written.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tessellate_store::Buffer;
use tessellate_types::{Extent, Page, PageSet};

use crate::Batch;

/// More empty batches than this go back to the host.
const MOST_EMPTY: usize = 4;
/// The room also grows when the program frees memory, and nobody is told of that.
const LOOK: Duration = Duration::from_millis(50);

/// How many bytes had joined a backlog by some moment.
pub type Position = u64;

#[derive(Default)]
pub struct Backlog {
    state: Mutex<State>,
    has_work: Condvar,
    has_room: Condvar,
}

#[derive(Default)]
struct State {
    empty: Vec<Batch>,
    /// Whoever makes a copy takes one of these out meanwhile.
    begun: Vec<Batch>,
    full: VecDeque<Batch>,
    added: Position,
    taken: Position,
    /// Counts of extents.
    copied: usize,
    expected: Option<usize>,
    is_abandoned: bool,
}

impl State {
    /// Whether no more will come.
    fn is_complete(&self) -> bool {
        self.is_abandoned || self.expected == Some(self.copied)
    }

    fn queue(&mut self, batch: Batch) {
        self.full.push_back(batch);
        self.added += Buffer::BYTES as u64;
    }
}

impl Backlog {
    /// Says how many extents there are in all.
    pub fn expect(&self, extents: usize) {
        let state = &mut *self.state.lock();
        state.expected = Some(extents);
        self.flush_if_complete(state);
    }

    fn flush_if_complete(&self, state: &mut State) {
        if state.is_complete() {
            std::mem::take(&mut state.begun).into_iter().for_each(|batch| state.queue(batch));
            self.has_work.notify_all();
        }
    }

    /// Takes the one copy of an extent. It never waits.
    pub fn add(&self, extent: Extent, pages: PageSet, read: impl FnMut(Page, &mut [u8])) {
        let batch = match &mut *self.state.lock() {
            state if state.is_abandoned => return,
            state => state.begun.pop().or_else(|| state.empty.pop()),
        };
        let mut batch = batch.unwrap_or_default();
        batch.add(extent, pages, read);

        let state = &mut *self.state.lock();
        if state.is_abandoned {
            return;
        }
        assert!(!state.is_complete(), "an extent was copied twice");
        state.copied += 1;
        if batch.is_full() {
            state.queue(batch);
            self.has_work.notify_one();
        } else {
            state.begun.push(batch);
        }
        self.flush_if_complete(state);
    }

    /// The next to write, or `None` if there will be no more. While none is full it calls `copy_more`,
    /// which says whether there was anything left to copy.
    pub fn take(&self, copy_more: impl Fn() -> bool) -> Option<Batch> {
        let mut may_copy = true;
        let mut state = self.state.lock();
        while state.full.is_empty() && !state.is_complete() {
            match may_copy {
                true => may_copy = parking_lot::MutexGuard::unlocked(&mut state, &copy_more),
                false => self.has_work.wait(&mut state),
            }
        }
        let batch = state.full.pop_front()?;
        state.taken += Buffer::BYTES as u64;
        self.has_room.notify_all();
        Some(batch)
    }

    /// Says whether the last batch was taken within `patience`.
    pub fn await_end(&self, patience: Duration) -> bool {
        let goes_on = |state: &mut State| !(state.is_complete() && state.full.is_empty());
        !self.has_room.wait_while_for(&mut self.state.lock(), goes_on, patience).timed_out()
    }

    pub fn give_back(&self, empty: Batch) {
        let mut state = self.state.lock();
        if state.empty.len() < MOST_EMPTY && !state.is_complete() {
            state.empty.push(empty);
        }
    }

    pub fn end(&self) -> Position {
        self.state.lock().added
    }

    /// How many of the bytes that had come by then are still here.
    pub fn bytes_before(&self, position: Position) -> u64 {
        position.saturating_sub(self.state.lock().taken)
    }

    /// Waits until those fit. What has come since is not waited for.
    pub fn await_room(&self, position: Position, room_bytes: impl Fn() -> u64) {
        let mut state = self.state.lock();
        while position > state.taken + room_bytes() {
            self.has_room.wait_for(&mut state, LOOK);
        }
    }

    pub fn is_abandoned(&self) -> bool {
        self.state.lock().is_abandoned
    }

    /// Drops what has not been taken, and all that comes later.
    pub fn abandon(&self) {
        let mut state = self.state.lock();
        let (added, taken) = (state.added, state.added);
        let _dropped = std::mem::replace(
            &mut *state,
            State { added, taken, is_abandoned: true, ..State::default() },
        );
        drop(state);
        self.has_work.notify_all();
        self.has_room.notify_all();
    }
}
