//! Carries out against real stores what [`tessellate_protocol::commit`] decides.

mod borrowing;
mod bulk;
mod ending;
mod fitness;
mod layout;
mod manifest;
mod mirrors;
mod opening;
mod ring;
mod roll_call;
mod salvage;
mod scribe;
mod striping;

pub use bulk::Stored;
pub use ending::{
    check_outputs, conclude, conclude_for_another, drop_copies, forget, is_closed, is_outdated,
    warn_of_leftovers,
};
pub use manifest::{Ending, Manifest, SavedNode, Stage};
pub use mirrors::{GENERATIONS, room_in_mirrors, room_of};
pub use opening::{Opened, Patience, Unrestorable, begin, client, give_back, reopen};
pub use roll_call::identify;
pub use salvage::salvage;
pub use scribe::{Lost, Scribe, is_dropped_connection, is_refusal};
