//! Reading a lent file where it is.
//!
//! A thread makes a [`Plan`], reads with no lock held, and then commits. That fails unless the loan has
//! lasted meanwhile, so a recall never waits for a disk, and no write of the job's can have come between.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_types::FileVersion;

/// How a node finds a file, and knows it for the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub path: ByteBuf,
    pub version: FileVersion,
    /// A few of its bytes, as a last check.
    pub sample: (u64, ByteBuf),
    /// No server stands behind it, so opening it takes no time.
    pub is_on_disk: bool,
}

pub struct Plan {
    /// Each loan has its own.
    pub place: Arc<Place>,
    pub range: Range<u64>,
    pub(super) moves_offset: bool,
}
