//! A heap's free pages, in runs that are split to fit and joined when they meet.
//!
//! Dirty pages are reused first. Discarding them costs round trips, so some are kept: more, each
//! time that the heap finds it has given back pages which it needed again.

use core::cell::Cell;
use core::iter::{from_fn, once, successors};
use core::sync::atomic::Ordering::Relaxed;

use crate::classes::Class;
use crate::layout::{
    FIRST_PAGE, HeapId, Label, Link, Run, SEGMENT_PAGES, Segment, TIERS, Tier, Use,
};
use crate::{PAGE, report, system};

const LEAST_KEPT_PAGES: usize = (1 << 20) / PAGE;
/// A shorter run is not worth a call.
const LEAST_DISCARDED_PAGES: usize = 32;
/// In one call, whose runs share its round trips.
const DISCARDED_AT_ONCE: usize = 16;
/// How many runs of about the right size are tried, before a larger one is split.
const TRIES: usize = 4;

/// Free runs, by size: four lists for each doubling.
struct Bins {
    lists: [Link; 64],
    occupied: Cell<u64>,
}

fn bin(pages: usize) -> usize {
    let shift = (pages | 4).ilog2() as usize - 2;
    4 * shift + (pages >> shift)
}

impl Bins {
    fn insert(&'static self, run: &'static Run) {
        run.push_on(&self.lists[bin(run.pages())]);
        self.occupied.update(|bins| bins | 1 << bin(run.pages()));
    }

    fn remove(&self, run: &Run) {
        run.unlink();
        if self.lists[bin(run.pages())].get().is_none() {
            self.occupied.update(|bins| bins & !(1 << bin(run.pages())));
        }
    }

    fn find(&self, pages: usize) -> Option<&'static Run> {
        let similar = successors(self.lists[bin(pages)].get(), |run| run.next.get());
        let larger = self.occupied.get() & !1 << bin(pages);
        let smallest_larger = || self.lists.get(larger.trailing_zeros() as usize)?.get();
        similar.take(TRIES).find(|run| run.pages() >= pages).or_else(smallest_larger)
    }

    fn largest(&self) -> Option<&'static Run> {
        self.lists[self.occupied.get().checked_ilog2()? as usize].get()
    }
}

struct TierRuns {
    clean: Bins,
    dirty: Bins,
    has_segment: Cell<bool>,
}

pub struct Runs {
    tiers: [TierRuns; TIERS],
    pub used_pages: Cell<usize>,
    reported_pages: Cell<usize>,
    peak_pages: Cell<usize>,
    pub dirty_pages: Cell<usize>,
    /// Those that were to go, but were in short runs. They must not have each new run discarded by itself.
    stranded_pages: Cell<usize>,
    /// Discarded pages that clean ones have not yet replaced, and those that they have.
    discarded_pages: Cell<usize>,
    regretted_pages: Cell<usize>,
    pub most_kept_pages: Cell<usize>,
}

impl Runs {
    /// A run in use, and how many pages at its start may have content.
    pub fn take(&'static self, label: Label, pages: usize) -> Option<(&'static Run, usize)> {
        let tier = &self.tiers[label.tier.index()];
        let run = match tier.dirty.find(pages) {
            Some(run) => run,
            None => {
                let clean = tier.clean.find(pages).or_else(|| self.add_segment(label))?;
                before(clean).filter(|run| run.usage.get() == Use::Dirty).unwrap_or(clean)
            }
        };
        let is_dirty = run.usage.get() == Use::Dirty;
        self.seize(label.tier, run, pages.min(run.pages()));
        let dirty_pages = if is_dirty { run.pages() } else { 0 };
        assert!(self.grow(run, pages));
        Some((run, dirty_pages))
    }

    /// Extends a run in use over the free pages that follow it, if there are enough.
    pub fn grow(&'static self, run: &'static Run, pages: usize) -> bool {
        let is_free = |run: &&Run| matches!(run.usage.get(), Use::Clean | Use::Dirty);
        let mut room = 0;
        let mut onward = successors(Some(run), |run| after(run).filter(is_free));
        if !onward.any(|run| {
            room += run.pages();
            room >= pages
        }) {
            return false;
        }
        while let Some(next) = after(run).filter(|_| run.pages() < pages) {
            self.seize(run.segment().label().tier, next, next.pages().min(pages - run.pages()));
            join(run, next);
        }
        true
    }

