//! One node's pages on their way to the stores, and back. This crate knows nothing of guest threads or page tables.
//!
//! - The [`Base`] is the node's part of the last committed checkpoint, with a sum of each page.
//! - A cut gives the [`Changes`]: the extents that may differ from it, and those that `cleaning` wants moved.
//! - [`Saving`] has its [`Node`] copy each of those into a [`Batch`], and takes the copies that the
//!   program's stores force out first. Batches wait in a backlog that the node's spare memory bounds.
//! - Each stripe's lane leaves out the pages that still have their sums, and writes the rest as blocks, to
//!   two stores at once. The new [`Index`] ends the first stripe.
//! - [`load`] reads the shares of some indexes, and hands their pages back. They are the next epoch's base.

mod backlog;
mod base;
mod blocks;
mod changes;
mod cleaning;
mod cost;
mod index;
mod load;
mod parallel;
mod save;
mod sums;

pub use backlog::Position;
pub use base::{Base, Found, Reuse};
pub use blocks::Batch;
pub use changes::Changes;
pub use index::{Chunk, Index, SavedBlock};
pub use load::{Loader, load, read_index};
pub use parallel::{in_parallel, try_in_parallel};
pub use save::{Node, Saving};
