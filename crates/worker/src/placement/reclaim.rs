//! Bringing pages back in bulk after their threads have been gathered, or for a serial stretch.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessellate_allocator::small_block_limit;
use tessellate_protocol::coherence::Goal;
use tessellate_types::{Extent, PageSet};

use crate::link::Link;
use crate::memory::Memory;

/// Pages on their way from all nodes together: enough to fill a link, and few enough that a thread
/// which needs one of them does not wait long.
const PAGES_IN_FLIGHT: u32 = 2048;
/// Copies may never be used, so they must add little to the misses beside them.
const COPIES_IN_FLIGHT: u32 = 192;
/// A page that has not come by then is being fought over.
const GIVE_UP: Duration = Duration::from_millis(250);
/// In one offer, which is one message of a few MiB. Any others come when they are missed.
const MOST_EXTENTS: usize = 1 << 18;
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

/// What this node has written in the allocator's slabs. The smallest blocks save most misses, and are first.
pub fn small_blocks(memory: &Memory) -> Vec<(Extent, PageSet)> {
    let mut held = memory.survey(|extent, has, _| {
        let limit = small_block_limit(extent.span().start.0)?;
        (!has.dirty().is_empty()).then(|| (limit, extent, has.dirty()))
    });
    held.sort_unstable();
    held.into_iter().take(MOST_EXTENTS).map(|(_, extent, pages)| (extent, pages)).collect()
}

/// Fetches what other nodes offer, for as long as this one has room.
#[derive(Default)]
pub struct Reclaimer(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// By their places in their offers, so that the donors take turns.
    wanted: BTreeMap<(usize, Extent), (Goal, PageSet)>,
    has_thread: bool,
}

impl Reclaimer {
    pub fn add(
        &'static self,
        link: &Link,
        memory: &'static Memory,
        goal: Goal,
        offer: Vec<(Extent, PageSet)>,
    ) {
        let mut queue = self.0.lock();
        let places = offer.into_iter().enumerate();
        queue
            .wanted
            .extend(places.map(|(place, (extent, pages))| ((place, extent), (goal, pages))));
        if !queue.wanted.is_empty() && !std::mem::replace(&mut queue.has_thread, true) {
            link.spawn("reclaimer", move || self.run(memory));
        }
    }

    pub fn cancel(&self) {
        self.0.lock().wanted.clear();
    }

    fn run(&self, memory: &'static Memory) {
        let (mut in_flight, mut flying) = (VecDeque::new(), 0);
        while let Some(((_, extent), (goal, pages))) = self.next(memory) {
            let asked = fetch(memory, extent, goal, pages);
            flying += asked.count();
            in_flight.push_back((extent, asked));
            while flying > if goal == Goal::Read { COPIES_IN_FLIGHT } else { PAGES_IN_FLIGHT }
                && let Some((extent, asked)) = in_flight.pop_front()
            {
                await_arrival(memory, extent, asked);
                flying -= asked.count();
            }
        }
    }

    fn next(&self, memory: &Memory) -> Option<((usize, Extent), (Goal, PageSet))> {
        let mut queue = self.0.lock();
        if memory.frames.reserved() >= memory.frames.marks.low() {
            queue.wanted.clear();
        }
        queue.has_thread = !queue.wanted.is_empty();
        queue.wanted.pop_first()
    }
}

fn fetch(memory: &'static Memory, extent: Extent, goal: Goal, pages: PageSet) -> PageSet {
    loop {
        if let Some(asked) = memory.with_actions(|it| memory.take_offer(it, extent, goal, pages)) {
            return asked;
        }
        thread::sleep(POLL);
    }
}

fn await_arrival(memory: &'static Memory, extent: Extent, asked: PageSet) {
    let began = Instant::now();
    let is_awaited = || memory.shard(extent).protocol.asked(extent).overlaps(asked);
    while is_awaited() && began.elapsed() < GIVE_UP {
        thread::sleep(POLL);
    }
}
