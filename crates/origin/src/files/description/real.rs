//! The kernel's descriptor behind a description, and what must be heard of its writes before it goes.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use rustix::fs::{OFlags, fcntl_getfl};
use tessellate_hostfs::disk::{Proof, is_lost_write};
use tessellate_rollback::Disks;
use tessellate_sys::descriptor::{close, take_write_error};

#[derive(Default)]
pub struct Real {
    /// `None` only as it goes.
    fd: Option<OwnedFd>,
    /// Who is told of a failed write that the program will never hear of.
    disks: OnceLock<Arc<Disks>>,
}

impl Real {
    pub fn new(fd: OwnedFd) -> Real {
        Real { fd: Some(fd), disks: OnceLock::new() }
    }

    pub fn duplicate(&self) -> Option<Real> {
        self.as_fd().try_clone_to_owned().ok().map(Real::new)
    }

    pub fn ask_before_closing(&self, disks: &Arc<Disks>) {
        if Proof::of(self) != Proof::Disk {
            self.disks.get_or_init(|| disks.clone());
        }
    }

    /// Gives what the program would hear natively.
    pub fn close(mut self, is_file: bool) -> io::Result<()> {
        let fd = self.fd.take().expect("it is open");
        // FUSE tells of a lost write only at the first close of the file, which may have been ours.
        let is_writer = || fcntl_getfl(&fd).is_ok_and(|it| it.intersects(OFlags::ACCMODE));
        let is_in_doubt = is_file && is_writer() && Proof::of(&fd) != Proof::Disk;
        self.fd = is_in_doubt.then(|| fd.try_clone().ok()).flatten();
        if let Some(disks) = self.disks.get().filter(|_| self.fd.is_none()) {
            disks.singly.let_go(fd.as_fd());
        }
        let closed = close(fd);
        let lost = self.fd.as_ref().and_then(|it| take_write_error(it.as_fd()).err());
        closed.and(lost.filter(is_lost_write).map_or(Ok(()), Err))
    }
}

impl AsFd for Real {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_ref().expect("it is open").as_fd()
    }
}

impl Drop for Real {
    fn drop(&mut self) {
        if let Some((disks, fd)) = self.disks.get().zip(self.fd.as_ref()) {
            disks.singly.let_go(fd.as_fd());
        }
    }
}
