use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use tessellate_linux::{Errno, Interrupted};
use tessellate_sys::Alarm;

/// Tells a blocked call that its thread wants it back.
#[derive(Default)]
pub(crate) struct Cancel {
    requested: AtomicBool,
    /// Made on demand, since most calls never wait.
    event: OnceLock<OwnedFd>,
    alarm: Mutex<Option<Alarm>>,
}

impl Cancel {
    pub fn request(&self) {
        self.requested.store(true, SeqCst);
        self.ring_if_requested();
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

    /// A descriptor to `poll`: it is readable from the moment that the call is cancelled.
    pub fn fd(&self) -> Result<BorrowedFd<'_>, Errno> {
        if self.event.get().is_none() {
            let event = eventfd(0, EventfdFlags::CLOEXEC).map_err(std::io::Error::from)?;
            self.event.get_or_init(|| event);
            self.ring_if_requested();
        }
        Ok(self.event.wait().as_fd())
    }

    fn ring_if_requested(&self) {
        // Each side publishes its half and then looks for the other's, so one of them rings.
        std::sync::atomic::fence(SeqCst);
        if let (Some(event), Err(Interrupted)) = (self.event.get(), self.check()) {
            rustix::io::write(event, &1_u64.to_ne_bytes()).expect("an eventfd takes a write");
        }
    }
}
