//! Copies that are forced out while a checkpoint is being saved, and who waits for the disk to take them.
//!
//! A thread waits once it has unlocked its shards. A handler of messages never does, since a node that
//! reads nothing is taken for dead. Coherence messages are put off instead.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use antidote::Mutex;
use tessellate_checkpoint::{Pages, Saving};

use crate::messages::Content;

/// Who is taking some steps, as far as their copies are concerned.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stepper {
    #[default]
    Thread,
    ThreadThatCopied,
    Handler,
}

#[derive(Default)]
pub struct Copies {
    saving: Mutex<Option<Arc<Saving<Content>>>>,
    /// The position of the last that a handler has forced, or 0.
    last_of_handler: AtomicU64,
}

impl Copies {
    /// A cut is about to be made.
    pub fn begin(&self, saving: Arc<Saving<Content>>) {
        self.last_of_handler.store(0, Relaxed);
        *self.saving.lock() = Some(saving);
    }

    /// Every snapshot of the cut has been preserved.
    pub fn end(&self) {
        *self.saving.lock() = None;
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

    pub(super) fn add(&self, copy: Pages<Content>, by: &mut Stepper) {
        let saving = self.saving.lock().clone().expect("a cut is being saved");
        let position = saving.add(copy);
        match by {
            Stepper::Handler => _ = self.last_of_handler.fetch_max(position, Relaxed),
            _ => *by = Stepper::ThreadThatCopied,
        }
    }
}