    /// Frees all but `pages` pages of a run in use, from `skipped` pages on. Only the first
    /// `dirty_pages` of it may have content.
    pub fn trim(
        &'static self,
        mut run: &'static Run,
        skipped: usize,
        pages: usize,
        dirty_pages: usize,
    ) -> &'static Run {
        let usage = |page| if page < dirty_pages { Use::Dirty } else { Use::Clean };
        if skipped + pages < run.pages() {
            self.give_back(split(run, skipped + pages), usage(skipped + pages));
        }
        if skipped > 0 {
            let front = run;
            run = split(front, skipped);
            self.give_back(front, usage(0));
        }
        run
    }

    pub fn give_back(&'static self, run: &'static Run, usage: Use) {
        // With glibc a large block is a mapping, and whatever was done to it goes when it is freed.
        if run.is_altered.load(Relaxed) {
            // SAFETY: the run has no block out.
            if !unsafe { system::map_afresh(run.start(), run.pages() * PAGE) } {
                // It is never given out again.
                return;
            }
            run.is_altered.store(false, Relaxed);
        }
        self.set_used(self.used_pages.get() - run.pages());
        self.insert(run.segment().label().tier, run, usage);
    }

    /// If more dirty pages are kept than the heap's size and history justify, how many to go down to.
    pub fn surplus(&self) -> Option<usize> {
        let learned =
            (LEAST_KEPT_PAGES + 2 * self.regretted_pages.get()).min(self.most_kept_pages.get());
        let below_peak = self.peak_pages.get() - self.used_pages.get();
        let allowed = learned.min(below_peak + LEAST_KEPT_PAGES) + self.used_pages.get() / 32;
        (self.dirty_pages.get() > allowed + self.stranded_pages.get()).then_some(allowed / 2)
    }

    pub fn forget_regrets(&self) {
        self.regretted_pages.set(0);
    }

    /// Discards the longest dirty runs, until only `kept_pages` are left or the rest are short.
    pub fn discard_down_to(&'static self, kept_pages: usize) {
        while let Some(first) = self.detach_longest(kept_pages) {
            let runs = once(first).chain(from_fn(|| self.detach_longest(kept_pages)));
            let mut spans = [[0; 2]; DISCARDED_AT_ONCE];
            let count = spans
                .iter_mut()
                .zip(runs)
                .map(|(span, run)| *span = [run.start(), run.pages() * PAGE])
                .count();
            // SAFETY: the runs are free.
            let are_clean = unsafe { system::discard_all(&spans[..count]) };
            for &[start, _] in &spans[..count] {
                self.attach(Segment::of(start).expect("it is a run").run_at(start), are_clean);
            }
            if !are_clean {
                break;
            }
        }
        self.stranded_pages.set(self.dirty_pages.get().saturating_sub(kept_pages));
    }

    /// The next run to discard. It is neither free nor in use until it is [attached](Runs::attach).
    pub fn detach_longest(&'static self, kept_pages: usize) -> Option<&'static Run> {
        if self.dirty_pages.get() <= kept_pages {
            return None;
        }
        let longest =
            self.tiers.iter().filter_map(|it| it.dirty.largest()).max_by_key(|run| run.pages());
        let run = longest.filter(|run| run.pages() >= LEAST_DISCARDED_PAGES)?;
        self.remove(run.segment().label().tier, run);
        run.usage.set(Use::Block);
        Some(run)
    }

    pub fn attach(&'static self, run: &'static Run, is_clean: bool) {
        let tier = run.segment().label().tier;
        if !is_clean {
            self.insert(tier, run, Use::Dirty);
            return;
        }
        self.discarded_pages.update(|pages| pages + run.pages());
        let run = self.insert(tier, run, Use::Clean);
        // Or the addresses would have to last for the sum of all heaps' peaks.
        if run.pages() == SEGMENT_PAGES - FIRST_PAGE && run.segment().is_further() {
            self.remove(tier, run);
            forget(run);
            run.segment().give_back();
        }
    }

    /// All the runs of the heap's first segments, in ascending order.
    pub fn in_first_segments(&self, heap: HeapId) -> impl Iterator<Item = &'static Run> {
        let tiers = Tier::all().filter(|tier| self.tiers[tier.index()].has_segment.get());
        tiers.map(move |tier| heap.segment(tier)).flat_map(|segment| {
            let first = segment.descriptor(segment.entry(FIRST_PAGE).descriptor);
            successors(Some(first), |run| after(run))
        })
    }

    fn set_used(&'static self, pages: usize) {
        self.used_pages.set(pages);
        report::note_use(&raw const *self as usize, &self.reported_pages, pages);
    }

    /// Puts the start of a free run to use.
    fn seize(&'static self, tier: Tier, run: &'static Run, pages: usize) {
        self.remove(tier, run);
        let usage = run.usage.replace(Use::Block);
        if pages < run.pages() {
            self.insert(tier, split(run, pages), usage);
        }
        self.set_used(self.used_pages.get() + pages);
        self.stranded_pages.update(|stranded| stranded.min(self.dirty_pages.get()));
        self.peak_pages.update(|peak| peak.max(self.used_pages.get()));
        if usage == Use::Clean {
            let again = pages.min(self.discarded_pages.get());
            self.discarded_pages.update(|pages| pages - again);
            self.regretted_pages.update(|pages| pages + again);
        }
    }

    fn bins(&'static self, tier: Tier, run: &Run) -> &'static Bins {
        let tier = &self.tiers[tier.index()];
        if run.usage.get() == Use::Dirty { &tier.dirty } else { &tier.clean }
    }

    fn remove(&'static self, tier: Tier, run: &Run) {
        self.bins(tier, run).remove(run);
        if run.usage.get() == Use::Dirty {
            self.dirty_pages.update(|pages| pages - run.pages());
        }
    }

    /// Returns the run that it is now part of.
    fn insert(&'static self, tier: Tier, mut run: &'static Run, usage: Use) -> &'static Run {
        let is_alike = |other: &&Run| other.usage.get() == usage;
        run.usage.set(usage);
        if let Some(next) = after(run).filter(is_alike) {
            self.remove(tier, next);
            join(run, next);
        }
        if let Some(previous) = before(run).filter(is_alike) {
            self.remove(tier, previous);
            join(previous, run);
            run = previous;
        }
        self.bins(tier, run).insert(run);
        if usage == Use::Dirty {
            self.dirty_pages.update(|pages| pages + run.pages());
        }
        run
    }

    fn add_segment(&'static self, label: Label) -> Option<&'static Run> {
        let segment = match self.tiers[label.tier.index()].has_segment.replace(true) {
            true => Segment::claim(label)?,
            false => HeapId::segment(label.owner, label.tier),
        };
        let run = describe(segment, FIRST_PAGE, SEGMENT_PAGES - FIRST_PAGE);
        Some(self.insert(label.tier, run, Use::Clean))
    }
}

