//! The leases that one epoch has granted to its workers.

use std::time::{Duration, Instant};

use tessellate_types::NodeId;
use tessellate_wire::LEASE;

/// Allows for a worker's clock that runs slower than ours.
const DRIFT: Duration = Duration::from_millis(100);

pub struct Leases {
    /// A worker counts from when it asked, and we from when we heard, so ours ends later.
    ends: Vec<Instant>,
    is_closed: bool,
}

impl Leases {
    pub fn new(nodes: u16) -> Leases {
        Leases { ends: vec![Instant::now(); nodes.into()], is_closed: false }
    }

    /// `own_left` is what remains of the launcher's own lease.
    pub fn grant(&mut self, node: NodeId, own_left: Duration) -> Option<Duration> {
        let term = Some(own_left.saturating_sub(DRIFT).min(LEASE)).filter(|_| !self.is_closed)?;
        let end = &mut self.ends[node.index()];
        *end = (*end).max(Instant::now() + term + DRIFT);
        Some(term)
    }

    /// Grants no more, and says when each ends.
    pub fn close(&mut self) -> Vec<Instant> {
        self.is_closed = true;
        self.ends.clone()
    }
}
