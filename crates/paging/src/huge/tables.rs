//! Giving back the page tables of addresses that the program has left.

use std::thread;
use std::time::Duration;

use tessellate_types::{Extent, WINDOW};

use super::lock_block;
use crate::memory::{Locked, Memory};

/// Rights go before pages do, and the same addresses are often mapped again at once.
const TICK: Duration = Duration::from_millis(250);

/// The thread that does it. From Linux 6.14, a table is freed when one call drops all that it covers.
pub fn free_page_tables(memory: &'static Memory) {
    tessellate_sys::thread::mark_batch();
    loop {
        let abandoned = memory.cached_mappings.take_abandoned();
        thread::sleep(TICK);
        for block in abandoned.into_iter().filter(|block| WINDOW.covers(*block)) {
            // No page can arrive while these are locked.
            let mut shards = lock_block(memory, block);
            let is_empty = |(shard, group): &(Locked, Vec<Extent>)| {
                group.iter().all(|&extent| shard.holdings(extent).resident.is_empty())
            };
            if shards.iter().all(is_empty) {
                memory.window.drop_pages(block);
                for (shard, group) in &mut shards {
                    group.iter().for_each(|&extent| shard.policy.splitting.forget(extent));
                }
            }
        }
    }
}
