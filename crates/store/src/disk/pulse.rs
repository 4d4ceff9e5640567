//! Whether a store waits for a disk that is getting on. It is found without touching that disk.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use rustix::fs::{Stat, major, minor};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

/// By this process.
static WRITTEN_BYTES: AtomicU64 = AtomicU64::new(0);
/// In the kernel's figures for a block device.
const SECTORS_WRITTEN: usize = 6;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pulse {
    /// It changes whenever the disk completes a write, whoever asked for that.
    pub writes: u64,
    /// Whether a thread of this process is waiting for a disk, and not for a lock.
    pub is_waiting: bool,
    /// It changes whenever slow work of this process [gets on](super::steps).
    pub steps: u64,
}

/// Where the kernel counts the work of a store's device, if it has one.
#[derive(Default)]
pub struct Meter(Option<PathBuf>);

impl Meter {
    pub fn of(status: Result<Stat, Errno>) -> Meter {
        let path = |device| format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
        Meter(status.ok().map(|it| path(it.st_dev).into()))
    }

    /// For what a thread of this process sends once its disk has answered. `None` if that stands still.
    pub fn await_answer<T>(&self, answers: &Receiver<T>, patience: Duration) -> Option<T> {
        let mut vigil = Vigil::default();
        loop {
            match answers.recv_timeout(patience / LOOKS) {
                Ok(answer) => return Some(answer),
                Err(RecvTimeoutError::Timeout) if vigil.look() => vigil.hear(0, self.read()),
                Err(RecvTimeoutError::Timeout) => return None,
                Err(RecvTimeoutError::Disconnected) => panic!("the thread answers until it fails"),
            }
        }
    }

    pub fn read(&self) -> Pulse {
        let figures = self.0.as_ref().and_then(|it| fs::read_to_string(it).ok());
        let sectors =
            figures.and_then(|it| it.split_whitespace().nth(SECTORS_WRITTEN)?.parse().ok());
        let is_waiting = |thread: fs::DirEntry| {
            let status = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
            status.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('D'))
        };
        Pulse {
            writes: WRITTEN_BYTES.load(Relaxed).wrapping_add(sectors.unwrap_or(0)),
            is_waiting: fs::read_dir("/proc/self/task")
                .into_iter()
                .flatten()
                .flatten()
                .any(is_waiting),
            steps: super::steps::steps(),
        }
    }
}

pub fn note_written(bytes: u64) {
    WRITTEN_BYTES.fetch_add(bytes, Relaxed);
}

/// A silent store's pulse is taken so many times within the patience.
pub const LOOKS: u32 = 5;
/// Others' writes may keep a disk busy while ours never ends. So no wait is longer than this many times the patience.
const LONGEST: u32 = 10;

/// One silence.
#[derive(Default)]
pub struct Vigil {
    /// The last of each store.
    pulses: [Option<Pulse>; 2],
    looks: u32,
    last_progress: u32,
}

impl Vigil {
    pub fn hear(&mut self, store: usize, now: Pulse) {
        let before = self.pulses[store].replace(now);
        let has_written = |it: Pulse| it.writes != now.writes && (it.is_waiting || now.is_waiting);
        if before.is_some_and(|it| has_written(it) || it.steps != now.steps) {
            self.last_progress = self.looks;
        }
    }

    /// Says whether to wait for another.
    pub fn look(&mut self) -> bool {
        self.looks += 1;
        self.looks < (self.last_progress + LOOKS).min(LONGEST * LOOKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many looks a silence lasts, given the answer at each.
    fn looks(pulse: impl Fn(u32) -> Option<(u32, bool)>) -> u32 {
        let mut vigil = Vigil::default();
        while vigil.look() {
            if let Some((writes, is_waiting)) = pulse(vigil.looks) {
                vigil.hear(0, Pulse { writes: writes.into(), is_waiting, steps: 0 });
            }
        }
        vigil.looks
    }

    #[test]
    fn a_stuck_disk_a_held_lock_and_a_paused_daemon_get_only_the_patience() {
        assert_eq!(looks(|_| Some((7, true))), LOOKS);
        assert_eq!(looks(|look| Some((look, false))), LOOKS);
        assert_eq!(looks(|_| None), LOOKS);
    }

    #[test]
    fn the_patience_counts_from_the_last_progress_but_not_for_ever() {
        assert_eq!(looks(|look| Some((look.min(12), true))), 12 + LOOKS);
        assert_eq!(looks(|look| Some((look, true))), LONGEST * LOOKS);
    }
}
