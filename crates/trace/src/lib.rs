//! The event trace: what happened on each node, and when.
//!
//! Any code may [`emit`] an [`Event`], or time one with [`span`]. Unless the job is run with
//! `--trace`, that costs one relaxed load and the event is never built. Otherwise it goes into a
//! buffer of the calling thread's. The worker [`drain`]s those and sends them to the launcher,
//! which appends them to a [`file`](mod@file).

mod event;
pub mod file;
mod recorder;

pub use event::{Event, Fault, Kind, Message, Record, Work};
pub use recorder::{Span, drain, emit, since, span, start};
