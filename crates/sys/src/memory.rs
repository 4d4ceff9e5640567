//! How much memory this process can have.

use std::fs;
use std::path::Path;

/// What is free on the machine, or could be freed.
pub fn available_bytes() -> Option<u64> {
    bytes_in(&fs::read_to_string("/proc/meminfo").ok()?, "MemAvailable:")
}

/// Beyond this, the kernel kills a process of our cgroup.
pub fn cgroup_bytes() -> Option<u64> {
    tightest_limit(&fs::read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))
}

/// The lesser of those two.
pub fn usable_bytes() -> Option<u64> {
    Some(available_bytes()?.min(cgroup_bytes().unwrap_or(u64::MAX)))
}

/// Reads a line such as `VmRSS: 12 kB`, from a file in `/proc`.
pub fn bytes_in(text: &str, label: &str) -> Option<u64> {
    let line = text.lines().find_map(|line| line.strip_prefix(label))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

/// The tightest limit on a process with these memberships, in either version of cgroups.
fn tightest_limit(memberships: &str, root: &Path) -> Option<u64> {
    let limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            "memory" => (root.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let limits = Path::new(group).ancestors().map(|group| root.join(group).join(file));
        limits.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok()).min()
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
        assert_eq!(tightest_limit("3:cpu:/job\n0::/job/step", root.path()), Some(4096));
        assert_eq!(tightest_limit("0::/", root.path()), None);
    }
}
