//! One shard of a node's memory. The worker and the simulator both run this code.
//!
//! A [`Pager`] takes a miss, a message, a timer or the end of a shootdown, and adds what follows to
//! a list of [`Actions`]. It opens no socket, takes no lock, reads no clock and never waits. It is
//! told the time, and reaches page tables only through the [`Machine`] that it is lent.
//!
//! - A [`Fault`] says what a thread must do next to have all of an instruction's pages at once.
//! - Each of those is a [`Miss`], which ends in a pin.
//! - A [`Policy`] is told what happens, and is asked what to keep. The real one keeps [`Notes`].

mod driver;
mod fault;
mod machine;
mod miss;
mod notes;
mod pager;
mod policy;

pub use driver::Driver;
pub use fault::{Fault, Form, Next};
pub use machine::{Actions, Context, Machine};
pub use miss::{Clues, Miss};
pub use notes::{Glimpse, Notes};
pub use pager::Pager;
pub use policy::{Event, Policy};
