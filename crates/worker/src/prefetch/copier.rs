//! Copying a whole table in the background, once the [`Survey`] has found that threads read it at random.
//!
//! All nodes sweep it in order of address, so the owner sends each page once, and is busy throughout. But each takes
//! its next extent at random from a stretch of that order. So every extent passes along a chain of its own, and
//! a node draws from many peers at once, which a network may carry faster than any one of them.

use std::collections::{BTreeSet, VecDeque};
use std::iter;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::Duration;

use antidote::Mutex;
use tessellate_policy::prefetch::Survey;
use tessellate_types::{Addr, EXTENT_PAGES, Extent, JobTime, PageSet};

use crate::huge::collapse_copy;
use crate::link::Link;
use crate::memory::{Memory, block_of};

/// 16 MiB. Misses soon fetch less than this by themselves.
const LEAST_PAGES: u64 = 4096;
const TICK: Duration = Duration::from_millis(1);
/// How often a copy takes in what has been found since, and measures its speed.
const REVIEW: Duration = Duration::from_millis(50);
/// The stretch is one part in this many of the table. A wider one would leave the owner idle for longer at the end.
const STRETCH_SHARE: usize = 8;
/// After finding a table too large.
const BACK_OFF: Duration = Duration::from_secs(1);
/// All nodes' look-ups together may take one part in this many of the owner's link during a copy.
const LOOKUP_SHARE: u32 = 16;
const LONGEST_TURN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Copier {
    survey: Mutex<Survey>,
    thread: OnceLock<Thread>,
    /// In nanoseconds: the time between look-ups' turns during a copy, and when the last one is.
    gap: AtomicU64,
    last_turn: AtomicU64,
}

impl Copier {
    /// A sample is enough, so neither this nor the next waits for the lock.
    pub(super) fn on_lookup(&self, extent: Option<Extent>, waited: Duration, now: JobTime) {
        let Ok(mut survey) = self.survey.try_lock() else { return };
        survey.on_lookup(extent, waited, now);
        self.thread.get().filter(|_| survey.has_found_table()).inspect(|thread| thread.unpark());
    }

    pub(super) fn on_other_miss(&self, extent: Extent) {
        self.survey.try_lock().into_iter().for_each(|mut survey| survey.on_other_miss(extent));
    }

    pub(super) fn is_copying(&self, extent: Extent) -> bool {
        self.gap.load(Relaxed) > 0 && self.survey.lock().is_copied(extent)
    }

    /// During a copy, when a look-up may ask for its page. A thousand threads that asked at will
    /// would leave the owner no time for the copy, and would only miss again.
    pub(super) fn take_turn(&self, extent: Extent, now: JobTime) -> Option<JobTime> {
        let gap = self.is_copying(extent).then(|| self.gap.load(Relaxed))?;
        let next = |last: u64| (last + gap).clamp(now.0, (now + LONGEST_TURN).0);
        let last = self.last_turn.fetch_update(Relaxed, Relaxed, |last| Some(next(last))).ok()?;
        Some(JobTime(next(last)))
    }

    /// The thread that does it.
    pub fn run(&self, link: &'static Link, memory: &'static Memory) {
        self.thread.get_or_init(thread::current);
        let mut blocks = BTreeSet::new();
        loop {
            match blocks.pop_first() {
                None => thread::park(),
                Some(block) if link.plan.shortcuts.huge_pages => collapse_copy(memory, block),
                Some(_) => blocks.clear(),
            }
            if self.survey.lock().has_found_table() {
                let (wanted, stretch, asked, taken_in) = Default::default();
                let blocks = &mut blocks;
                Copy { copier: self, link, memory, wanted, stretch, asked, taken_in, blocks }.run();
                self.gap.store(0, Relaxed);
                memory.bulk.intake.left_to_copy.store(0, Relaxed);
                self.survey.lock().doubt();
            }
        }
    }
}

struct Copy<'a> {
    copier: &'a Copier,
    link: &'static Link,
    memory: &'static Memory,
    wanted: BTreeSet<Extent>,
    /// Those that were first in `wanted`, and are next.
    stretch: Vec<Extent>,
    asked: VecDeque<(Extent, PageSet)>,
    /// How many extents it has wanted in all.
    taken_in: usize,
    /// Those that it has copied into, which then get huge frames.
    blocks: &'a mut BTreeSet<Addr>,
}

