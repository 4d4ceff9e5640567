//! Memory as a run sees it: its own stores, over the lines that are present.

use rustc_hash::FxHashMap;
use tessellate_interpreter::{Bus, Stop};
use tessellate_types::{Access, Addr, LONGEST_INSTRUCTION, Span, USER_SPACE};

pub const LINE_SIZE: usize = 64;
/// No one instruction or loop is followed for more bytes than this: a millisecond on a fast link.
pub const LONGEST_STREAM: u64 = 1 << 20;
/// What a longer string instruction stores is left out.
const LONGEST_STRING: u64 = 512;
const RECENT_LINES: usize = 128;

/// The program's memory, as far as it can be read without waiting.
pub trait Peek {
    /// Returns whether the thread would wait for some of it that no earlier touch of this run has covered.
    fn touch(&mut self, touch: Touch) -> bool;
    /// Returns false if the line is absent. It is asked once in a run.
    fn read(&mut self, line: Addr, into: &mut [u8; LINE_SIZE]) -> bool;
}

/// An access that the thread is expected to make, within user space. A line's later accesses are not
/// reported, but for its first store. One that lies in two lines comes as two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Touch {
    pub instruction: Addr,
    pub span: Span,
    pub access: Access,
    /// It is all that a loop will stride through.
    pub is_stream: bool,
}

struct Line {
    bytes: [u8; LINE_SIZE],
    /// A bit for each byte.
    known: u64,
    reported: Option<Access>,
}

/// Kept between runs only to save allocating them.
pub struct Lines {
    lines: Vec<Line>,
    /// By their numbers.
    indices: FxHashMap<u64, usize>,
    recent: [(u64, usize); RECENT_LINES],
    /// The bytes that stores have changed, in order.
    changes: Vec<(usize, u64)>,
}

impl Default for Lines {
    fn default() -> Lines {
        let (lines, indices, changes) = Default::default();
        Lines { lines, indices, recent: [(u64::MAX, 0); RECENT_LINES], changes }
    }
}

pub struct Memory<'a, P> {
    own: &'a mut Lines,
    pub peek: P,
    /// The one that is being carried out.
    pub instruction: u64,
    /// How many misses the run has found.
    pub found: u32,
    /// How many of its loads have been of unknown bytes.
    pub blind_loads: u32,
}

impl<'a, P> Memory<'a, P> {
    pub fn new(own: &'a mut Lines, peek: P) -> Self {
        own.lines.clear();
        own.indices.clear();
        own.recent.fill((u64::MAX, 0));
        own.changes.clear();
        Memory { own, peek, instruction: 0, found: 0, blind_loads: 0 }
    }

    /// A mark for [`Memory::forget_changes`].
    pub fn changes(&self) -> usize {
        self.own.changes.len()
    }

    /// Whatever has been changed since the mark becomes unknown.
    pub fn forget_changes(&mut self, mark: usize) {
        for &(index, bytes) in &self.own.changes[mark..] {
            self.own.lines[index].known &= !bytes;
        }
    }
}

