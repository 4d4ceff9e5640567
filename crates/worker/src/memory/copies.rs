//! Copies that are forced out while a checkpoint is being saved, and who waits for the disk to take them.
//!
//! A thread waits once it has unlocked its shards. A poller never does, since a node that reads
//! nothing is taken for dead. It puts coherence messages off instead.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use antidote::Mutex;
use tessellate_types::{Extent, PageSet};

use crate::messages::Content;

thread_local!(static IS_POLLING: Cell<bool> = const { Cell::new(false) });

/// Copies are numbered from 1.
pub trait Saver: Send + Sync {
    /// Takes a copy of an extent's snapshot, under its shard's lock, and returns its number.
    fn add(&self, extent: Extent, pages: PageSet, content: Content) -> u64;
    fn await_room_for(&self, copy: u64);
    fn is_far_behind(&self, copy: u64) -> bool;
}

#[derive(Default)]
pub struct Copies {
    saver: Mutex<Option<Arc<dyn Saver>>>,
    /// The last that a poller has forced, or 0.
    last_polled: AtomicU64,
}

/// A copy that its thread has yet to wait for.
pub(super) struct Debt(Arc<dyn Saver>, u64);

impl Copies {
    /// A cut is about to be made.
    pub fn begin(&self, saver: Arc<dyn Saver>) {
        self.last_polled.store(0, Relaxed);
        *self.saver.lock() = Some(saver);
    }

    /// Every snapshot of the cut has been preserved.
    pub fn end(&self) {
        *self.saver.lock() = None;
        self.last_polled.store(0, Relaxed);
    }

    pub fn while_polling<T>(&self, work: impl FnOnce() -> T) -> T {
        let was_polling = IS_POLLING.replace(true);
        let result = work();
        IS_POLLING.set(was_polling);
        result
    }

    /// Whether pollers must force no more for now.
    pub fn are_piling_up(&self) -> bool {
        let last = self.last_polled.load(Relaxed);
        last > 0 && self.saver.lock().as_ref().is_some_and(|saver| saver.is_far_behind(last))
    }

    pub(super) fn add(&self, extent: Extent, pages: PageSet, content: Content) -> Option<Debt> {
        let saver = self.saver.lock().clone().expect("a cut is being saved");
        let copy = saver.add(extent, pages, content);
        if IS_POLLING.get() {
            self.last_polled.fetch_max(copy, Relaxed);
            return None;
        }
        Some(Debt(saver, copy))
    }
}

impl Debt {
    pub(super) fn pay(self) {
        self.0.await_room_for(self.1)
    }
}
