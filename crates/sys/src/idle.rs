//! Spending idle cores on latency.
//!
//! Waking a thread on a core that has gone to sleep takes longer than most of what it is woken to
//! do. So a thread that expects work soon looks for it for a moment first, but only while the
//! kernel says that this process's cores have time to spare.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

/// A few round trips on a fast network.
const PATIENCE: Duration = Duration::from_micros(200);
/// The kernel counts idle time in hundredths of a second, so less than this would be noise.
const SURVEY_EVERY: Duration = Duration::from_millis(50);
const IDLE_TICK_MS: u64 = 10;
/// Polling uses up what it measures, so it stops well before the last core is gone.
const LEAST_IDLE_CORES: f64 = 1.5;

static HAS_IDLE_CORES: AtomicBool = AtomicBool::new(false);

/// Until this is called, [`poll`] gives up at once. The calling thread's cores are the process's.
pub fn allow_polling() -> io::Result<()> {
    static SURVEYOR: OnceLock<thread::JoinHandle<()>> = OnceLock::new();
    if SURVEYOR.get().is_none() {
        let cores = crate::thread::allowed_cores()?;
        let _ = SURVEYOR.set(thread::Builder::new().name("idle".into()).spawn(|| survey(cores))?);
    }
    Ok(())
}

/// Asks `is_ready` again and again for a moment, if that is free. Returns whether it said yes.
pub fn poll(is_ready: &mut dyn FnMut() -> bool) -> bool {
    if !HAS_IDLE_CORES.load(Relaxed) {
        return false;
    }
    let (began, mut ready) = (Instant::now(), is_ready());
    while !ready && began.elapsed() < PATIENCE {
        // The thread that we are waiting for may have been woken on this core.
        thread::yield_now();
        ready = is_ready();
    }
    ready
}

fn survey(cores: Vec<usize>) {
    let read = || idle_time(&fs::read_to_string("/proc/stat").unwrap_or_default(), &cores);
    let (mut idle, mut at) = (read(), Instant::now());
    while cores.len() as f64 > LEAST_IDLE_CORES {
        thread::sleep(SURVEY_EVERY);
        let (before, elapsed) = (idle, at.elapsed());
        (idle, at) = (read(), Instant::now());
        let idle_cores = idle.saturating_sub(before).div_duration_f64(elapsed);
        HAS_IDLE_CORES.store(idle_cores >= LEAST_IDLE_CORES, Relaxed);
    }
}

/// Waiting for a disk counts as idle. `procfs` drops the cores' numbers, which have gaps if one is offline.
fn idle_time(stat: &str, cores: &[usize]) -> Duration {
    let of_line = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ').map(|field| field.parse().ok());
        cores.binary_search(&fields.next()??).ok()?;
        Some(Duration::from_millis((fields.nth(3)?? + fields.next()??) as u64 * IDLE_TICK_MS))
    };
    stat.lines().filter_map(of_line).sum()
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_our_own_cores_count() {
        let stat = "cpu  1 1 1 900 90 1\ncpu0 1 1 1 500 50 1\ncpu1 1 1 1 300 30 1\nintr 1 2 3 4 5";
        assert_eq!(super::idle_time(stat, &[1, 2]).as_millis(), 3300);
    }
}
