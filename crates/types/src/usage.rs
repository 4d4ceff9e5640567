use std::iter::Sum;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What the guest has consumed, on one node or on all.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu: Duration,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

/// What the guest may use of one node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capacity {
    pub cores: u32,
    pub memory_bytes: u64,
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(nodes: I) -> Usage {
        nodes.fold(Usage::default(), |total, node| Usage {
            cpu: total.cpu + node.cpu,
            resident_bytes: total.resident_bytes + node.resident_bytes,
            peak_resident_bytes: total.peak_resident_bytes + node.peak_resident_bytes,
        })
    }
}
