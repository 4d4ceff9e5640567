//! Fetching what policy expects a thread's [leaps](tessellate_policy::leaps) to reach.

use tessellate_protocol::coherence::Goal;
use tessellate_types::{Addr, Backing, Prot, Region};

use crate::memory::Memory;

pub fn fetch(memory: &'static Memory, targets: impl Iterator<Item = Addr>, goal: Goal) {
    let is_data =
        |it: Region| it.mapping.backing == Backing::Zeroes && it.mapping.prot == Prot::READ_WRITE;
    let targets = targets
        .take_while(|_| memory.frames.reserved() < memory.frames.marks.tight())
        .filter(|&at| memory.cached_mappings.region(at).is_some_and(is_data));
    memory.with_actions(|actions| {
        for page in targets.map(Addr::page) {
            memory.prefetch_with(actions, page.extent(), goal, page.as_set());
        }
    });
}
