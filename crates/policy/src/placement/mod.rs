//! Where threads should run: gathered on the first node, or spread over several.
//!
//! A job starts gathered, where it runs as it would on one machine. Nothing about a program says
//! whether it would gain by being spread, so the [`Controller`] tries, by one rule:
//!
//! > When threads queue for cores, spread them over as many nodes as they can fill. Gather them
//! > when they have fallen a *stake* behind what one node would have done. If the trial lost time
//! > in all, that phase of the program runs gathered for twice as long before its next.
//!
//! A phase is known by the code that it runs, so it is recognised when it comes round again. The
//! stake grows with a phase's age, so a long phase can afford a long warm-up, and all its failed
//! trials together still cost a small share of it. Times are in seconds.
//!
//! A heap that does not fit one node is gathered on a few that hold it. There is no telling how
//! fast those will be, so a trial that starts from them is compared with what they had been doing.
//! One that has needed all the nodes keeps them.
//!
//! | Beside the rule | |
//! |---|---|
//! | `scouts` | A few of a large crowd go first, and the rest follow only if those do well |
//! | `filling` | A large crowd that is making a large heap goes to all nodes early |
//! | `turnover` | Large teams of brief threads stay on the first node |
//! | `outlay` | Time that goes on first copies is not held against a trial |
//! | `shortfall` | Nor is the loss of a long phase that is ending |
//! | `sites` | A team of threads starts where the last from its call site should have |
//! | `leveller` | Threads are evened out within a layout, and each move is charged for |
//! | `solo` | A serial stretch of a spread job is sent the small blocks of the other nodes |
//! | `roaming` | A lone thread goes to its data |

mod balance;
mod controller;
mod fetches;
mod filling;
mod leveller;
mod outlay;
mod phases;
mod roaming;
mod room;
mod sample;
mod scouts;
mod script;
mod shortfall;
mod sites;
mod solo;
mod speed;
#[cfg(test)]
mod tests;
mod turnover;

use std::time::Duration;

pub use balance::{Move, Team, deal, spread};
pub use controller::Controller;
pub use fetches::Fetches;
pub use leveller::Leveller;
pub use roaming::{Roamer, lone_thread};
pub use room::Overflow;
pub use sample::{Reading, Sample, Spot};
pub use script::Script;
pub use sites::Site;
pub use solo::Solo;
pub use turnover::BRIEF;

/// How often nodes take a [`Sample`]: a few of the kernel's ticks, at which CPU time is booked.
pub const TICK: Duration = Duration::from_millis(20);
/// Enough samples to tell one phase from another, and time for them to show the effect of a move.
pub const WINDOW: Duration = Duration::from_millis(100);

/// From now on threads, old and new, belong on the first `width` nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    pub width: u16,
    /// If so, only this many leave the first node, and no new ones.
    pub scouts: Option<u32>,
    pub reason: String,
}
