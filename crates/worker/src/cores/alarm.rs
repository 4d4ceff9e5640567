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
    /// Changed only under the timer's lock.
    due: AtomicU64,
    timer: Mutex<InterruptTimer>,
}

impl Alarm {
    pub fn new() -> std::io::Result<Alarm> {
        Ok(Alarm { due: NEVER.into(), timer: Mutex::new(InterruptTimer::new()?) })
    }

    pub fn set(&self, at: JobTime) {
        if at.0 < self.due.load(SeqCst) {
            let timer = self.timer.lock();
            if at.0 < self.due.fetch_min(at.0, SeqCst) {
                timer.set(at.since(monotonic_now()));
            }
        }
    }

    pub fn take_due(&self, now: JobTime) -> bool {
        if self.due.load(SeqCst) > now.0 {
            return false;
        }
        let _timer = self.timer.lock();
        self.due.fetch_update(SeqCst, SeqCst, |due| (due <= now.0).then_some(NEVER)).is_ok()
    }
}
