//! Guesses about the program: what to fetch early, what to hold on to, what to evict, and where
//! threads should run.
//!
//! A bad guess costs time and nothing else. The protocols take these choices as plain arguments,
//! and are simulated with random ones.

pub mod delegation;
mod eviction;
mod flood;
mod heat;
mod hold;
mod huge;
pub mod locks;
mod lookups;
pub mod placement;
mod poller;
mod read_ahead;
mod sites;
mod updates;
mod walk;

pub use eviction::{Lap, Watermarks, Worth};
pub use flood::Flood;
pub use heat::Heat;
pub use hold::{Bouncing, LONGEST_VISIT, Latency, SHORTEST_HOLD};
pub use huge::HugeBets;
pub use lookups::{Lookups, Visit};
pub use poller::Poller;
pub use read_ahead::ReadAhead;
pub use updates::Updates;
pub use walk::Walks;
