//! Making pages kept. That waits for other nodes, and after a cut perhaps for a disk, so no handler does it.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Once;
use std::thread;

use parking_lot::{Condvar, Mutex};
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Goal, Need, Outcome};
use tessellate_types::{Extent, PageSet, Region};

use super::{LentLines, is_lendable};
use crate::faults::Parts;
use crate::mailbox::{Mail, Mailbox, Patience};
use crate::mappings::MappingClient;
use crate::memory::ROOM_RETRY;
use crate::messages::{Content, unpack};

/// Each has an extent on its way, and together they fill a link.
const THREADS: usize = 12;
/// A full node gives its evictor so many chances to make room, each longer than the last.
const TRIES: u32 = 16;
/// All of an extent's untouched pages are filled once so many have been asked for: on a node with
/// much room, and on any other.
const DENSE_PAGES: [u32; 2] = [3, 16];

/// Their threads start with the first wish.
pub struct Fetchers {
    start: Once,
    /// Those that a thread needs, and then those that were only guessed.
    wished: Mutex<[VecDeque<Extent>; 2]>,
    has_work: Condvar,
}

struct Fetcher {
    lines: &'static LentLines,
    mailbox: Rc<Mailbox>,
    mappings: MappingClient,
}

impl Default for Fetchers {
    fn default() -> Fetchers {
        Fetchers { start: Once::new(), wished: Mutex::default(), has_work: Condvar::new() }
    }
}

impl Fetchers {
    pub fn add(&'static self, lines: &'static LentLines, extent: Extent, is_needed: bool) {
        let spawn = |_| lines.parts.link.spawn("keeper", move || self.serve(lines));
        self.start.call_once(|| (0..THREADS).for_each(spawn));
        self.wished.lock()[usize::from(!is_needed)].push_back(extent);
        self.has_work.notify_one();
    }

    fn serve(&self, lines: &'static LentLines) {
        let mailbox = Rc::new(lines.mailboxes.open());
        let mappings = MappingClient::new(lines.parts.mappings, mailbox.clone());
        let fetcher = Fetcher { lines, mailbox, mappings };
        loop {
            let mut wished = self.wished.lock();
            self.has_work.wait_while(&mut wished, |it| it.iter().all(VecDeque::is_empty));
            let extent = wished.iter_mut().find_map(VecDeque::pop_front).expect("there is one");
            drop(wished);
            fetcher.fetch(extent);
        }
    }
}

impl Fetcher {
    fn fetch(&self, extent: Extent) {
        let (memory, mut kept) =
            (self.lines.parts.memory, self.lines.parts.memory.kept.shard(extent));
        let Some(wished) = kept.keeper.begin_fetch(extent) else { return };
        let (open, closed) = (kept.keeper.open(extent), kept.frames.closed(extent));
        drop(kept);

        // The rest of the node's memory is for pages that can be evicted.
        let has_room = memory.kept.count() < memory.frames.marks.tight();
        let first = (wished - open).take(1);
        let Some(region) = self.region(extent, first).filter(|_| has_room) else {
            return self.keep(extent, [wished, PageSet::EMPTY], None);
        };
        // One page of a table speaks for its neighbours.
        let all = extent.pages_in(region.span) - open - (closed - wished);
        let is_tight = memory.frames.reserved() > memory.frames.marks.roomy();
        let is_dense = (open | wished).count() >= DENSE_PAGES[usize::from(is_tight)];
        let need = Need { extent, goal: Goal::Write, pages: first, want: all };
        let pin = self.pin(need, if is_dense { all } else { all & wished }, region);
        self.keep(extent, [first, all], Some(pin));
    }

    /// That of the one page, if it may be kept.
    fn region(&self, extent: Extent, page: PageSet) -> Option<Region> {
        let addr = extent.page(page.slots().next()?).addr();
        let cached =
            self.lines.parts.memory.cached_mappings.region(addr).filter(|it| is_lendable(*it));
        let region = cached.or_else(|| self.mappings.ask_rights(addr))?;
        is_lendable(region).then(|| region.clip(extent.span()))
    }

    /// Tries to make the pages whole and Modified here, and to populate the `filled` ones. The result must be released.
    fn pin(&self, need: Need, filled: PageSet, region: Region) -> Ticket {
        let (Parts { memory, splitter, .. }, Need { extent, pages, .. }) = (self.lines.parts, need);
        let page = extent.page(pages.slots().next().expect("one page is needed"));
        let mut tries = 0;
        loop {
            let ticket = self.mailbox.ticket();
            memory.step(extent, |shard, host| shard.acquire(host, ticket, need));
            let outcome = unpack!(self.mailbox.wait(), Mail::Pages(outcome) => outcome);
            // Or one mapping's zeroes could turn up in the next one at these addresses.
            let fill = || {
                memory.step(extent, |shard, host| {
                    let fill = || shard.fill(host, extent, pages, filled, &Content::default());
                    memory.cached_mappings.while_mapped(region, fill).is_none_or(|it| it.is_ok())
                })
            };
            let is_here = outcome != Outcome::NoRoom && fill();
            let is_split = memory.holdings(extent).split.overlaps(pages);
            tries += 1;
            if is_here && !is_split || tries == TRIES {
                return ticket;
            }
            memory.step(extent, |shard, host| shard.release(host, extent, ticket));
            match is_split {
                true => _ = splitter.join(&self.mailbox, page, Patience::UntilDone),
                false => thread::sleep(ROOM_RETRY * tries),
            }
        }
    }

    /// Ends the fetch, and keeps those of `pages` that can be. Needs in others that were `tried` are refused.
    fn keep(&self, extent: Extent, [tried, pages]: [PageSet; 2], pin: Option<Ticket>) {
        let Parts { memory, stats, .. } = self.lines.parts;
        memory.with_actions(|actions| {
            self.lines.with_outbox(|out| {
                let mut pager = memory.shard(extent);
                let lent = pager.step(actions, |shard, host| {
                    pin.inspect(|&ticket| shard.release(host, extent, ticket));
                    shard.lend(host, extent, pages)
                });
                out.step(&mut memory.kept.shard(extent), |it, post| {
                    lent.iter().for_each(|(pages, bytes)| it.frames.insert(extent, *pages, bytes));
                    let gained = lent.map_or(PageSet::EMPTY, |(pages, _)| pages);
                    it.keeper.end_fetch(extent, [tried, gained], &it.frames, post);
                    memory.frames.occupy(gained.count());
                    stats.pages_kept.add(gained.count());
                });
            })
        });
    }
}
