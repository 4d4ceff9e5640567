//! What a cut has to write, and what it keeps of the last one.

use tessellate_protocol::coherence::ExtentSnapshot;
use tessellate_types::{Extent, PAGE_SIZE, Segment};

use crate::{Chunk, Index};

pub struct Changes {
    /// One for each extent of which the node owns pages.
    pub snapshots: Vec<ExtentSnapshot>,
    /// It holds all of those that are unchanged.
    pub previous: Index,
}

impl Changes {
    fn changed(&self) -> impl Iterator<Item = &ExtentSnapshot> {
        self.snapshots.iter().filter(|snapshot| !snapshot.unchanged)
    }

    pub(crate) fn extents(&self) -> Vec<Extent> {
        self.changed().map(|snapshot| snapshot.extent).collect()
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.changed().map(|snapshot| u64::from(snapshot.pages.count()) * PAGE_SIZE).sum()
    }

    /// Once all that changed has been `written` to `segment`.
    pub(crate) fn into_index(self, segment: Segment, written: Vec<(Extent, Chunk)>) -> Index {
        let Changes { snapshots, previous: Index { chunks, mut segment_bytes } } = self;
        segment_bytes.insert(segment, written.iter().map(|(_, chunk)| chunk.block.len).sum());
        let unchanged = snapshots.iter().filter(|snapshot| snapshot.unchanged);
        let kept = unchanged.map(|snapshot| (snapshot.extent, chunks[&snapshot.extent]));
        let index = Index { chunks: kept.chain(written).collect(), segment_bytes };

        let is_saved = |snapshot: &ExtentSnapshot| {
            index.chunks.get(&snapshot.extent).is_some_and(|chunk| chunk.pages == snapshot.pages)
        };
        assert!(index.chunks.len() == snapshots.len() && snapshots.iter().all(is_saved));
        index
    }
}
