//! Carries out against real stores what [`tessellate_protocol::commit`] decides.

mod bulk;
mod ending;
mod manifest;
mod opening;
mod salvage;
mod scribe;

pub use bulk::Stored;
pub use ending::conclude;
pub use manifest::{Manifest, SavedNode};
pub use opening::{Opened, begin, obstacle, reopen};
pub use salvage::salvage;
pub use scribe::Scribe;
