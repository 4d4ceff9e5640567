//! What the nodes tell the origin of the guest's process, for its files in `/proc`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, Region, Span, Usage};

/// How the guest's program was started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    pub args: Vec<Vec<u8>>,
    pub env: Vec<Vec<u8>>,
    pub stack_pointer: Addr,
}

/// What only the nodes know of the guest's process, for its files in `/proc`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Survey {
    pub usage: Usage,
    /// The calling thread's.
    pub thread_cpu: Duration,
    pub regions: Vec<Region>,
    pub heap: Span,
    /// Bytes of addresses and of data, without what is only set aside for the heaps and the first stack.
    pub sizes: [u64; 2],
}
