//! The `malloc` that a guest gets in place of glibc's. Nodes share memory a page at a time, and a
//! page that is elsewhere costs as much as ten thousand calls, so it is laid out to avoid those.
//!
//! - Each thread has a [`heap`], at addresses of its own. No page holds the blocks or the records
//!   of two heaps, and a block's address says whose it is ([`layout`]).
//! - All records are out of line, so neither `malloc` nor `free` touches a block's page.
//! - A thread that frees another's blocks notes them in its own pages, and hands them over in
//!   batches ([`remote`]) to the owner's [`inbox`]. A [`collector`] deals with many owners at once.
//! - Small blocks are cut from slabs ([`arena`]). A new thread is not given the spare room in an old one's slabs.
//! - Once much room is unused, sparse slabs take blocks of other sizes ([`mixed`]).
//! - What a parent makes for its workers gets a page for each block ([`sites`]). The tiny blocks of a task lie together ([`series`]).
//! - Slabs and larger blocks are runs of pages ([`runs`]), and the largest are mappings ([`huge`]).
//!
//! All of its state is guest memory, so checkpoints and migration need nothing from it. It also
//! runs natively, under `LD_PRELOAD`. The build script compiles it as a shared library, with
//! `cfg(guest)`; the runtime uses only the constants below.

#![cfg_attr(not(test), no_std)]
#![allow(unsafe_code)]

mod arena;
mod blocks;
mod classes;
mod collector;
mod heap;
mod huge;
mod inbox;
pub mod interface;
mod layout;
mod limits;
mod lock;
mod mixed;
mod pool;
mod remote;
mod report;
mod runs;
mod series;
mod sites;
mod spans;
mod system;
mod thread;

/// The shared library.
#[cfg(not(guest))]
pub static LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/allocator.so"));

/// Where the guest finds it.
pub const PATH: &str = "/proc/tessellate-allocator.so";

/// An option of `prctl` that only the runtime has. Its argument is null, or a word that is from then
/// on set to zero whenever the caller makes a thread. It returns the caller's node, plus [`ONE_OF_FEW`].
pub const PR_WATCH_THREAD: i32 = 0x5445_5353;

/// Another. Its arguments are an [`Advice`], an array of starts and lengths in the heaps, and their number.
pub const PR_ADVISE_SPANS: i32 = 0x5445_5354;
pub const MOST_SPANS: usize = 64;

/// Another. A heap's [`report`] has passed its peak by so many bytes.
pub const PR_NOTE_GROWTH: i32 = 0x5445_5355;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// The caller is about to write to them.
    Fetch = 0,
    /// The caller is exiting, and they hold blocks that it has left for others.
    Leave = 1,
    /// As `MADV_DONTNEED`.
    Discard = 2,
    /// The caller is about to empty a large heap's inbox, which others go on filling if it waits for a core.
    Empty = 3,
}

impl Advice {
    pub const ALL: [Advice; 4] = [Advice::Fetch, Advice::Leave, Advice::Discard, Advice::Empty];
}

/// The process had few threads when the caller was made. So it is more likely a stage of a pipeline,
/// which will make workers, than a worker.
pub const ONE_OF_FEW: u64 = 1 << 16;
/// The bits from this one up say how many pages the caller's node may hold.
pub const NODE_PAGES_SHIFT: u32 = 17;
/// With the first thread and the caller.
pub const FEW_THREADS: usize = 4;

/// The size of the mapping that holds the heaps.
pub const HEAPS_BYTES: u64 = 8 << 40;
pub use layout::{
    HEAPS_START, RunInUse, for_runs_in_use, is_for_heaps, small_block_len, small_block_limit,
};
pub use report::{REPORTING_HEAPS, report_addresses};

const PAGE: usize = 4096;
