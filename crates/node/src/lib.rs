//! The node daemon, and both ends of the conversations that it has.
//!
//! ```text
//! launcher --TCP--> daemon --hatch--> worker
//! ```
//!
//! A daemon owns its machine's one port. A launcher, or the daemon above it in the tree, asks it for
//! a worker over a control connection.
//! The worker lives no longer than that daemon, and only briefly without such a
//! connection. Calls for a worker are authenticated by the daemon and then handed over whole, so
//! the daemon is on no message's path. It serves the node's store too. It knows nothing of pages
//! or threads. Over a [`lifeline`] it tells each launcher of its signals, and misses one that is lost.

mod child;
mod daemon;
mod freeing;
pub mod lifeline;
mod local;
mod tenancy;
mod trustees;
mod wards;
mod worker;

pub use daemon::serve;
pub use local::{LocalDaemon, serve_local};
pub use tenancy::{Claim, ENDING_PATIENCE, Ending, Processes, Refusal, Tenancy};
pub use worker::join_mesh;
