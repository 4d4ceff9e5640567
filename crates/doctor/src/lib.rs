//! `tessellate doctor`: examines a job's machines, and says how to fix what it finds.
//!
//! - [`answer`] runs in each daemon. It measures its machine and its links, and judges nothing.
//! - [`examine`] puts the questions, and gives a [`Chart`] of plain figures.
//! - [`diagnose`] turns a chart into findings, without I/O.

mod chart;
mod diagnosis;
mod disk;
mod kernel;
mod link;
mod machine;
mod patient;
mod rounds;

pub use chart::{Chart, Patient};
pub use diagnosis::{Diagnosis, Needs, diagnose};
pub use kernel::try_kernel;
pub use patient::answer;
pub use rounds::examine;
