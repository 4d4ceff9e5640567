//! Which file a descriptor leads to, what kind it is, and how to reach it again.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use rustix::fs::{FileType, Mode, OFlags, Stat, Statx, fstat, makedev};
use serde::{Deserialize, Serialize};

/// The major number of `/dev/null`, `/dev/zero` and their like.
pub const MEMORY_DEVICES: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Regular(Inode),
    Directory,
    /// A disk, or a device such as `/dev/zero` that never makes a reader wait.
    Device,
    /// A pipe, a terminal or anything else that can block for ever.
    Stream,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Inode {
    pub device: u64,
    pub number: u64,
}

impl Inode {
    pub fn of(status: &Stat) -> Inode {
        Inode { device: status.st_dev, number: status.st_ino }
    }

    pub fn of_statx(status: &Statx) -> Inode {
        Inode {
            device: makedev(status.stx_dev_major, status.stx_dev_minor),
            number: status.stx_ino,
        }
    }

    pub fn key(self) -> u128 {
        u128::from(self.device) << 64 | u128::from(self.number)
    }
}

impl Kind {
    pub fn of(status: &Stat) -> Kind {
        match FileType::from_raw_mode(status.st_mode) {
            FileType::RegularFile => Kind::Regular(Inode::of(status)),
            FileType::Directory => Kind::Directory,
            FileType::BlockDevice => Kind::Device,
            FileType::CharacterDevice if rustix::fs::major(status.st_rdev) == MEMORY_DEVICES => {
                Kind::Device
            }
            _ => Kind::Stream,
        }
    }
}

pub fn inode_of(file: impl AsFd) -> Option<Inode> {
    fstat(file).ok().as_ref().map(Inode::of)
}

/// A path that leads to an open file, even one that has no name.
pub fn magic_link(fd: impl AsFd) -> String {
    format!("/proc/thread-self/fd/{}", fd.as_fd().as_raw_fd())
}

/// The same file, with an offset, flags and `flock` of its own.
pub fn reopen(fd: impl AsFd, access: OFlags) -> rustix::io::Result<OwnedFd> {
    rustix::fs::open(magic_link(fd.as_fd()), access | OFlags::CLOEXEC, Mode::empty())
}
