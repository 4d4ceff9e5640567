//! Explains a job to its user. Everything here turns plain data into text, and talks to no job.
//!
//! - A [`Run`] is the whole story so far. It becomes a [`summary()`] or a [`page`], each with
//!   advice and an [`estimate()`] for other machines. Those of a [`Pipeline`] become a plan.
//! - [`Live`] is the present moment. It becomes a [`progress_line`], the screen of [`Top`], or
//!   [`metrics()`].
//! - [`debug`] makes backtraces and cores.

mod advice;
pub mod debug;
mod estimate;
pub mod history;
mod html;
mod live;
mod metrics;
mod outlook;
mod plan;
mod run;
mod summary;
mod symbols;
mod top;
pub mod trace;
mod words;

pub use estimate::{Estimate, Machines, estimate};
pub use html::{page, read};
pub use live::{Live, progress_line, resources_line};
pub use metrics::metrics;
pub use outlook::{NativeRun, Outlook};
pub use plan::Pipeline;
pub use run::{BUSY, Children, Event, EventKind, HotRow, Location, Node, Run, Traffic};
pub use summary::{details, summary, usage_line};
pub use symbols::Symbols;
pub use top::Top;
pub use words::{bytes, counted, fit, host_list, time};
