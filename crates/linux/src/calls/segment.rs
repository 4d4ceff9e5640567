//! System V shared memory.

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, JobTime, Span, Tid};

use super::Permissions;

/// Each answers the [`SharedSegment`] as it then is.
#[derive(Debug, Serialize, Deserialize)]
pub enum SegmentCall {
    Find {
        key: i32,
    },
    /// The caller has mapped it. Fails with `EEXIST` if the key has been taken meanwhile.
    Add {
        key: i32,
        bytes: Span,
        kept_at: Addr,
        mode: u32,
    },
    /// For the program's end. Any that still has a key.
    FindLeft,
    Describe(i32),
    /// Fails with `EACCES` if the caller's process lacks its mapping.
    Attach(i32),
    Detach {
        start: u64,
    },
    SetPermissions(i32, Permissions),
    Remove(i32),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedSegment {
    pub id: i32,
    pub key: i32,
    pub bytes: Span,
    /// Where the job's own process has those bytes, which it keeps while there is a key. Null if unknown.
    pub kept_at: Addr,
    pub permissions: Permissions,
    /// Its maker, and the last to attach or detach it.
    pub processes: [Tid; 2],
    /// Of the last attachment, detachment and change.
    pub times: [Option<JobTime>; 3],
    /// The processes that have its mapping, each with how often it has attached it.
    pub holders: std::collections::BTreeMap<Tid, u64>,
    pub is_removed: bool,
}

impl SharedSegment {
    pub fn attachments(&self) -> u64 {
        self.holders.values().sum()
    }

    pub fn is_gone(&self) -> bool {
        self.is_removed && self.attachments() == 0
    }
}
