//! TCP tells of an error only once, and not to a call that has already sent something. We send in
//! parts, so one of those may be told instead. The error is then kept here for the next call.

use parking_lot::{Mutex, RwLock};
use rustix::event::{PollFd, PollFlags, poll};
use tessellate_linux::Errno;

use crate::files::Description;
use crate::files::request::{Outcome, Stop};

#[derive(Default)]
pub struct LateError {
    /// Held for reading by each send that may take the error, until it has put that here.
    sends: RwLock<()>,
    kept: Mutex<Option<Errno>>,
}

impl Description {
    /// Sends nothing where another call would fail.
    pub(super) fn send_rest(&self, send: impl FnOnce() -> Outcome<u64>) -> Outcome<u64> {
        // It is best left with the kernel, where `poll` and children find it too.
        if self.is_tcp() && self.shows(PollFlags::ERR) && self.shows(PollFlags::HUP) {
            return Ok(0);
        }
        let _sending = self.late_error.sends.read();
        match send() {
            Err(Stop::Failed(errno)) => {
                if self.is_tcp() && errno != Errno::EPIPE && self.shows(PollFlags::HUP) {
                    *self.late_error.kept.lock() = Some(errno);
                }
                Ok(0)
            }
            outcome => outcome,
        }
    }

    /// For a call to which the kernel has said only that the connection is over.
    pub(super) fn take_late_error(&self) -> Option<Errno> {
        // No send waits on a connection that has hung up.
        let _settled = self.shows(PollFlags::HUP).then(|| self.late_error.sends.write())?;
        self.late_error.kept.lock().take()
    }

    fn shows(&self, event: PollFlags) -> bool {
        let mut watched = [PollFd::new(self, PollFlags::empty())];
        let _ = poll(&mut watched, Some(&Default::default()));
        watched[0].revents().contains(event)
    }
}
