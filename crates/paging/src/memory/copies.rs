//! Copies that are made while a checkpoint is being saved, and who waits if there is no room for them.
//!
//! A thread waits once it has unlocked its shards. A handler of messages never does, since a node that
//! reads nothing is taken for dead. Coherence messages are put off instead. Copies may borrow memory that
//! the program is not using, and whoever takes that back waits in the same way.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use antidote::Mutex;
use tessellate_checkpoint::Saving;
use tessellate_types::{Extent, Page, PageSet};

use super::Memory;

/// Who is taking some steps, as far as their copies are concerned.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stepper {
    #[default]
    Thread,
    ThreadThatCopied,
    Handler,
    Saver,
}

#[derive(Default)]
pub struct Copies {
    saving: Mutex<Option<Arc<Saving>>>,
    has_borrowed: AtomicBool,
    /// The last overflow that a handler has added to, or 0.
    last_of_handler: AtomicU64,
}

impl Copies {
    /// A cut is about to be made.
    pub fn begin(&self, saving: Arc<Saving>) {
        self.last_of_handler.store(0, Relaxed);
        *self.saving.lock() = Some(saving);
    }

    /// Every snapshot of the cut has been preserved.
    pub fn end(&self) {
        *self.saving.lock() = None;
        self.has_borrowed.store(false, Relaxed);
        self.last_of_handler.store(0, Relaxed);
    }

    /// Whether handlers must force no more for now.
    pub fn are_piling_up(&self) -> bool {
        let last = self.last_of_handler.load(Relaxed);
        last > 0 && self.saving.lock().as_ref().is_some_and(|saving| saving.is_far_behind(last))
    }

    /// For a thread that holds no lock.
    pub fn await_room(&self) {
        let saving = self.saving.lock().clone();
        saving.inspect(|saving| saving.await_room());
    }

    pub(super) fn add(&self, memory: &Memory, extent: Extent, pages: PageSet, by: &mut Stepper) {
        let saving = self.saving.lock().clone().expect("a cut is being saved");
        let read = |page: Page, into: &mut [u8]| memory.copy_owned(page, into);
        if *by == Stepper::Saver {
            return saving.add(extent, pages, read);
        }
        saving.force(extent, pages, read);
        if !self.has_borrowed.load(Relaxed) && saving.is_borrowing() {
            self.has_borrowed.store(true, Relaxed);
        }
        self.charge(&saving, by);
    }

    /// The program is taking more frames.
    pub(super) fn on_growth(&self, by: &mut Stepper) {
        if self.has_borrowed.load(Relaxed) {
            let saving = self.saving.lock().clone();
            saving.inspect(|saving| self.charge(saving, by));
        }
    }

    fn charge(&self, saving: &Saving, by: &mut Stepper) {
        match (*by, saving.overflow()) {
            (Stepper::Saver, _) | (_, None) => {}
            (Stepper::Handler, Some(end)) => _ = self.last_of_handler.fetch_max(end, Relaxed),
            _ => *by = Stepper::ThreadThatCopied,
        }
    }
}
