use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use antidote::Mutex;
use tessellate_net::monotonic_now;
use tessellate_sys::interrupt::InterruptTimer;
use tessellate_types::JobTime;

const NEVER: u64 = u64::MAX;

/// The node's one timer, on the host's clock. It keeps only the earliest time that it was set for,
/// so when it rings, everybody who still needs it sets it again.
pub struct Alarm {
    due: AtomicU64,
    timer: Mutex<InterruptTimer>,
}

impl Alarm {
    pub fn new() -> std::io::Result<Alarm> {
        Ok(Alarm { due: NEVER.into(), timer: Mutex::new(InterruptTimer::new()?) })
    }

    /// It raises no interrupt if `is_watched`. Whoever makes that false must then [`Alarm::arm`] it.
    pub fn set(&self, at: JobTime, is_watched: impl FnOnce() -> bool) {
        if at.0 < self.due.load(SeqCst) && at.0 < self.due.fetch_min(at.0, SeqCst) && !is_watched()
        {
            self.arm();
        }
    }

    pub fn arm(&self) {
        // The time is read under the lock, so the last to set the timer has seen the latest.
        let timer = self.timer.lock();
        match self.due.load(SeqCst) {
            NEVER => {}
            due => timer.set(JobTime(due).since(monotonic_now())),
        }
    }

    pub fn take_due(&self, now: JobTime) -> bool {
        self.due.fetch_update(SeqCst, SeqCst, |due| (due <= now.0).then_some(NEVER)).is_ok()
    }
}
