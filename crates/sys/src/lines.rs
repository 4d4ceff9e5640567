//! The lines that one thread has borrowed, and the table in which its translated code finds them.
//!
//! The table is a direct-mapped cache of the loans. A line that has lost its entry to another gets it
//! back when the check fails.

use std::io;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tessellate_translate::{LINE_BITS, LINE_ENTRIES, LineEntry, Touch};
use tessellate_types::{Access, Addr, Page, Span};

use crate::mapped::Mapped;
use crate::split::runners;

const LINE_SIZE: usize = 1 << LINE_BITS;
const ENTRIES_LEN: usize = LINE_ENTRIES * size_of::<LineEntry>();

type Bytes = [u8; LINE_SIZE];

/// Stands in for the table of a thread that has none.
static NO_LINES: LazyLock<Mapped> = LazyLock::new(|| zeroes(ENTRIES_LEN as u64));
/// See [`Layout::whole_pages`](tessellate_translate::Layout).
static WHOLE_PAGES: LazyLock<Mapped> = LazyLock::new(|| zeroes(1 << u32::BITS));

fn zeroes(len: u64) -> Mapped {
    Mapped::new(len, libc::PROT_READ | libc::PROT_WRITE)
        .unwrap_or_else(|error| panic!("cannot map memory for translated code: {error}"))
}

pub(crate) fn whole_pages_address() -> u64 {
    WHOLE_PAGES.at(0, 0) as u64
}

pub(crate) fn table_address(table: Option<&LineTable>) -> u64 {
    table.map_or(&*NO_LINES, |it| &it.memory).at(0, 0) as u64
}

/// Whether an instruction that borrows lines, and lacks one of this page, tries the page itself. Either is safe.
pub fn expect_whole(page: Page, is_whole: bool) {
    // SAFETY: the byte is in a mapping that is never dropped, and is used only atomically.
    let byte = unsafe { AtomicU8::from_ptr(WHOLE_PAGES.at((page.0 as u32).into(), 1)) };
    // A store would take memory.
    if byte.load(Relaxed) != u8::from(is_whole) {
        byte.store(is_whole.into(), Relaxed);
    }
}

/// A line is named by the address of any of its bytes.
pub struct LineTable {
    /// The entries, and then the copies.
    memory: Mapped,
    loans: Mutex<Loans>,
    /// Its thread is in translated code, or about to be. It is set under the lock.
    is_in_use: AtomicBool,
}

struct Loans {
    /// By the lines' numbers.
    held: FxHashMap<u64, Loan>,
    vacant: Vec<u16>,
}

#[derive(Clone, Copy)]
struct Loan {
    copy: u16,
    access: Access,
    /// As of when it lost its entry.
    was_used: bool,
}

/// Nobody else can add or remove a line while this exists.
pub struct LockedLines<'a> {
    table: &'a LineTable,
    loans: MutexGuard<'a, Loans>,
}

impl LineTable {
    pub fn new(capacity: u16) -> io::Result<LineTable> {
        let len = ENTRIES_LEN + usize::from(capacity) * LINE_SIZE;
        let loans = Loans { held: FxHashMap::default(), vacant: (0..capacity).rev().collect() };
        Ok(LineTable {
            memory: Mapped::new(len as u64, libc::PROT_READ | libc::PROT_WRITE)?,
            loans: Mutex::new(loans),
            is_in_use: AtomicBool::new(false),
        })
    }

    pub fn lock(&self) -> LockedLines<'_> {
        LockedLines { table: self, loans: self.loans.lock() }
    }

    pub(crate) fn enter(&self) {
        let _loans = self.loans.lock();
        assert!(!self.is_in_use.swap(true, SeqCst), "two threads share a table of lines");
    }

    pub(crate) fn leave(&self) {
        self.is_in_use.store(false, SeqCst);
    }

    fn entry(&self, number: u64) -> &LineEntry {
        let len = size_of::<LineEntry>() as u64;
        // SAFETY: it is aligned, in our mapping, all atomics, and valid as zeroes.
        unsafe { &*self.memory.at(number % LINE_ENTRIES as u64 * len, len).cast() }
    }

    /// Its entry, unless another line has that.
    fn own_entry(&self, number: u64) -> Option<&LineEntry> {
        Some(self.entry(number)).filter(|it| it.readable.load(Relaxed) == tag(number))
    }

    fn words(&self, copy: u16) -> &[AtomicU64; LINE_SIZE / 8] {
        let offset = ENTRIES_LEN + usize::from(copy) * LINE_SIZE;
        // SAFETY: as in `entry`.
        unsafe { &*self.memory.at(offset as u64, LINE_SIZE as u64).cast() }
    }

    fn load(&self, copy: u16) -> Bytes {
        let words = self.words(copy).each_ref().map(|word| word.load(Relaxed).to_le_bytes());
        words.as_flattened().try_into().expect("it is one line")
    }

    fn store(&self, copy: u16, bytes: &Bytes) {
        for (word, bytes) in self.words(copy).iter().zip(bytes.as_chunks().0) {
            word.store(u64::from_le_bytes(*bytes), Relaxed);
        }
    }
}

