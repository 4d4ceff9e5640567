//! Launchers that no fence in this undo directory would stop, since it is a copy of theirs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, pidfd_send_signal};
use tessellate_sys::process::{Stat, is_gone};

use super::sharers::{Descriptors, PATIENCE};

/// Those on this machine, each with the undo directory that it has.
pub fn rivals(directory: &Path) -> Vec<(Pid, PathBuf)> {
    let mut rivals = Vec::new();
    for (path, holders) in Descriptors::list().0 {
        let Some((theirs, name)) = path.parent().zip(path.file_name()) else { continue };
        if theirs.file_name() == directory.file_name()
            && name.as_encoded_bytes().starts_with(b"launcher-")
        {
            let ours = directory.join(name).into();
            let holders = holders.iter().filter(|it| it.holds_lock() && !it.writes(&ours));
            rivals.extend(holders.map(|it| (it.process, theirs.into())));
        }
    }
    rivals
}

/// Returns those that may yet finish a call, as one that is stuck in the kernel may.
pub fn end_rivals(directory: &Path) -> Vec<(Pid, PathBuf)> {
    let mut struck = Vec::new();
    for rival in rivals(directory) {
        // Looked for once more, since its pid could have gone to another until we held it.
        let held = File::open(format!("/proc/{}", rival.0)).ok();
        if let Some(held) = held.filter(|_| rivals(directory).contains(&rival)) {
            struck.extend(pidfd_send_signal(held, Signal::KILL).map(|()| rival.0));
        }
    }
    let began = Instant::now();
    loop {
        let mut left = rivals(directory);
        left.retain(|(process, _)| !(struck.contains(process) && awaits_tracer(*process)));
        if left.is_empty() || began.elapsed() >= PATIENCE {
            return left;
        }
        sleep(Duration::from_millis(10));
    }
}

/// Such a process keeps its files after it is killed, but makes no call.
fn awaits_tracer(process: Pid) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    threads.all(|thread| {
        let number = thread.file_name().to_str().and_then(|it| it.parse().ok());
        number.is_some_and(|it| {
            is_gone(it) || Stat::of(it).is_some_and(|it| it.is_stopped_by_tracer())
        })
    })
}
