//! What one machine allows its daemon.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use tessellate_store::Store;
use tessellate_sys::{cpu, thread};
use tessellate_types::CpuModel;

use crate::disk::{self, Disk};
use crate::kernel::{self, Verdict};

#[derive(Clone, Serialize, Deserialize)]
pub struct Machine {
    pub release: String,
    /// Nodes with the same one share their memory.
    pub boot_id: String,
    pub kernel: Verdict,
    pub cpu: CpuModel,
    pub cores: usize,
    pub available_bytes: u64,
    pub cgroup_bytes: Option<u64>,
    pub strict_overcommit: bool,
    pub descriptors: Option<u64>,
    /// `None` if the daemon has no store.
    pub disk: Option<Result<Disk, String>>,
}

pub fn measure(store: Option<&Store>) -> Machine {
    Machine {
        release: read("/proc/sys/kernel/osrelease"),
        boot_id: read("/proc/sys/kernel/random/boot_id"),
        kernel: kernel::verdict(),
        cpu: cpu::detect(),
        cores: thread::allowed_cores().map_or(0, |cores| cores.len()),
        available_bytes: available_bytes().unwrap_or(0),
        cgroup_bytes: cgroup_bytes(&read("/proc/self/cgroup"), Path::new("/sys/fs/cgroup")),
        strict_overcommit: read("/proc/sys/vm/overcommit_memory") == "2",
        descriptors: getrlimit(Resource::Nofile).current,
        disk: store.map(disk::measure),
    }
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path).unwrap_or_default().trim().into()
}

fn available_bytes() -> Option<u64> {
    let text = read("/proc/meminfo");
    let line = text.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

/// The tightest limit on a process with these memberships, in either version of cgroups.
fn cgroup_bytes(memberships: &str, root: &Path) -> Option<u64> {
    let limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            "memory" => (root.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let limits = Path::new(group).ancestors().map(|group| root.join(group).join(file));
        limits.filter_map(|path| read(path).parse::<u64>().ok()).min()
    };
    memberships.lines().filter_map(limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parents_limit_counts() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("job/step")).unwrap();
        fs::write(root.path().join("job/memory.max"), "4096\n").unwrap();
        fs::write(root.path().join("job/step/memory.max"), "max\n").unwrap();
        assert_eq!(cgroup_bytes("3:cpu:/job\n0::/job/step", root.path()), Some(4096));
        assert_eq!(cgroup_bytes("0::/", root.path()), None);
    }
}