fn number(line: Addr) -> u64 {
    line.0 >> LINE_BITS
}

fn tag(number: u64) -> u64 {
    !(number << LINE_BITS)
}

impl LockedLines<'_> {
    /// The line must be absent, there must be room, and the table's thread must not be running.
    pub fn put(&mut self, line: Addr, access: Access, bytes: &Bytes) {
        let copy = self.loans.vacant.pop().expect("a thread borrows no more than it has room for");
        self.table.store(copy, bytes);
        let loan = Loan { copy, access, was_used: false };
        assert!(self.loans.held.insert(number(line), loan).is_none(), "{line:?} is lent twice");
        self.enter(number(line), loan);
    }

    /// Removes a line, even if the table's thread is running. No access to it comes afterwards.
    pub fn take(&mut self, line: Addr) -> Bytes {
        let (table, number) = (self.table, number(line));
        let loan = self.loans.held.remove(&number).expect("the thread has the line");
        if let Some(entry) = table.own_entry(number) {
            entry.readable.store(0, Relaxed);
            entry.writable.store(0, Relaxed);
            if table.is_in_use.load(SeqCst) {
                runners::stop_accesses(&[Span::at(Addr(number << LINE_BITS), LINE_SIZE as u64)]);
            }
        }
        self.loans.vacant.push(loan.copy);
        table.load(loan.copy)
    }

    /// `None` unless the thread has the line, with at least this permission.
    pub fn read(&self, line: Addr, access: Access) -> Option<Bytes> {
        self.loan(line, access).map(|loan| self.table.load(loan.copy))
    }

    /// The bytes come first in the result.
    pub(crate) fn read_span(&self, Touch { span, access }: Touch) -> Option<Bytes> {
        let lines = [self.read(span.start, access)?, self.read(span.end - 1, access)?];
        lines.as_flattened()[span.start.0 as usize % LINE_SIZE..].first_chunk().copied()
    }

    /// It does nothing unless all of the bytes may be written.
    pub(crate) fn write_span(&mut self, start: Addr, bytes: &[u8]) -> Option<()> {
        let copy = |line| self.loan(line, Access::Write).map(|loan| loan.copy);
        let copies = [copy(start)?, copy(start + (bytes.len() as u64 - 1))?];
        let mut lines = copies.map(|it| self.table.load(it));
        let skew = start.0 as usize % LINE_SIZE;
        lines.as_flattened_mut()[skew..][..bytes.len()].copy_from_slice(bytes);
        // If they are one line, the first has the bytes.
        copies.into_iter().zip(&lines).rev().for_each(|(copy, line)| self.table.store(copy, line));
        Some(())
    }

    /// Whether translated code has used the line since this was last asked.
    pub fn take_use(&mut self, line: Addr) -> bool {
        let Some(loan) = self.loans.held.get_mut(&number(line)) else { return false };
        let entry = self.table.own_entry(number(line)).filter(|it| it.is_used.load(Relaxed));
        entry.inspect(|it| it.is_used.store(false, Relaxed)).is_some()
            | std::mem::take(&mut loan.was_used)
    }

    /// Gives a line its entry back. Returns false unless the thread has it, with this permission.
    pub(crate) fn refill(&mut self, line: Addr, access: Access) -> bool {
        self.loan(line, access).map(|loan| self.enter(number(line), loan)).is_some()
    }

    fn loan(&self, line: Addr, access: Access) -> Option<Loan> {
        self.loans.held.get(&number(line)).copied().filter(|loan| loan.access >= access)
    }

    fn enter(&mut self, number: u64, loan: Loan) {
        // It could have seen the old tag, and go on to use the new distance.
        assert!(!self.table.is_in_use.load(SeqCst), "a line is added while its thread runs");
        let entry = self.table.entry(number);
        let old = entry.readable.load(Relaxed);
        if old != 0
            && entry.is_used.load(Relaxed)
            && let Some(displaced) = self.loans.held.get_mut(&(!old >> LINE_BITS))
        {
            displaced.was_used = true;
        }
        let copy = self.table.words(loan.copy).as_ptr() as u64;
        entry.distance.store(copy.wrapping_sub(number << LINE_BITS), Relaxed);
        entry.is_used.store(false, Relaxed);
        entry.readable.store(tag(number), Relaxed);
        entry.writable.store(if loan.access == Access::Write { tag(number) } else { 0 }, Relaxed);
    }
}
