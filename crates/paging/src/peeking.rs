//! What a thread that runs ahead may see of the node's memory.

use tessellate_runahead::{LINE_SIZE, Paged, Present};
use tessellate_types::{Addr, Extent, Span};

use crate::memory::Memory;

impl Paged for &'static Memory {
    fn present(&mut self, extent: Extent) -> Present {
        let has = self.holdings(extent);
        // Anything else would raise a signal.
        let readable = has.resident & self.cached_mappings.readable(extent);
        Present { held: has.held, writable: has.writable | has.split, readable }
    }

    fn read(&mut self, line: Addr, into: &mut [u8; LINE_SIZE]) -> bool {
        if !self.window.split().contains(line.page()) {
            return self.window.try_read(line, into).is_ok();
        }
        // An array of results is often still split when the next phase follows its pointers.
        let shard = self.shard(line.page().extent());
        let mut parts = Span::at(line, LINE_SIZE as u64).parts();
        let is_here = parts.all(|(extent, parts)| shard.holdings(extent).resident.covers(parts));
        // It may have been joined before the lock was taken.
        let split = self.window.split();
        (is_here && split.contains(line.page())).then(|| split.read(line, into)).is_some()
    }
}
