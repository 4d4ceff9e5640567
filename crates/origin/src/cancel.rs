use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tessellate_linux::Interrupted;
use tessellate_sys::Alarm;

// Making one costs more than most calls do, so a thread keeps one that has not been rung.
thread_local!(static SPARE_ALARM: Cell<Option<Alarm>> = const { Cell::new(None) });

/// Tells a blocked call that its thread wants it back.
#[derive(Default)]
pub(crate) struct Cancel {
    requested: AtomicBool,
    alarm: Mutex<Option<Alarm>>,
}

impl Cancel {
    pub fn request(&self) {
        self.requested.store(true, SeqCst);
        self.alarm.lock().iter().for_each(Alarm::ring);
    }

    /// Runs `wait`, whose blocking system calls fail with `EINTR` once the call is cancelled, or
    /// `limit` has passed. It fails if the host allows no more timers.
    pub fn interrupting<T>(
        &self,
        limit: Option<Duration>,
        wait: impl FnOnce() -> T,
    ) -> io::Result<T> {
        let alarm = SPARE_ALARM.take().map_or_else(Alarm::for_this_thread, Ok)?;
        let mut armed = self.alarm.lock();
        if self.check().is_err() {
            alarm.ring();
        } else if let Some(limit) = limit {
            alarm.ring_after(limit);
        }
        *armed = Some(alarm);
        drop(armed);
        let result = wait();
        let alarm = self.alarm.lock().take();
        SPARE_ALARM.set(alarm.filter(|_| self.check().is_ok() && limit.is_none()));
        Ok(result)
    }

    pub fn check(&self) -> Result<(), Interrupted> {
        if self.requested.load(SeqCst) { Err(Interrupted) } else { Ok(()) }
    }
}
