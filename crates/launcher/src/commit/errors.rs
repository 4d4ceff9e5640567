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

/// Those that may have a copy of what could not be read, and did not answer.
pub fn absent_stores(error: &Error) -> Vec<String> {
    let Some(store::Error::NoCopy { attempts, .. }) = of_store(error) else { return Vec::new() };
    let is_absent = |it: &Cause| {
        matches!(it, Cause::Silent | Cause::Stuck | Cause::Dropped | Cause::Unreachable(_))
    };
    attempts.iter().filter(|it| is_absent(&it.1)).map(|it| it.0.clone()).collect()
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
