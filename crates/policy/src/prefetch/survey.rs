//! Recognising a large table that threads read at random, and finding out where it lies.
//!
//! Such threads get nothing done until nearly all of it is here, so it is best copied whole. It may be
//! thousands of blocks in as many heaps. So each *area* of addresses is taken to be table from its
//! first look-up to its last. The outline is complete when few look-ups still fall outside it.
//!
//! A shuffle of short slices misses all over a heap too, but each node needs only its share. Its misses
//! *crowd* into the few extents of each run that are being read at the time.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessellate_types::{Extent, JobTime};

/// 16 MiB.
const AREA_EXTENTS: u32 = u64::BITS;
/// Fewer missed extents than this say nothing about those between them.
const LEAST_MISSED: u32 = 3;
/// The share of look-ups in new extents that the outline must foresee.
const COMPLETE: f32 = 0.8;
/// It is averaged over as many as there are areas, within these limits.
const AVERAGED: (usize, usize) = (8, 64);
/// The share of look-ups that may come back to an extent, beyond those that chance would bring.
const MOST_CROWDING: f32 = 0.3;
const CROWDING_AVERAGED: f32 = 256.0;
/// Look-ups must have kept a thread waiting for one part in this many of the time.
const WAITING_SHARE: u32 = 4;
/// With no look-up for this long, the phase is over.
const QUIET: Duration = Duration::from_secs(2);
/// A terabyte, which no node could copy.
const MOST_AREAS: usize = 1 << 16;

/// Each field has a bit for each extent.
#[derive(Clone, Copy, Default)]
struct Area {
    looked_up: u64,
    /// Written, scanned or fought over.
    used_otherwise: u64,
    copied: u64,
}

impl Area {
    fn outline(self) -> u64 {
        let missed = self.looked_up & !self.used_otherwise;
        if missed.count_ones() < LEAST_MISSED.max(self.used_otherwise.count_ones()) {
            return 0;
        }
        let (first, last) = (missed.trailing_zeros(), missed.ilog2());
        let margin = (last - first).div_ceil(missed.count_ones() - 1) * 3 / 2;
        u64::MAX << first.saturating_sub(margin)
            & u64::MAX >> (AREA_EXTENTS - 1).saturating_sub(last + margin)
            & !self.used_otherwise
    }
}

#[derive(Default)]
pub struct Survey {
    areas: FxHashMap<u64, Area>,
    foreseen: f32,
    crowding: f32,
    last_lookup: JobTime,
    /// The recent time, and how long all threads together have waited for look-ups in it.
    elapsed: Duration,
    waited: Duration,
}

impl Survey {
    /// A load that follows no order has missed, or is about to. It has no `extent` if its page had been
    /// asked for already.
    pub fn on_lookup(&mut self, extent: Option<Extent>, waited: Duration, now: JobTime) {
        if now.since(self.last_lookup) > QUIET + waited || self.areas.len() > MOST_AREAS {
            *self = Survey { last_lookup: now, ..Survey::default() };
        }
        self.elapsed += now.since(std::mem::replace(&mut self.last_lookup, now));
        self.waited += waited;
        if self.elapsed > QUIET {
            (self.elapsed, self.waited) = (self.elapsed / 2, self.waited / 2);
        }
        let Some((number, bit)) = extent.map(place) else { return };
        let averaged = self.areas.len().clamp(AVERAGED.0, AVERAGED.1) as f32;
        let area = self.areas.entry(number).or_default();
        let outline = area.outline();
        if outline & bit != 0 {
            let by_chance =
                (area.looked_up & outline).count_ones() as f32 / outline.count_ones() as f32;
            let excess = f32::from(area.looked_up & bit != 0) - by_chance;
            self.crowding += (excess - self.crowding) / CROWDING_AVERAGED;
        }
        if (area.looked_up | area.copied) & bit == 0 {
            self.foreseen += (f32::from(outline & bit != 0) - self.foreseen) / averaged;
        }
        area.looked_up |= bit;
    }

    pub fn on_other_miss(&mut self, extent: Extent) {
        let (number, bit) = place(extent);
        self.areas.entry(number).and_modify(|area| area.used_otherwise |= bit);
    }

    pub fn is_over(&self, now: JobTime) -> bool {
        now.since(self.last_lookup) > QUIET
    }

    pub fn has_found_table(&self) -> bool {
        self.foreseen >= COMPLETE
            && self.crowding < MOST_CROWDING
            && self.waited * WAITING_SHARE >= self.elapsed
    }

