//! Where threads should run: gathered on the first node, or spread over all of them.
//!
//! A job starts gathered, where it runs as it would on one machine, and the other nodes only hold
//! the pages that do not fit. When more threads could work than there are cores, a few go ahead as
//! *scouts*, and if they do no harm the job is spread on trial. From then on each tick compares the *useful* CPU time with what the same threads could do
//! if gathered, and books the difference as seconds won or lost. A run of losses gathers the job
//! again: soon if the same pages keep coming back, and later if nodes are only getting their first
//! copies. The code that was running is then barred for a while, and twice as long each time.
//!
//! Losses are paid from a *credit* that grows with the run time and with what spreading has won, and
//! a trial needs credit. So whatever the program does, failed trials take a bounded share of the run.
//!
//! All times here are in seconds.

mod balance;
mod blame;
mod controller;
mod credit;
mod fetches;
mod regret;
mod restless;
mod sample;
mod scouts;
mod spin;
#[cfg(test)]
mod tests;
mod trial;

use std::time::Duration;

pub use balance::{Move, deal, spread};
pub use controller::Controller;
pub use fetches::Fetches;
pub use restless::Restless;
pub use sample::{Sample, Spot};
pub use spin::{Spinning, has_pause, stood_still};

/// How often nodes take a [`Sample`] and the controller looks at them.
pub const TICK: Duration = Duration::from_millis(20);

/// What the nodes should do now.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Orders {
    pub layout: Option<Layout>,
    pub moves: Vec<Move>,
}

/// From now on threads, old and new, belong on the first `width` nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    pub width: u16,
    pub reason: String,
}
