//! The controller against recordings of real programs, and against models of what is too large to
//! record.

mod models;
mod replay;
mod roaming;
