//! Reads segments past the page cache, which would only cost CPU time and the program's memory.

use std::borrow::Borrow;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use tessellate_types::PAGE_SIZE;

use super::spool::past_cache;
use crate::Buffer;

const PAGE: usize = PAGE_SIZE as usize;

/// Some bytes, after the rest of their first page. Its room is used again and again.
#[derive(Default)]
pub struct Fetched {
    buffer: Buffer,
    start: usize,
}

impl Fetched {
    /// Takes up to `len` bytes of `file` in place of its own. There are fewer if the file ends first.
    pub fn read(&mut self, file: &File, offset: u64, len: usize) -> io::Result<()> {
        let before = offset as usize % PAGE;
        let from = offset - before as u64;
        let wanted = (file.metadata()?.len().saturating_sub(from) as usize).min(before + len);
        let (pages, mut done) = (wanted.next_multiple_of(PAGE), 0);
        self.buffer.clear();
        self.start = 0;
        if self.buffer.room().len() < pages {
            self.buffer = Buffer::with_room(pages);
        }
        while done < wanted {
            let read = || file.read_at(&mut self.buffer.room()[done..pages], from + done as u64);
            match past_cache(file, done.is_multiple_of(PAGE), read) {
                Ok(0) => break,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                count => done += count?,
            }
        }
        self.buffer.advance(done.min(wanted).max(before));
        self.start = before;
        Ok(())
    }
}

impl std::ops::Deref for Fetched {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}

/// A whole file, from its start. It is asked for before each read, and need not be kept open in between.
pub struct Uncached<Open> {
    open: Open,
    position: u64,
    ahead: Fetched,
}

impl<Open> Uncached<Open> {
    pub fn new(open: Open) -> Uncached<Open> {
        Uncached { open, position: 0, ahead: Fetched::default() }
    }
}

impl<F: Borrow<File>, Open: Fn() -> io::Result<F>> Read for Uncached<Open> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.ahead.is_empty() {
            self.ahead.read((self.open)()?.borrow(), self.position, Buffer::BYTES)?;
        }
        let count = Read::read(&mut &*self.ahead, into)?;
        self.ahead.start += count;
        self.position += count as u64;
        Ok(count)
    }
}
