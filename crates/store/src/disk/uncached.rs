//! Reads segments past the page cache, which would only cost CPU time and the program's memory.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use tessellate_types::PAGE_SIZE;

use super::spool::bypass_cache;

const PAGE: usize = PAGE_SIZE as usize;
const STRETCH_BYTES: usize = 2 << 20;

/// Some bytes, in a vector that has others before them. So they can begin at a page.
#[derive(Default)]
pub struct Fetched {
    room: Vec<u8>,
    start: usize,
}

impl Fetched {
    /// Takes up to `len` bytes of `file` in place of its own. There are fewer if the file ends first.
    pub fn read(&mut self, file: &File, offset: u64, len: usize) -> io::Result<()> {
        let before = offset as usize % PAGE;
        let (from, pages) = (offset - before as u64, (before + len).next_multiple_of(PAGE));
        let wanted = (file.metadata()?.len().saturating_sub(from) as usize).min(before + len);
        self.room.resize(pages + PAGE, 0);
        let (aligned, mut done) = (self.room.as_ptr().align_offset(PAGE), 0);
        while done < wanted {
            bypass_cache(file, done.is_multiple_of(PAGE));
            match file.read_at(&mut self.room[aligned..][done..pages], from + done as u64) {
                Ok(0) => break,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                count => done += count?,
            }
        }
        self.room.truncate(aligned + done.min(wanted).max(before));
        self.start = aligned + before;
        Ok(())
    }
}

impl std::ops::Deref for Fetched {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.room[self.start..]
    }
}

impl From<Fetched> for Vec<u8> {
    fn from(Fetched { mut room, start }: Fetched) -> Vec<u8> {
        room.drain(..start);
        room
    }
}

/// A whole file, from its start.
pub struct Uncached<'a> {
    file: &'a File,
    position: u64,
    ahead: Fetched,
}

impl Uncached<'_> {
    pub fn new(file: &File) -> Uncached<'_> {
        Uncached { file, position: 0, ahead: Fetched::default() }
    }
}

impl Read for Uncached<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.ahead.is_empty() {
            self.ahead.read(self.file, self.position, STRETCH_BYTES)?;
        }
        let count = Read::read(&mut &*self.ahead, into)?;
        self.ahead.start += count;
        self.position += count as u64;
        Ok(count)
    }
}
