use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_types::{CpuModel, CycleCounter, JobTime};

/// The cluster, as the one machine that the guest is told about. Fixed for a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub cpus: u32,
    pub memory_bytes: u64,
    /// What the tightest node allows, since all threads may be gathered on one. It never falls.
    pub most_threads: u32,
    /// What the node that runs forked children allows.
    pub most_children: u32,
    /// What the launcher can spare of its own.
    pub most_descriptors: u64,
    /// The highest soft and hard limits that any of the job's launchers has had, by resource number.
    pub limits: Vec<[u64; 2]>,
    pub cpu_model: CpuModel,
    /// `CLOCK_REALTIME` when the job clock read zero.
    pub realtime_at_zero: Duration,
    pub counter: CycleCounter,
    /// Whether ours takes the place of glibc's in the programs that are loaded.
    pub has_allocator: bool,
    /// Whether every refused call simply fails.
    pub allows_refusals: bool,
}

impl Cluster {
    pub fn limit(&self, resource: u32) -> [u64; 2] {
        self.limits.get(resource as usize).copied().unwrap_or_default()
    }

    /// When `CLOCK_REALTIME` reads `time`.
    pub fn job_time_at(&self, time: Duration) -> JobTime {
        JobTime(0) + time.saturating_sub(self.realtime_at_zero)
    }
}
