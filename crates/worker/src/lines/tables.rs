//! Which areas are tables. Nodes must agree, since one that takes pages spoils the lines of all others.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, RwLock};
use rand::seq::IteratorRandom;
use rustc_hash::FxHashSet;
use tessellate_policy::tables::{Finder, LIFE, Review, Suspect, Tally};
use tessellate_runahead::scout::Scout;
use tessellate_sys::per_core::PerCore;
use tessellate_types::{Addr, Extent, JobTime, PAGE_SIZE, Span};

use crate::faults::Parts;
use crate::messages::{LinesMessage, Peer, SHARDS};
use crate::stats::Counter;

/// A mapping this large is a reservation, in which threads' heaps lie far apart.
const SPARSE_BYTES: u64 = 1 << 40;
/// At each review so many nodes are reminded of the table, in case their threads have been held up.
const REMINDED_NODES: usize = 3;

/// What all of a node's threads learn together.
#[derive(Default)]
pub struct Tables {
    pub known: RwLock<Arc<Known>>,
    pub finder: Mutex<Finder>,
    pub scouts: PerCore<Mutex<Option<Scout>>>,
    /// As in [`Tally`].
    pub lines_read: Counter,
    pub lines_written: Counter,
    review: Mutex<Review>,
    banned_until: AtomicU64,
    /// How many pages the node had evicted when the last suspect was new.
    evicted_before: AtomicU64,
}

#[derive(Clone, Default)]
pub struct Known {
    /// Each with the time at which it was last borrowed from.
    pub tables: Vec<(Span, Arc<AtomicU64>)>,
    pub borrowers: FxHashSet<Addr>,
}

impl Known {
    pub fn living(&self, now: JobTime) -> impl Iterator<Item = &(Span, Arc<AtomicU64>)> {
        self.tables.iter().filter(move |it| now <= JobTime(it.1.load(Relaxed)) + LIFE)
    }

    /// Tables that overlap become one.
    pub fn with(&self, instruction: Addr, span: Span, now: JobTime) -> Known {
        let (met, mut tables): (Vec<_>, _) =
            self.living(now).cloned().partition(|it| it.0.overlaps(span));
        tables.push((met.iter().map(|it| it.0).fold(span, hull), Arc::new(now.0.into())));
        Known { tables, borrowers: self.borrowers.iter().copied().chain([instruction]).collect() }
    }
}

pub fn hull(a: Span, b: Span) -> Span {
    Span { start: a.start.min(b.start), end: a.end.max(b.end) }
}

/// How much of `area` is in extents that have been touched. Homes are even, so this one stands for all.
pub fn touched_bytes(Parts { link, memory, .. }: &Parts, area: Span) -> u64 {
    let [first, last] = [area.start, area.end - 1].map(|addr| addr.page().extent());
    let of_shard = |index| memory.with_shard(index, |shard| shard.touched(first, last).count());
    (0..SHARDS).map(of_shard).sum::<usize>() as u64 * u64::from(link.plan.nodes) * Extent::SIZE
}

impl Tables {
    pub fn add(&self, instruction: Addr, span: Span, now: JobTime) {
        let mut known = self.known.write();
        if !self.are_banned(now) {
            *known = Arc::new(known.with(instruction, span, now));
        }
    }

    pub fn forget(&self, until: JobTime) {
        self.banned_until.fetch_max(until.0, Relaxed);
        *self.known.write() = Arc::default();
    }

    pub fn are_banned(&self, now: JobTime) -> bool {
        now.0 < self.banned_until.load(Relaxed)
    }

    pub fn on_suspect(&self, parts: &Parts, suspect: Suspect) {
        if suspect.age.is_zero() && self.known.read().living(parts.link.now()).next().is_none() {
            self.evicted_before.store(parts.stats.evicted_pages.get(), Relaxed);
        }
    }

    /// An area of many heaps may be nearly empty. It counts as large only once it has turned over all
    /// of the node's memory.
    pub fn trusts_size(&self, Parts { memory, stats, .. }: &Parts, area: Span) -> bool {
        let is_dense = |addr| {
            memory.cached_mappings.region(addr).is_some_and(|it| it.span.len() < SPARSE_BYTES)
        };
        is_dense(area.start)
            || is_dense(area.end - 1)
            || stats.evicted_pages.get()
                > self.evicted_before.load(Relaxed) + memory.frames.marks.budget
    }

    /// `instruction` is about to borrow from `table`.
    pub fn review(&self, parts: &Parts, instruction: Addr, table: Span, now: JobTime) {
        let Parts { link, memory, stats, .. } = parts;
        let Some(mut review) = self.review.try_lock().filter(|it| it.is_due(now)) else { return };
        let tally = Tally {
            pages_kept: stats.pages_kept.get(),
            pages_closed: stats.pages_closed.get(),
            lines_read: self.lines_read.get(),
            lines_written: self.lines_written.get(),
        };
        let tables = Vec::from_iter(self.known.read().living(now).map(|it| it.0));
        let bytes: u64 =
            tables.iter().filter(|it| self.trusts_size(parts, **it)).map(|it| it.len()).sum();
        *memory.kept.tables.write() = (tables, now + LIFE / 2);
        let could_copy = bytes == 0
            || memory.frames.reserved() + bytes / PAGE_SIZE < memory.frames.marks.tight();
        let tell = |to, message| link.tell(to, Peer::Lines(message));
        match review.hold(now, tally, could_copy) {
            Some(ban) => link.all().for_each(|to| tell(to, LinesMessage::NoTables(now + ban))),
            None => {
                for to in link.all().choose_multiple(&mut rand::rng(), REMINDED_NODES) {
                    tell(to, LinesMessage::Table(instruction, table));
                }
            }
        }
    }
}
