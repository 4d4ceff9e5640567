//! Seeing what other machines have done to a network file system.
//!
//! An NFS client trusts what it last heard of a name or a file for up to a minute, and that includes
//! that a name is absent. Once it hears that a directory has changed, it asks about its names again.

use std::collections::BTreeSet;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

/// Makes this file's status fresh, or this directory's names. On a local disk it does nothing.
pub fn revalidate(path: &Path) {
    // Whoever uses the path next will meet the same error.
    let _ =
        statx(CWD, Path::new(".").join(path), AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
}

/// The same for each path and for the directories that lead to it, from the top down.
pub fn revalidate_paths<'a>(paths: impl IntoIterator<Item = &'a Path>) {
    BTreeSet::from_iter(paths.into_iter().flat_map(Path::ancestors))
        .into_iter()
        .for_each(revalidate);
}
