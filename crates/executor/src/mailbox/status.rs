//! What others can see of a thread's waiting, and how they interrupt it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::thread::Thread;

use parking_lot::Mutex;
use tessellate_figures::Doing;
use tessellate_net::Knock;
use tessellate_types::Addr;

use super::WaitState;
use crate::cores::{Cores, Task};

/// Why a thread is wanted. It looks whenever it is about to run guest code or to sleep.
#[derive(Clone, Copy)]
pub enum Interrupt {
    /// A signal may be pending.
    Poke,
    Stop,
    Move,
}

pub(super) enum Waker {
    Guest(&'static Cores, Arc<Task>),
    Runtime(Thread),
}

pub struct Status {
    pub wait_state: WaitState,
    waker: Waker,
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
    pub(super) fn new(waker: Waker) -> Status {
        let (wait_state, knock, stalled, stalls, interrupts) = Default::default();
        Status { wait_state, waker, knock, stalled, stalls, interrupts }
    }

    /// Ends the thread's sleep, or else its next.
    pub(super) fn wake(&self) {
        match &self.waker {
            Waker::Guest(cores, task) => cores.wake(task),
            Waker::Runtime(thread) => thread.unpark(),
        }
    }

    /// Ends any wait that may be interrupted.
    pub fn raise(&self, interrupt: Interrupt) {
        self.interrupts[interrupt as usize].store(true, SeqCst);
        match &self.waker {
            Waker::Guest(cores, task) => cores.hurry(task),
            Waker::Runtime(thread) => thread.unpark(),
        }
        self.knock.lock().iter().for_each(Knock::knock);
    }

    pub fn is_raised(&self, interrupt: Interrupt) -> bool {
        self.interrupts[interrupt as usize].load(SeqCst)
    }

    pub fn take(&self, interrupt: Interrupt) -> bool {
        self.is_raised(interrupt) && self.interrupts[interrupt as usize].swap(false, SeqCst)
    }

    pub fn is_wanted(&self) -> bool {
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

    /// Neither running nor waiting for a core.
    pub fn is_dozing(&self) -> bool {
        matches!(&self.waker, Waker::Guest(_, task) if task.is_asleep())
    }
}
