//! What joins the origin to one epoch's workers.

pub mod events;
pub mod lines;
