//! The node's work on its pages inside the pause, for which it has all of its cores.

use parking_lot::Mutex;
use tessellate_checkpoint::{Base, Changes, in_parallel};
use tessellate_types::{Addr, Extent, Span};

use crate::memory::Memory;
use crate::messages::SHARDS;

/// Pages are protected in aligned spans of this size. Each call interrupts the other cores, so
/// there should be few, but enough to share out.
const SPAN_BYTES: u64 = 64 << 20;
/// With fewer resident pages than this for each, more threads would not earn their start.
const LEAST_PAGES_PER_THREAD: u64 = 1 << 16;

/// See [`tessellate_protocol::coherence::Shard::cut`].
pub fn cut(memory: &Memory, cores: usize, mut base: Base) -> Changes {
    let threads = cores.min(1 + (memory.frames.reserved() / LEAST_PAGES_PER_THREAD) as usize);
    let (shards, weights) = (Vec::from_iter(0..SHARDS), Mutex::new(Vec::new()));
    // Only now is it known how much of each segment is dead.
    in_parallel(threads, &shards, |&index| {
        let unchanged = memory.with_shard(index, |shard| base.weigh(shard.unchanged()));
        weights.lock().push(unchanged);
    });
    base.drop_sparse_segments(&weights.into_inner());

    let (snapshots, exposed) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    in_parallel(threads, &shards, |&index| {
        let mut spans = Vec::new();
        let protect = |extent: Extent| spans.push(extent.span().start.0 / SPAN_BYTES);
        let made = memory.with_shard(index, |shard| shard.cut(|it| base.has(it), protect));
        spans.dedup();
        snapshots.lock().push(made);
        exposed.lock().append(&mut spans);
    });

    let mut exposed = exposed.into_inner();
    exposed.sort_unstable();
    exposed.dedup();
    in_parallel(threads, &exposed, |&number| {
        memory.window.write_protect(Span::at(Addr(number * SPAN_BYTES), SPAN_BYTES));
    });
    Changes { snapshots: snapshots.into_inner(), base }
}
