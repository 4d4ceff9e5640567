//! What `/proc` says of a process, and whether it has ended, to whoever shares its kernel.

mod descriptors;
pub mod environment;
pub mod first_thread;
mod handle;
pub mod keys;
mod segment_keys;
mod semaphore_keys;
pub mod trustee;

use std::fmt::Display;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;
use std::time::Duration;
use std::{fs, io, process};

pub use descriptors::FdInfo;
pub use handle::{Handle, can_free_the_killed};
use procfs::process::Status;
use rustix::process::getuid;

/// Whether two threads share their descriptors, and their directories and umask.
pub fn have_same_files(one: i32, other: i32) -> io::Result<bool> {
    const KCMP_FILES: i32 = 2;
    const KCMP_FS: i32 = 3;
    Ok(share(KCMP_FILES, [one, other], [0; 2])? && share(KCMP_FS, [one, other], [0; 2])?)
}

/// Whether a descriptor of each of two processes leads to one open file, with one offset.
pub fn have_same_description(processes: [i32; 2], numbers: [i32; 2]) -> io::Result<bool> {
    const KCMP_FILE: i32 = 0;
    share(KCMP_FILE, processes, numbers.map(i64::from))
}

fn share(kind: i32, [one, other]: [i32; 2], [first, second]: [i64; 2]) -> io::Result<bool> {
    // SAFETY: for these kinds it takes only numbers.
    let order = unsafe { libc::syscall(libc::SYS_kcmp, one, other, kind, first, second) };
    Ok(crate::checked(order)? == 0)
}

pub struct Stat(procfs::process::Stat);

impl Stat {
    /// `process` is a pid, or "self".
    pub fn of(process: impl Display) -> Option<Stat> {
        Stat::parse(&fs::read(format!("/proc/{process}/stat")).ok()?)
    }

    fn parse(bytes: &[u8]) -> Option<Stat> {
        procfs::FromRead::from_read(bytes).ok().map(Stat)
    }

    pub fn is_stopped(&self) -> bool {
        self.0.state == 'T'
    }

    pub fn is_stopped_by_tracer(&self) -> bool {
        self.0.state == 't'
    }

    /// Whether it has taken `SIGSTOP`, and its tracer has yet to hear of that.
    pub fn is_held_for_suspension(&self) -> bool {
        self.is_stopped_by_tracer() && self.0.exit_code == Some(libc::SIGSTOP)
    }

    /// Its parent, process group and session. Each is zero if it is outside our pid namespace.
    pub fn relatives(&self) -> [i32; 3] {
        [self.0.ppid, self.0.pgrp, self.0.session]
    }

    /// The page faults of the children that it has waited for.
    pub fn childrens_faults(&self) -> u64 {
        self.0.cminflt + self.0.cmajflt
    }

    /// Its own, and that of the children that it has waited for.
    pub fn cpu_times(&self) -> [Duration; 2] {
        const TICK_MS: u64 = 10;
        let ticks = [self.0.utime + self.0.stime, (self.0.cutime + self.0.cstime).max(0) as u64];
        ticks.map(|ticks| Duration::from_millis(TICK_MS * ticks))
    }
}

/// `process` is a pid, "self" or "thread-self". Its name need not be UTF-8.
pub fn status(process: impl Display) -> io::Result<Status> {
    let bytes = fs::read(format!("/proc/{process}/status"))?;
    procfs::FromRead::from_read(String::from_utf8_lossy(&bytes).as_bytes())
        .map_err(io::Error::other)
}

/// Whether the machine lists this program as one. The path must have no links.
pub fn is_shell(program: &Path) -> bool {
    let shells = fs::read_to_string("/etc/shells").unwrap_or_default();
    shells.lines().chain(["/bin/sh"]).flat_map(fs::canonicalize).any(|it| it == program)
}

/// Names the running kernel, which containers share.
pub fn kernel() -> Option<u64> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(BuildHasherDefault::<DefaultHasher>::default().hash_one(boot))
}

/// Names this kernel, namespace and user. `/proc` may hide another user's processes.
pub fn pid_space() -> Option<u64> {
    let boot = kernel()?;
    let (namespace, user) = (fs::read_link("/proc/self/ns/pid").ok()?, getuid().as_raw());
    let is_our_proc = fs::read_link("/proc/self").ok()? == Path::new(&process::id().to_string());
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    is_our_proc.then(|| hasher.hash_one((boot, namespace, user)))
}

/// False if that cannot be told from here.
pub fn is_known_dead(pid: u32, space: Option<u64>) -> bool {
    is_gone(pid) && space.is_some() && space == pid_space()
}

/// Whether each thread that it has left is in a wait that no signal ends, as for a disk.
pub fn is_stuck(pid: u32) -> bool {
    let states = states_of_threads(pid);
    !states.is_empty() && states.iter().all(|&it| it == Some('D')) && pid_space().is_some()
}

/// Whether any of its threads has a core, or wants one.
pub fn is_running(pid: u32) -> bool {
    states_of_threads(pid).contains(&Some('R')) && pid_space().is_some()
}

/// But for zombies.
fn states_of_threads(pid: u32) -> Vec<Option<char>> {
    let state = |thread: io::Result<fs::DirEntry>| {
        Some(Stat::parse(&fs::read(thread.ok()?.path().join("stat")).ok()?)?.0.state)
    };
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten();
    threads.map(state).filter(|&it| it != Some('Z')).collect()
}

/// Whether our `/proc` lacks it, or has it as a zombie.
pub fn is_gone(pid: u32) -> bool {
    match fs::read(format!("/proc/{pid}/stat")) {
        Ok(bytes) => Stat::parse(&bytes).is_some_and(|it| it.0.state == 'Z'),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}
