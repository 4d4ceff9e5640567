//! Splitting pages that are falsely shared, and joining them again.
//!
//! Faults only make suggestions, which a thread of its own carries out. A guest thread joins a page
//! itself when it cannot go on without the whole of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::Duration;

use antidote::Mutex;
use tessellate_linux::Interrupted;
use tessellate_protocol::coherence::{Need, Outcome, PinSet, conversion_needs};
use tessellate_sys::MOST_SPLIT_PAGES;
use tessellate_types::{Addr, JobTime, PAGE_SIZE, Page};

use crate::link::Link;
use crate::mailbox::{Mail, Mailbox, Patience};
use crate::memory::{Driver, Memory, ROOM_RETRY};
use crate::messages::unpack;
use crate::stats::Stats;

/// How often terms are looked at, and threads are let out of translated code.
const TICK: Duration = Duration::from_millis(20);
/// In the test mode, one wait in this many is followed by a split.
const RANDOM_SPLITS: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Conversion {
    Join,
    Split,
}

pub struct Splitter {
    link: &'static Link,
    memory: &'static Memory,
    stats: &'static Stats,
    thread: OnceLock<Thread>,
    /// For a page that nobody else wants.
    usual_wait_ns: AtomicU64,
    suggestions: Mutex<BTreeSet<(Conversion, Page)>>,
    /// When to join the pages that this node has split. Locked while its thread converts one.
    terms: Mutex<BTreeMap<Page, JobTime>>,
}

impl Splitter {
    pub fn new(link: &'static Link, memory: &'static Memory, stats: &'static Stats) -> Splitter {
        let (thread, suggestions, terms) = Default::default();
        let usual_wait_ns = AtomicU64::new(500_000);
        Splitter { link, memory, stats, thread, usual_wait_ns, suggestions, terms }
    }

    /// A thread has waited to use `addr`, and now has its page pinned and whole.
    pub fn on_page_wait(&self, addr: Addr, waited: Duration, is_fought: bool) {
        let shortcuts = self.link.plan.shortcuts;
        if !is_fought {
            // Steps of a fixed share settle on the median, whatever the slowest waits are.
            let usual = self.usual_wait_ns.load(Relaxed);
            let (step, is_longer) = (usual / 32 + 1, waited.as_nanos() > usual.into());
            self.usual_wait_ns
                .store(if is_longer { usual + step } else { usual.saturating_sub(step) }, Relaxed);
        }
        let is_due = match shortcuts.split_on_evidence {
            true => shortcuts.split_pages && is_fought && self.weigh(addr, waited),
            false => shortcuts.split_pages && rand::random_ratio(1, RANDOM_SPLITS),
        };
        if is_due {
            self.suggest(Conversion::Split, addr.page());
        }
    }

    fn weigh(&self, addr: Addr, waited: Duration) -> bool {
        let (page, mut bytes) = (addr.page(), [0; PAGE_SIZE as usize]);
        let is_read = self.memory.window.try_read(page.addr(), &mut bytes).is_ok();
        let mut shard = self.memory.shard(page.extent());
        // A mutex mostly comes back as it left.
        let is_bystander = match shard.contention().is_mutex(addr) {
            true => Some(false),
            false => shard.splitting().is_bystander(addr, &bytes).filter(|_| is_read),
        };
        let usual = Duration::from_nanos(self.usual_wait_ns.load(Relaxed));
        shard.splitting().on_page_wait(addr, [waited, usual], is_bystander, self.link.now())
    }

    /// `is_repeat` says that this node has missed these parts before.
    pub fn on_part_wait(&self, page: Page, waited: Duration, is_repeat: bool) {
        let now = self.link.now();
        if self.memory.shard(page.extent()).splitting().on_part_wait(page, waited, is_repeat, now) {
            self.suggest(Conversion::Join, page);
        }
    }

    pub fn on_jump_slot_miss(&self, page: Page) {
        self.memory.shard(page.extent()).splitting().on_jump_slot_miss(page);
    }

    fn outlasts_term(&self, page: Page, now: JobTime) -> bool {
        self.memory.shard(page.extent()).splitting().outlasts_term(page, now)
    }

    fn suggest(&self, conversion: Conversion, page: Page) {
        self.suggestions.lock().insert((conversion, page));
        self.thread.get().inspect(|thread| thread.unpark());
    }

