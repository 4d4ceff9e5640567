//! Telling whether two machines see the same file.

use serde::{Deserialize, Serialize};

/// Equal for two open files only if they are one file, and it did not change in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileVersion {
    pub volume: Volume,
    pub inode: u64,
    pub len: u64,
    /// The change time, in nanoseconds. No program can set it, so no copy has its original's.
    pub changed: i128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Volume {
    /// Only processes under the same running kernel can see it.
    Local { boot: u128, device: u64 },
    /// A kind of file system that gives every client the server's inode numbers and times.
    Network { kind: u32 },
}
