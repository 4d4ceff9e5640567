//! What this CPU says about itself, and what a guest is told instead.

mod common;
pub mod counter;
pub(crate) mod host;

pub use common::{carry_over, common};
pub(crate) use host::answer_host;
pub use host::detect;
