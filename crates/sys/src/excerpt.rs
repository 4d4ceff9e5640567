//! One thread's read-only copies of some blocks, which its translated code finds as it would [lines](crate::lines).
//!
//! The copies are contiguous, so a load may lie in two of their lines. A block that has lost its entries
//! to another gets them back when the check fails.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use parking_lot::Mutex;
use tessellate_translate::{LINE_BITS, LINE_ENTRIES, LineEntry};
use tessellate_types::{Addr, Span};

use crate::mapped::Mapped;
use crate::split::runners;

const LINE_SIZE: u64 = 1 << LINE_BITS;
const ENTRY_LEN: u64 = size_of::<LineEntry>() as u64;
const ENTRIES_LEN: u64 = LINE_ENTRIES as u64 * ENTRY_LEN;
/// More than these at once would mostly take each other's entries.
const ENTERED_LINES: u64 = LINE_ENTRIES as u64 / 16;

pub struct ExcerptTable {
    /// The entries, and then the copies.
    memory: Mapped,
    contents: Mutex<Contents>,
    /// Its thread is in translated code, or about to be. It is set under the lock.
    is_in_use: AtomicBool,
}

#[derive(Default)]
struct Contents {
    /// In the order in which they will be used, each with the offset of its copy.
    blocks: Vec<(Span, u64)>,
    /// Only these of them may have entries.
    entered: std::ops::Range<usize>,
    /// How many the thread is known to have got through.
    used: usize,
    is_open: bool,
}

impl ExcerptTable {
    pub const MOST_BYTES: u64 = 2 << 20;

    pub fn new() -> io::Result<ExcerptTable> {
        let len = ENTRIES_LEN + ExcerptTable::MOST_BYTES;
        let memory = Mapped::new(len, libc::PROT_READ | libc::PROT_WRITE)?;
        Ok(ExcerptTable { memory, contents: Mutex::default(), is_in_use: AtomicBool::new(false) })
    }

    /// Lets one [`fill`](ExcerptTable::fill) succeed, unless it is closed first. It must be closed now.
    pub fn open(&self) {
        let mut contents = self.contents.lock();
        assert!(!contents.is_open && contents.blocks.is_empty(), "an excerpt is still in use");
        (contents.is_open, contents.used) = (true, 0);
    }

    /// Only its thread calls this. The spans are of whole lines, and `bytes` has one after another.
    pub fn fill(&self, spans: &[Span], bytes: &[u8]) -> bool {
        let mut contents = self.contents.lock();
        if !contents.is_open {
            return false;
        }
        assert!(contents.blocks.is_empty() && !self.is_in_use.load(SeqCst));
        let mut offset = ENTRIES_LEN;
        for &span in spans {
            assert!((span.start.0 | span.end.0).is_multiple_of(LINE_SIZE) && !span.is_empty());
            contents.blocks.push((span, offset));
            offset += span.len();
        }
        let len = offset - ENTRIES_LEN;
        assert_eq!(len, bytes.len() as u64);
        // SAFETY: the range is in our mapping, and no entry leads there.
        unsafe { self.memory.at(ENTRIES_LEN, len).copy_from(bytes.as_ptr(), bytes.len()) };
        self.enter_from(&mut contents, 0);
        true
    }

    /// Removes all blocks, even if the thread is running. No access to them comes afterwards.
    /// Returns how many it had come to.
    pub fn close(&self) -> usize {
        let mut contents = self.contents.lock();
        let had_entries = !contents.entered.is_empty();
        self.remove_entries(&mut contents);
        if had_entries && self.is_in_use.load(SeqCst) {
            runners::stop_accesses(&Vec::from_iter(contents.blocks.iter().map(|it| it.0)));
        }
        contents.blocks.clear();
        contents.is_open = false;
        contents.used
    }

    pub fn covers(&self, span: Span) -> bool {
        self.contents.lock().find(span).is_some()
    }

    /// Sees to it that a check of `span` will pass. Returns false unless one block has all of that.
    pub(crate) fn refill(&self, span: Span) -> bool {
        let mut contents = self.contents.lock();
        let Some(index) = contents.find(span) else { return false };
        match contents.entered.contains(&index) {
            true => self.add_entries(contents.blocks[index]),
            false => self.enter_from(&mut contents, index),
        }
        true
    }

    /// The address of the copy of the block that has `addr`, and how much of it is left. That stays
    /// as it is until the thread's next `fill`.
    pub(crate) fn rest_of_block(&self, addr: Addr) -> Option<(u64, u64)> {
        let mut contents = self.contents.lock();
        let index = contents.find(Span::at(addr, 1))?;
        contents.used = contents.used.max(index + 1);
        let (span, offset) = contents.blocks[index];
        Some((self.memory.at(offset + (addr - span.start), 0) as u64, span.end - addr))
    }

    pub(crate) fn address(&self) -> u64 {
        self.memory.at(0, 0) as u64
    }

    pub(crate) fn enter(&self) {
        let _contents = self.contents.lock();
        assert!(!self.is_in_use.swap(true, SeqCst), "two threads share an excerpt");
    }

    pub(crate) fn leave(&self) {
        self.is_in_use.store(false, SeqCst);
    }

    fn enter_from(&self, contents: &mut Contents, first: usize) {
        self.remove_entries(contents);
        let mut lines = 0;
        let fits = |block: &&(Span, u64)| {
            let had_room = lines < ENTERED_LINES;
            lines += block.0.len() / LINE_SIZE;
            had_room
        };
        let end = first + contents.blocks[first..].iter().take_while(fits).count();
        contents.blocks[first..end].iter().rev().for_each(|&block| self.add_entries(block));
        contents.entered = first..end;
    }

    fn add_entries(&self, (span, offset): (Span, u64)) {
        // It could have seen the old tag, and go on to use the new distance.
        assert!(!self.is_in_use.load(SeqCst), "a block is added while its thread runs");
        let distance = (self.memory.at(offset, span.len()) as u64).wrapping_sub(span.start.0);
        for line in lines_of(span) {
            let entry = self.entry(line);
            entry.distance.store(distance, Relaxed);
            entry.is_used.store(false, Relaxed);
            entry.goes_on.store(line + LINE_SIZE < span.end.0, Relaxed);
            entry.readable.store(!line, Relaxed);
        }
    }

    fn remove_entries(&self, contents: &mut Contents) {
        for index in std::mem::take(&mut contents.entered) {
            for line in lines_of(contents.blocks[index].0) {
                let entry = self.entry(line);
                if entry.readable.load(Relaxed) == !line {
                    entry.readable.store(0, Relaxed);
                    if entry.is_used.load(Relaxed) {
                        contents.used = contents.used.max(index + 1);
                    }
                }
            }
        }
    }

    fn entry(&self, line: u64) -> &LineEntry {
        let offset = line / LINE_SIZE % LINE_ENTRIES as u64 * ENTRY_LEN;
        // SAFETY: it is aligned, in our mapping, all atomics, and valid as zeroes.
        unsafe { &*self.memory.at(offset, ENTRY_LEN).cast() }
    }
}

impl Contents {
    /// It is most likely to be one of those that have entries, or the next.
    fn find(&self, span: Span) -> Option<usize> {
        let mut order = (self.entered.start..self.blocks.len()).chain(0..self.entered.start);
        order.find(|&index| self.blocks[index].0.covers(span))
    }
}

fn lines_of(span: Span) -> impl Iterator<Item = u64> {
    (span.start.0..span.end.0).step_by(LINE_SIZE as usize)
}
