//! Two ways to spare a call its trip over the network to the origin.

pub mod lines;
pub mod loans;
