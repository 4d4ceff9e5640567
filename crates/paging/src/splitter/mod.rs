//! Splitting pages that are falsely shared, and joining them again.
//!
//! Faults only make suggestions, which a thread of its own carries out. A guest thread joins a page
//! itself when it cannot go on without the whole of it.

mod ahead;
mod convert;

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::Duration;

pub use ahead::Ahead;
use ahead::Wanted;
use antidote::Mutex;
use convert::Conversion::{self, Join, Split};
use convert::Converter;
use tessellate_linux::Interrupted;
use tessellate_policy::splitting::{Purpose, Stripes, Walkers, least_term};
use tessellate_sys::MOST_SPLIT_PAGES;
use tessellate_trace::{self as trace, Event};
use tessellate_types::{Addr, JobTime, PAGE_SIZE, Page};

use crate::link::Link;
use crate::mailbox::{Mailbox, Patience};
use crate::memory::Memory;
use crate::stats::Stats;

/// How often terms are looked at, and threads are let out of translated code.
const TICK: Duration = Duration::from_millis(20);
/// While no page is split. Hundreds of nodes may share a host, and their ticks would fill its cores.
const IDLE_TICK_PER_NODE: Duration = Duration::from_micros(500);
/// In the test mode, one wait in this many is followed by a split.
const RANDOM_SPLITS: u32 = 4;
/// Conversions whose round trips overlap.
const BATCH: usize = 32;

pub struct Splitter {
    pub stripes: Mutex<Stripes>,
    link: &'static Link,
    memory: &'static Memory,
    stats: &'static Stats,
    thread: OnceLock<Thread>,
    /// For a page that nobody else wants.
    usual_wait_ns: AtomicU64,
    /// With the parts to fetch once the page is split.
    suggestions: Mutex<BTreeMap<Conversion, Vec<Wanted>>>,
    /// When to join the pages that this node has split. Locked while its thread converts some.
    terms: Mutex<BTreeMap<Page, JobTime>>,
    /// Split by guest threads, and not yet given a term.
    without_terms: Mutex<Vec<Page>>,
    /// Joined for a cut, and to be split again after it.
    interrupted: Mutex<Vec<Page>>,
    pub walkers: Mutex<Walkers>,
}

impl Splitter {
    pub fn new(link: &'static Link, memory: &'static Memory, stats: &'static Stats) -> Splitter {
        let (thread, suggestions, terms, without_terms, walkers) = Default::default();
        let usual_wait_ns = AtomicU64::new(500_000);
        Splitter {
            link,
            memory,
            stats,
            thread,
            usual_wait_ns,
            suggestions,
            terms,
            without_terms,
            interrupted: Mutex::default(),
            walkers,
            stripes: Mutex::default(),
        }
    }

    /// A thread has waited to use `addr`, and now has its page pinned and whole.
    pub fn on_page_wait(&self, addr: Addr, purpose: Purpose, waited: Duration, is_fought: bool) {
        let shortcuts = self.link.plan.shortcuts;
        if !is_fought {
            // Steps of a fixed share settle on the median, whatever the slowest waits are.
            let usual = self.usual_wait_ns.load(Relaxed);
            let (step, is_longer) = (usual / 32 + 1, waited.as_nanos() > usual.into());
            self.usual_wait_ns
                .store(if is_longer { usual + step } else { usual.saturating_sub(step) }, Relaxed);
        }
        let is_due = match shortcuts.split_on_evidence {
            true => shortcuts.split_pages && is_fought && self.weigh(addr, purpose, waited),
            false => shortcuts.split_pages && rand::random_ratio(1, RANDOM_SPLITS),
        };
        if is_due {
            self.suggest(Split(addr.page()));
        }
    }

    fn weigh(&self, addr: Addr, purpose: Purpose, waited: Duration) -> bool {
        let (page, mut bytes) = (addr.page(), [0; PAGE_SIZE as usize]);
        let is_read = self.memory.window.try_read(page.addr(), &mut bytes).is_ok();
        let mut shard = self.memory.shard(page.extent());
        // A mutex mostly comes back as it left.
        let is_bystander = match shard.policy.contention.is_mutex(addr) {
            true => Some(false),
            false => shard.policy.splitting.is_bystander(purpose, &bytes).filter(|_| is_read),
        };
        let usual = Duration::from_nanos(self.usual_wait_ns.load(Relaxed));
        shard.policy.splitting.on_page_wait(addr, [waited, usual], is_bystander, self.link.now())
    }

    /// A thread has waited for parts that this node has missed before.
    pub fn on_part_wait(&self, page: Page, waited: Duration) {
        if self.is_striped(page) {
            return;
        }
        let (now, usual) =
            (self.link.now(), Duration::from_nanos(self.usual_wait_ns.load(Relaxed)));
        if self.memory.shard(page.extent()).policy.splitting.on_part_wait(
            page,
            [waited, usual],
            now,
        ) {
            self.suggest(Join(page));
        }
    }

