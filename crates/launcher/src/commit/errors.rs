//! Tells what a failure at the stores means.

use std::io;

use anyhow::Error;
use tessellate_store::{self as store, Cause};
use tessellate_types::Segment;

/// Something that a checkpoint is made of has no sound copy within reach.
#[derive(Debug, thiserror::Error)]
#[error("no sound copy of {0} is left")]
pub struct Lost(pub Segment);

pub fn of_store(error: &Error) -> Option<&store::Error> {
    error.chain().find_map(|cause| {
        // The origin's sink wraps it.
        let wrapped = cause.downcast_ref().and_then(io::Error::get_ref);
        cause.downcast_ref().or_else(|| wrapped?.downcast_ref())
    })
}

pub fn is_dropped_connection(error: &Error) -> bool {
    matches!(
        of_store(error),
        Some(store::Error::At { cause: Cause::Dropped | Cause::Unreachable(_), .. })
    )
}

/// Whether a store has said that a newer epoch has begun.
pub fn is_refusal(error: &Error) -> bool {
    error.downcast_ref().is_some_and(store::Error::is_fenced)
}
