//! Fetching what a list's [pointers](Pointers) lead to.

use tessellate_policy::prefetch::{Foreseen, PAGE_WORDS, Pointers, Words};
use tessellate_protocol::coherence::Goal;
use tessellate_types::{Addr, Extent, PAGE_SIZE, Page, PageSet, Prot, Registers, Span};

use super::arrival::by_extent;
use crate::memory::Memory;

const REMEMBERED_EXTENTS: usize = 61;

/// A miss that a pointer may have led to.
#[derive(Clone, Copy)]
pub struct Target {
    pub addr: Addr,
    /// All of its mapping, which is of zeroes and can be written.
    pub mapping: Span,
}

struct View {
    memory: &'static Memory,
    mapping: Span,
    /// The pages that are away, of extents that were lately asked about. Most words point into a few.
    away: [Option<(Extent, PageSet)>; REMEMBERED_EXTENTS],
}

pub fn follow(
    memory: &'static Memory,
    pointers: &mut Pointers,
    registers: &Registers,
    Target { addr, mapping }: Target,
    trails: &[Extent],
    goal: Goal,
    admits: impl FnOnce(Page) -> bool,
) -> Foreseen {
    let mut view = View { memory, mapping, away: [None; REMEMBERED_EXTENTS] };
    let mut found = pointers.follow(registers, addr, trails, &mut view);
    for &input in &found.inputs {
        let len = view.block_len(input, &mut found.records).unwrap_or(1);
        let last = Span::at(input, len).intersect(mapping).end - 1;
        found.targets.extend((input.page().0..=last.page().0).map(Page));
    }
    let is_cool = |page: &&Page| {
        let hot = memory.shard(page.extent()).policy.contention.bouncing_pages(page.extent());
        !hot.contains(page.slot())
    };
    if found.targets.iter().find(is_cool).is_some_and(|&sample| !admits(sample)) {
        return found;
    }
    memory.with_actions(|actions| {
        for (pages, goal) in [(&found.records, Goal::Read), (&found.targets, goal)] {
            for (extent, pages) in by_extent(pages) {
                let hot = memory.shard(extent).policy.contention.bouncing_pages(extent);
                memory.prefetch_with(actions, extent, goal, pages - hot);
            }
        }
    });
    found
}

impl View {
    /// By our allocator's records. If those are away, their page is added to `wanted` for the next time.
    fn block_len(&self, block: Addr, wanted: &mut Vec<Page>) -> Option<u64> {
        tessellate_allocator::small_block_len(block.0, |at| {
            let (page, mut byte) = (Addr(at).page(), [0]);
            self.mapping.contains(Addr(at)).then_some(())?;
            if !self.memory.holdings(page.extent()).resident.contains(page.slot()) {
                wanted.push(page);
                return None;
            }
            self.memory.window.try_read(Addr(at), &mut byte).ok().map(|()| byte[0])
        })
    }
}

impl Words for View {
    fn read(&mut self, page: Page) -> Option<[u64; PAGE_WORDS]> {
        // Anything else would cost a signal.
        self.memory
            .cached_mappings
            .region(page.addr())
            .filter(|it| it.mapping.prot == Prot::READ_WRITE)?;
        let has = self.memory.holdings(page.extent());
        let mut bytes =
            (has.resident - has.split).contains(page.slot()).then_some([0; PAGE_SIZE as usize])?;
        self.memory.window.try_read(page.addr(), &mut bytes).ok()?;
        Some(std::array::from_fn(|nth| u64::from_le_bytes(bytes.as_chunks().0[nth])))
    }

    fn may_fetch(&self, addr: Addr) -> bool {
        self.mapping.contains(addr)
    }

    fn is_away(&mut self, page: Page) -> bool {
        if !self.may_fetch(page.addr()) {
            return false;
        }
        let extent = page.extent();
        let known = &mut self.away[extent.0 as usize % REMEMBERED_EXTENTS];
        known.take_if(|it| it.0 != extent);
        let (_, away) = known.get_or_insert_with(|| {
            let shard = self.memory.shard(extent);
            let has = shard.holdings(extent);
            // Records also point to what all tasks only read. To take that for writing would stop every node.
            (extent, PageSet::ALL - has.held - has.split - shard.protocol.asked(extent))
        });
        away.contains(page.slot())
    }
}
