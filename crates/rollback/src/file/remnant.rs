//! Keeps a way to a deleted file that the job has closed since its checkpoint, while others have it open.
//!
//! A rollback would otherwise give the job a copy, and `/proc` shows no descriptor of another user's.

use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use rustix::fs::OFlags;
use tessellate_hostfs::disk::may_be_remote;
use tessellate_hostfs::reopen;
use tessellate_sys::lease::Lease;

use super::Held;

/// The ledger has a clone for as long as a checkpoint holds the file.
pub type Remnant = Arc<OnceLock<OwnedFd>>;

impl Held {
    /// `open` is the description that held the file, and is about to be closed.
    pub fn close(self, open: BorrowedFd) {
        let file = Arc::clone(&self);
        drop(self);
        let state = file.state.lock();
        // A file that is the job's alone must free its room, and on a server its hidden name too.
        if let Some(remnant) = state.remnant.as_ref().filter(|_| !state.is_held())
            && !may_be_remote(open)
            && Lease::take(open).is_err()
            && let Ok(mark) = reopen(open, OFlags::PATH)
        {
            let _ = remnant.set(mark);
        }
    }
}
