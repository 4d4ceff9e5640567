//! Tells whether two files, perhaps on two machines, may take their room from the same place.

use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::{fs, io};

use rustix::fs::{fstat, fstatfs};
use serde::{Deserialize, Serialize};

const ZFS_SUPER_MAGIC: libc::c_long = 0x2fc1_2fc1;
/// Each of these has its room to itself.
const SOLITARY: [libc::c_long; 3] =
    [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC, libc::TMPFS_MAGIC];
/// Many of these can share one pool, on one machine.
const POOLED: [libc::c_long; 3] =
    [libc::BTRFS_SUPER_MAGIC, libc::OVERLAYFS_SUPER_MAGIC, ZFS_SUPER_MAGIC];

/// A file system, as one machine sees it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Disk {
    /// The running kernel, which containers share.
    pub machine: String,
    device: u64,
    kind: libc::c_long,
    pub bytes: u64,
}

impl Disk {
    pub fn of(file: impl AsFd) -> io::Result<Disk> {
        static MACHINE: LazyLock<String> = LazyLock::new(|| {
            fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
        });
        let (device, status) = (fstat(&file)?.st_dev, fstatfs(&file)?);
        let bytes = status.f_blocks.saturating_mul(status.f_frsize as u64);
        Ok(Disk { machine: MACHINE.clone(), device, kind: status.f_type, bytes })
    }

    /// It errs towards yes. Nothing tells which exports of a server share a pool or a quota.
    pub fn may_share_room(&self, other: &Disk) -> bool {
        let is_near = self.machine == other.machine;
        if self.kind != other.kind {
            // An export or an overlay shows the size of what is behind it.
            self.bytes > 0 && self.bytes == other.bytes
        } else if SOLITARY.contains(&self.kind) {
            is_near && self.device == other.device
        } else {
            is_near || !POOLED.contains(&self.kind)
        }
    }
}

#[test]
fn a_disk_is_known_whatever_its_size() {
    let disk =
        |machine: &str, device, kind, bytes| Disk { machine: machine.into(), device, kind, bytes };
    let (ext4, nfs) = (libc::EXT4_SUPER_MAGIC, libc::NFS_SUPER_MAGIC);
    assert!(disk("a", 1, ext4, 10).may_share_room(&disk("a", 1, ext4, 20)));
    assert!(!disk("a", 1, ext4, 10).may_share_room(&disk("a", 2, ext4, 10)));
    assert!(!disk("a", 1, ext4, 10).may_share_room(&disk("b", 1, ext4, 10)));
    assert!(disk("a", 1, ext4, 10).may_share_room(&disk("b", 2, nfs, 10)));
    assert!(disk("a", 1, nfs, 10).may_share_room(&disk("b", 2, nfs, 20)));
    assert!(disk("a", 1, ZFS_SUPER_MAGIC, 10).may_share_room(&disk("a", 2, ZFS_SUPER_MAGIC, 20)));
}
