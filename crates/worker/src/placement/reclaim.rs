//! Bringing pages back in bulk after their threads have been gathered.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::thread;
use std::time::{Duration, Instant};

use tessellate_protocol::coherence::Goal;
use tessellate_types::{Extent, PageSet};

use crate::link::Link;
use crate::memory::Memory;

/// Pages on their way from all nodes together: enough to fill a link, and few enough that a thread
/// which needs one of them does not wait long.
const PAGES_IN_FLIGHT: u32 = 2048;
/// A page that has not come by then has been taken by another node.
const GIVE_UP: Duration = Duration::from_millis(250);
/// In one offer, which is one message of a few MiB. Any others come when they are missed.
const MOST_EXTENTS: usize = 1 << 18;
/// For each donor, since each has a thread here that polls, and together they must leave the core free.
const POLL: Duration = Duration::from_micros(250);

/// Spare copies and unpopulated pages too: either would cost their next writer a round trip. But
/// an extent that this node has only read is probably a table, and stays for the next trial.
///
/// A page that its file can supply again stays too, since to be fetched for writing would end that.
pub fn held_hottest_first(memory: &Memory) -> Vec<(Extent, PageSet)> {
    let mut held = memory.survey(|extent, has, at| {
        let input = memory.cached_mappings.pages(extent, |it| it.mapping.follows_file());
        let pages = has.held - (input - has.dirty()) - has.clean;
        has.owned.overlaps(pages).then_some((Reverse(at), extent, pages))
    });
    held.sort_unstable();
    held.into_iter().take(MOST_EXTENTS).map(|(_, extent, pages)| (extent, pages)).collect()
}

/// Starts to make this node the only holder of the pages, for as long as it has room.
pub fn reclaim(
    link: &Link,
    memory: &'static Memory,
    pages: Vec<(Extent, PageSet)>,
    donors: u16,
    still_wanted: impl Fn() -> bool + Send + 'static,
) {
    if pages.is_empty() {
        return;
    }
    link.spawn("reclaimer", move || {
        let (frames, mut in_flight) = (&memory.frames, VecDeque::new());
        let most = PAGES_IN_FLIGHT / u32::from(donors);
        let (mut flying, poll) = (0, POLL * u32::from(donors));
        for (extent, pages) in pages {
            if !still_wanted() || frames.reserved() >= frames.marks.low() {
                return;
            }
            let asked = fetch(memory, extent, pages, poll);
            flying += asked.count();
            in_flight.push_back((extent, asked));
            while flying > most
                && let Some((extent, asked)) = in_flight.pop_front()
            {
                await_arrival(memory, extent, asked, poll);
                flying -= asked.count();
            }
        }
    });
}

fn fetch(memory: &'static Memory, extent: Extent, pages: PageSet, poll: Duration) -> PageSet {
    loop {
        if let Some(asked) =
            memory.with_actions(|it| memory.take_offer(it, extent, Goal::Write, pages))
        {
            return asked;
        }
        thread::sleep(poll);
    }
}

/// The first page is the one that the holder may not keep back.
fn await_arrival(memory: &'static Memory, extent: Extent, asked: PageSet, poll: Duration) {
    let began = Instant::now();
    let is_here = || memory.holdings(extent).writable.covers(asked.take(1));
    while !is_here() && began.elapsed() < GIVE_UP {
        thread::sleep(poll);
    }
}
