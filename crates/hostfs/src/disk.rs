//! Getting what was written onto the disk, and hearing if it did not arrive.
//!
//! A network file system takes a write into the cache, and may refuse it later. It says so only at
//! a sync or a close, and from then on reads give zeroes.

mod mounts;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

pub use mounts::{Mount, mounts};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, fgetxattr, fstatfs, fsync, statfs, syncfs};
use rustix::io::Errno;

/// What a file system is known to prove of the writes to it. `journal/reviews/outside-assumptions.md` has the sources.
#[derive(Clone, Copy, PartialEq)]
pub enum Proof {
    /// It sets room aside before a write returns. `syncfs` makes all last, and tells of any failure.
    Disk,
    /// `syncfs` does so too, but it tells of other users' quotas as well. `close` may wait for nothing.
    Nfs,
    /// overlayfs. Room is as on a disk, but only a file's own sync tells of a failure.
    Layer,
    /// Only a file's own sync makes it last. FUSE does not pass `syncfs` on.
    Unknown,
}

impl Proof {
    pub fn of(file: impl AsFd) -> Proof {
        fstatfs(file).map_or(Proof::Unknown, |it| Proof::by_type(it.f_type))
    }

    pub fn at(path: &Path) -> io::Result<Proof> {
        Ok(Proof::by_type(statfs(path)?.f_type))
    }

    fn by_type(magic: libc::c_long) -> Proof {
        use libc::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC};
        match magic {
            EXT4_SUPER_MAGIC | XFS_SUPER_MAGIC | BTRFS_SUPER_MAGIC | TMPFS_MAGIC => Proof::Disk,
            libc::NFS_SUPER_MAGIC => Proof::Nfs,
            libc::OVERLAYFS_SUPER_MAGIC => Proof::Layer,
            _ => Proof::Unknown,
        }
    }

    /// Whether [`sync_file_system`] stands for a sync of each file.
    pub fn has_whole_sync(self) -> bool {
        matches!(self, Proof::Disk | Proof::Nfs)
    }
}

/// Beyond this many files, it is quicker to sync their whole file systems first.
pub const MOST_SYNCED_SINGLY: usize = 256;

/// What has no disk behind it, such as a pipe, has nothing to sync.
pub fn sync(file: impl AsFd) -> io::Result<()> {
    match fsync(file) {
        Err(Errno::INVAL | Errno::ROFS) => Ok(()),
        synced => Ok(synced?),
    }
}

/// Whether a server may stand behind the file, as on NFS or FUSE.
pub fn may_be_remote(file: impl AsFd) -> bool {
    matches!(Proof::of(file), Proof::Nfs | Proof::Unknown)
}

/// No file system takes out a single byte, but those that know the call say so differently.
pub fn can_collapse(file: impl AsFd) -> bool {
    let range = rustix::fs::FallocateFlags::COLLAPSE_RANGE;
    let ask = || rustix::fs::fallocate(&file, range, i32::MAX as u64, 1);
    !may_be_remote(&file) && ask() == Err(Errno::INVAL)
}

/// Whether the error says that there was no room.
pub fn is_full(errno: i32) -> bool {
    [libc::ENOSPC, libc::EDQUOT].contains(&errno)
}

/// Whether the error of a sync says that a write has failed, and not that it cannot be asked.
pub fn is_lost_write(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|it| it == libc::EIO || is_full(it))
}

/// Whether its file system has given up, as one does when its device fails. It waits for no disk.
pub fn is_shut_down(directory: impl AsFd) -> bool {
    let ask = || fgetxattr(&directory, "user.tessellate", &mut [0_u8; 0]);
    !may_be_remote(&directory) && ask() == Err(Errno::IO)
}

/// Fails for anybody's write that has failed since the directory was opened, or that no sync has told of.
pub fn sync_file_system(directory: impl AsFd) -> io::Result<()> {
    syncfs(&directory)?;
    // Older kernels take that for nothing to do.
    if is_shut_down(directory) { Err(Errno::IO.into()) } else { Ok(()) }
}

/// Each once. A directory that has gone, or that we may not read, is passed over.
/// Says whether that has made all their files last.
pub fn sync_file_systems(directories: impl Iterator<Item = PathBuf>) -> io::Result<bool> {
    let (mut synced, mut is_proof) = (BTreeSet::new(), true);
    for directory in directories.flat_map(|path| open_directory(&path)) {
        if synced.insert(directory.metadata()?.dev()) {
            // The first call also reports any write that ever failed there, whoever made it.
            sync_file_system(&directory).or_else(|_| sync_file_system(&directory))?;
            is_proof &= Proof::of(&directory).has_whole_sync();
        }
    }
    Ok(is_proof)
}

pub fn open_directory(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// A scratch file of ours. A read gives what was written, or fails.
pub struct Scratch {
    file: File,
    refuses_late: bool,
    is_in_doubt: AtomicBool,
    /// The kernel reports it only once.
    failure: Mutex<Option<String>>,
}

impl Scratch {
    pub fn new(file: File) -> Scratch {
        let refuses_late = may_be_remote(&file);
        Scratch { file, refuses_late, is_in_doubt: false.into(), failure: None.into() }
    }

    pub fn write_all_at(&self, bytes: &[u8], at: u64) -> io::Result<()> {
        let written = self.file.write_all_at(bytes, at);
        self.is_in_doubt.store(self.refuses_late, SeqCst);
        written
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], at: u64) -> io::Result<()> {
        let mut failure = self.failure.lock();
        if failure.is_none() && self.is_in_doubt.swap(false, SeqCst) {
            *failure = sync(&self.file).err().map(|error| error.to_string());
        }
        if let Some(why) = &*failure {
            return Err(io::Error::other(format!("cannot write in the job's directory: {why}")));
        }
        drop(failure);
        self.file.read_exact_at(bytes, at)
    }
}

impl std::ops::Deref for Scratch {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}
