//! What the host lets this process have.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use procfs::{Current, FromRead, LoadAverage, ProcessCGroup, ProcessCGroups};

use crate::mapped::Mapped;

/// A guest thread's timers: one for the lease, and one for profiling.
const TIMERS_PER_THREAD: u64 = 2;
/// A guest thread's host has two stacks, each with its guard.
const MAPPINGS_PER_HOST: u64 = 4;
/// With the guest's own stack and guard.
const MAPPINGS_PER_THREAD: u64 = MAPPINGS_PER_HOST + 2;
/// For the runtime's code, its heaps and its own threads.
const OTHER_MAPPINGS: u64 = 2048;

pub const LIFT_ADDRESS_LIMIT: &str = "raise it, by `h_vmem` under Grid Engine, `pvmem` under PBS, \
                                      `bsub -v` under LSF or `--mem` under Slurm";

/// Whether `ulimit -v` is set.
pub fn has_address_limit() -> bool {
    of_process(0)[libc::RLIMIT_AS as usize][0] != libc::RLIM_INFINITY
}

/// How many guest threads the host allows. A quarter of each limit is left for the runtime's own threads
/// and for the user's other processes, which count against it too.
pub fn guest_threads() -> u32 {
    let limits = of_process(0);
    let soft = |resource| limits[resource as usize][0];
    let tasks = soft(libc::RLIMIT_NPROC).min(cgroup("pids", "pids.max").unwrap_or(u64::MAX));
    let most = tasks.min(soft(libc::RLIMIT_SIGPENDING) / TIMERS_PER_THREAD);
    u32::try_from(most - most / 4).unwrap_or(u32::MAX)
}

/// How many this process has mappings for. The rest of those are for the guest's own regions.
pub fn guest_threads_in_process() -> u32 {
    u32::try_from(most_mappings() / 8 * 7 / MAPPINGS_PER_THREAD).unwrap_or(u32::MAX)
}

/// Whether our user may start so many more threads or processes, by `ulimit -u`.
pub fn has_room_for_tasks(count: u64) -> bool {
    let user = rustix::process::getuid();
    let most = of_process(0)[libc::RLIMIT_NPROC as usize][0].saturating_sub(count);
    if user.is_root() || LoadAverage::current().is_ok_and(|all| u64::from(all.max) <= most) {
        return true;
    }
    let all = procfs::process::all_processes().into_iter().flatten().flatten();
    let own = all.filter(|it| it.uid().is_ok_and(|it| it == user.as_raw()));
    own.flat_map(|it| it.stat()).map(|it| it.num_threads as u64).sum::<u64>() <= most
}

pub fn descriptors() -> u64 {
    of_process(0)[libc::RLIMIT_NOFILE as usize][0]
}

/// How many forked children fit here, at a descriptor each. A quarter of those that are free stay so.
pub fn forked_children() -> u32 {
    let open = fs::read_dir("/proc/thread-self/fd").map_or(0, Iterator::count);
    u32::try_from(descriptors().saturating_sub(open as u64) / 4 * 3).unwrap_or(u32::MAX)
}

/// How many of the guest's regions can be accessible beside so many of its threads. Each may take a
/// mapping, and so may the gap after it.
pub fn guest_regions(threads: usize) -> usize {
    let (threads, workbenches) = (threads as u64, crate::mapped::count());
    // Some threads have a large buffer too.
    let taken = OTHER_MAPPINGS + threads * MAPPINGS_PER_HOST + threads / 2 + 2 * workbenches;
    (most_mappings().saturating_sub(taken) / 2).max(OTHER_MAPPINGS / 8) as usize
}

fn most_mappings() -> u64 {
    static MOST: LazyLock<u64> = LazyLock::new(|| {
        let text = fs::read_to_string("/proc/sys/vm/max_map_count").unwrap_or_default();
        text.trim().parse().unwrap_or(65530)
    });
    *MOST
}

/// A process's soft and hard limits, by resource number. Zero is this process.
pub fn of_process(process: i32) -> Vec<[u64; 2]> {
    let read = |resource: usize| {
        let mut limit = [0_u64; 2];
        // SAFETY: `limit` has the layout of `struct rlimit`.
        let result = unsafe {
            libc::syscall(libc::SYS_prlimit64, process, resource, 0_usize, limit.as_mut_ptr())
        };
        (result == 0).then_some(limit)
    };
    (0..).map_while(read).collect()
}

/// Whether so many addresses can be made writable, though they will hardly be used. Neither
/// `ulimit -d`, `ulimit -v` nor strict overcommit allows that.
pub fn can_reserve(bytes: u64) -> bool {
    Mapped::new(bytes, libc::PROT_READ | libc::PROT_WRITE).is_ok()
}

/// The tightest limit of one controller on our cgroup. Version 1 keeps it in `old_file`.
pub(crate) fn cgroup(controller: &str, old_file: &str) -> Option<u64> {
    let memberships = ProcessCGroups::from_file("/proc/self/cgroup").ok()?;
    tightest(memberships, Path::new("/sys/fs/cgroup"), controller, old_file)
}

fn tightest(
    memberships: ProcessCGroups,
    root: &Path,
    controller: &str,
    old_file: &str,
) -> Option<u64> {
    let limit = |membership: ProcessCGroup| {
        let group = membership.pathname.strip_prefix('/')?;
        let (root, file) = match &membership.controllers[..] {
            [] => (root.to_owned(), format!("{controller}.max")),
            [only] if only == controller => (root.join(controller), old_file.to_owned()),
            _ => return None,
        };
        let limits = Path::new(group).ancestors().map(|group| root.join(group).join(&file));
        limits.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok()).min()
    };
    memberships.into_iter().filter_map(limit).min()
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
        let limit = |text: &str| {
            let memberships = ProcessCGroups::from_read(text.as_bytes()).unwrap();
            tightest(memberships, root.path(), "memory", "unused")
        };
        assert_eq!(limit("3:cpu:/job\n0::/job/step"), Some(4096));
        assert_eq!(limit("0::/"), None);
    }
}
