use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_net::Packing;
use tessellate_types::{Block, Extent, PAGE_SIZE, PageSet, Segment};

/// Where one node's pages are, as of one checkpoint. Unchanged extents stay in older segments.
#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    pub blocks: Vec<SavedBlock>,
    /// How many bytes of pages were written to each segment that is still in use.
    pub segment_bytes: BTreeMap<Segment, u64>,
}

/// The pages of many extents, which are hashed, written and read as one.
#[derive(Serialize, Deserialize)]
pub struct SavedBlock {
    pub block: Block,
    /// Each extent's worth of its bytes is packed by itself. This says how, and to what length.
    pub slices: Vec<(Packing, u64)>,
    /// In the order of their bytes.
    pub chunks: Vec<Chunk>,
}

/// One node's pages of one extent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    pub extent: Extent,
    /// There are none if the chunk is *dead*: the extent has changed since.
    pub pages: PageSet,
    /// The pages that are in the block. The others are all zeroes.
    pub stored: PageSet,
    /// Of the stored pages' bytes. Older formats have none.
    pub sum: Option<[u8; 16]>,
}

impl Chunk {
    /// Whether these are its stored pages, wherever they have come from.
    pub fn has_bytes(&self, bytes: &[u8]) -> bool {
        self.sum == Some(sum_of(bytes))
    }
}

pub(crate) fn sum_of(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

pub(crate) fn bytes_of(pages: PageSet) -> u64 {
    u64::from(pages.count()) * PAGE_SIZE
}

impl SavedBlock {
    pub(crate) fn unpacked_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| bytes_of(chunk.stored)).sum()
    }

    pub(crate) fn live_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.chunks.iter().filter(|chunk| !chunk.pages.is_empty())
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

    pub fn zero_bytes(&self) -> u64 {
        self.blocks.iter().map(SavedBlock::covered_bytes).sum::<u64>() - self.resident_bytes()
    }

    /// Without the pages of zeroes.
    pub fn resident_bytes(&self) -> u64 {
        self.blocks.iter().flat_map(SavedBlock::live_chunks).map(|it| bytes_of(it.stored)).sum()
    }
}
