//! The files that we have open for a while, to hash or to sync them.
//!
//! Closing one releases the guest's `fcntl` locks on it, and NFS cannot delete it until then. So
//! the guest's call waits. Both sides start under the ledger's lock.

use std::collections::BTreeMap;

use parking_lot::{Condvar, Mutex};
use tessellate_hostfs::Inode;

#[derive(Default)]
pub struct Busy {
    users: Mutex<BTreeMap<Inode, usize>>,
    closed: Condvar,
}

pub struct InUse<'a>(&'a Busy, Inode);

impl Busy {
    pub fn begin(&self, inode: Inode) -> InUse<'_> {
        *self.users.lock().entry(inode).or_default() += 1;
        InUse(self, inode)
    }

    pub fn await_close(&self, inode: Inode) {
        self.closed.wait_while(&mut self.users.lock(), |users| users.contains_key(&inode));
    }
}

impl Drop for InUse<'_> {
    fn drop(&mut self) {
        let mut users = self.0.users.lock();
        users.entry(self.1).and_modify(|count| *count -= 1);
        users.retain(|_, count| *count > 0);
        self.0.closed.notify_all();
    }
}
