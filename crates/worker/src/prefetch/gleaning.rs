//! Fetching what a lone thread's misses [buy](Gleaning).

use tessellate_policy::prefetch::{Gleaning, Lack};
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_types::{Access, Extent, Page, PageSet, Span};

use crate::memory::Memory;

/// `mapping` is of zeroes, and can be written.
pub fn fetch(
    memory: &'static Memory,
    gleaning: &mut Gleaning,
    stretch: u32,
    Need { extent, goal, .. }: Need,
    mapping: Span,
    admits: impl FnOnce(Page) -> bool,
) {
    let has_room = memory.frames.reserved() < memory.frames.marks.low();
    let lacking = |extent: Extent| {
        let shard = memory.shard(extent);
        let has = shard.holdings(extent);
        let pages = extent.pages_in(mapping) & if has_room { PageSet::ALL } else { has.held };
        (pages - has.meeting(goal) - has.split - shard.protocol.asked(extent), has)
    };
    let access = if goal == Goal::Read { Access::Read } else { Access::Write };
    let bought = gleaning.on_miss(stretch, extent, access, |extent| {
        let (pages, has) = lacking(extent);
        let (absent_pages, is_known) = ((pages - has.held).count(), !has.resident.is_empty());
        (!pages.is_empty()).then_some(Lack { absent_pages, is_known })
    });
    let sample = bought.iter().find_map(|&it| Some(it.page(lacking(it).0.slots().next()?)));
    if !sample.is_some_and(admits) {
        return;
    }
    memory.with_actions(|actions| {
        for extent in bought {
            memory.prefetch_with(actions, extent, goal, lacking(extent).0);
        }
    });
}

/// The same, for the place of a load's `page` in other heaps.
pub fn fetch_from_other_heaps(
    memory: &'static Memory,
    gleaning: &mut Gleaning,
    stretch: u32,
    page: Page,
    mapping: Span,
    admits: impl FnOnce(Page) -> bool,
) {
    if memory.frames.reserved() >= memory.frames.marks.low() {
        return;
    }
    let lacking = |extent: Extent| {
        let shard = memory.shard(extent);
        let has = shard.holdings(extent);
        extent.pages_in(mapping) - has.held - has.split - shard.protocol.asked(extent)
    };
    let bought = gleaning.in_other_heaps(stretch, page, |it| lacking(it).contains(page.slot()));
    if !bought.first().is_some_and(|it| admits(it.page(page.slot()))) {
        return;
    }
    memory.with_actions(|actions| {
        for extent in bought {
            memory.prefetch_with(actions, extent, Goal::Read, lacking(extent));
        }
    });
}
