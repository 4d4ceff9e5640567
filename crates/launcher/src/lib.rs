//! The launcher: starts a job on its nodes, watches it, and reports how it ended.
//!
//! It is on the path of no fault and no futex. It hosts the guest's origin, carries calls to it
//! and pokes from it, and knows where each thread is.

mod control;
mod cores;
mod fleet;
mod job;
mod options;
mod plan;
mod roster;
mod run;
mod scratch;
mod stats;
mod supervisor;

pub use control::{NodeStatus, State, Status, migrate, status};
pub use options::{Nodes, Options};
pub use run::run;

/// The exit status for Tessellate's own failures.
pub const OWN_FAILURE: u8 = 125;

/// Writes one line on standard error, which may be closed or shared with the guest.
pub fn tell_user(text: impl std::fmt::Display) {
    use std::io::Write;
    let _ = std::io::stderr().write_all(format!("tessellate: {text}\n").as_bytes());
}
