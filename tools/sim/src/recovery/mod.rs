//! Checks `protocol::commit`: launchers, stores and records, with no pages or threads.
//!
//! Each launcher leads one epoch, and any number overlap. One that is never scheduled again has
//! crashed, and one that is scheduled late was paused, so neither needs an event of its own. There
//! is no clock and no lease. The `history` watches what is confirmed and what is restored.

mod check;
mod history;
mod launcher;
mod stores;
mod world;

pub use check::{SCENARIOS, Scenario, Verdict, exhaust, simulate};
pub use world::{Budget, Bug};

/// A store's name. Each is on a machine of its own.
type Store = u8;
/// A block is named by its segment.
type Record = tessellate_protocol::commit::Record<Store, tessellate_types::Segment>;
type Roll = tessellate_protocol::commit::Roll<Store>;
