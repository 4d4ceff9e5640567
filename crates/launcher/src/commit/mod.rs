//! Carries out against real stores what [`tessellate_protocol::commit`] decides.

mod bulk;
mod cleaning;
mod coordinator;
mod ending;
mod errors;
mod last_words;
mod layout;
mod manifest;
mod mirrors;
mod opening;
mod ring;
mod roll_call;
mod salvage;

pub use bulk::Stored;
pub use coordinator::Coordinator;
pub use ending::{
    check_outputs, conclude, conclude_if_ended, drop_copies, forget, give_up, is_closed,
    is_outdated, see_to_leftovers,
};
pub use errors::{Lost, absent_stores, is_dropped_connection, is_refusal};
pub use manifest::{Ending, Manifest, SavedNode, Stage};
pub use mirrors::{GENERATIONS, room_in_mirrors, room_of};
pub use opening::{
    Opened, Patience, Unrestorable, begin, client, give_back, needs_script_run_again, peek, reopen,
    try_reopen,
};
pub use roll_call::{ask_during, identify};
pub use salvage::salvage;
