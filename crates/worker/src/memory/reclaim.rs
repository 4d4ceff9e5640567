//! Bringing pages back in bulk after their threads have been gathered.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use tessellate_protocol::coherence::Goal;
use tessellate_types::{Extent, PageSet};

use super::Memory;
use crate::node::Node;

/// Pages on their way from all nodes together: enough to fill a link, and few enough that a thread
/// which needs one of them does not wait long.
const PAGES_IN_FLIGHT: u32 = 2048;
/// A page that has not come by then has been taken by another node.
const GIVE_UP: Duration = Duration::from_millis(250);
const POLL: Duration = Duration::from_micros(250);

impl Memory {
    pub fn owned_frames(&self) -> u64 {
        let of_shard = |shard: &antidote::Mutex<super::ShardState>| -> u64 {
            let shard = shard.lock();
            let holdings = shard.protocol.all_holdings();
            holdings.map(|(_, has)| u64::from(has.dirty().count())).sum()
        };
        self.shards.iter().map(of_shard).sum()
    }

    /// Spare copies and unpopulated pages too: either would cost their next writer a round trip.
    pub fn held_hottest_first(&self) -> Vec<(Extent, PageSet)> {
        let mut held = Vec::new();
        for shard in &self.shards {
            let shard = shard.lock();
            held.extend(shard.protocol.all_holdings().map(|(extent, has)| {
                let heat = shard.notes.heat.get(&extent).copied().unwrap_or_default();
                (Reverse(heat.last_fault()), extent, has.held)
            }));
        }
        held.sort_unstable();
        held.into_iter().map(|(_, extent, pages)| (extent, pages)).collect()
    }
}

/// Starts to make this node the only holder of the pages, for as long as it has room.
pub fn reclaim(
    node: &'static Node,
    pages: Vec<(Extent, PageSet)>,
    donors: u16,
    still_wanted: impl Fn() -> bool + Send + 'static,
) {
    if pages.is_empty() {
        return;
    }
    node.spawn("reclaimer", move || {
        let (frames, mut in_flight) = (&node.memory.frames, VecDeque::new());
        let most = PAGES_IN_FLIGHT / u32::from(donors);
        let mut flying = 0;
        for (extent, pages) in pages {
            if !still_wanted() || frames.reserved() >= frames.marks.adoption_limit(false) {
                return;
            }
            let asked = fetch(node, extent, pages);
            flying += asked.count();
            in_flight.push_back((extent, asked));
            while flying > most
                && let Some((extent, asked)) = in_flight.pop_front()
            {
                await_arrival(node, extent, asked);
                flying -= asked.count();
            }
        }
    });
}

fn fetch(node: &'static Node, extent: Extent, pages: PageSet) -> PageSet {
    loop {
        let mut shard = node.shard(extent);
        if !node.memory.refusing_offers.load(Ordering::SeqCst) {
            return shard.prefetch(extent, Goal::Write, pages);
        }
        drop(shard);
        thread::sleep(POLL);
    }
}

/// The first page is the one that the holder may not keep back.
fn await_arrival(node: &'static Node, extent: Extent, asked: PageSet) {
    let began = Instant::now();
    let is_here = || node.shard(extent).holdings(extent).writable.covers(asked.take(1));
    while !is_here() && began.elapsed() < GIVE_UP {
        thread::sleep(POLL);
    }
}
