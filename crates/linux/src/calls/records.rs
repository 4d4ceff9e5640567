//! The kernel's records about files, as they travel.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// What `statx` says, from which `stat` can be made too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The `STATX_*` bits of the fields that are known.
    pub known: u32,
    pub block_size: u32,
    pub links: u32,
    pub user: u32,
    pub group: u32,
    pub mode: u32,
    pub inode: u64,
    pub size: u64,
    pub blocks: u64,
    pub accessed: Timestamp,
    pub born: Timestamp,
    pub changed: Timestamp,
    pub modified: Timestamp,
    /// Major and minor: of the device that this file is, and of the one that it is on.
    pub special_device: (u32, u32),
    pub device: (u32, u32),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timestamp {
    pub seconds: i64,
    pub nanoseconds: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub inode: u64,
    /// The directory's offset after this entry.
    pub next: u64,
    /// `DT_*`.
    pub kind: u8,
    pub name: ByteBuf,
}

impl Entry {
    /// Where the name starts in a `struct linux_dirent64`.
    const HEADER: usize = 19;

    pub fn encoded_len(&self) -> usize {
        (Entry::HEADER + self.name.len() + 1).next_multiple_of(8)
    }
}

/// The fields of a `struct flock`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RangeLock {
    pub kind: i16,
    pub whence: i16,
    pub start: i64,
    pub len: i64,
    pub pid: i32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct EpollEvent {
    pub events: u32,
    pub data: u64,
}
