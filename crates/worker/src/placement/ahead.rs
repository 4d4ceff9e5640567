//! Copying the first node's quiet pages to all the others: see [`tessellate_policy::placement::Ahead`].
//!
//! The first node only names them. The others fetch them in that order, and so fall into one chain.

use std::collections::{BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustc_hash::{FxHashMap, FxHasher};
use tessellate_policy::placement::{Looks, Sending, TICK};
use tessellate_protocol::coherence::Holdings;
use tessellate_types::{EXTENT_PAGES, Extent, JobTime, PAGE_SIZE, PageSet};

use crate::huge::collapse_copy;
use crate::link::Link;
use crate::memory::{Memory, block_of};
use crate::messages::PlacementMessage;

/// An extent with fewer is likely to be a stack, or some records.
const LEAST_PAGES: u32 = 16;
/// An offer that has not been taken up in this time may no longer be true.
const FRESH: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(1);

/// The first node's part.
#[derive(Default)]
pub struct Sender {
    pub sending: Mutex<Sending>,
}

impl Sender {
    /// The thread that does it. `tell` passes a message to all other nodes.
    pub fn run(&self, memory: &'static Memory, tell: impl Fn(PlacementMessage)) {
        tessellate_sys::thread::mark_batch();
        let (mut looks, mut untaken, mut has_sent) = (Looks::default(), VecDeque::new(), false);
        let is_wanted = || *self.sending.lock() == Sending::Wanted && !memory.copies.is_saving();
        loop {
            thread::sleep(TICK);
            if *self.sending.lock() == Sending::Withdrawn && std::mem::take(&mut has_sent) {
                tell(PlacementMessage::DropAhead);
            }
            if !is_wanted() {
                continue;
            }
            let due = due(memory, &mut looks);
            for batch in due.chunks(extents_in_flight(memory) / 2) {
                while count_untaken(memory, &mut untaken) > extents_in_flight(memory) {
                    thread::sleep(POLL);
                }
                if !is_wanted() {
                    break;
                }
                let quiet = Vec::from_iter(batch.iter().filter_map(|&extent| {
                    let has = memory.holdings(extent);
                    let pages = has.dirty() & has.framed();
                    let is_quiet = looks.on_look(extent, sum(memory, extent, pages), memory.now());
                    is_quiet.then_some((extent, pages))
                }));
                if !quiet.is_empty() {
                    untaken.extend(quiet.iter().map(|it| (it.0, memory.now() + FRESH)));
                    tell(PlacementMessage::Ahead(quiet));
                    has_sent = true;
                }
            }
        }
    }
}

fn is_only_here(has: Holdings) -> bool {
    (has.writable & has.framed()).count() >= LEAST_PAGES
}

/// In order of address. It then rests, so that a large heap in which nothing happens costs little.
fn due(memory: &Memory, looks: &mut Looks) -> Vec<Extent> {
    let (began, now) = (Instant::now(), memory.now());
    let all = memory.survey(|extent, has, _| Some((extent, is_only_here(has))));
    let here = FxHashMap::from_iter(all.iter().copied());
    looks.review(|extent| here.get(&extent).copied(), now);
    let mut due =
        Vec::from_iter(all.iter().filter(|it| it.1 && looks.is_due(it.0, now)).map(|it| it.0));
    due.sort_unstable();
    thread::sleep(16 * began.elapsed());
    due
}

fn count_untaken(memory: &'static Memory, untaken: &mut VecDeque<(Extent, JobTime)>) -> usize {
    let now = memory.now();
    untaken.retain(|&(extent, end)| now < end && is_only_here(memory.holdings(extent)));
    untaken.len()
}

fn extents_in_flight(memory: &Memory) -> usize {
    (memory.bulk.intake.window() / u64::from(EXTENT_PAGES)) as usize
}

/// Only a hint, so it does not matter that threads may be storing, or that a page may have gone.
fn sum(memory: &Memory, extent: Extent, pages: PageSet) -> u64 {
    let (mut hasher, mut bytes) = (FxHasher::default(), [0; PAGE_SIZE as usize]);
    for slot in pages.slots() {
        if memory.window.try_read(extent.page(slot).addr(), &mut bytes).is_err() {
            break;
        }
        (slot, &bytes).hash(&mut hasher);
    }
    hasher.finish()
}

/// Any other node's part.
#[derive(Default)]
pub struct Receiver {
    inbox: Mutex<Inbox>,
    has_news: Condvar,
}

#[derive(Default)]
struct Inbox {
    /// Each until when it is fresh.
    offered: VecDeque<(Extent, PageSet, JobTime)>,
    must_drop: bool,
    has_thread: bool,
}

impl Receiver {
    pub fn add(
        &'static self,
        link: &'static Link,
        memory: &'static Memory,
        offer: &[(Extent, PageSet)],
    ) {
        let (mut inbox, end) = (self.inbox.lock(), link.now() + FRESH);
        inbox.offered.extend(offer.iter().map(|&(extent, pages)| (extent, pages, end)));
        if !std::mem::replace(&mut inbox.has_thread, true) {
            link.spawn("ahead", move || self.run(link, memory));
        }
        self.has_news.notify_one();
    }

    pub fn drop_all(&self) {
        let mut inbox = self.inbox.lock();
        (inbox.offered, inbox.must_drop) = (VecDeque::new(), inbox.has_thread);
        self.has_news.notify_one();
    }

    fn run(&self, link: &Link, memory: &'static Memory) {
        let (mut asked, mut copied) = (Vec::<(Extent, PageSet)>::new(), BTreeSet::new());
        // Those that have yet to get huge frames.
        let mut blocks = BTreeSet::new();
        loop {
            asked.retain(|&(extent, it)| memory.shard(extent).protocol.asked(extent).overlaps(it));
            let mut inbox = self.inbox.lock();
            if asked.is_empty() && std::mem::take(&mut inbox.must_drop) {
                drop(inbox);
                for extent in std::mem::take(&mut copied) {
                    memory.step(extent, |shard, host| {
                        let has = shard.holdings(extent);
                        shard.drop_spares(host, extent, has.held - has.owned)
                    });
                }
            } else if asked.is_empty() && inbox.offered.is_empty() {
                match blocks.pop_first().filter(|_| link.plan.shortcuts.huge_pages) {
                    Some(block) => {
                        drop(inbox);
                        collapse_copy(memory, block);
                    }
                    None => self.has_news.wait(&mut inbox),
                }
            } else {
                let room = extents_in_flight(memory).saturating_sub(asked.len());
                let count = room.min(inbox.offered.len());
                let batch = Vec::from_iter(inbox.offered.drain(..count));
                drop(inbox);
                for (extent, pages) in ask(memory, &batch) {
                    asked.push((extent, pages));
                    copied.insert(extent);
                    blocks.insert(block_of(extent.span().start).start);
                }
                thread::sleep(POLL);
            }
        }
    }
}

/// Returns what it has asked for. The rest comes if it is missed.
fn ask(memory: &'static Memory, batch: &[(Extent, PageSet, JobTime)]) -> Vec<(Extent, PageSet)> {
    let has_room = || memory.frames.reserved() < memory.frames.marks.roomy();
    // A table that threads are waiting for goes first. Quiet pages may be blocks that have been freed.
    let is_link_free = memory.bulk.intake.left_to_copy.load(Relaxed) == 0;
    let fresh = batch.iter().filter(|it| is_link_free && memory.now() < it.2 && has_room());
    memory.with_actions(|actions| {
        let ask = |&(extent, pages, _): &_| {
            Some((extent, memory.copy_along_chain(actions, extent, pages)?))
        };
        fresh.filter_map(ask).filter(|it| !it.1.is_empty()).collect()
    })
}
