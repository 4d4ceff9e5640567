//! What a cut has to look at, and the index that comes of it.

use rustc_hash::FxHashMap;
use tessellate_protocol::coherence::ExtentSnapshot;
use tessellate_types::{Extent, PageSet};

use crate::Reuse;
use crate::index::{Index, SavedBlock, bytes_of};
use crate::sums::Sums;

pub struct Changes {
    /// One for each extent of which the node owns pages.
    pub snapshots: Vec<Vec<ExtentSnapshot>>,
    /// It has all of those that are unchanged.
    pub reuse: Reuse,
}

/// What was found in an extent's copy.
pub(crate) struct Examined {
    pub extent: Extent,
    pub sums: Sums,
    /// These are as the base has them, and were not written.
    pub staying: PageSet,
}

/// One lane's work.
#[derive(Default)]
pub(crate) struct Written {
    pub blocks: Vec<SavedBlock>,
    pub examined: Vec<Examined>,
}

impl Changes {
    pub(crate) fn changed(&self) -> impl Iterator<Item = &ExtentSnapshot> {
        self.snapshots.iter().flatten().filter(|snapshot| !snapshot.unchanged)
    }

    /// Of the pages that are to be copied. No more are written.
    pub fn bytes(&self) -> u64 {
        self.changed().map(|snapshot| bytes_of(snapshot.pages)).sum()
    }

    /// About how many of them will be written.
    pub fn likely_bytes(&self) -> u64 {
        let all: u64 = self.snapshots.iter().flatten().map(|it| bytes_of(it.pages)).sum();
        all.saturating_sub(self.reuse.staying_bytes).min(self.bytes())
    }

    /// Once every copy has been through one of the `lanes`. Also returns the sums of all its pages.
    pub(crate) fn to_index(&self, lanes: Vec<Written>) -> (Index, FxHashMap<Extent, Sums>) {
        let base = &*self.reuse.base;
        let (mut sums, mut staying) = (FxHashMap::default(), FxHashMap::default());
        for snapshot in self.snapshots.iter().flatten().filter(|it| it.unchanged) {
            sums.insert(snapshot.extent, base.sums[&snapshot.extent].clone());
            staying.insert(snapshot.extent, snapshot.pages);
        }
        let mut new = Vec::new();
        for Written { blocks, examined } in lanes {
            new.extend(blocks);
            for Examined { extent, sums: now, staying: pages } in examined {
                // The two bases share what is the same.
                let same = base.sums.get(&extent).filter(|then| **then == now);
                sums.insert(extent, same.cloned().unwrap_or(now));
                staying.insert(extent, pages);
            }
        }

        let mut index = base.index.clone();
        for chunk in index.blocks.iter_mut().flat_map(|saved| &mut saved.chunks) {
            let pages = chunk.pages & staying.get(&chunk.extent).copied().unwrap_or_default();
            (chunk.sum, chunk.pages) = (chunk.sum.filter(|_| pages == chunk.pages), pages);
        }
        index.blocks.retain(|saved| saved.live_chunks().next().is_some());
        let in_use = index.segments();
        index.segment_bytes.retain(|segment, _| in_use.contains(segment));
        for saved in new {
            *index.segment_bytes.entry(saved.block.segment).or_default() += saved.block.len;
            index.blocks.push(saved);
        }
        index.fill_in_sums(&sums);
        self.check(&index);
        (index, sums)
    }

    fn check(&self, index: &Index) {
        let snapshots = self.snapshots.iter().flatten();
        let mut unsaved = FxHashMap::from_iter(snapshots.map(|it| (it.extent, it.pages)));
        for chunk in index.blocks.iter().flat_map(SavedBlock::live_chunks) {
            let left = unsaved.get_mut(&chunk.extent).filter(|it| it.covers(chunk.pages));
            *left.expect("a page was saved twice, or is not of the cut") -= chunk.pages;
        }
        assert!(unsaved.values().all(|it| it.is_empty()), "a page was not saved");
    }
}
