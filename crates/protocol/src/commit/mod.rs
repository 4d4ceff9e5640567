//! Commit, fencing and recovery: which checkpoint a job stands on, and who may change that.
//!
//! The [`Record`] is the authority. Swapping in its successor makes a launcher the [`Leader`] of a
//! new epoch. Each store's [`Ledger`] refuses older epochs, and keeps a mark from which a lost
//! record can be rebuilt by [`Salvage`]. None of them reads a clock.
//!
//! 1. A checkpoint is committed when all that it needs is on two machines, every member holds its
//!    mark, and the record names it: in that order.
//! 2. An epoch begins by marking all of its members and half of the former ones.
//! 3. A salvage fences a majority of the members that the newest mark names. By 1 and 2, it meets
//!    whatever was committed later, and stops whoever would commit next.
//! 4. Nothing that a mark may point to is deleted until a newer mark is on every member.
//! 5. The stores witness the record's revision after each commit, and now and then in between. A
//!    record that is behind any of them has come back from an old disk, and is not gone on from.
//! 6. Where the members' stores fail as one, *mirrors* hold the second copy, and are marked like
//!    members. An epoch may begin without any of them, so 3 holds for a salvage from the mirrors
//!    alone only if every later epoch could mark half of them. They cannot know that themselves.
//! 7. A member whose disk has failed is no member here. A commit may change the roll as an opening
//!    does, by marking all of the new one and half of each before it. So may a *renewal*, which commits
//!    the last checkpoint again.
//! 8. An epoch that can commit nothing may leave the rolls as they were. To a salvage, its members
//!    are then like mirrors.
//! 9. A copy that has been told to go does not count again in that epoch, unless its store has answered.

mod copies;
mod leader;
mod ledger;
mod record;
mod salvage;
mod surplus;

pub use copies::{Errand, Shelf, Shelves};
pub use leader::{Leader, Outcome, Setback, Step};
pub use ledger::{Ledger, Mark, Refusal, Sweep};
pub use record::{Record, Roll, Saved};
pub use salvage::{Salvage, SalvageStep, Unsalvageable};
pub use surplus::Copies;
