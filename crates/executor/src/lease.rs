//! The launcher's permission to run guest code, which lapses unless it is renewed.
//!
//! No answer depends on it: an old epoch's messages are refused whatever any clock says. It is what
//! keeps a node that was paused or cut off from computing on beside its successor.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tessellate_sys::uptime;

use crate::mailbox::Mailbox;

/// Times are readings of [`uptime`], which goes on while the machine is suspended.
#[derive(Default)]
pub struct Lease {
    until: Mutex<Duration>,
    renewed: Condvar,
}

impl Lease {
    /// Counted from the request, since the answer may have been on its way for any length of time.
    pub fn renew(&self, asked_at: Duration, term: Duration) {
        let mut until = self.until.lock();
        *until = (*until).max(asked_at + term);
        self.renewed.notify_all();
    }

    pub fn is_valid(&self) -> bool {
        *self.until.lock() > uptime()
    }

    /// Waits until the lease is good, and returns when it ends.
    pub fn await_valid(&self, mailbox: &Mailbox) -> Duration {
        let until = *self.until.lock();
        if until > uptime() {
            return until;
        }
        mailbox.block_on(|| {
            let mut until = self.until.lock();
            self.renewed.wait_while(&mut until, |until| *until <= uptime());
            *until
        })
    }
}
