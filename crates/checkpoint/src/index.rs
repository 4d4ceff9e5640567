use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_net::Packing;
use tessellate_types::{Block, Extent, PAGE_SIZE, PageSet, Segment};

/// Where one node's pages are, as of one checkpoint. Unchanged extents stay in older segments.
#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    pub chunks: BTreeMap<Extent, Chunk>,
    /// How many bytes of pages were written to each segment that is still in use.
    pub segment_bytes: BTreeMap<Segment, u64>,
}

/// One node's pages of one extent.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Chunk {
    pub pages: PageSet,
    /// The pages that are in the block. The others are all zeroes.
    pub stored: PageSet,
    pub packing: Packing,
    pub block: Block,
}

impl Index {
    pub fn has(&self, extent: Extent) -> bool {
        self.chunks.contains_key(&extent)
    }

    /// What the next cut should keep of this. The chunks of segments that are mostly dead are saved
    /// afresh, so that those can go. That keeps a part's segments within about twice its size.
    pub fn worth_keeping(mut self, is_unchanged: impl Fn(Extent) -> bool) -> Index {
        self.chunks.retain(|extent, _| is_unchanged(*extent));
        let mut live = BTreeMap::<Segment, u64>::new();
        for chunk in self.chunks.values() {
            *live.entry(chunk.block.segment).or_default() += chunk.block.len;
        }
        self.segment_bytes
            .retain(|segment, all| live.get(segment).is_some_and(|live| live * 2 > *all));
        self.chunks.retain(|_, chunk| self.segment_bytes.contains_key(&chunk.block.segment));
        self
    }

    pub fn segments(&self) -> BTreeSet<Segment> {
        self.chunks.values().map(|chunk| chunk.block.segment).collect()
    }

    pub fn resident_bytes(&self) -> u64 {
        self.chunks.values().map(|chunk| u64::from(chunk.pages.count()) * PAGE_SIZE).sum()
    }
}