fn before(run: &Run) -> Option<&'static Run> {
    let segment = run.segment();
    (run.first() > FIRST_PAGE)
        .then(|| segment.descriptor(segment.entry(run.first() - 1).descriptor))
}

fn after(run: &Run) -> Option<&'static Run> {
    let (segment, end) = (run.segment(), run.first() + run.pages());
    (end < SEGMENT_PAGES).then(|| segment.descriptor(segment.entry(end).descriptor))
}

/// Descriptor 0 describes nothing. It leads the list of spare ones, and counts those ever used.
fn describe(segment: Segment, first: usize, pages: usize) -> &'static Run {
    let head = segment.descriptor(0);
    let run =
        head.next.get().inspect(|spare| head.next.set(spare.next.get())).unwrap_or_else(|| {
            head.given.update(|count| count + 1);
            segment.descriptor(head.given.get())
        });
    run.first.set(first as u16);
    resize(run, pages);
    run
}

fn resize(run: &Run, pages: usize) {
    run.pages.set(pages as u16);
    run.enter([0, pages - 1], Class(0), 0);
}

/// Returns what follows the first `pages`.
fn split(run: &'static Run, pages: usize) -> &'static Run {
    let rest = describe(run.segment(), run.first() + pages, run.pages() - pages);
    rest.usage.set(run.usage.get());
    rest.is_altered.store(run.is_altered.load(Relaxed), Relaxed);
    resize(run, pages);
    rest
}

fn join(run: &Run, next: &'static Run) {
    resize(run, run.pages() + next.pages());
    forget(next);
}

fn forget(run: &'static Run) {
    run.usage.set(Use::Spare);
    run.next.set(run.segment().descriptor(0).next.replace(Some(run)));
}
