//! A file that is written from start to end, and past the page cache if it is large.
//!
//! The cache costs far more CPU time than the rest of a checkpoint, and takes the program's memory. So
//! bytes are gathered in a few [`Buffer`]s, and a thread writes each straight to the disk. That thread is
//! left behind if the disk sticks.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, Sender};

use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl, fstat, fstatvfs};

use super::{Meter, at_disk};
use crate::request::TRANSFER_PATIENCE;
use crate::{Buffer, Cause};
use tessellate_sys::thread::try_start;

const BUFFERS: usize = 4;
/// A disk's own cache may be large, and the last sync must not take long.
pub const SYNC_EVERY_BYTES: u64 = 64 << 20;

/// A shorter write does not look at the disk's room. So a small segment, which a recovery needs, may use the last.
const SMALL_BYTES: u64 = 1 << 20;

/// What a store leaves free on a disk of this size, which may also hold the program's own files and the job's record.
pub fn margin_bytes(disk_bytes: u64) -> u64 {
    (disk_bytes / 32).min(256 << 20)
}

/// After a failure it must be dropped.
pub struct Spool {
    filling: Buffer,
    spare: Vec<Buffer>,
    /// The last is the one that is not full.
    to_disk: Sender<Buffer>,
    written: Receiver<io::Result<Buffer>>,
    /// How many buffers are with the thread.
    pending: usize,
    meter: Meter,
}

impl Spool {
    pub fn new(file: File) -> io::Result<Spool> {
        let ((to_disk, buffers), (give_back, written)) = (mpsc::channel(), mpsc::channel());
        let meter = Meter::of(fstat(&file));
        let mut disk = Disk { file, written: 0 };
        try_start("store-write", move || {
            buffers.into_iter().try_for_each(|buffer: Buffer| {
                let outcome = at_disk(|| disk.write(&buffer)).map(|()| buffer);
                let goes_on = outcome.is_ok();
                give_back.send(outcome).ok().filter(|()| goes_on)
            })
        })?;
        Ok(Spool {
            filling: Buffer::default(),
            spare: Vec::new(),
            to_disk,
            written,
            pending: 0,
            meter,
        })
    }

    /// Waits while the disk is far behind.
    pub fn append(&mut self, mut bytes: &[u8]) -> Result<(), Cause> {
        while !bytes.is_empty() {
            let count = self.filling.room().write(bytes)?;
            self.filling.advance(count);
            bytes = &bytes[count..];
            if self.filling.len() == Buffer::BYTES {
                self.hand_over()?;
            }
        }
        Ok(())
    }

    /// Straight after an append: whether the disk is slower than the caller.
    pub fn is_behind(&self) -> bool {
        self.pending + 1 == BUFFERS
    }

    /// Returns once everything is synced.
    pub fn finish(mut self) -> Result<(), Cause> {
        self.hand_over()?;
        for _ in 0..self.pending {
            self.await_write()?;
        }
        Ok(())
    }

    /// A disk that stands still has as long as one that is written over the network.
    fn await_write(&self) -> Result<Buffer, Cause> {
        Ok(self.meter.await_answer(&self.written, TRANSFER_PATIENCE).ok_or(Cause::Silent)??)
    }

    fn hand_over(&mut self) -> Result<(), Cause> {
        let waited_for = self.is_behind().then(|| self.await_write()).transpose()?;
        for written in waited_for.map(Ok).into_iter().chain(self.written.try_iter()) {
            self.spare.push(written?);
            self.pending -= 1;
        }
        let full = std::mem::replace(&mut self.filling, self.spare.pop().unwrap_or_default());
        self.filling.clear();
        // If the thread has ended, its failure is the next thing that we hear.
        let _ = self.to_disk.send(full);
        self.pending += 1;
        Ok(())
    }
}

struct Disk {
    file: File,
    written: u64,
}

impl Disk {
    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (len, is_last) = (bytes.len() as u64, bytes.len() < Buffer::BYTES);
        if len >= SMALL_BYTES && self.lacks_room_for(len) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        past_cache(&self.file, !is_last, || self.file.write_all_at(bytes, self.written))?;
        self.written += len;
        super::pulse::note_written(len);
        if is_last || self.written.is_multiple_of(SYNC_EVERY_BYTES) {
            self.file.sync_data()?;
            // It is only advice.
            let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
        }
        Ok(())
    }

    fn lacks_room_for(&self, len: u64) -> bool {
        fstatvfs(&self.file).is_ok_and(|disk| {
            disk.f_bavail * disk.f_frsize < len + margin_bytes(disk.f_blocks * disk.f_frsize)
        })
    }
}

/// Makes a `transfer` bypass the cache if it is of whole, aligned pages. Some file systems decline: at
/// once, or like overlayfs only when it is tried.
pub fn past_cache<T>(
    file: &File,
    is_aligned: bool,
    mut transfer: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let _ = fcntl_setfl(file, if is_aligned { OFlags::DIRECT } else { OFlags::empty() });
    match transfer() {
        Err(error) if is_aligned && error.kind() == io::ErrorKind::InvalidInput => {
            past_cache(file, false, transfer)
        }
        outcome => outcome,
    }
}
