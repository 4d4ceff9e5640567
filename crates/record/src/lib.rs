//! The job record's keeping: one register of bytes, changed only by compare-and-swap.
//!
//! Reads and swaps are linearizable, and whatever either returns is durable. What the bytes mean,
//! and who may change them when, is the launcher's business.

mod certificates;
mod directory;
mod etcd;
mod seal;

use std::io;
use std::ops::Range;

pub use certificates::Certificates;
pub use directory::Directory;
pub use etcd::Etcd;

/// How many swaps have succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version(pub u64);

impl Version {
    /// What to expect of a record that has never been written.
    pub const NONE: Version = Version(0);

    pub fn next(self) -> Version {
        Version(self.0 + 1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub version: Version,
    pub bytes: Vec<u8>,
}

pub trait Record: Send + Sync {
    /// `None` if it has never been written.
    fn read(&self) -> Result<Option<Entry>, Error>;

    /// Replaces version `expected`, and returns the next. Of all who expect one version, at most
    /// one succeeds, however long any is paused.
    ///
    /// After [`Error::Conflict`] the bytes were not written and never will be. After any other
    /// error they may have been, or may yet be.
    fn swap(&self, expected: Version, bytes: &[u8]) -> Result<Version, Error>;

    /// The same, where the `bulk` of the bytes is seldom other than in the version before.
    fn swap_around(
        &self,
        expected: Version,
        bytes: &[u8],
        _bulk: Range<usize>,
    ) -> Result<Version, Error> {
        self.swap(expected, bytes)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("someone else has changed the job's record")]
    Conflict,
    /// An older version is never offered in its place.
    #[error("the job's record is damaged")]
    Damaged,
    #[error("cannot use the job's record: {0}")]
    Io(io::Error),
    #[error("cannot use the job's record in etcd: {0}")]
    Etcd(String),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        Error::Io(error)
    }
}
