//! The launching machine's files, as the kernel shows them. It knows nothing of jobs.
//!
//! - A file is an `inode` at a `location`, with `attributes`. Some names are `reserved`.
//! - A `translation` lets a new inode pass for the one whose place it took, and [`scratch`] a new `$TMPDIR`.
//! - `unreadable` opens a file whatever its mode, and `settled` says when its times can be trusted.
//! - [`disk`] has the syncs, and [`terminal`] shares standard error, by its [`floor`].
//! - `sharers` are the other processes that have a file mapped.
//! - `machine` names this kernel, and starts the threads that wait for it.
//! - [`world`] says which paths mean the same on a machine that stands in for this one.

mod attributes;
pub mod disk;
pub mod floor;
mod inode;
mod location;
mod machine;
mod reserved;
pub mod scratch;
mod settled;
mod sharers;
pub mod terminal;
mod translation;
mod unreadable;
pub mod world;

pub use attributes::Attributes;
pub use inode::{Inode, Kind, MEMORY_DEVICES, inode_of, magic_link, reopen};
pub use location::{Location, MOST_LINKS};
pub use machine::{boot_id, start_thread};
pub use reserved::{DRAFT, SET_ASIDE, SHORTCUT, is_left_by_restore, is_set_aside, is_silly_name};
pub use settled::{is_settled, is_settled_at};
pub use sharers::Sharers;
pub use translation::{FileIdentity, Mounts, Time, Translation, lost_mounts, time};
pub use unreadable::{
    examine, examine_at, forget_times, is_out_of_reach, is_write_only, reopen_as_owner, set_mode,
    unnoticed,
};
