use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What keeps one process's share of the work small, however many nodes there are.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// Of the [tree](tessellate_types::Tree).
    pub fan_out: u16,
    /// With more connections than this, those that have been idle for longest are closed.
    pub connections: u16,
    /// With this much on the bulk lane that peers have yet to acknowledge, a mesh is congested.
    pub queued_bytes: u64,
    /// How long a node may be silent before it is given up.
    pub patience: Duration,
}

impl Limits {
    /// A time-out that suits the default patience, with whatever has been added to that.
    pub fn stretch(&self, usual: Duration) -> Duration {
        usual + self.patience.saturating_sub(Limits::default().patience)
    }
}

impl Default for Limits {
    fn default() -> Limits {
        let patience = Duration::from_secs(8);
        Limits { fan_out: 32, connections: 256, queued_bytes: 8 << 20, patience }
    }
}