    /// Threads need a word that only shares `page` with a lock that is visited here.
    pub fn on_bystander(&self, page: Page) {
        let (now, mut shard) = (self.link.now(), self.memory.shard(page.extent()));
        let may_split = self.link.plan.shortcuts.split_pages
            && !shard.policy.splitting.was_swept(page, now)
            && !self.memory.window.split().contains(page);
        if may_split {
            shard.policy.splitting.on_bystander(page, now);
            drop(shard);
            self.suggest(Split(page));
        }
    }

    pub fn on_visit(&self, page: Page) {
        self.memory.shard(page.extent()).policy.splitting.on_visit(page, self.link.now());
    }

    pub fn on_stay(&self, page: Page) {
        self.memory.shard(page.extent()).policy.splitting.on_stay(page, self.link.now());
    }

    pub fn on_swept(&self, page: Page) {
        if self.memory.shard(page.extent()).policy.splitting.on_swept(page, self.link.now()) {
            self.suggest(Join(page));
        }
    }

    pub fn on_jump_slot_miss(&self, slot: Addr) {
        self.memory.shard(slot.page().extent()).policy.splitting.on_jump_slot_miss(slot);
    }

    /// Fetches the parts that a thread is striding towards, after splitting their pages if need be.
    pub fn fetch_ahead(&self, ahead: Ahead) {
        let Splitter { link, memory, .. } = *self;
        let is_split = |wanted: &Wanted| memory.window.split().contains(wanted.page());
        let (ready, others): (Vec<_>, Vec<_>) = ahead.wanted().into_iter().partition(is_split);
        ahead::fetch(memory, ready);
        if !link.plan.shortcuts.split_pages || !ahead.may_split() {
            return;
        }
        for wanted in others {
            let (page, shard) = (wanted.page(), memory.shard(wanted.page().extent()));
            let has = shard.holdings(page.extent());
            // Beyond the array's end there may be a table that all nodes read.
            if (has.held - has.writable).contains(page.slot()) {
                break;
            }
            let has_failed = shard.policy.splitting.has_failed(page, link.now());
            drop(shard);
            if !has_failed {
                self.suggestions.lock().entry(Split(page)).or_default().push(wanted);
            }
        }
        self.thread.get().inspect(|thread| thread.unpark());
    }

    pub fn on_lock_miss(&self, lock: Addr, waited: Duration) {
        let usual = Duration::from_nanos(self.usual_wait_ns.load(Relaxed));
        self.stripes.lock().on_miss(lock, waited > 2 * usual);
    }

    pub fn suggest_split(&self, page: Page) {
        self.suggest(Split(page));
    }

    fn is_striped(&self, page: Page) -> bool {
        self.stripes.lock().array_in(page.extent()).is_some_and(|it| it.0.overlaps(page.span()))
    }

    fn suggest(&self, conversion: Conversion) {
        self.suggestions.lock().entry(conversion).or_default();
        self.thread.get().inspect(|thread| thread.unpark());
    }

    /// The splitter's own thread. `is_mapped` asks the page's authority for rights.
    pub fn serve(
        &self,
        mailbox: Mailbox,
        is_spread: impl Fn() -> bool,
        is_mapped: impl Fn(Page) -> bool,
    ) {
        self.thread.get_or_init(thread::current);
        let (mut next_tick, mut was_spread) = (self.link.now(), false);
        let idle_tick = TICK.max(IDLE_TICK_PER_NODE * self.link.plan.nodes.into());
        loop {
            let now = self.link.now();
            if now >= next_tick {
                next_tick =
                    now + if self.memory.window.split().is_empty() { idle_tick } else { TICK };
                self.memory.window.split().review();
                // Threads that have been gathered use whole pages faster.
                let has_gathered = std::mem::replace(&mut was_spread, is_spread()) && !was_spread;
                self.end_terms(now, has_gathered);
            }
            let batch =
                Vec::from_iter(self.suggestions.lock().extract_if(.., |_, _| true).take(BATCH));
            match batch.is_empty() {
                true => thread::park_timeout(next_tick.since(now)),
                false => self.follow(&mailbox, batch, &is_mapped),
            }
        }
    }

    fn end_terms(&self, now: JobTime, ends_all: bool) {
        let mut terms = self.terms.lock();
        let pages = std::mem::take(&mut *self.without_terms.lock());
        terms.extend(pages.into_iter().map(|page| (page, self.begin_term(page, true))));
        let outlasts = |page: Page| {
            self.is_striped(page)
                || self.memory.shard(page.extent()).policy.splitting.outlasts_term(page, now)
        };
        let ended = terms.iter().filter(|&(&page, &end)| ends_all || end <= now && !outlasts(page));
        ended.for_each(|(&page, _)| self.suggest(Join(page)));
    }

