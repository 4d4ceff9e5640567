//! What nodes say about where the directory is. They all divide it into the same shards.

use serde::{Deserialize, Serialize};
use tessellate_protocol::coherence::HomeEntries;
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Extent, NodeId, PageSet, Span};

/// Page-table calls are made under a shard's lock, so there are many more shards than cores.
pub const SHARDS: usize = 128;

/// The home takes the hash's high bits, so one home's extents still use every shard.
pub fn shard_index(extent: Extent) -> usize {
    (extent.whole().hash() >> 24) as usize % SHARDS
}

#[derive(Debug, Serialize, Deserialize)]
pub enum DirectoryMessage {
    /// From the central node: send me your entries.
    Collect,
    /// Each with the number of its shard.
    Entries(Vec<(u8, HomeEntries)>),
    /// Which extents of the span have been touched? Each node answers for the entries that it has.
    ListTouched(Asker, Span, Search),
    /// To the home of all these: destroy them. Answered by `Ack`.
    Discard(Asker, Vec<(Extent, PageSet)>),
    /// To the home of all these, during a recovery: the asker has copies. Answered by `Owners`.
    ListSharer(Asker, Vec<(Extent, PageSet)>),
    /// Then to their owner. Answered by `Ack`.
    Share(Asker, Vec<(Extent, PageSet)>),
}

/// The shards in which one home's entries have yet to be looked through, a bit for each.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Search {
    pub home: NodeId,
    pub shards: u128,
}

impl Search {
    /// A short span, such as the stack that every thread discards as it ends, is in few shards.
    pub fn of(home: NodeId, span: Span) -> Search {
        let shards = match span.len() / Extent::SIZE < SHARDS as u64 {
            true => Extent::covering(span).fold(0, |shards, it| shards | 1 << shard_index(it)),
            false => u128::MAX >> (u128::BITS as usize - SHARDS),
        };
        Search { home, shards }
    }

    /// How many shards are left.
    pub fn size(searches: &[Search]) -> u32 {
        searches.iter().map(|search| search.shards.count_ones()).sum()
    }
}
