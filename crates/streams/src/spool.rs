//! Where a stream's bytes wait for a checkpoint.
//!
//! Adding to it cannot fail: the newest bytes stay in memory until the disk has taken them. Whoever
//! fills it must stop while it has no room.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::Context;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use tessellate_hostfs::disk;
use tessellate_rollback::{Fence, Source};
use tessellate_types::Block;

use crate::extract::Extract;

/// With this many bytes in memory, they must go to the disk before more are added.
const MOST_IN_MEMORY: usize = 1 << 20;

/// Positions count bytes since the job began.
pub struct Spool {
    file: Arc<File>,
    /// Nothing before this is needed.
    start: u64,
    /// The position of the file's first byte.
    file_start: u64,
    /// The position of the first byte that is in memory.
    memory_start: u64,
    memory: Vec<u8>,
    was_full: bool,
    /// It has all that came before `start`.
    front: Option<Arc<File>>,
}

/// The disk takes no more for now.
pub struct Full {
    pub error: io::Error,
    /// It had room when last asked.
    pub is_news: bool,
}

impl Spool {
    pub fn new(file: File, start: u64) -> Spool {
        let (file_start, memory_start) = (start, start);
        Spool {
            file: file.into(),
            start,
            file_start,
            memory_start,
            memory: Vec::new(),
            was_full: false,
            front: None,
        }
    }

    /// With those blocks, of which the first is at `start`.
    pub fn load(
        fence: &Fence,
        start: u64,
        blocks: &[Block],
        source: Option<&mut (dyn Source + '_)>,
    ) -> anyhow::Result<Spool> {
        let mut spool = Spool::new(fence.scratch_file()?, start);
        if let Some(source) = source {
            for block in blocks {
                spool.make_room().map_err(|full| full.error).context("cannot hold output")?;
                spool.add(&source.read(block)?);
            }
        }
        Ok(spool)
    }

    /// Until anything is forgotten, the bytes before the start can be read from `front`.
    pub fn reach_back(&mut self, front: Arc<File>) {
        self.front = Some(front);
    }

    /// The first byte that can be read.
    pub fn first(&self) -> u64 {
        if self.front.is_some() { 0 } else { self.start }
    }

    pub fn start(&self) -> u64 {
        self.start
    }

    pub fn end(&self) -> u64 {
        self.memory_start + self.memory.len() as u64
    }

    pub fn takes_room(&self) -> bool {
        self.memory_start > self.file_start
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        Ok(fstatvfs(&self.file).map(|it| it.f_bavail.saturating_mul(it.f_frsize))?)
    }

    pub fn add(&mut self, bytes: &[u8]) {
        self.memory.extend_from_slice(bytes);
    }

    pub fn make_room(&mut self) -> Result<(), Full> {
        let stored = if self.memory.len() < MOST_IN_MEMORY { Ok(()) } else { self.store() };
        let was_full = std::mem::replace(&mut self.was_full, stored.is_err());
        stored.map_err(|error| Full { error, is_news: !was_full })
    }

    fn store(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.memory, self.memory_start - self.file_start)?;
        // A close would tell of a failed write too, but NFS would then repeat that at every later one.
        if disk::may_be_remote(&self.file) {
            disk::sync(&self.file)?;
        }
        self.memory_start = self.end();
        self.memory.clear();
        self.memory.shrink_to(4 * MOST_IN_MEMORY);
        Ok(())
    }

    pub fn read(&self, at: u64, len: u64) -> io::Result<Vec<u8>> {
        assert!(self.first() <= at && at + len <= self.end(), "only what is kept is read");
        if let Some(front) = self.front.as_ref().filter(|_| at < self.start) {
            let mut bytes = vec![0; len.min(self.start - at) as usize];
            front.read_exact_at(&mut bytes, at)?;
            bytes.extend(self.read(self.start, len - bytes.len() as u64)?);
            return Ok(bytes);
        }
        let mut bytes = vec![0; self.memory_start.saturating_sub(at).min(len) as usize];
        self.file.read_exact_at(&mut bytes, at.saturating_sub(self.file_start))?;
        let in_memory = |position: u64| position.saturating_sub(self.memory_start) as usize;
        bytes.extend(&self.memory[in_memory(at)..in_memory(at + len)]);
        Ok(bytes)
    }

    /// It lasts until any of it is forgotten.
    pub fn extract(&mut self, at: u64, len: u64) -> io::Result<Extract> {
        let is_long = len > MOST_IN_MEMORY as u64;
        if let Some(front) = self.front.clone().filter(|_| is_long && at + len <= self.start) {
            return Ok(Extract::OnDisk(front, at..at + len));
        }
        if is_long && at >= self.start && (at + len <= self.memory_start || self.store().is_ok()) {
            let start = at - self.file_start;
            return Ok(Extract::OnDisk(self.file.clone(), start..start + len));
        }
        self.read(at, len).map(Extract::InMemory)
    }

    pub fn forget_after(&mut self, end: u64) {
        assert!((self.start..=self.end()).contains(&end), "a rollback is to bytes that are kept");
        self.memory_start = self.memory_start.min(end);
        self.memory.truncate((end - self.memory_start) as usize);
        // Only to give the space back.
        let _ = self.file.set_len(self.memory_start - self.file_start);
    }

    /// Gives back their disk space, where the file system can.
    pub fn forget_before(&mut self, start: u64) {
        if start <= self.start {
            return;
        }
        (self.start, self.front) = (start, None);
        if start >= self.memory_start {
            self.memory.drain(..(start - self.memory_start) as usize);
            (self.file_start, self.memory_start) = (start, start);
            let _ = self.file.set_len(0);
        } else {
            let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = fallocate(&self.file, punch, 0, start - self.file_start);
        }
    }
}

#[test]
fn bytes_come_back_whether_or_not_the_disk_takes_them() {
    let text: Vec<u8> = (0..5 << 20).map(|it: u32| (it % 251) as u8).collect();
    let full = File::options().read(true).write(true).open("/dev/full").unwrap();
    for (file, has_room) in [(tempfile::tempfile().unwrap(), true), (full, false)] {
        let mut spool = Spool::new(file, 0);
        for piece in text.chunks(700_000) {
            spool.add(piece);
            assert!(spool.make_room().is_ok() || !has_room);
        }
        assert_eq!(spool.make_room().is_ok(), has_room);
        for (start, end) in
            [(0, 5 << 20), (1000, 4_300_000), (2000, 3_000_000), (3_000_000, 3 << 20)]
        {
            spool.add(&text[spool.end() as usize..]);
            spool.forget_after(end);
            spool.forget_before(start);
            assert!(spool.read(start, end - start).unwrap() == text[start as usize..end as usize]);
        }
        assert!(spool.make_room().is_ok(), "what is forgotten takes no room");
    }
}
