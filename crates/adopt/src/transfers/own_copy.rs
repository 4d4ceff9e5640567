//! Finishes a `copy_file_range` within one file, for the thread that was in it.
//!
//! Linux settles how much to copy as the call begins. The first part may have made its own source
//! longer, so a new call for the rest would copy too much.

use std::io;
use std::os::fd::OwnedFd;

use rustix::fs::{SeekFrom, copy_file_range, fstat, seek, tell};
use rustix::io::pread;
use tessellate_sys::frozen::Frozen;
use tessellate_types::Addr;
use zerocopy::IntoBytes;

use super::read;
use crate::Original;

/// What Linux moves in one call.
const MOST_BYTES: u64 = 0x7fff_f000;

/// For a call that has returned `count`, and has moved its offsets on.
pub fn finish(
    original: &Original,
    thread: &mut Frozen,
    [from, to]: [&OwnedFd; 2],
    count: u64,
) -> io::Result<()> {
    let r = thread.registers();
    let offset = |file, at| if at == 0 { Ok(tell(file)?) } else { read::<u64>(original, at) };
    let (mut source, mut target) = (offset(from, r.rsi)?, offset(to, r.r10)?);
    let size = fstat(from)?.st_size as u64;
    let mut end = size.min(source + r.r8.min(MOST_BYTES).saturating_sub(count));
    let has_grown = target >= size;
    if has_grown {
        // Linux refuses ranges that overlap.
        end = end.min(target.saturating_sub(count));
    }
    if end <= source {
        return Ok(());
    }
    let mut last = [0];
    pread(from, &mut last, end - 1)?;
    if has_grown && last == [0] {
        // Those zeroes may be a gap that the first part has left after the file's old end.
        return Err(io::Error::other(
            "it was copying within a file whose old length cannot be told, so its copy_file_range \
             returns a short count: if it does not check counts, start it again",
        ));
    }
    let len = (end - source) as usize;
    // After an error the first call would have returned its count too.
    let more = copy_file_range(from, Some(&mut source), to, Some(&mut target), len).unwrap_or(0);
    for (file, at, offset) in [(from, r.rsi, source), (to, r.r10, target)] {
        match at {
            0 => drop(seek(file, SeekFrom::Start(offset))?),
            at => original.write(Addr(at), offset.as_bytes())?,
        }
    }
    thread.set_result(count + more as u64)
}
