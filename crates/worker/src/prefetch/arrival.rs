//! Sending for what a thread will need first on a node that it has just reached.

use std::collections::BTreeMap;

use tessellate_protocol::coherence::Goal;
use tessellate_types::{Addr, Extent, Page, PageSet, Registers, Span, USER_SPACE};

use crate::link::Link;
use crate::memory::Memory;

/// How far to either side of the stack pointer, and of the thread pointer, is likely to be used.
const REACH: u64 = 1024;

/// Asks at once for the top of the stack, the thread's own variables and its working set. Faults
/// would fetch them one after another, each after asking for rights.
pub fn fetch_on_arrival(
    link: &Link,
    memory: &'static Memory,
    registers: &Registers,
    working_set: &[Page],
) {
    if !link.plan.shortcuts.read_ahead || link.plan.nodes == 1 {
        return;
    }
    let around = |at: u64| Span::at(Addr(at.saturating_sub(REACH)), 2 * REACH);
    let spans = [registers.rsp, registers.fs_base].map(around);
    let spans = spans.into_iter().filter(|&span| USER_SPACE.covers(span)).map(Span::page_aligned);
    let mut extents: Vec<Extent> = spans.clone().flat_map(Extent::covering).collect();
    extents.dedup();
    // In one packet, since the thread is not started until it has gone.
    memory.as_handler(|actions| {
        for extent in extents {
            let pages = spans.clone().map(|span| extent.pages_in(span)).collect();
            let mut shard = memory.shard(extent);
            shard.step(actions, |shard, host| shard.prefetch(host, extent, Goal::Write, pages));
        }
    });
    if memory.frames.reserved() < memory.frames.marks.low() {
        for (extent, pages) in by_extent(working_set) {
            memory.as_handler(|it| memory.prefetch_with(it, extent, Goal::Write, pages));
        }
    }
}

pub(super) fn by_extent(pages: &[Page]) -> impl Iterator<Item = (Extent, PageSet)> {
    let mut sets = BTreeMap::<Extent, PageSet>::new();
    pages.iter().for_each(|page| *sets.entry(page.extent()).or_default() |= page.as_set());
    sets.into_iter()
}
