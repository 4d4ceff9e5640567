use std::iter::Sum;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What the guest has consumed, on one node or on all.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu: Duration,
    pub resident_bytes: u64,
    /// Those of them that are clean, or copies.
    pub spare_bytes: u64,
    pub peak_resident_bytes: u64,
    /// The most that was seen at a heartbeat.
    pub peak_overhead: Overhead,
}

/// The memory that running the guest takes, besides its pages.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Overhead {
    /// The worker's code, stacks, buffers and directory.
    pub runtime_bytes: u64,
    /// The kernel's, for the worker. A native run has them too, but only once.
    pub page_table_bytes: u64,
}

impl Overhead {
    pub fn combine(self, other: Overhead, how: fn(u64, u64) -> u64) -> Overhead {
        Overhead {
            runtime_bytes: how(self.runtime_bytes, other.runtime_bytes),
            page_table_bytes: how(self.page_table_bytes, other.page_table_bytes),
        }
    }
}

/// What the guest may use of one node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capacity {
    pub cores: u32,
    pub memory_bytes: u64,
}

impl Usage {
    /// The memory that cannot be dropped. Summed over the nodes, it counts no page twice.
    pub fn dirty_bytes(&self) -> u64 {
        self.resident_bytes.saturating_sub(self.spare_bytes)
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(nodes: I) -> Usage {
        nodes.fold(Usage::default(), |total, node| Usage {
            cpu: total.cpu + node.cpu,
            resident_bytes: total.resident_bytes + node.resident_bytes,
            spare_bytes: total.spare_bytes + node.spare_bytes,
            peak_resident_bytes: total.peak_resident_bytes + node.peak_resident_bytes,
            peak_overhead: total.peak_overhead.combine(node.peak_overhead, u64::saturating_add),
        })
    }
}
