use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_sys::{SplitPages, Window, letters, sparse};
use tessellate_types::{Access, Addr, Extent, PAGE_SIZE, PART_EXTENTS, PART_SIZE, Page, PageSet};

use super::buffer::Buffer;

const PAGE: usize = PAGE_SIZE as usize;
const PART: usize = PART_SIZE as usize;
/// Packing is tried on this much, from the middle.
const SAMPLE_BYTES: usize = 512;
/// And is worthwhile if it saves one part in this many.
const LEAST_GAIN: usize = 8;

/// The bytes of some pages or parts of one extent. Pages of zeroes take no room.
#[derive(Default, Serialize, Deserialize)]
pub struct Content {
    stored: PageSet,
    bytes: Buffer,
    /// Only on its way between nodes.
    packing: Option<Packing>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Packing {
    Sparse,
    Letters,
}

impl Content {
    fn new(stored: PageSet, bytes: impl Into<Buffer>) -> Content {
        Content { stored, bytes: bytes.into(), packing: None }
    }

    /// The last page is padded with zeroes.
    pub fn starting_at(slot: u32, mut bytes: Vec<u8>) -> Content {
        let pages = bytes.len().div_ceil(PAGE);
        bytes.resize(pages * PAGE, 0);
        Content::new(PageSet::run(slot..slot + pages as u32), bytes)
    }

    pub fn from_parts(stored: PageSet, bytes: Vec<u8>) -> Content {
        assert_eq!(bytes.len(), stored.count() as usize * PAGE);
        Content::new(stored, bytes)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    /// It is the content of `pages`. Returns the same, with all of them stored.
    pub fn with_zeroes(self, pages: PageSet) -> Content {
        if self.stored == pages {
            return self;
        }
        let of = |slot| {
            if self.stored.contains(slot) { self.run(slot..slot + 1, PAGE) } else { &[0; PAGE] }
        };
        Content::from_parts(pages, Vec::from_iter(pages.slots().map(of)).concat())
    }

    pub fn stored(&self) -> PageSet {
        self.stored
    }

    /// The pages must be present. If anybody can write them, the copy is only a hint.
    pub fn copy(window: &Window, extent: Extent, pages: PageSet) -> Content {
        let mut stored = PageSet::EMPTY;
        let mut bytes = Buffer::of_len(pages.count() as usize * PAGE);
        for slot in pages.slots() {
            let copy = &mut bytes[stored.count() as usize * PAGE..][..PAGE];
            window.copy_out(extent.page(slot).addr(), copy);
            if *copy != [0; PAGE] {
                stored |= PageSet::single(slot);
            }
        }
        bytes.truncate(stored.count() as usize * PAGE);
        Content::new(stored, bytes)
    }

    /// Shortens text of four letters, or else leaves out the zero bytes, if there are many. That takes
    /// less time than to seal and send them.
    pub fn pack(&mut self) {
        let (len, most) = (self.bytes.len(), |len: usize| len - len / LEAST_GAIN);
        let Some(sample) = self.bytes[len / 2..].get(..SAMPLE_BYTES) else { return };
        let attempt = |packing, pack: &dyn Fn(&mut [u8]) -> Option<usize>| {
            let mut packed = Buffer::of_len(most(len));
            let len = pack(&mut packed)?;
            packed.truncate(len);
            Some((packed, Some(packing)))
        };
        let as_letters = letters::alphabet(&self.bytes)
            .and_then(|it| attempt(Packing::Letters, &|into| letters::pack(&self.bytes, it, into)));
        let as_sparse = || {
            sparse::pack(sample, &mut [0; SAMPLE_BYTES][..most(SAMPLE_BYTES)])?;
            attempt(Packing::Sparse, &|into| sparse::pack(&self.bytes, into))
        };
        if let Some(packed) = as_letters.or_else(as_sparse) {
            (self.bytes, self.packing) = packed;
        }
    }

    pub fn unpack(&mut self) {
        let unpack = match self.packing.take() {
            None => return,
            Some(Packing::Sparse) => sparse::unpack,
            Some(Packing::Letters) => letters::unpack,
        };
        let mut bytes = Buffer::of_len(self.stored.count() as usize * PAGE);
        unpack(&self.bytes, &mut bytes).expect("the same build packed it");
        self.bytes = bytes;
    }

    pub fn install(&self, window: &Window, extent: Extent, pages: PageSet, access: Access) {
        let writable = access == Access::Write;
        for run in (pages & self.stored).runs() {
            window.install(extent.page(run.start).addr(), self.run(run, PAGE), writable);
        }
        for run in (pages - self.stored).runs() {
            window.install_zeroes(extent.span_of(run), writable);
        }
    }

    pub fn copy_parts(split: &SplitPages, extent: Extent, parts: PageSet) -> Content {
        let mut bytes = Vec::new();
        for span in extent.guest_spans(parts) {
            let start = bytes.len();
            bytes.resize(start + span.len() as usize, 0);
            split.read(span.start, &mut bytes[start..]);
        }
        Content::new(parts, bytes)
    }

    pub fn install_parts(&self, split: &SplitPages, extent: Extent, parts: PageSet) {
        assert!(self.stored.covers(parts));
        for (run, span) in parts.runs().zip(extent.guest_spans(parts)) {
            split.write(span.start, self.run(run, PART));
        }
    }

    /// This is one page. Returns one extent of its parts.
    pub fn to_parts(&self, extent: Extent) -> Content {
        let len = PAGE / PART_EXTENTS;
        let bytes = self.bytes.chunks(len).nth(extent.0 as usize % PART_EXTENTS);
        Content::new(PageSet::ALL, bytes.map_or_else(|| vec![0; len], <[u8]>::to_vec))
    }

    pub fn joined(page: Page, parts: Vec<Content>) -> Content {
        Content::from_parts(
            page.as_set(),
            parts.iter().flat_map(|it| it.bytes()).copied().collect(),
        )
    }

    /// `place` is in one of its pages or [parts](Addr::in_parts).
    pub fn word(&self, place: Addr) -> u32 {
        let (slot, size) = (place.page().slot(), if place.page().is_part() { PART } else { PAGE });
        let bytes =
            if self.stored.contains(slot) { self.run(slot..slot + 1, size) } else { &[0; PAGE] };
        let word = bytes[place.offset_in_page() as usize..].first_chunk();
        u32::from_ne_bytes(*word.expect("it is aligned"))
    }

    /// The bytes of these stored slots, each of `size` bytes.
    fn run(&self, slots: Range<u32>, size: usize) -> &[u8] {
        let earlier = (self.stored & PageSet::run(0..slots.start)).count() as usize;
        &self.bytes[earlier * size..][..slots.len() * size]
    }
}

impl AsRef<[u8]> for Content {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Never the bytes: they are the user's data.
impl fmt::Debug for Content {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Content({:?})", self.stored)
    }
}
