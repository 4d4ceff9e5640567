//! A *visit* runs a thread's critical section on the node that has its lock, wholly or not at all.
//!
//! The [`Visitor`] brings its registers and a copy of some pages that it has *lent*. The [`Host`]
//! has the rest. A [`Runner`] interprets the visitor until it has left the section.
//!
//! # Why that is exact
//!
//! A visitor stores only to bytes that nobody else can reach until the visit is over: those that it
//! has lent, and those that the host has *withdrawn*. Anything else it loads from the host's page
//! tables, one instruction at a time. So each access can be taken to happen at the moment when it is
//! interpreted, in the one order that all threads see, and no fence is needed.
//!
//! For the same reason, a visit that meets an [`Obstacle`] is simply undone. Its futex wakes and
//! its writes to a file are made only when it commits.
//!
//! Where a section begins and ends is only a guess: see `locks`. A visit may commit after any instruction.

mod bytes;
mod calls;
mod footprint;
mod lent;
mod locks;
mod patch;
mod rehearsal;
mod replay;
mod run;
mod sweep;
mod text;

pub use patch::{LINE, Patch};
pub use rehearsal::{Lock, Rehearser, Script, Stage};
pub use run::Runner;
use serde::{Deserialize, Serialize};
pub use sweep::Sweep;
use tessellate_types::{Access, Addr, JobTime, Page, Registers, Span, Tid};

#[derive(Debug, Serialize, Deserialize)]
pub struct Visitor {
    pub registers: Registers,
    /// On the way out, each patch is to zeroes. On the way back, it is to what was sent.
    pub vectors: Patch,
    /// It may bring only some lines of each. Only those that were used come back.
    pub lent: Vec<(Page, Patch)>,
}

/// Why a visitor has come, and how it may leave.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terms {
    pub thread: Tid,
    /// Where it missed.
    pub word: Addr,
    /// Its code seems to come to a lock.
    pub expects_lock: bool,
    /// How many were made before this one.
    pub attempts: u32,
    /// It has waited long enough for a lock, and may go home to sleep or spin on it.
    pub may_sleep: bool,
    pub may_be_long: bool,
    pub sweep: Sweep,
}

/// A visit that has committed.
#[derive(Debug)]
pub struct Commit {
    pub visitor: Visitor,
    /// Of the host's bytes.
    pub stored: Vec<Span>,
    /// It made a locked access to the host's bytes.
    pub has_locked: bool,
    /// Its section took many steps.
    pub is_long: bool,
    pub has_left_section: bool,
    /// Its first locked access was to the lock of such a section.
    pub came_for_lock: bool,
    /// The word of that access.
    pub first_locked: Option<Addr>,
    /// It would have gone on using them for a long time.
    pub is_dense: bool,
    /// It ended early for want of this byte.
    pub lacked: Option<Addr>,
    /// It has woken one thread, and not for a mutex.
    pub has_signalled: bool,
    pub sweep: Sweep,
    /// The pages of the locks that it tried in a sweep.
    pub swept: Vec<Page>,
    /// How many stretches of that were skipped.
    pub replays: u32,
}

/// Why a visit had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    Lacks(Span, Access),
    LacksCode(Addr),
    /// It would sleep or spin until another thread changes this word.
    Locked(Addr),
    /// Its file may be ready soon.
    FileBusy,
    /// The section is too long, or does what only its own node can.
    Unsuitable,
}

/// The node that is visited. No method waits for another.
pub trait Host {
    /// The bytes from `addr` to the end of its page or part, if that is withdrawn and the program
    /// may write it. It stays so until the visit is over.
    fn withdrawn(&mut self, addr: Addr) -> Option<&mut [u8]>;
    /// Makes it so, if it can.
    fn withdraw(&mut self, addr: Addr);
    /// From one page of the page tables, as an instruction would. Returns whether it could.
    fn load(&mut self, addr: Addr, into: &mut [u8]) -> bool;
    /// The same, for bytes that the program may run and cannot change during a [batch](Runner::begin_batch) of visits.
    fn load_code(&mut self, addr: Addr, into: &mut [u8]) -> bool;
    fn now(&mut self) -> JobTime;

    /// For a word that is withdrawn.
    fn sleepers(&mut self, word: Addr) -> u32;
    fn wake(&mut self, word: Addr, count: u32);

    /// From now until the visit is over, nobody else may look at a file that [`Host::write`] can write.
    fn hold_files(&mut self);
    /// All of the bytes, at the file's offset, or none.
    fn write(&mut self, fd: i32, bytes: &[u8]) -> Result<(), Obstacle>;
}
