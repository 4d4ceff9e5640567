//! Checks the state machines of `tessellate-protocol`, exactly as they ship.
//!
//! [`model`] puts them in a cluster of pretend nodes with pretend guest threads, and the `oracle`
//! watches from outside. The cluster advances one event at a time, and has two drivers:
//! [`simulate`] picks the next event at random, in clusters of up to 1,000 nodes, and [`exhaust`]
//! tries every order, in small ones.

pub mod coverage;
pub mod exhaust;
pub mod failure;
pub mod model;
mod oracle;
pub mod recovery;
pub mod simulate;
