//! When to let go of a page that other nodes are waiting for.

mod hold;
pub mod locks;

pub use hold::{Bouncing, LONGEST_VISIT, Latency, SHORTEST_HOLD};
