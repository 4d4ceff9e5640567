//! What joins the origin to one epoch's workers.

pub mod bulk;
pub mod events;
pub mod lines;
