//! The documented part of `--stats`. It is declared here afresh, not borrowed from the runtime, so
//! that renaming a field which pipelines rely on fails a test.

use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
pub struct Stats {
    pub wall_s: f64,
    pub remote_faults: u64,
    pub fault_us: FaultLatency,
    pub page_transfers: u64,
    pub migrations: u64,
    pub checkpoints_committed: u64,
    pub recoveries: u64,
    /// Older versions, which the benchmark compares with, have none.
    #[serde(default)]
    pub placements: Vec<Placement>,
    #[serde(default)]
    pub nodes: Vec<NodeStats>,
    #[serde(default)]
    pub split_pages: u64,
    #[serde(default)]
    pub part_misses: u64,
    #[serde(default)]
    pub lines_lent: u64,
    #[serde(default)]
    pub line_misses: u64,
    #[serde(default)]
    pub line_visits: u64,
    #[serde(default)]
    pub turns: u64,
    #[serde(default)]
    pub excerpts: u64,
    #[serde(default)]
    pub excerpt_blocks: u64,
    #[serde(default)]
    pub pages_kept: u64,
    #[serde(default)]
    pub pages_closed: u64,
    #[serde(default)]
    pub remote_additions: u64,
    #[serde(default)]
    pub visits: u64,
    #[serde(default)]
    pub stays: u64,
    #[serde(default)]
    pub prefetch_requests: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Placement {
    pub at_s: f64,
    pub nodes: u16,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct FaultLatency {
    pub p50: f64,
    pub p99: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct NodeStats {
    pub guest_cpu_s: f64,
    pub peak_guest_bytes: u64,
}
