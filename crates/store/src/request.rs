//! What a client and a store say to each other.
//!
//! The store speaks first, to say that it exists. Then each request gets an [`Answer`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_protocol::commit::{Ledger, Mark, Sweep};
use tessellate_sys::Disk;
use tessellate_types::{Epoch, JobId, Segment};

use crate::client::Relay;
use crate::{Cause, Machine};

/// How long a transfer and its disk may make no progress. It covers a sync on a slow disk.
pub const TRANSFER_PATIENCE: Duration = Duration::from_secs(60);

/// A block of pages takes one round trip.
pub const MOST_READ_BYTES: u64 = crate::Buffer::BYTES as u64;

pub type Answer<T> = Result<T, Cause>;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Answered with an [`Inventory`].
    List(JobId),
    /// Answered with the ids of those that have a mark.
    Jobs,
    /// Answered with the [`Ledger`] as it was.
    Fence(JobId, Epoch),
    Mark(JobId, Mark),
    Witness(JobId, Epoch, u64),
    Collect(JobId, Sweep),
    /// Deletes these segments. It fences too.
    Discard(JobId, Epoch, BTreeSet<Segment>),
    Forget(JobId, Epoch),
    /// Answered with the bytes, at most [`MOST_READ_BYTES`] of them.
    Read {
        segment: Segment,
        offset: u64,
        len: u64,
    },
    /// Answered with the path of a draft, for a client on this machine to write and sync. It then
    /// sends `()`, which is answered once the draft is the segment.
    Draft(Segment),
    /// Answered at once. A [stream](tessellate_net::bulk::Stream) of the segment follows.
    Put {
        segment: Segment,
        by: Epoch,
        is_copy: bool,
    },
    /// Answered with a series of [`Progress`].
    Copy {
        segment: Segment,
        by: Epoch,
        to: String,
    },
    Relay(Relay),
    /// Answered with its [`Backlog`], and then with how long it took to read a sample back.
    Trial(JobId),
    /// Answered with its pulse, however busy its disk is.
    Pulse,
}

#[derive(Serialize, Deserialize)]
pub enum Progress {
    Sending,
    Done,
    FailedThere(Cause),
}

/// What a store has yet to write.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Backlog {
    pub most_bytes: u64,
    /// How long it has had all of that.
    pub age: Duration,
}

/// What one store has of one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// Goes with the directory, whatever address it is served at. An emptied one gets another.
    pub identity: String,
    pub machine: Machine,
    /// Such as a rack: machines that have the same one may fail together.
    pub domain: Option<String>,
    /// As if it were new, if it is damaged.
    pub ledger: Ledger,
    pub is_ledger_damaged: bool,
    /// It has come back from a backup since its last mark.
    pub is_copy: bool,
    /// The daemon that served it in this epoch is known to be dead, and so is that one's worker.
    pub deserted_epoch: Option<Epoch>,
    pub disk: Option<Disk>,
    /// What may still be written there.
    pub free_bytes: u64,
    /// With the size of each.
    pub segments: BTreeMap<Segment, u64>,
    /// Those of them that must not be counted on. Some of their blocks may still be sound.
    pub damaged: BTreeSet<Segment>,
    /// Its disk is read-only, or a read of it has been waiting for seconds.
    pub is_ailing: bool,
    pub is_in_memory: bool,
}

impl Inventory {
    /// Whether its disk should be tried before it is counted on.
    pub fn is_suspect(&self) -> bool {
        self.is_ailing || !self.damaged.is_empty()
    }

    /// How many more bytes of large segments the store would take.
    pub fn room_bytes(&self) -> u64 {
        let margin = self.disk.as_ref().map_or(0, |disk| crate::disk::margin_bytes(disk.bytes));
        self.free_bytes.saturating_sub(margin)
    }
}
