//! Copies of the output that the shell redirected, which outlast the job's checkpoints.
//!
//! A launcher may be lost after the exit is recorded, and before it gives the status. Its caller
//! then runs `resume DIR >out`, and the shell empties the result before we are started.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{OFlags, SeekFrom, fcntl_getfl, fstat, fstatvfs, seek};
use rustix::process::{Resource, getrlimit};
use tessellate_hostfs::{Inode, reopen};
use tessellate_sys::descriptor::duplicate_inherited;
use tessellate_sys::ours;

use super::listed::{Output, each_block};
use crate::log::{Fence, OUTPUT_COPY};

/// A copy up to this size is freed in no time.
const MOST_QUICK_BYTES: u64 = 16 << 20;
/// Room for the record of the exit, which is written after the copies.
const RESERVED_BYTES: u64 = 4 << 20;

/// The job is no less finished without a copy, so this cannot fail.
pub(super) fn keep(output: &Output, index: usize, fence: &Fence) {
    let path = fence.own(format!("{OUTPUT_COPY}{index}"));
    let copy = || {
        let copy = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        if !can_grow(&copy, output.len)? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        fill(&copy, &File::open(&*output.name)?, output.len).and_then(|()| fence.sync_directory())
    };
    let _ = fs::remove_file(&path);
    if copy().is_err() {
        let _ = fs::remove_file(&path);
    }
}

/// Whether a copy that the job can do without may become this long.
pub fn can_grow(copy: &File, len: u64) -> io::Result<bool> {
    let (disk, own) = (fstatvfs(copy)?, copy.metadata()?.len());
    let free = disk.f_bavail.saturating_mul(disk.f_frsize).saturating_add(own);
    Ok(fits(len, (disk.f_blocks > 0).then_some(free)))
}

/// Other jobs need room too. And a write beyond `ulimit -f` would kill us.
fn fits(len: u64, free: Option<u64>) -> bool {
    free.is_none_or(|it| len <= it.saturating_sub(RESERVED_BYTES) / 2)
        && getrlimit(Resource::Fsize).current.is_none_or(|it| len <= it)
}

/// Only if the file is empty, and this launcher was given it to write to.
pub(super) fn refill(output: &Output, undo_directory: &Path) -> io::Result<()> {
    let mut given = duplicate_inherited()?;
    given.retain(|(_, file)| {
        fcntl_getfl(file).is_ok_and(|it| it.intersects(OFlags::WRONLY | OFlags::RDWR))
            && output.name.is_file()
            && fstat(file).is_ok_and(|it| it.st_size == 0 && output.name.leads_to(Inode::of(&it)))
    });
    let Some((_, emptied)) = given.first() else { return Ok(()) };
    let Ok(directory) = ours::hold(undo_directory) else { return Ok(()) };
    let mut copies = list(&directory.path).flat_map(File::open);
    let Some(copy) = copies.find(|it| output.is_in(it)) else { return Ok(()) };
    fill(&reopen(emptied, OFlags::WRONLY)?.into(), &copy, output.len)?;
    // What the shell writes next must come after it, and so must our own messages.
    given.iter().try_for_each(|(_, file)| Ok(seek(file, SeekFrom::End(0)).map(drop)?))
}

/// For the last moment before the launcher gives the program's status. A copy that stayed
/// could pass for the output of a later command, if that failed before it began.
pub fn drop_copies(undo_directory: &Path) {
    let Ok(directory) = ours::hold(undo_directory) else { return };
    let is_large = |file: &File| file.metadata().is_ok_and(|it| it.len() > MOST_QUICK_BYTES);
    for path in list(&directory.path) {
        // Freeing its room takes time, which is thus put off until the status can no longer change.
        std::mem::forget(File::open(&path).ok().filter(is_large));
        let _ = fs::remove_file(path);
    }
}

fn list(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let copies = entries.filter(|it| it.file_name().to_string_lossy().starts_with(OUTPUT_COPY));
    copies.map(|it| it.path())
}

fn fill(empty: &File, from: &File, len: u64) -> io::Result<()> {
    each_block(from, len, |at, block| empty.write_all_at(block, at))?;
    empty.set_len(len)?;
    empty.sync_all()
}

#[test]
fn a_copy_leaves_room_for_the_record() {
    assert!(!fits(100, Some(4096)));
    assert!(fits(100, Some(1 << 30)) && fits(100, None));
}
