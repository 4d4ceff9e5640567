//! Memory as a run sees it: its own stores, over the pages that are present.

use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_types::{Access, Addr, Extent, PAGE_SIZE, PageSet, Span, USER_SPACE};

/// The program's memory, as far as it can be read without waiting.
pub trait Peek {
    /// Asked once in a run for each extent.
    fn present(&mut self, extent: Extent) -> Present;
    /// An aligned word of a page that was readable. It may have gone since.
    fn load(&mut self, word: Addr) -> Option<u64>;
}

/// Pages of one extent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Present {
    /// A load from these would not wait for another node.
    pub held: PageSet,
    /// Nor would a store to these.
    pub writable: PageSet,
    /// Those whose content can be looked at.
    pub readable: PageSet,
}

impl Present {
    fn allowing(&self, access: Access) -> PageSet {
        if access == Access::Write { self.writable } else { self.held }
    }
}

/// Pages that an instruction is expected to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Miss {
    pub instruction: Addr,
    pub access: Access,
    pub extent: Extent,
    pub pages: PageSet,
    /// Whether this run has seen the instruction stride through an array.
    pub is_stream: bool,
}

/// Eight bytes, of which some may be unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Word {
    bits: u64,
    known: u64,
}

impl Word {
    #[inline]
    pub fn new(value: Option<u64>) -> Word {
        value.map_or(Word::default(), |bits| Word { bits, known: u64::MAX })
    }

    #[inline]
    pub fn get(self, offset: u32, size: u32) -> Option<u64> {
        let field = mask(size) << (8 * offset);
        (self.known & field == field).then(|| (self.bits & field) >> (8 * offset))
    }

    #[inline]
    pub fn set(&mut self, offset: u32, size: u32, value: Option<u64>) {
        let (field, new) = (mask(size) << (8 * offset), Word::new(value));
        self.bits = self.bits & !field | new.bits << (8 * offset) & field;
        self.known = self.known & !field | new.known & field;
    }
}

/// The low `size` bytes, of one to eight.
#[inline]
pub fn mask(size: u32) -> u64 {
    u64::MAX >> (64 - 8 * size)
}

/// Kept between runs only to save allocating them.
#[derive(Default)]
pub struct Buffers {
    /// Pages that have been reported count as held, so that they are reported once.
    extents: FxHashMap<Extent, Present>,
    /// Those that have been stored to, or peeked at.
    words: FxHashMap<u64, Word>,
    /// The words whose value a store has changed, in order.
    changes: Vec<u64>,
    misses: Vec<Miss>,
    streams: FxHashSet<u64>,
}

pub struct Memory<'a> {
    buffers: &'a mut Buffers,
    peek: &'a mut dyn Peek,
    /// How many misses the run has found.
    pub found: u32,
}

impl<'a> Memory<'a> {
    pub fn new(buffers: &'a mut Buffers, peek: &'a mut dyn Peek) -> Self {
        buffers.extents.clear();
        buffers.words.clear();
        buffers.changes.clear();
        buffers.misses.clear();
        buffers.streams.clear();
        Memory { buffers, peek, found: 0 }
    }

    pub fn take_misses(&mut self) -> impl Iterator<Item = Miss> {
        let Buffers { misses, streams, .. } = &mut *self.buffers;
        misses.drain(..).map(|it| Miss { is_stream: streams.contains(&it.instruction.0), ..it })
    }

    /// As [`Memory::touch`], for all that a loop will cover.
    pub fn stream(&mut self, instruction: u64, start: u64, len: u64, access: Access) {
        self.buffers.streams.insert(instruction);
        self.touch(instruction, start, len, access);
    }

    /// Reports those pages of an access that are absent.
    pub fn touch(&mut self, instruction: u64, start: u64, len: u64, access: Access) {
        let page = Addr(start).page();
        if Addr(start).offset_in_page() + len <= PAGE_SIZE
            && USER_SPACE.contains(Addr(start))
            && self.present(page.extent()).allowing(access).contains(page.slot())
        {
            return;
        }
        let span = Span { start: Addr(start), end: Addr(start.saturating_add(len)) };
        if !USER_SPACE.covers(span) || span.is_empty() {
            return;
        }
        for extent in Extent::covering(span) {
            let present = self.present(extent);
            let pages = extent.pages_in(span) - present.allowing(access);
            if !pages.is_empty() {
                present.held |= pages;
                if access == Access::Write {
                    present.writable |= pages;
                }
                let instruction = Addr(instruction);
                self.report(Miss { instruction, access, extent, pages, is_stream: false });
            }
        }
    }

    fn report(&mut self, miss: Miss) {
        self.found += 1;
        if miss.access == Access::Write {
            // One request can serve a load and the store that follows it.
            let loads = self.buffers.misses.iter_mut().filter(|it| it.extent == miss.extent);
            loads.for_each(|load| load.pages -= miss.pages);
            self.buffers.misses.retain(|load| !load.pages.is_empty());
        }
        // One request can serve the first page of a slice and the rest of it, too.
        match self.buffers.misses.last_mut() {
            Some(last) if Miss { pages: miss.pages, ..*last } == miss => last.pages |= miss.pages,
            _ => self.buffers.misses.push(miss),
        }
    }

    /// `size` is at most eight.
    #[inline]
    pub fn load(&mut self, addr: u64, size: u32) -> Option<u64> {
        let (word, offset) = (addr & !7, addr as u32 & 7);
        let first = size.min(8 - offset);
        let low = self.word(word).get(offset, first)?;
        match size - first {
            0 => Some(low),
            rest => Some(low | self.word(word.wrapping_add(8)).get(0, rest)? << (8 * first)),
        }
    }

    /// Any bytes after the eighth become unknown.
    pub fn store(&mut self, mut addr: u64, mut size: u32, mut value: Option<u64>) {
        value = value.filter(|_| size <= 8);
        while size > 0 {
            let (at, offset) = (addr & !7, addr as u32 & 7);
            let (part, before) = (size.min(8 - offset), self.word(at));
            let mut word = before;
            word.set(offset, part, value);
            if word != before {
                self.buffers.words.insert(at, word);
                self.buffers.changes.push(at);
            }
            value = value.map(|value| value.unbounded_shr(8 * part));
            (addr, size) = (addr.wrapping_add(part.into()), size - part);
        }
    }

    /// A mark for [`Memory::forget_changes`].
    pub fn changes(&self) -> usize {
        self.buffers.changes.len()
    }

    /// Whatever has been changed since the mark becomes unknown.
    pub fn forget_changes(&mut self, mark: usize) {
        for &word in &self.buffers.changes[mark..] {
            self.buffers.words.insert(word, Word::default());
        }
    }

    #[inline]
    fn word(&mut self, at: u64) -> Word {
        if let Some(&word) = self.buffers.words.get(&at) {
            return word;
        }
        let page = Addr(at).page();
        if !USER_SPACE.contains(Addr(at))
            || !self.present(page.extent()).readable.contains(page.slot())
        {
            return Word::default();
        }
        let value = self.peek.load(Addr(at));
        match value {
            Some(_) => _ = self.buffers.words.insert(at, Word::new(value)),
            None => self.present(page.extent()).readable -= page.as_set(),
        }
        Word::new(value)
    }

    #[inline]
    fn present(&mut self, extent: Extent) -> &mut Present {
        self.buffers.extents.entry(extent).or_insert_with(|| self.peek.present(extent))
    }
}
