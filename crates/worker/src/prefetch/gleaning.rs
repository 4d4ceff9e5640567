//! Fetching what a lone thread's misses [buy](Gleaning).

use tessellate_policy::prefetch::{Gleaning, Guesser, Lack};
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_types::{Access, Addr, Backing, Extent, Page, PageSet, Region, Span};

use super::{FaultPlan, Prefetcher};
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

impl Prefetcher {
    /// The thread has waited to load from `page`.
    pub fn glean_other_heaps(&self, plan: &FaultPlan, page: Page, region: Region) {
        let Prefetcher { link, memory, .. } = *self;
        if plan.serial_stretch == 0
            || !link.plan.shortcuts.read_ahead
            || region.mapping.backing != Backing::Zeroes
            || memory.frames.reserved() >= memory.frames.marks.low()
        {
            return;
        }
        let lacking = |extent: Extent| {
            let shard = memory.shard(extent);
            let has = shard.holdings(extent);
            extent.pages_in(region.span) - has.held - has.split - shard.protocol.asked(extent)
        };
        let is_lacking = |extent| lacking(extent).contains(page.slot());
        let bought =
            self.gleaning.borrow_mut().in_other_heaps(plan.serial_stretch, page, is_lacking);
        let admits = |it: &Extent| {
            self.admits((Addr(0), Guesser::Gleaning), it.page(page.slot()), Goal::Read)
        };
        if bought.first().is_some_and(admits) {
            memory.with_actions(|actions| {
                for extent in bought {
                    memory.prefetch_with(actions, extent, Goal::Read, lacking(extent));
                }
            });
        }
    }
}
