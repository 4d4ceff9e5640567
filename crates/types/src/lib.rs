//! The vocabulary that every other crate shares: addresses, pages, nodes, threads and time.

mod address;
mod ids;
mod pages;
mod time;

pub use address::{Addr, PAGE_SIZE, Span};
pub use ids::{Epoch, FileId, JobId, NodeId, Tid};
pub use pages::{Access, EXTENT_PAGES, Extent, Page, PageSet};
pub use time::JobTime;
