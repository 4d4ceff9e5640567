//! Which areas are tables. Nodes must agree, since one that takes pages spoils the lines of all others.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, RwLock};
use rand::seq::IteratorRandom;
use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_policy::tables::{Finder, LIFE, Readers, Report, Suspect, Verdict};
use tessellate_runahead::scout::Scout;
use tessellate_sys::per_core::PerCore;
use tessellate_types::{Addr, Extent, JobTime, PAGE_SIZE, Span, USER_SPACE};

use super::trial::{JUDGE, Trial};
use crate::faults::Parts;
use crate::messages::{LinesMessage, Peer, SHARDS};

/// A mapping this large is a reservation, in which threads' heaps lie far apart.
const SPARSE_BYTES: u64 = 1 << 40;
/// In place of a table's area, this says that the instruction is one of the [`Readers`].
pub const ANYWHERE: Span = USER_SPACE;
/// A ban holds for other instructions too, but for one part in so many of its time.
const GENERAL_BAN: u32 = 8;

/// What all of a node's threads learn together.
#[derive(Default)]
pub struct Tables {
    pub known: RwLock<Arc<Known>>,
    pub finder: Mutex<Finder>,
    pub readers: Mutex<Readers>,
    pub scouts: PerCore<Mutex<Option<Scout>>>,
    pub trial: Trial,
    /// Until when no instruction may find a table, and until when each of these may not.
    bans: RwLock<(JobTime, FxHashMap<Addr, JobTime>)>,
    /// How many pages the node had evicted when the last suspect was new.
    evicted_before: AtomicU64,
}

#[derive(Clone, Default)]
pub struct Known {
    /// Each with the time at which it was last borrowed from.
    pub tables: Vec<(Span, Arc<AtomicU64>)>,
    pub borrowers: FxHashSet<Addr>,
    pub readers: FxHashSet<Addr>,
    /// When any of them last missed.
    pub last_read: Arc<AtomicU64>,
}

impl Known {
    pub fn living(&self, now: JobTime) -> impl Iterator<Item = &(Span, Arc<AtomicU64>)> {
        self.tables.iter().filter(move |it| now <= JobTime(it.1.load(Relaxed)) + LIFE)
    }

    pub fn has_readers(&self, now: JobTime) -> bool {
        !self.readers.is_empty() && now <= JobTime(self.last_read.load(Relaxed)) + LIFE
    }

    pub fn has_any(&self, now: JobTime) -> bool {
        self.has_readers(now) || self.living(now).next().is_some()
    }

    /// Tables that overlap become one.
    pub fn with(&self, instruction: Addr, span: Span, now: JobTime) -> Known {
        let mut known = self.clone();
        if !self.has_readers(now) {
            known.readers.clear();
        }
        if span == ANYWHERE {
            known.readers.insert(instruction);
            known.last_read.store(now.0, Relaxed);
            return known;
        }
        let (met, mut tables): (Vec<_>, _) =
            self.living(now).cloned().partition(|it| it.0.overlaps(span));
        tables.push((met.iter().map(|it| it.0).fold(span, hull), Arc::new(now.0.into())));
        known.borrowers.insert(instruction);
        Known { tables, ..known }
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
    pub fn add(&self, parts: &Parts, instruction: Addr, span: Span) {
        let (mut known, now) = (self.known.write(), parts.link.now());
        if !known.has_any(now) {
            if now < self.bans.read().0 {
                return;
            }
            self.trial.begin(parts, false);
        }
        *known = Arc::new(known.with(instruction, span, now));
    }

    pub fn obey(&self, parts: &Parts, verdict: Verdict) {
        if let Verdict::Ban(length) = verdict {
            let (mut known, mut bans, now) =
                (self.known.write(), self.bans.write(), parts.link.now());
            bans.0 = now + length / GENERAL_BAN;
            let known = std::mem::take(&mut *known);
            bans.1.extend(known.borrowers.union(&known.readers).map(|&it| (it, now + length)));
        }
        self.trial.begin(parts, verdict == Verdict::Lines);
    }

    pub fn is_banned(&self, instruction: Addr, now: JobTime) -> bool {
        let (all, each) = &*self.bans.read();
        now < *all || each.get(&instruction).is_some_and(|&until| now < until)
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

    /// `instruction` has missed in `table`.
    pub fn review(&self, parts: &Parts, instruction: Addr, table: Span, now: JobTime) {
        let Parts { link, memory, .. } = parts;
        let Some(tally) = self.trial.take(parts, now) else { return };
        let known = self.known.read().clone();
        let (tables, has_readers) =
            (Vec::from_iter(known.living(now).map(|it| it.0)), known.has_readers(now));
        let bytes: u64 =
            tables.iter().filter(|it| self.trusts_size(parts, **it)).map(|it| it.len()).sum();
        let has_borrowed = self.trial.lends();
        if has_borrowed {
            *memory.kept.tables.write() =
                (tables, known.readers.iter().copied().collect(), now + LIFE / 2);
        }
        let could_copy = !has_readers
            && (bytes == 0
                || memory.frames.reserved() + bytes / PAGE_SIZE < memory.frames.marks.tight());
        let tell = |to, message| link.tell(to, Peer::Lines(message));
        // In case its threads have been held up for so long that it has forgotten.
        let reminded = link.all().choose(&mut rand::rng()).expect("there is this node");
        tell(reminded, LinesMessage::Table(instruction, table));
        tell(JUDGE, LinesMessage::Report(Box::new(Report { tally, has_borrowed, could_copy })));
    }
}
