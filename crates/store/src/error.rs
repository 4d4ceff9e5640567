use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};
use tessellate_protocol::commit::Refusal;
use tessellate_types::{Epoch, Segment};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// It names the store, so that the caller can choose another.
    #[error("the store at {store}: {cause}")]
    At { store: String, cause: Cause },
    #[error("there is no sound copy of {segment}: {}", explain(.attempts))]
    NoCopy { segment: Segment, attempts: Vec<(String, Cause)> },
}

/// What went wrong at one store.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Cause {
    #[error("{0} has begun, and older ones are refused")]
    Fenced(Epoch),
    #[error("the job is over")]
    Closed,
    #[error("its disk is full")]
    Full,
    #[error("it does not have the segment")]
    Missing,
    #[error("it already has the segment")]
    Exists,
    #[error("its copy is damaged")]
    Damaged,
    #[error("its ledger is damaged")]
    DamagedLedger,
    #[error("the node was started without --store")]
    NoStore,
    #[error("{0}")]
    Disk(String),
    /// Its daemon answers, so this is not the network's doing.
    #[error("its disk is stuck, or far too slow")]
    Stuck,
    #[error("the checkpoint was given up, since a disk is stuck or far too slow")]
    Abandoned,
    /// The request may have taken effect, or may yet.
    #[error("it did not answer in time")]
    Silent,
    /// The request may have taken effect.
    #[error("the connection closed")]
    Dropped,
    #[error("{0}")]
    Unreachable(String),
}

impl Error {
    /// Whether a newer epoch has taken over, or ended the job.
    pub fn is_fenced(&self) -> bool {
        matches!(self, Error::At { cause: Cause::Fenced(_) | Cause::Closed, .. })
    }

    /// Whether a daemon is up, and has no disk that works. A full one works.
    pub fn is_of_disk(&self) -> bool {
        matches!(self, Error::At { cause: Cause::Disk(_) | Cause::Stuck | Cause::NoStore, .. })
    }
}

impl Cause {
    pub(crate) fn at(self, store: &str) -> Error {
        Error::At { store: store.into(), cause: self }
    }
}

fn explain(attempts: &[(String, Cause)]) -> String {
    if attempts.is_empty() {
        return "no store that can be reached has it".into();
    }
    let each = attempts.iter().map(|(store, cause)| format!("at {store}, {cause}"));
    each.collect::<Vec<_>>().join("; ")
}

impl From<Refusal> for Cause {
    fn from(refusal: Refusal) -> Cause {
        match refusal {
            Refusal::Fenced(epoch) => Cause::Fenced(epoch),
            Refusal::Closed => Cause::Closed,
        }
    }
}

/// For the disk's errors. The network's come as [`tessellate_net::Error`].
impl From<io::Error> for Cause {
    fn from(error: io::Error) -> Cause {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Cause::Full,
            ErrorKind::NotFound => Cause::Missing,
            ErrorKind::UnexpectedEof => Cause::Damaged,
            _ => Cause::Disk(error.to_string()),
        }
    }
}

impl From<tessellate_net::Error> for Cause {
    fn from(error: tessellate_net::Error) -> Cause {
        match error {
            tessellate_net::Error::Silent => Cause::Silent,
            tessellate_net::Error::Closed => Cause::Dropped,
            _ => Cause::Unreachable(error.to_string()),
        }
    }
}
