//! What `/proc` says of a process, and whether it has ended, to whoever shares its kernel.

pub mod first_thread;
mod handle;
pub mod semaphore_keys;

use std::fmt::Display;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;
use std::time::Duration;
use std::{fs, io, process};

pub use handle::Handle;
use rustix::process::getuid;

/// The fields of a process's `stat` that follow its name, which may hold any bytes.
pub struct Stat(String);

impl Stat {
    /// `process` is a pid, or "self".
    pub fn of(process: impl Display) -> Option<Stat> {
        Stat::parse(&fs::read(format!("/proc/{process}/stat")).ok()?)
    }

    fn parse(bytes: &[u8]) -> Option<Stat> {
        Some(Stat(String::from_utf8_lossy(bytes.rsplit(|&it| it == b')').next()?).into()))
    }

    /// By its number in proc(5).
    fn field(&self, number: usize) -> &str {
        self.0.split_whitespace().nth(number - 3).unwrap_or_default()
    }

    pub fn is_stopped(&self) -> bool {
        self.field(3) == "T"
    }

    /// Its parent, process group and session. Each is zero if it is outside our pid namespace.
    pub fn relatives(&self) -> [i32; 3] {
        [4, 5, 6].map(|number| self.field(number).parse().unwrap_or(0))
    }

    /// Its own, and that of the children that it has waited for.
    pub fn cpu_times(&self) -> [Duration; 2] {
        const TICK_MS: u64 = 10;
        let ticks = |number| self.field(number).parse().unwrap_or(0_u64);
        [14, 16].map(|user| Duration::from_millis(TICK_MS * (ticks(user) + ticks(user + 1))))
    }
}

/// Names this kernel, namespace and user. `/proc` may hide another user's processes.
pub fn pid_space() -> Option<u64> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let (namespace, user) = (fs::read_link("/proc/self/ns/pid").ok()?, getuid().as_raw());
    let is_our_proc = fs::read_link("/proc/self").ok()? == Path::new(&process::id().to_string());
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    is_our_proc.then(|| hasher.hash_one((boot, namespace, user)))
}

/// False if that cannot be told from here.
pub fn is_known_dead(pid: u32, space: Option<u64>) -> bool {
    let is_gone = match fs::read_to_string(format!("/proc/{pid}/stat")) {
        Ok(stat) => stat.contains(") Z "),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    };
    is_gone && space.is_some() && space == pid_space()
}
