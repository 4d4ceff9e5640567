//! One node's pages on their way to the stores, and back. This crate knows nothing of guest threads or page tables.
//!
//! - A cut gives the [`Changes`]: the extents that the previous [`Index`] does not hold as they now are.
//! - [`Saving`] has its [`Node`] copy each of those, and takes the copies that the program's stores force
//!   out first. They wait in a queue that is bounded in bytes.
//! - Writers turn each copy's [`Pages`] into a packed block. The new index ends the segment, whose
//!   second copy crosses the link in the background.
//! - [`load`] reads the shares of some indexes, and hands their pages back.

mod blocks;
mod changes;
mod cost;
mod index;
mod load;
mod parallel;
mod queue;
mod save;

pub use blocks::Pages;
pub use changes::Changes;
pub use index::{Chunk, Index};
pub use load::load;
pub use parallel::in_parallel;
pub use queue::Position;
pub use save::{Node, Saving};
