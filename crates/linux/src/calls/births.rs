//! Making and ending threads without waiting for the origin, while all of them are on node 0.

use serde::{Deserialize, Serialize};
use tessellate_types::Tid;

use super::Caller;

/// Ids for threads that are yet to be made.
#[derive(Debug, Serialize, Deserialize)]
pub struct Deal {
    pub ids: Vec<Tid>,
    pub main: Caller,
    /// How many threads have been made so far, and how many there are.
    pub made: u64,
    pub threads: usize,
}

/// A call that the node has answered by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Turnover {
    Born { thread: Tid, maker: Tid },
    Exited { thread: Tid, code: u8 },
    Gone,
}
