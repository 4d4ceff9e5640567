//! Fetching what a list's [pointers](Pointers) lead to.

use tessellate_policy::prefetch::{PAGE_WORDS, Pointers, Words};
use tessellate_protocol::coherence::Goal;
use tessellate_types::{Addr, PAGE_SIZE, Page, Prot, Registers, Span};

use super::arrival::by_extent;
use crate::memory::Memory;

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
    goal: Goal,
}

/// Returns whether the miss went on with a list.
pub fn follow(
    memory: &'static Memory,
    pointers: &mut Pointers,
    registers: &Registers,
    Target { addr, mapping }: Target,
    goal: Goal,
) -> bool {
    let found = pointers.follow(registers, addr, &mut View { memory, mapping, goal });
    memory.with_actions(|actions| {
        for (pages, goal) in [(&found.records, Goal::Read), (&found.targets, goal)] {
            for (extent, pages) in by_extent(pages) {
                let hot = memory.shard(extent).policy.contention.bouncing_pages(extent);
                memory.prefetch_with(actions, extent, goal, pages - hot);
            }
        }
    });
    found.is_confirmed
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

    fn is_away(&mut self, page: Page) -> bool {
        self.mapping.contains(page.addr()) && {
            let (extent, shard) = (page.extent(), self.memory.shard(page.extent()));
            let has = shard.holdings(extent);
            !(has.meeting(self.goal) | has.split | shard.protocol.asked(extent))
                .contains(page.slot())
        }
    }
}
