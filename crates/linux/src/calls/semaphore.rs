//! System V semaphores.

use serde::{Deserialize, Serialize};
use tessellate_types::{JobTime, Tid};
use zerocopy::{FromBytes, IntoBytes};

#[derive(Debug, Serialize, Deserialize)]
pub enum SemaphoreCall {
    /// As `semget`. Answers the set's id.
    Get {
        key: i32,
        count: i32,
        flags: i32,
    },
    /// Blocks until they can all be done at once, and fails with `EAGAIN` at the deadline.
    Operate {
        set: i32,
        operations: Vec<Operation>,
        deadline: Option<JobTime>,
    },
    /// Answers the [`SemaphoreSet`].
    Describe(i32),
    SetValues {
        set: i32,
        first: usize,
        values: Vec<u16>,
    },
    SetPermissions(i32, Permissions),
    Remove(i32),
}

/// `struct sembuf`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, FromBytes, IntoBytes)]
#[repr(C)]
pub struct Operation {
    pub index: u16,
    /// Zero waits for the value to be zero.
    pub change: i16,
    pub flags: i16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SemaphoreSet {
    pub key: i32,
    pub permissions: Permissions,
    pub operated: Option<JobTime>,
    pub changed: JobTime,
    pub semaphores: Vec<Semaphore>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Permissions {
    pub uid: u32,
    pub gid: u32,
    pub mode: u32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Semaphore {
    pub value: u16,
    pub last_process: Option<Tid>,
    /// How many threads wait for it to grow, and to be zero.
    pub waiters: [u32; 2],
}

/// `SEMVMX`.
pub const MOST_IN_SEMAPHORE: u16 = 32767;
