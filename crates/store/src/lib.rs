//! Where checkpoints are kept. This crate moves and guards bytes, and knows nothing of their meaning.
//!
//! Each node's daemon serves one [`Store`]: a directory of immutable [`Segment`]s, and for each job
//! a [`Ledger`] that holds its fence and commit mark. A segment is visible only once it is complete
//! and synced. Nothing records where a segment lives; a [`Catalog`] is made by asking.
//! Each store scrubs its segments in the background, and says which it has found damaged.
//!
//! | Who | Uses | To |
//! |---|---|---|
//! | a worker | [`Home::writer`] | write to two stores at once, and to its own without the network |
//! | the launcher | [`Client::writer`] | write to two stores at once |
//! | either | [`Reader`] | get a [`Block`]'s bytes from whichever copy is sound |
//! | the launcher | [`Client`] | list, fence, mark, copy, collect and forget, and find unfit disks |
//!
//! A store is named by its daemon's `HOST:PORT`.

mod buffer;
mod client;
mod copying;
mod disk;
mod error;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod request;
mod scrub;
pub mod seal;
mod server;
mod trial;

pub use buffer::Buffer;
pub use client::{Catalog, Client, Home, Lag, Reader, Routine, Stripe, Writer, at_each};
pub use disk::Note;
pub use error::{Cause, Error};
pub use request::Inventory;
pub use server::{Machine, Store, is_in_memory};
pub use tessellate_protocol::commit::{Ledger, Mark, Refusal};
pub use tessellate_types::{Author, Block, Checkpoint, Segment};
pub use trial::unless_stuck;

/// The cure for two stores that have one identity.
pub const IF_CLONED: &str = "if its --store was copied from that one's, as with a machine's image, \
                             delete the file `identity` in it, and restart its daemon";
