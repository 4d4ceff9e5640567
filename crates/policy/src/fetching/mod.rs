//! What to ask for with a fault, beyond the one page and the one access that caused it.

mod lookups;
mod read_ahead;
mod sites;
mod updates;
mod walk;

pub use lookups::{Lookups, Visit};
pub use read_ahead::ReadAhead;
pub use updates::Updates;
pub use walk::Walks;
