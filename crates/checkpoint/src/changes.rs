//! What a cut has to write, and what it keeps of the last one.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tessellate_protocol::coherence::ExtentSnapshot;
use tessellate_types::{Extent, PageSet, Segment};

use crate::index::{Index, SavedBlock, bytes_of};

/// The last cut's index, arranged beforehand so that the next pause has little to do.
#[derive(Default)]
pub struct Base {
    index: Index,
    /// For each extent, its segment's place among the index's, and about how many of its bytes it has.
    shares: FxHashMap<Extent, (u32, u32)>,
    /// For each segment, whether its chunks are saved afresh.
    is_dropped: Vec<bool>,
}

impl Base {
    pub(crate) fn new(index: Index) -> Base {
        let places: BTreeMap<Segment, u32> = index.segment_bytes.keys().copied().zip(0..).collect();
        let mut shares = FxHashMap::default();
        for saved in &index.blocks {
            let (place, all) = (places[&saved.block.segment], saved.unpacked_bytes().max(1));
            let share = |stored| (saved.block.len * bytes_of(stored) / all) as u32;
            shares.extend(saved.live_chunks().map(|it| (it.extent, (place, share(it.stored)))));
        }
        Base { index, shares, is_dropped: vec![false; places.len()] }
    }

    /// How many bytes these extents have in each segment.
    pub fn weigh(&self, extents: impl Iterator<Item = Extent>) -> Vec<u64> {
        let mut weights = vec![0; self.is_dropped.len()];
        for &(place, bytes) in extents.filter_map(|extent| self.shares.get(&extent)) {
            weights[place as usize] += u64::from(bytes);
        }
        weights
    }

    /// Takes the [weights](Base::weigh) of all the unchanged extents. The chunks of segments that are mostly
    /// dead are saved afresh, so that those can go. That keeps a part's segments within about twice its size.
    pub fn drop_sparse_segments(&mut self, unchanged: &[Vec<u64>]) {
        for (place, &all) in self.index.segment_bytes.values().enumerate() {
            self.is_dropped[place] = 2 * unchanged.iter().map(|it| it[place]).sum::<u64>() <= all;
        }
    }

    pub fn has(&self, extent: Extent) -> bool {
        self.shares.get(&extent).is_some_and(|&(place, _)| !self.is_dropped[place as usize])
    }
}

pub struct Changes {
    /// One for each extent of which the node owns pages.
    pub snapshots: Vec<Vec<ExtentSnapshot>>,
    /// It holds all of those that are unchanged.
    pub base: Base,
}

impl Changes {
    pub(crate) fn changed(&self) -> impl Iterator<Item = &ExtentSnapshot> {
        self.snapshots.iter().flatten().filter(|snapshot| !snapshot.unchanged)
    }

    pub fn bytes(&self) -> u64 {
        self.changed().map(|snapshot| bytes_of(snapshot.pages)).sum()
    }

    /// Once all that changed has been `written`.
    pub(crate) fn into_index(self, written: Vec<SavedBlock>) -> Index {
        let mut index = self.base.index;
        let snapshots = self.snapshots.iter().flatten();
        let mut unsaved: FxHashMap<_, _> = snapshots.map(|it| (it.extent, it)).collect();
        for chunk in index.blocks.iter_mut().flat_map(|saved| &mut saved.chunks) {
            if !unsaved.get(&chunk.extent).is_some_and(|it| it.unchanged) {
                chunk.pages = PageSet::EMPTY;
            }
        }
        index.blocks.retain(|saved| saved.live_chunks().next().is_some());
        let in_use = index.segments();
        index.segment_bytes.retain(|segment, _| in_use.contains(segment));
        for saved in written {
            *index.segment_bytes.entry(saved.block.segment).or_default() += saved.block.len;
            index.blocks.push(saved);
        }

        for chunk in index.blocks.iter().flat_map(SavedBlock::live_chunks) {
            assert_eq!(unsaved.remove(&chunk.extent).map(|it| it.pages), Some(chunk.pages));
        }
        assert!(unsaved.is_empty(), "an extent was not saved");
        index
    }
}
