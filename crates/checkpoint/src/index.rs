use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tessellate_net::Packing;
use tessellate_types::{Block, Extent, PAGE_SIZE, PageSet, Segment};

use crate::sums::Sums;

/// Where one node's pages are, as of one checkpoint. Unchanged pages stay in older segments.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Index {
    pub blocks: Vec<SavedBlock>,
    /// How many bytes were written to each segment that has live pages, older indexes among them.
    pub segment_bytes: BTreeMap<Segment, u64>,
}

/// The pages of many extents, which are hashed, written and read as one.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedBlock {
    pub block: Block,
    /// Each extent's worth of its bytes is packed by itself. This says how, and to what length.
    pub slices: Vec<(Packing, u64)>,
    /// In the order of their bytes.
    pub chunks: Vec<Chunk>,
}

/// Some of one node's pages of one extent, which one checkpoint wrote.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    pub extent: Extent,
    /// Those that are *live*. The rest have changed or gone since.
    pub pages: PageSet,
    /// The pages that are in the block, live or not. Any other live ones are all zeroes.
    pub stored: PageSet,
    /// Of the sums of the live pages that are stored. Older formats have none, or one that never matches.
    pub sum: Option<[u8; 16]>,
}

impl Chunk {
    /// As if the others had never been stored.
    pub fn live(self) -> Chunk {
        Chunk { stored: self.stored & self.pages, ..self }
    }

    /// Whether these are its live stored pages, wherever they have come from.
    pub fn has_bytes(&self, bytes: &[u8]) -> bool {
        self.check(bytes).is_some()
    }

    pub(crate) fn check(&self, bytes: &[u8]) -> Option<Sums> {
        let Chunk { pages, stored, sum, .. } = self.live();
        Some(Sums::new(pages, stored, bytes)).filter(|it| Some(it.of_all(stored)) == sum)
    }
}

pub(crate) fn bytes_of(pages: PageSet) -> u64 {
    u64::from(pages.count()) * PAGE_SIZE
}

impl SavedBlock {
    pub(crate) fn unpacked_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| bytes_of(chunk.stored)).sum()
    }

    pub fn live_chunks(&self) -> impl Iterator<Item = Chunk> {
        self.chunks.iter().filter(|chunk| !chunk.pages.is_empty()).map(|chunk| chunk.live())
    }

    /// With the pages of zeroes.
    pub(crate) fn covered_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| bytes_of(chunk.pages)).sum()
    }
}

impl Index {
    pub fn segments(&self) -> BTreeSet<Segment> {
        self.blocks.iter().map(|it| it.block.segment).collect()
    }

    /// For the live chunks that have none.
    pub(crate) fn fill_in_sums(&mut self, sums: &FxHashMap<Extent, Sums>) {
        let chunks = self.blocks.iter_mut().flat_map(|saved| &mut saved.chunks);
        for chunk in chunks.filter(|it| it.sum.is_none() && !it.pages.is_empty()) {
            chunk.sum = Some(sums[&chunk.extent].of_all(chunk.live().stored));
        }
    }

    pub fn zero_bytes(&self) -> u64 {
        self.blocks.iter().map(SavedBlock::covered_bytes).sum::<u64>() - self.resident_bytes()
    }

    /// Without the pages of zeroes.
    pub fn resident_bytes(&self) -> u64 {
        self.blocks.iter().flat_map(SavedBlock::live_chunks).map(|it| bytes_of(it.stored)).sum()
    }
}
