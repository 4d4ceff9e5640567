//! When to send accesses to a page instead of fetching it, and when to ask for a part of it.
//!
//! A fetch is dear, but every access after it is free. A delegation is cheap, but there is one for
//! each access, and nobody can count a program's accesses without trapping them. So delegations are
//! tried, on a page that has cost real time, and go on only while they cost less than that did.

mod account;
mod convoy;
mod habits;
mod trial;

pub use account::Account;
pub use convoy::Convoy;
pub use habits::{Habits, Tab, TrapCost};
pub use trial::Bill;
