use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use tessellate_linux::{Errno, Interrupted};
use tessellate_sys::Alarm;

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

    /// Runs `wait`, whose blocking system calls fail with `EINTR` once the call is cancelled.
    pub fn interrupting<T>(&self, wait: impl FnOnce() -> T) -> Result<T, Errno> {
        let alarm = Alarm::for_this_thread()?;
        let mut armed = self.alarm.lock();
        if self.check().is_err() {
            alarm.ring();
        }
        *armed = Some(alarm);
        drop(armed);
        let result = wait();
        *self.alarm.lock() = None;
        Ok(result)
    }

    pub fn check(&self) -> Result<(), Interrupted> {
        if self.requested.load(SeqCst) { Err(Interrupted) } else { Ok(()) }
    }
}
