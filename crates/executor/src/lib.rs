//! How a worker's threads run, wait and reach other nodes. It knows nothing of pages or guest code.
//!
//! Each module uses only those that come before it here, and a test checks that.
//!
//! - [`messages`] are what workers say to each other. [`stats`] count what they did, and [`tracing`] records it.
//! - [`cores`] decides which threads run, and has them handle messages.
//! - The [`link`] sends those, and a thread waits for the answer, or for anything else, at its [`mailbox`].
//! - The [`lease`] says whether guest code may run, and [`lulls`] whether it should.

pub mod cores;
pub mod lease;
pub mod link;
pub mod lulls;
pub mod mailbox;
pub mod messages;
pub mod stats;
pub mod tracing;
