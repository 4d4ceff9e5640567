//! One node's pages on their way to the stores, and back. This crate knows nothing of guest threads or page tables.
//!
//! - A cut gives the [`Changes`]: the extents that its [`Base`] does not hold as they now are.
//! - [`Saving`] has its [`Node`] copy each of those into a [`Batch`], and takes the copies that the
//!   program's stores force out first. Batches wait in a backlog that the node's spare memory bounds.
//! - Each stripe's lane writes batches as blocks, to two stores at once. The new [`Index`] ends the first stripe.
//! - [`load`] reads the shares of some indexes, and hands their pages back.

mod backlog;
mod blocks;
mod changes;
mod cost;
mod index;
mod load;
mod parallel;
mod save;

pub use backlog::Position;
pub use blocks::Batch;
pub use changes::{Base, Changes};
pub use index::{Chunk, Index, SavedBlock};
pub use load::{load, read_index};
pub use parallel::{in_parallel, try_in_parallel};
pub use save::{Node, Saving};
