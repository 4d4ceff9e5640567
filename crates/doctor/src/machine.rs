//! What one machine allows its daemon.

use std::fs;

use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use tessellate_store::Store;
use tessellate_sys::{cpu, memory, thread};
use tessellate_types::CpuModel;

use crate::disk::{self, Disk};
use crate::kernel::{self, Verdict};

#[derive(Clone, Serialize, Deserialize)]
pub struct Machine {
    pub release: String,
    /// What `uname -v` says, or Ubuntu's signature.
    pub build: String,
    /// Nodes with the same one share their memory.
    pub boot_id: String,
    pub kernel: Verdict,
    pub cpu: CpuModel,
    pub cores: usize,
    pub available_bytes: u64,
    pub cgroup_bytes: Option<u64>,
    pub strict_overcommit: bool,
    pub forbids_ptrace: bool,
    pub descriptors: Option<u64>,
    /// `None` if the daemon has no store.
    pub disk: Option<Result<Disk, String>>,
}

pub fn measure(store: Option<&Store>) -> Machine {
    Machine {
        release: read("/proc/sys/kernel/osrelease"),
        build: tessellate_types::kernel::build().unwrap_or_default(),
        boot_id: read("/proc/sys/kernel/random/boot_id"),
        kernel: kernel::verdict(),
        cpu: cpu::detect(),
        cores: thread::allowed_cores().map_or(0, |cores| cores.len()),
        available_bytes: memory::available_bytes().unwrap_or(0),
        cgroup_bytes: memory::cgroup_bytes(),
        strict_overcommit: read("/proc/sys/vm/overcommit_memory") == "2",
        forbids_ptrace: tessellate_sys::child::Observer::is_forbidden(),
        descriptors: getrlimit(Resource::Nofile).current,
        disk: store.map(disk::measure),
    }
}

fn read(path: &str) -> String {
    fs::read_to_string(path).unwrap_or_default().trim().into()
}