impl<P: Peek> Memory<'_, P> {
    #[inline(never)]
    pub fn touch(
        &mut self,
        instruction: u64,
        start: u64,
        len: u64,
        access: Access,
        is_stream: bool,
    ) {
        let span = Span { start: Addr(start), end: Addr(start.saturating_add(len)) };
        if USER_SPACE.covers(span) && !span.is_empty() {
            let touch = Touch { instruction: Addr(instruction), span, access, is_stream };
            self.found += u32::from(self.peek.touch(touch));
        }
    }

    /// Returns how many bytes of code are known.
    pub fn fetch(&mut self, rip: u64, into: &mut [u8; LONGEST_INSTRUCTION]) -> usize {
        let byte = |addr: u64| {
            let (index, offset) = (self.index(addr), addr as usize % LINE_SIZE);
            let line = &self.own.lines[index];
            (line.known >> offset & 1 == 1).then_some(line.bytes[offset])
        };
        let bytes = (0..).map(|n| rip.wrapping_add(n)).map_while(byte);
        into.iter_mut().zip(bytes).map(|(to, from)| *to = from).count()
    }

    #[inline(always)]
    fn index(&mut self, addr: u64) -> usize {
        let number = addr / LINE_SIZE as u64;
        match self.own.recent[number as usize % RECENT_LINES] {
            (recent, index) if recent == number => index,
            _ => self.look_up(number),
        }
    }

    #[inline(never)]
    fn look_up(&mut self, number: u64) -> usize {
        let Lines { lines, indices, recent, .. } = &mut *self.own;
        let index = *indices.entry(number).or_insert_with(|| {
            let (start, mut bytes) = (Addr(number * LINE_SIZE as u64), [0; LINE_SIZE]);
            let is_present = USER_SPACE.contains(start) && self.peek.read(start, &mut bytes);
            lines.push(Line { bytes, known: if is_present { !0 } else { 0 }, reported: None });
            lines.len() - 1
        });
        recent[number as usize % RECENT_LINES] = (number, index);
        index
    }

    /// The index of the one line that the access lies in.
    #[inline(always)]
    fn reach(&mut self, addr: u64, len: usize, access: Access) -> usize {
        let index = self.index(addr);
        let reported = &mut self.own.lines[index].reported;
        if *reported != Some(Access::Write) && *reported != Some(access) {
            *reported = Some(access);
            self.touch(self.instruction, addr, len as u64, access, false);
        }
        index
    }

    #[inline(always)]
    fn load_within(&mut self, addr: u64, into: &mut [u8], access: Access) -> bool {
        let (index, offset) = (self.reach(addr, into.len(), access), addr as usize % LINE_SIZE);
        let line = &self.own.lines[index];
        copy(into, &line.bytes[offset..][..into.len()]);
        let is_known = (!line.known >> offset) << (LINE_SIZE - into.len()) == 0;
        self.blind_loads += u32::from(!is_known);
        is_known
    }

    #[inline(always)]
    fn store_within(&mut self, addr: u64, from: &[u8], mask: u64, is_known: bool) {
        let (index, offset) =
            (self.reach(addr, from.len(), Access::Write), addr as usize % LINE_SIZE);
        let (line, all) = (&mut self.own.lines[index], u64::MAX >> (LINE_SIZE - from.len()));
        let (to, bytes) = (&mut line.bytes[offset..][..from.len()], (mask & all) << offset);
        let known = if is_known { line.known | bytes } else { line.known & !bytes };
        if known == line.known && (!is_known || to == from) {
            return;
        }
        match mask & all == all {
            true => copy(to, from),
            false => (0..from.len()).filter(|n| mask >> n & 1 == 1).for_each(|n| to[n] = from[n]),
        }
        line.known = known;
        self.own.changes.push((index, bytes));
    }

    #[cold]
    fn load_across(&mut self, addr: u64, into: &mut [u8], access: Access) -> bool {
        let (first, second) = into.split_at_mut(rest_of_line(addr));
        let next = addr.wrapping_add(first.len() as u64);
        self.load_within(addr, first, access) & self.load_within(next, second, access)
    }

    #[cold]
    fn store_across(&mut self, addr: u64, from: &[u8], mask: u64, is_known: bool) {
        let (first, second) = from.split_at(rest_of_line(addr));
        self.store_within(addr, first, mask, is_known);
        self.store_within(
            addr.wrapping_add(first.len() as u64),
            second,
            mask >> first.len(),
            is_known,
        );
    }
}

#[inline]
fn rest_of_line(addr: u64) -> usize {
    LINE_SIZE - addr as usize % LINE_SIZE
}

/// The usual sizes need no call.
#[inline(always)]
fn copy(to: &mut [u8], from: &[u8]) {
    match to.len() {
        8 => to[..8].copy_from_slice(&from[..8]),
        4 => to[..4].copy_from_slice(&from[..4]),
        1 => to[0] = from[0],
        16 => to[..16].copy_from_slice(&from[..16]),
        _ => to.copy_from_slice(from),
    }
}

impl<P: Peek> Bus for Memory<'_, P> {
    const IS_EXACT: bool = false;

    #[inline(always)]
    fn load(&mut self, addr: u64, into: &mut [u8], access: Access) -> Result<bool, Stop> {
        Ok(match into.len() <= rest_of_line(addr) {
            true => self.load_within(addr, into, access),
            false => self.load_across(addr, into, access),
        })
    }

    #[inline(always)]
    fn store(&mut self, addr: u64, bytes: &[u8], mask: u64, is_known: bool) -> Result<(), Stop> {
        match bytes.len() <= rest_of_line(addr) {
            true => self.store_within(addr, bytes, mask, is_known),
            false => self.store_across(addr, bytes, mask, is_known),
        }
        Ok(())
    }

    fn exchange(&mut self, addr: u64, _: &[u8], new: &[u8]) -> Result<bool, Stop> {
        self.store(addr, new, !0, true).map(|()| true)
    }

    fn fence(&mut self) {}

    fn skips(&mut self, from: Option<u64>, to: Option<u64>, len: u64) -> bool {
        let is_long = len > LONGEST_STRING;
        for (start, access) in [(from, Access::Read), (to, Access::Write)] {
            if let Some(start) = start.filter(|_| is_long) {
                self.touch(self.instruction, start, len.min(LONGEST_STREAM), access, false);
            }
        }
        is_long
    }
}
