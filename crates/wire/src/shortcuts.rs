//! The user's choices of how a job runs, which go unchanged from the command line to every worker.
//! The comments on the fields are their help.

use clap::ArgAction::SetFalse;
use clap::{Args, ValueEnum};
use serde::{Deserialize, Serialize};

/// Ways to save time. Each field is true unless its switch is given, and says what that switch does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Args)]
pub struct Shortcuts {
    /// Keep all memory in 4 KiB frames
    #[arg(long = "no-huge-pages", action = SetFalse, hide = true)]
    pub huge_pages: bool,
    /// Never use idle cores to wait for messages, which is faster but costs CPU time
    #[arg(long = "no-polling", action = SetFalse)]
    pub polling: bool,
    /// Send each message by itself, from the thread that made it
    #[arg(long = "no-batching", action = SetFalse)]
    pub batching: bool,
    /// Copy long runs of pages on the threads that receive
    #[arg(long = "no-porters", action = SetFalse)]
    pub porters: bool,
    /// Let a mutex's page leave in the middle of a critical section
    #[arg(long = "no-lock-holds", action = SetFalse)]
    pub lock_holds: bool,
    /// Wake a hot mutex's waiters strictly one at a time
    #[arg(long = "no-wake-all", action = SetFalse)]
    pub wake_all: bool,
    /// Leave glibc's code as it is, so that each of its system calls is a signal
    #[arg(long = "no-direct-calls", action = SetFalse, hide = true)]
    pub direct_calls: bool,
    /// Try spreading with all threads at once
    #[arg(long = "no-scouts", action = SetFalse)]
    pub scouts: bool,
    /// Evict the extents that have gone longest without a fault, whatever they are worth
    #[arg(long = "no-ranked-eviction", action = SetFalse, hide = true)]
    pub ranked_eviction: bool,
    /// Fetch only the page that was touched
    #[arg(long = "no-read-ahead", action = SetFalse)]
    pub read_ahead: bool,
    /// Never fetch what a table of pointers leads to
    #[arg(long = "no-follow-pointers", action = SetFalse)]
    pub follow_pointers: bool,
    /// Copy a table that is read at random bit by bit
    #[arg(long = "no-copy-tables", action = SetFalse)]
    pub copy_tables: bool,
    /// Make every read, write and seek wait for the launching machine
    #[arg(long = "no-file-loans", action = SetFalse, hide = true)]
    pub file_loans: bool,
    /// Give up every page as soon as its thread has run, however often it comes back
    #[arg(long = "no-long-holds", action = SetFalse)]
    pub long_holds: bool,
    /// Leave the program's table of library calls beside its global variables
    #[arg(long = "no-jump-slot-move", action = SetFalse)]
    pub jump_slot_move: bool,
    /// Leave the program with glibc's own malloc, which mixes different threads' data in a page
    #[arg(long = "no-allocator", alias = "no-padding", action = SetFalse)]
    pub allocator: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
pub enum Placement {
    /// Let Tessellate choose where threads run
    Auto,
    /// Deal threads round the nodes and leave them there
    Spread,
    /// For testing: gather and spread them several times a second
    Restless,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
pub enum Consistency {
    /// Threads that share a node see x86-TSO, as they do natively
    Native,
    /// Confine each node to one core, so that all threads see one order
    Sequential,
}
