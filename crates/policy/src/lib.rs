//! Guesses about the program: what to fetch early, what to hold on to, what to evict, and where
//! threads should run.
//!
//! A bad guess costs time and nothing else. The protocols take these choices as plain arguments,
//! and are simulated with random ones.

mod eviction;
mod heat;
pub mod placement;
mod read_ahead;

pub use eviction::Watermarks;
pub use heat::{HOLD, Heat};
pub use read_ahead::ReadAhead;
