//! What others can see of a thread's waiting, and how they interrupt it.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::thread::{self, Thread};

use parking_lot::Mutex;
use tessellate_figures::Doing;
use tessellate_net::Knock;
use tessellate_types::Addr;

use super::WaitState;

/// Why a thread is wanted. It looks whenever it is about to run guest code or to sleep.
#[derive(Clone, Copy)]
pub enum Interrupt {
    /// A signal may be pending.
    Poke,
    Stop,
    Move,
}

pub struct Status {
    pub wait_state: WaitState,
    pub(super) thread: Thread,
    /// What it adds to the count of guest threads that are awake.
    pub(super) weight: usize,
    /// Cleared by the sender, so that a thread which only lacks a core counts as awake.
    pub(super) dozing: AtomicBool,
    /// Wakes it instead, while it sleeps on a line.
    pub(super) knock: Mutex<Option<Knock>>,
    stalled: AtomicBool,
    stalls: AtomicU8,
    interrupts: [AtomicBool; 3],
}

/// The thread counts as stalled until this is dropped.
pub struct Stalled<'a>(&'a Status);

impl Drop for Stalled<'_> {
    fn drop(&mut self) {
        self.0.stalled.store(false, Relaxed);
    }
}

impl Status {
    pub(super) fn of_this_thread(weight: usize) -> Status {
        let (wait_state, dozing, knock, stalled, stalls, interrupts) = Default::default();
        let thread = thread::current();
        Status { wait_state, thread, weight, dozing, knock, stalled, stalls, interrupts }
    }

    /// Ends any wait that may be interrupted.
    pub fn raise(&self, interrupt: Interrupt) {
        self.interrupts[interrupt as usize].store(true, SeqCst);
        self.thread.unpark();
        self.knock.lock().iter().for_each(Knock::knock);
    }

    pub fn is_raised(&self, interrupt: Interrupt) -> bool {
        self.interrupts[interrupt as usize].load(SeqCst)
    }

    pub fn take(&self, interrupt: Interrupt) -> bool {
        self.is_raised(interrupt) && self.interrupts[interrupt as usize].swap(false, SeqCst)
    }

    pub(super) fn is_wanted(&self) -> bool {
        self.interrupts.iter().any(|flag| flag.load(SeqCst))
    }

    /// The thread is waiting for `addr`, as far as reports are concerned.
    pub fn show(&self, doing: Doing, addr: Addr) -> super::wait_state::Waiting<'_> {
        self.wait_state.show(doing, addr)
    }

    /// For a wait that would not happen if the job were on one node.
    pub fn stall(&self) -> Stalled<'_> {
        self.stalled.store(true, Relaxed);
        self.stalls.store(self.stalls().saturating_add(1), Relaxed);
        Stalled(self)
    }

    /// Since the thread came to this node. The count stops at its largest value.
    pub fn stalls(&self) -> u8 {
        self.stalls.load(Relaxed)
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled.load(Relaxed)
    }

    pub fn is_dozing(&self) -> bool {
        self.dozing.load(Relaxed)
    }
}
