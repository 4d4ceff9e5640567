//! When a file's size and times can stand for its content.

use std::os::fd::AsFd;

use rustix::fs::{fdatasync, fstatfs};
use rustix::io::Errno;
use tessellate_hostfs::disk;
use tessellate_sys::lease::Lease;

use super::Description;
use crate::OriginState;

/// On these a store to a page that has been written out alters the file's times.
const TELLING_FILE_SYSTEMS: [libc::c_long; 9] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::F2FS_SUPER_MAGIC,
    libc::NFS_SUPER_MAGIC,
    0x0bd0_0bd0, // Lustre
    0x4750_4653, // GPFS
    0x00c3_6400, // Ceph
    0x7371_7368, // SquashFS, which nobody can write
];

/// Whether [`show_next_store`] can work for the file.
pub fn has_telling_times(file: &Description) -> bool {
    fstatfs(file).is_ok_and(|it| TELLING_FILE_SYSTEMS.contains(&it.f_type))
}

/// Whether a lease shows that no process, the job included, has the file open or mapped to write. None
/// is to be had for another user's file, and a server's would not speak for other machines.
pub fn has_no_writer(file: &Description) -> bool {
    !disk::may_be_remote(file) && Lease::probe(file.as_fd()).is_ok()
}

/// Makes anybody's next store through a mapping alter the file's times. Returns whether it could.
pub fn show_next_store(job: &OriginState, file: &Description) -> bool {
    let sync = || match fdatasync(file) {
        Ok(()) | Err(Errno::INVAL | Errno::ROFS) => true,
        Err(error) => {
            // The kernel reports it only once, so the program might never hear of it.
            if disk::is_lost_write(&error.into()) {
                let name = file.path().unwrap_or_default();
                job.events.halt(&format!("cannot write {}: {error}", name.escape_ascii()));
            }
            false
        }
    };
    has_telling_times(file) && (has_no_writer(file) || sync())
}
