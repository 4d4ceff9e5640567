//! The node's work on its pages inside the pause, for which it has all of its cores.

use std::sync::Arc;

use parking_lot::Mutex;
use tessellate_checkpoint::{Base, Changes, Found, in_parallel};
use tessellate_types::{Addr, Extent, Page, Span};
use tessellate_wire::Cleaning;

use crate::memory::Memory;
use crate::messages::SHARDS;

/// Pages are protected in aligned spans of this size. Each call interrupts the other cores, so
/// there should be few, but enough to share out.
const SPAN_BYTES: u64 = 64 << 20;
/// With fewer resident pages than this for each, more threads would not earn their start.
const LEAST_PAGES_PER_THREAD: u64 = 1 << 16;

/// See [`tessellate_protocol::coherence::Shard::cut`]. The base comes with whether it is the last cut.
pub fn cut(
    memory: &'static Memory,
    cores: usize,
    (base, is_last_cut): (Arc<Base>, bool),
    cleaning: Cleaning,
) -> Changes {
    let threads = cores.min(1 + (memory.frames.reserved() / LEAST_PAGES_PER_THREAD) as usize);
    let find = |page: Page, into: &mut [u8]| {
        memory.step(page.extent(), |shard, _| match () {
            () if is_last_cut && shard.is_unchanged(page.extent()) => Found::Unchanged,
            () if shard.holdings(page.extent()).dirty().covers(page.as_set()) => {
                memory.copy_owned(page, into);
                Found::Copied
            }
            () => Found::Gone,
        })
    };
    let reuse = base.for_cut(cleaning, threads, find);
    let (shards, can_reuse) = (Vec::from_iter(0..SHARDS), |it| is_last_cut && reuse.has(it));

    let (snapshots, exposed) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    in_parallel(threads, &shards, |&index| {
        let mut spans = Vec::new();
        let protect = |extent: Extent| spans.push(extent.span().start.0 / SPAN_BYTES);
        let made = memory.with_shard(index, |shard| shard.cut(can_reuse, protect));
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
    Changes { snapshots: snapshots.into_inner(), reuse }
}