impl Copy<'_> {
    fn run(&mut self) {
        if !self.take_in_outline(LEAST_PAGES) {
            return thread::sleep(BACK_OFF);
        }
        let began = self.link.now();
        let (mut review, mut arrived) = (began, 0);
        while self.pages_left() > 0 {
            arrived += self.count_arrivals();
            self.ask();
            self.memory.bulk.intake.left_to_copy.store(self.pages_left(), Relaxed);
            thread::sleep(TICK);
            let (now, frames) = (self.link.now(), &self.memory.frames);
            if now < review {
                continue;
            }
            let is_kept = self
                .stretch
                .first()
                .is_some_and(|it| self.memory.kept.is_in_table(it.page(0), now));
            if is_kept || frames.reserved() > frames.marks.tight() {
                return;
            }
            let mut survey = self.copier.survey.lock();
            if survey.is_over(now) {
                // Its threads may only have been waiting for that long, and will then find the rest again.
                let rest = self.wanted.iter().chain(&self.stretch);
                return rest.for_each(|&extent| survey.note_given_up(extent));
            }
            drop(survey);
            self.take_in_outline(0);
            let for_a_page = now.since(began).as_nanos() as u64 / arrived.max(EXTENT_PAGES.into());
            let readers = u32::from(self.link.plan.nodes - 1);
            self.copier.gap.store(for_a_page * u64::from(readers * LOOKUP_SHARE), Relaxed);
            review = now + REVIEW;
        }
    }

    fn pages_left(&self) -> u64 {
        (self.wanted.len() + self.stretch.len() + self.asked.len()) as u64 * u64::from(EXTENT_PAGES)
    }

    /// Wants what is new in the outline, if at least so many pages of it are lacking. Returns
    /// whether there is room for it.
    fn take_in_outline(&mut self, least_pages: u64) -> bool {
        let frames = &self.memory.frames;
        let most = (frames.marks.budget * 2 / u64::from(EXTENT_PAGES)) as usize;
        let found = Vec::from_iter(self.copier.survey.lock().uncopied().take(most));
        let lacking: u64 = found.iter().map(|&it| u64::from(self.lacking(it).count())).sum();
        // Up to a third of an outline is margins, which as a rule are untouched and take no frames.
        let least_frames = (self.pages_left() + lacking) * 2 / 3;
        let fits = found.len() < most && frames.reserved() + least_frames <= frames.marks.tight();
        if fits && lacking >= least_pages {
            let mut survey = self.copier.survey.lock();
            self.taken_in += found.len();
            self.wanted.extend(found.into_iter().inspect(|&it| survey.note_copied(it)));
        }
        fits
    }

    fn lacking(&self, extent: Extent) -> PageSet {
        let (readable, shard) =
            (self.memory.cached_mappings.readable(extent), self.memory.shard(extent));
        readable - shard.holdings(extent).held - shard.policy.contention.bouncing_pages(extent)
    }

    /// In pages.
    fn count_arrivals(&mut self) -> u64 {
        let mut arrived = 0;
        self.asked.retain(|&(extent, pages)| {
            let is_awaited = self.memory.shard(extent).protocol.asked(extent).overlaps(pages);
            arrived += if is_awaited { 0 } else { u64::from(pages.count()) };
            is_awaited
        });
        arrived
    }

    /// Leaves it last in the stretch.
    fn draw(&mut self) -> Option<Extent> {
        let room = self.taken_in.div_ceil(STRETCH_SHARE).saturating_sub(self.stretch.len());
        self.stretch.extend(iter::from_fn(|| self.wanted.pop_first()).take(room));
        let last = self.stretch.len().checked_sub(1)?;
        self.stretch.swap(rand::random_range(0..=last), last);
        Some(self.stretch[last])
    }

    fn ask(&mut self) {
        let memory = self.memory;
        let window = (memory.bulk.intake.window() / u64::from(EXTENT_PAGES)) as usize;
        memory.with_actions(|actions| {
            while self.asked.len() < window
                && let Some(extent) = self.draw()
                && let Some(asked) = memory.copy_along_chain(actions, extent, self.lacking(extent))
            {
                self.asked.extend((!asked.is_empty()).then_some((extent, asked)));
                self.stretch.pop();
                self.blocks.insert(block_of(extent.span().start).start);
            }
        });
    }
}
