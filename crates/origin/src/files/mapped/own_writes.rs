//! A read that gives back only what the job has written tells of no other process's work.
//!
//! Times cannot show that, since another's write may come in the same tick. So the bytes are hashed,
//! once calls keep comparing a mapping.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::Mutex;
use rustix::fs::{fstat, tell};
use rustix::io;
use tessellate_hostfs::Inode;
use tessellate_linux::calls::Position;
use twox_hash::XxHash3_64;

use crate::files::Description;
use crate::files::read::read_once;

/// After so many, all are forgotten.
const MOST_WRITES: usize = 1 << 18;
/// A read costs no more than reading a piece at each of its ends.
const PIECE: usize = 64 << 10;

#[derive(Default)]
pub struct OwnWrites {
    pub are_wanted: AtomicBool,
    files: Mutex<HashMap<Inode, Arc<Mutex<Written>>>>,
    count: AtomicUsize,
}

#[derive(Default)]
struct Written {
    /// After the last of them. Any other change, such as the job's own cut, makes them worthless.
    stamp: Option<(i64, i64, u64)>,
    /// The length and hash at each place.
    pieces: BTreeMap<u64, (usize, u64)>,
}

fn stamp(file: &Description) -> Option<(i64, i64, u64)> {
    fstat(file).ok().map(|it| (it.st_size, it.st_ctime, it.st_ctime_nsec))
}

/// Of a transfer that has just been made. A wrong place only makes a hash fail.
fn start(file: &Description, at: Position, len: usize) -> Option<u64> {
    match at {
        Position::At(offset) => Some(offset),
        Position::Current => tell(file).ok()?.checked_sub(len as u64),
    }
}

impl OwnWrites {
    /// `write` is to put `bytes` there.
    pub fn around(
        &self,
        (file, at): (&Description, Position),
        bytes: &[u8],
        write: impl FnOnce() -> io::Result<usize>,
    ) -> io::Result<usize> {
        if !self.are_wanted.load(Relaxed) || !file.file_type.is_file() {
            return write();
        }
        if self.count.fetch_add(bytes.len() / PIECE + 1, Relaxed) > MOST_WRITES {
            self.count.store(0, Relaxed);
            self.files.lock().clear();
        }
        let written = self.files.lock().entry(file.inode).or_default().clone();
        let Written { stamp: last, pieces } = &mut *written.lock();
        if *last != stamp(file) {
            pieces.clear();
        }
        let count = write()?;
        let Some(start) = start(file, at, count) else { return Ok(count) };
        let end = start + count as u64;
        while let Some((&old, &(len, _))) = pieces.range(..end).next_back()
            && old + len as u64 > start
        {
            pieces.remove(&old);
        }
        let hashes = bytes[..count].chunks(PIECE).map(|it| (it.len(), XxHash3_64::oneshot(it)));
        pieces.extend((start..).step_by(PIECE).zip(hashes));
        *last = stamp(file);
        Ok(count)
    }

    /// Whether the job has itself put there all the bytes that it has just read.
    pub fn explain(&self, (file, at): (&Description, Position), read: &[u8]) -> bool {
        let Some(written) = self.files.lock().get(&file.inode).cloned() else { return false };
        let written = written.lock();
        let check = || {
            let (mut at, mut rest) = (start(file, at, read.len())?, read);
            while !rest.is_empty() {
                let (&start, &(len, hash)) = written.pieces.range(..=at).next_back()?;
                let piece = read_once(file, Position::At(start), len).ok()?;
                let own = piece.get((at - start) as usize..).filter(|it| !it.is_empty())?;
                let count = own.len().min(rest.len());
                (XxHash3_64::oneshot(&piece) == hash && own[..count] == rest[..count])
                    .then_some(())?;
                (at, rest) = (at + count as u64, &rest[count..]);
            }
            Some(())
        };
        written.stamp == stamp(file) && check().is_some()
    }
}
