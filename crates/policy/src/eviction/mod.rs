//! When a node makes room, and which pages go.

mod probation;
mod room;
mod watermarks;
mod worth;

pub use probation::Probation;
pub use room::{Despair, Room, shares_of_room, shares_of_surplus};
pub use watermarks::{Urgency, Watermarks};
pub use worth::{Lap, Worth};
