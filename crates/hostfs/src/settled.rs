//! When a file's times are old enough to show its next change.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::fs::Stat;

/// Two changes this close together may leave a file the same time: by the kernel's slowest tick, and
/// where times count whole seconds, or pairs of them.
const FINE_TICK: Duration = Duration::from_millis(20);
const COARSE_TICK: Duration = Duration::from_millis(2020);

/// Whether any change from now on will alter its times.
pub fn is_settled(status: &Stat) -> bool {
    is_settled_at(status, SystemTime::now())
}

pub fn is_settled_at(status: &Stat, time: SystemTime) -> bool {
    let tick = if status.st_ctime_nsec == 0 { COARSE_TICK } else { FINE_TICK };
    let changed = Duration::new(status.st_ctime.max(0) as u64, status.st_ctime_nsec as u32);
    time.duration_since(UNIX_EPOCH).is_ok_and(|now| now > changed + tick)
}
