//! When a node makes room, and which pages go.

mod watermarks;
mod worth;

pub use watermarks::{Urgency, Watermarks};
pub use worth::{Lap, Worth};