    fn follow(
        &self,
        mailbox: &Mailbox,
        batch: Vec<(Conversion, Vec<Wanted>)>,
        is_mapped: impl Fn(Page) -> bool,
    ) {
        let (mut terms, memory) = (self.terms.lock(), self.memory);
        if memory.is_refusing_offers() {
            return;
        }
        // Any node may come to need a shadow of every split page.
        let room =
            (MOST_SPLIT_PAGES / 2 / usize::from(self.link.plan.nodes)).saturating_sub(terms.len());
        let is_at_random = !self.link.plan.shortcuts.split_on_evidence;
        let converter = Converter { memory, mailbox, patience: Patience::UntilDone };
        let mut due = Vec::from_iter(batch.iter().filter_map(|&(conversion, ref wanted)| {
            let is_guess = is_at_random || !wanted.is_empty();
            let is_harmful = matches!(conversion, Split(page)
                if self.may_follow_file(page) && is_guess);
            (!is_harmful).then_some(conversion)
        }));
        // To fetch a page that has been unmapped since would leave a record of it for good.
        let has_rights = |page: Page| memory.cached_mappings.region(page.addr()).is_some();
        due.retain(|&it| match it {
            Split(page) => !memory.window.split().contains(page) && has_rights(page),
            Join(page) => has_rights(page) || is_mapped(page),
        });
        due.truncate(due.partition_point(|it| matches!(it, Join(_))) + room);
        converter.prepare(&mut due);
        for &(conversion, ref wanted) in &batch {
            let is_done = due.contains(&conversion) && converter.convert(conversion) == Ok(true);
            let text = match conversion {
                Join(page) => match terms.remove(&page).is_some_and(|end| end <= self.link.now()) {
                    true => "joined at its term",
                    false => "joined early",
                },
                Split(_) if wanted.is_empty() => "split on evidence",
                Split(_) => "split for a stride",
            };
            if is_done {
                note(text, conversion.page());
                if let Split(page) = conversion {
                    terms.insert(page, self.begin_term(page, !wanted.is_empty()));
                }
            }
        }
        ahead::fetch(memory, batch.into_iter().flat_map(|(_, wanted)| wanted));
    }

    /// A split counts as a store, after which such a page would show no more changes to its file.
    fn may_follow_file(&self, page: Page) -> bool {
        let region = self.memory.cached_mappings.region(page.addr());
        let has = self.memory.holdings(page.extent());
        region.is_some_and(|it| it.mapping.is_private_file())
            && !(has.writable & has.resident).contains(page.slot())
    }

    /// Returns when it ends.
    fn begin_term(&self, page: Page, is_long: bool) -> JobTime {
        self.stats.split_pages.add(1);
        let term = match self.link.plan.shortcuts.split_on_evidence {
            true => self
                .memory
                .shard(page.extent())
                .policy
                .splitting
                .term(page, is_long)
                .max(least_term(Duration::from_nanos(self.usual_wait_ns.load(Relaxed)))),
            false => TICK.mul_f64(2.0 * rand::random::<f64>()),
        };
        self.link.now() + term
    }

    /// For a guest thread that has no pins. Returns whether the page was whole, and now is not.
    pub fn split(
        &self,
        mailbox: &Mailbox,
        page: Page,
        patience: Patience,
    ) -> Result<bool, Interrupted> {
        let is_done = Converter { memory: self.memory, mailbox, patience }.convert(Split(page))?;
        self.without_terms.lock().extend(is_done.then_some(page));
        Ok(is_done)
    }

    /// The page may be split again at once. The caller must have no pins.
    pub fn join(
        &self,
        mailbox: &Mailbox,
        page: Page,
        patience: Patience,
    ) -> Result<(), Interrupted> {
        note("joined on demand", page);
        Converter { memory: self.memory, mailbox, patience }.convert(Join(page)).map(drop)
    }

    /// For a cut, once offers are refused. Returns whether this node had no page to join.
    pub fn join_all(&self, mailbox: &Mailbox) -> bool {
        let mut terms = self.terms.lock();
        terms.clear();
        let (pages, now) = (self.memory.owned_markers(), self.link.now());
        let lasting = Vec::from_iter(pages.iter().filter(|&&page| {
            self.memory.shard(page.extent()).policy.splitting.outlasts_cut(page, now)
        }));
        self.interrupted.lock().extend(lasting);
        let mut joins = Vec::from_iter(pages.into_iter().map(Join));
        let had_none = joins.is_empty();
        let converter = Converter { memory: self.memory, mailbox, patience: Patience::UntilDone };
        converter.prepare(&mut joins);
        joins
            .into_iter()
            .for_each(|it| _ = converter.convert(it).expect("it cannot be interrupted"));
        had_none
    }

    /// After a cut, once offers are accepted again.
    pub fn resume(&self) {
        let pages = std::mem::take(&mut *self.interrupted.lock());
        pages.into_iter().for_each(|page| self.suggest(Split(page)));
    }
}

fn note(text: &str, page: Page) {
    trace::emit(|| Event::Note { text: text.into(), value: page.addr().0 });
}