    /// The extents of the outline that have not been copied.
    pub fn uncopied(&self) -> impl Iterator<Item = Extent> {
        self.areas.iter().flat_map(|(number, area)| {
            let (left, first) = (area.outline() & !area.copied, number * u64::from(AREA_EXTENTS));
            let slots = left.trailing_zeros()..AREA_EXTENTS;
            slots
                .filter(move |slot| left >> slot & 1 != 0)
                .map(move |it| Extent(first + u64::from(it)))
        })
    }

    /// Each is copied once in a phase, since what does not stay here is no part of a table.
    pub fn note_copied(&mut self, extent: Extent) {
        let (number, bit) = place(extent);
        self.areas.entry(number).and_modify(|area| area.copied |= bit);
    }

    /// It was to be copied, but has not been asked for.
    pub fn note_given_up(&mut self, extent: Extent) {
        let (number, bit) = place(extent);
        self.areas.entry(number).and_modify(|area| area.copied &= !bit);
    }

    pub fn is_copied(&self, extent: Extent) -> bool {
        let (number, bit) = place(extent);
        self.areas.get(&number).is_some_and(|area| area.copied & bit != 0)
    }

    /// Any more must be found on new evidence.
    pub fn doubt(&mut self) {
        self.foreseen = 0.0;
    }
}

fn place(extent: Extent) -> (u64, u64) {
    (extent.0 / u64::from(AREA_EXTENTS), 1 << (extent.0 % u64::from(AREA_EXTENTS)))
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use super::*;

    const STEP: Duration = Duration::from_millis(1);
    /// Blocks of 10 MiB in 1,000 heaps.
    const EXTENTS: u64 = 40_000;

    fn in_table(number: u64) -> Extent {
        let index = BuildHasherDefault::<DefaultHasher>::new().hash_one(number) % EXTENTS;
        Extent(index / 40 * 1024 + 7 + index % 40)
    }

    /// How many look-ups it takes to find the table.
    fn find(survey: &mut Survey, waited: Duration, also: impl Fn(&mut Survey, u64)) -> Option<u32> {
        (0..100_000).find(|&number| {
            survey.on_lookup(Some(in_table(number.into())), waited, JobTime(0) + STEP * number);
            also(survey, number.into());
            survey.has_found_table()
        })
    }

    #[test]
    fn a_table_in_many_heaps_is_outlined_long_before_each_extent_is_missed() {
        let mut survey = Survey::default();
        assert!(find(&mut survey, STEP, |_, _| ()).unwrap() < 8000);
        let outline = Vec::from_iter(survey.uncopied());
        let inside = outline.iter().filter(|it| (7..47).contains(&(it.0 % 1024))).count();
        assert!(inside > 24_000 && inside > outline.len() / 2, "{inside} of {}", outline.len());
        outline.into_iter().for_each(|extent| survey.note_copied(extent));
        assert_eq!(survey.uncopied().count(), 0);
    }

    #[test]
    fn a_copy_that_was_given_up_is_found_again() {
        let mut survey = Survey::default();
        let found = find(&mut survey, STEP, |_, _| ()).unwrap();
        let outline = Vec::from_iter(survey.uncopied());
        outline.iter().for_each(|&extent| survey.note_copied(extent));
        outline.iter().for_each(|&extent| survey.note_given_up(extent));
        survey.doubt();
        let is_found = (found..found + 1000).any(|number| {
            survey.on_lookup(Some(in_table(number.into())), STEP, JobTime(0) + STEP * number);
            survey.has_found_table()
        });
        assert!(is_found && survey.uncopied().count() >= outline.len() * 9 / 10);
    }

    #[test]
    fn a_shuffle_is_not_taken_for_a_table() {
        let (mut survey, mut now) = (Survey::default(), JobTime(0));
        // Each of 32 threads reads a slice of each run of 20 extents, and then takes another partition.
        for (wave, run) in (0..4).flat_map(|wave| (0..2048).map(move |run| (wave, run))) {
            for thread in 0..32 {
                now = now + STEP;
                survey.on_lookup(
                    Some(Extent(run * 20 + (wave * 32 + thread) * 20 / 256)),
                    STEP,
                    now,
                );
                assert!(!survey.has_found_table(), "in run {run} of wave {wave}");
            }
        }
    }

    #[test]
    fn a_table_that_is_written_or_seldom_waited_for_is_not_copied() {
        let store = |survey: &mut Survey, number| survey.on_other_miss(in_table(number));
        assert_eq!(find(&mut Survey::default(), STEP, store), None);
        assert_eq!(find(&mut Survey::default(), STEP / 10, |_, _| ()), None);
    }
}
