//! Cutting a file that others have open, where no range can be taken out of it.
//!
//! No call cuts a file only if it has not grown. So the pages in which a last write would land are
//! pinned first. They outlive the cut, and what has reached them is put back at the file's new end.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::{SeekFrom, seek};
use tessellate_sys::FileView;
use tessellate_types::PAGE_SIZE;

use super::shorten::{PADDING, append};

/// A step that writes nothing for so long is taken to be idle.
const QUIET_TIME: Duration = Duration::from_millis(200);
/// With the page for appends, it fills a pipe.
const ROOM_FOR_STEP: u64 = 15 * PAGE_SIZE;
const BUSY: &str = "another process is writing to it, so its end cannot be taken off; go on once that has finished";
const LOST: &str = "another process wrote to it just as its end was taken off, and not all of that \
    could be kept; have it write that again, and go on with `tessellate resume`";

/// Returns the length up to which `spare` has been, once the file has stood still at that.
pub fn await_quiet(file: &File, mut spare: impl FnMut(&File) -> Result<()>) -> Result<u64> {
    let end = file.metadata()?.len();
    spare(file)?;
    sleep(QUIET_TIME);
    ensure!(file.metadata()?.len() == end, BUSY);
    Ok(end)
}

/// From `end` to `len`. `step` is a description that another process writes through, at its offset.
pub fn cut_over_net(file: &File, step: Option<&OwnedFd>, len: u64, end: u64) -> Result<()> {
    // A cut wipes the rest of the page in which it falls, and that may be a large one.
    let start = end.next_multiple_of(file.metadata()?.blksize().max(PAGE_SIZE));
    let room = if step.is_some() { ROOM_FOR_STEP } else { 0 };
    // A page can be pinned only if it has a byte.
    let padded = start + room + 1;
    match append(file, &vec![PADDING; (padded - end) as usize]) {
        Ok(reached) => ensure!(reached == padded, BUSY),
        // With no room for this, there is none for another's write. The cut makes some.
        Err(_) => return Ok(file.set_len(len)?),
    }
    let pinned = FileView::new(file.as_fd(), start..start + room + PAGE_SIZE)
        .and_then(FileView::pin)
        .context(BUSY)?;
    if let Some(step) = step {
        let back = -i64::try_from(end)?;
        let was_at = seek(step, SeekFrom::Current(i64::try_from(start)? + back))?;
        ensure!(was_at == start, BUSY);
    }
    ensure!(file.metadata()?.len() == padded, BUSY);
    file.set_len(len)?;
    // In one call, which leaves a gap for what the step has written.
    let back = SeekFrom::Current(-i64::try_from(start - len)?);
    let count = step.map_or(Ok(len), |it| seek(it, back))? - len;
    put_back(file, pinned, (len, start), count, room)
}

/// The step has written `count` bytes from `start` on. Appends have come after its `room`.
fn put_back(
    file: &File,
    mut pinned: io::PipeReader,
    (len, start): (u64, u64),
    count: u64,
    room: u64,
) -> Result<()> {
    let mut pages = Vec::new();
    pinned.read_to_end(&mut pages)?;
    let (steps, last_page) = pages.split_at(room as usize);
    let steps = &steps[..count.min(room) as usize];
    let appended = &last_page[1..last_page.iter().rposition(|&it| it != 0).unwrap_or(0) + 1];
    // A write just after the cut has landed far beyond it.
    let has_hole = count > 0 && file.metadata()?.len() > start;
    match has_hole {
        true => drop(append(file, steps)?),
        false => file.write_all_at(steps, len)?,
    }
    append(file, appended)?;
    ensure!(!has_hole, BUSY);
    // A server's client may have dropped the pages from its cache before the step wrote.
    let has_steps = count == 0 || count <= room && steps.iter().any(|&it| it != PADDING);
    ensure!(has_steps && appended.len() < last_page.len() - 1, LOST);
    Ok(())
}
