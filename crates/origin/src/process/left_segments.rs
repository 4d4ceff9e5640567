//! The real System V segments that a program's end leaves. That end may yet be undone, so each is
//! first noted in the undo directory. A note need not outlast the machine, as its segment does not.

use std::fs::{self, File};
use std::{io, process};

use tessellate_linux::calls::SharedSegment;
use tessellate_rollback::Fence;
use tessellate_sys::process::keys;

use crate::OriginState;

/// Followed by the key and by the pid of the launcher.
const NOTE: &str = "segment.";

/// Makes it, at the offset zero.
pub fn fill(
    job: &OriginState,
    segment: &SharedSegment,
    offset: u64,
    bytes: &[u8],
) -> io::Result<()> {
    if let Some(tracker) = job.files.tracker().filter(|_| offset == 0) {
        File::create(tracker.fence.own(format!("{NOTE}{}.{}", segment.key, process::id())))?;
    }
    let (len, mode) = (segment.bytes.len() as usize, segment.permissions.mode);
    keys::fill_segment(segment.key, (len, mode), offset as usize, bytes)
}

/// For a rollback. One that another program has used stays, and is a stranger's from then on.
pub fn take_back(fence: &Fence) -> io::Result<()> {
    for entry in fs::read_dir(fence.directory())? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if let Some((key, maker)) = name.strip_prefix(NOTE).and_then(|it| it.split_once('.'))
            && let (Ok(key), Ok(maker)) = (key.parse(), maker.parse())
        {
            keys::take_segment_back(key, maker);
            fs::remove_file(fence.own(&name))?;
        }
    }
    Ok(())
}