    /// The splitter's own thread.
    pub fn serve(&self, mailbox: Mailbox) {
        self.thread.get_or_init(thread::current);
        let mut next_tick = self.link.now();
        loop {
            let now = self.link.now();
            if now >= next_tick {
                next_tick = now + TICK;
                self.memory.window.split().review();
                let terms = self.terms.lock();
                let ended = terms
                    .iter()
                    .filter(|&(&page, &end)| end <= now && !self.outlasts_term(page, now));
                ended.for_each(|(&page, _)| self.suggest(Conversion::Join, page));
            }
            let next = self.suggestions.lock().pop_first();
            match next {
                Some((conversion, page)) => self.follow(&mailbox, conversion, page),
                None => thread::park_timeout(next_tick.since(now)),
            }
        }
    }

    fn follow(&self, mailbox: &Mailbox, conversion: Conversion, page: Page) {
        let (mut terms, plan) = (self.terms.lock(), &self.link.plan);
        // Any node may come to need a shadow of every split page.
        let is_full = terms.len() >= MOST_SPLIT_PAGES / 2 / usize::from(plan.nodes);
        let is_split = || self.memory.window.split().contains(page);
        if self.memory.is_refusing_offers()
            || conversion == Conversion::Split && (is_full || is_split())
        {
            return;
        }
        let is_done = self.convert(mailbox, conversion, page, Patience::UntilDone) == Ok(true);
        match conversion {
            Conversion::Join => _ = terms.remove(&page),
            Conversion::Split if is_done => {
                let now = self.link.now();
                let term = match plan.shortcuts.split_on_evidence {
                    true => self.memory.shard(page.extent()).splitting().term(page),
                    false => TICK.mul_f64(2.0 * rand::random::<f64>()),
                };
                terms.insert(page, now + term);
                self.stats.split_pages.add(1);
            }
            Conversion::Split => {}
        }
    }

    /// The page may be split again at once. The caller must have no pins.
    pub fn join(
        &self,
        mailbox: &Mailbox,
        page: Page,
        patience: Patience,
    ) -> Result<(), Interrupted> {
        self.convert(mailbox, Conversion::Join, page, patience).map(drop)
    }

    /// For a cut, once offers are refused. Returns whether this node had no page to join.
    pub fn join_all(&self, mailbox: &Mailbox) -> bool {
        let mut terms = self.terms.lock();
        terms.clear();
        let pages = self.memory.owned_markers();
        // So that all of their round trips overlap.
        pages.iter().for_each(|&page| self.fetch(mailbox, conversion_needs::<Driver>(page)));
        for &page in &pages {
            self.join(mailbox, page, Patience::UntilDone).expect("it cannot be interrupted");
        }
        pages.is_empty()
    }

    /// Returns whether the page has changed.
    fn convert(
        &self,
        mailbox: &Mailbox,
        conversion: Conversion,
        page: Page,
        patience: Patience,
    ) -> Result<bool, Interrupted> {
        loop {
            let mut pins = PinSet::default();
            let outcome = self.try_convert(mailbox, conversion, page, patience, &mut pins);
            while let Some((extent, ticket)) = pins.pop() {
                self.memory.step(extent, |shard, host| shard.release(host, extent, ticket));
            }
            match outcome? {
                Some(has_changed) => return Ok(has_changed),
                None => mailbox.sleep(patience, Some(self.link.now() + ROOM_RETRY))?,
            }
        }
    }

    /// `None` if there is no room.
    fn try_convert(
        &self,
        mailbox: &Mailbox,
        conversion: Conversion,
        page: Page,
        patience: Patience,
        pins: &mut PinSet,
    ) -> Result<Option<bool>, Interrupted> {
        for need in conversion_needs::<Driver>(page) {
            let ticket = mailbox.ticket();
            pins.add(need.extent, ticket);
            self.memory.step(need.extent, |shard, host| shard.acquire(host, ticket, need));
            if unpack!(mailbox.wait_with(patience)?, Mail::Pages(it) => it) == Outcome::NoRoom {
                return Ok(None);
            }
            if need.extent == page.extent() {
                // Another node may have been quicker, and its parts must then be left where they are.
                let has = self.memory.holdings(need.extent);
                let ready = if conversion == Conversion::Join { has.split } else { has.framed() };
                if !ready.contains(page.slot()) {
                    return Ok(Some(false));
                }
                self.fetch(mailbox, conversion_needs::<Driver>(page).skip(1));
            }
        }
        Ok(Some(self.memory.step(page.extent(), |shard, host| match conversion {
            Conversion::Split => shard.split(host, page),
            Conversion::Join => shard.join(host, page),
        })))
    }

    /// Sends requests, and waits for none. Unlike those of a prefetch, they cannot be refused.
    fn fetch(&self, mailbox: &Mailbox, needs: impl Iterator<Item = Need>) {
        let ticket = mailbox.ticket();
        for need in needs {
            self.memory.step(need.extent, |shard, host| {
                shard.acquire(host, ticket, need);
                shard.release(host, need.extent, ticket);
            });
        }
    }
}
