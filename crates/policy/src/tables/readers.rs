//! Finding a table by the instruction that reads it, when it lies in many blocks and heaps.
//!
//! Such a table has no area of its own: threads' scratch lies between its blocks. So only its *readers*
//! borrow lines, and only of pages that are absent. Each instruction must earn that by itself, so a small
//! array that is read beside a large index is still copied.

use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_types::{Addr, Extent, JobTime};

use super::LIFE;

const SAMPLE: usize = 32;
/// One miss in so many must be for a page that the node has evicted. First copies come to an end.
const EVICTED: usize = 8;
/// A filler is judged over so many looks, since each finds one more level of a table.
const TERM: u32 = 16;
const TERMS_PER_DOUBT: u32 = 16;
/// One that gets a thread through so many lines for each look is not doubted.
const AMPLE: usize = 64;

/// For the scattered loads that miss on a full node.
#[derive(Default)]
pub struct Readers {
    trails: FxHashMap<Addr, Trail>,
    /// Where the known readers have missed.
    table: FxHashSet<Extent>,
}

#[derive(Default)]
struct Trail {
    extents: FxHashSet<Extent>,
    last: JobTime,
    /// These are of the present sample.
    misses: usize,
    evicted: usize,
    in_table: usize,
}

/// What an instruction's sample of misses has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It ranges over more than the node has room for, and the node is turning over.
    WorthALook,
    /// It reads among a table's blocks, and would only take their pages back from the keepers.
    Kin,
}

impl Readers {
    pub fn on_reader(&mut self, instruction: Addr, extent: Extent) {
        self.table.extend(self.trails.remove(&instruction).into_iter().flat_map(|it| it.extents));
        self.table.insert(extent);
    }

    /// No table has readers now.
    pub fn forget_table(&mut self) {
        if !self.table.is_empty() {
            self.table = FxHashSet::default();
        }
    }

    /// For any other instruction. `room` gives the most bytes that the node could copy.
    pub fn on_leap(
        &mut self,
        instruction: Addr,
        extent: Extent,
        was_evicted: bool,
        room: impl FnOnce() -> u64,
        now: JobTime,
    ) -> Option<Finding> {
        if self.trails.get(&instruction).is_none_or(|trail| now > trail.last + LIFE) {
            self.trails.retain(|_, trail| now <= trail.last + LIFE);
        }
        let trail = self.trails.entry(instruction).or_default();
        trail.last = now;
        trail.extents.insert(extent);
        trail.misses += 1;
        trail.evicted += usize::from(was_evicted);
        trail.in_table += usize::from(self.table.contains(&extent));
        if trail.misses < SAMPLE {
            return None;
        }
        let Trail { misses, evicted, in_table, extents, .. } = trail;
        let [_, evicted, in_table] = [misses, evicted, in_table].map(std::mem::take);
        let is_large = extents.len() as u64 * Extent::SIZE > room();
        match () {
            () if 2 * in_table > SAMPLE => Some(Finding::Kin),
            () => (is_large && EVICTED * evicted >= SAMPLE).then_some(Finding::WorthALook),
        }
    }
}

/// What a thread's looks take an absent word of four bytes to be. In most hash tables zero is an empty
/// slot, so the look goes on to the next key. But in some it is a flag for a full one, and the look never would.
#[derive(Default)]
pub struct Filler {
    is_ones: bool,
    /// How many lines the thread got through in the last term with zeroes, and with ones.
    used: [usize; 2],
    used_now: usize,
    looks: u32,
}

impl Filler {
    pub fn byte(&self) -> u8 {
        if self.is_ones { u8::MAX } else { 0 }
    }

    pub fn try_other(&mut self) {
        self.is_ones = !self.is_ones;
    }

    /// The thread has used so many lines of its last list.
    pub fn on_list(&mut self, used: usize) {
        (self.used_now, self.looks) = (self.used_now + used, self.looks.wrapping_add(1));
        if !self.looks.is_multiple_of(TERM) {
            return;
        }
        self.used[usize::from(self.is_ones)] = std::mem::take(&mut self.used_now);
        let [zeroes, ones] = self.used;
        let is_doubted =
            self.looks / TERM % TERMS_PER_DOUBT == 1 && zeroes.max(ones) < AMPLE * TERM as usize;
        self.is_ones = (ones > zeroes) != is_doubted;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 10,000 misses in so many extents raise a look, on a node with room for 100.
    fn looks(extents: u64, evicted_one_in: u64) -> usize {
        let mut readers = Readers::default();
        let is_due = |&nth: &u64| {
            let (extent, now) = (Extent(nth * 7919 % extents * 1024), JobTime(nth * 1000));
            readers
                .on_leap(Addr(1), extent, nth % evicted_one_in == 0, || 100 * Extent::SIZE, now)
                .is_some()
        };
        (0..10_000).filter(is_due).count()
    }

    #[test]
    fn a_reader_ranges_over_more_than_a_node_and_misses_what_was_evicted() {
        assert_eq!([looks(200, 2), looks(90, 2), looks(200, 50)], [309, 0, 0]);
    }

    #[test]
    fn an_instruction_that_reads_among_a_tables_blocks_is_its_kin() {
        let mut readers = Readers::default();
        (0..100).for_each(|nth| readers.on_reader(Addr(1), Extent(nth)));
        let finding = |readers: &mut Readers, first: u64| {
            let mut miss =
                |nth| readers.on_leap(Addr(2), Extent(nth), false, || 1 << 40, JobTime(0));
            (first..first + SAMPLE as u64).find_map(&mut miss)
        };
        assert_eq!([0, 90].map(|it| finding(&mut readers, it)), [Some(Finding::Kin), None]);
        readers.forget_table();
        assert_eq!(finding(&mut readers, 0), None);
    }

    #[test]
    fn the_filler_that_lists_what_is_used_is_kept() {
        for good in [0, u8::MAX] {
            let mut filler = Filler::default();
            let looks = (0..320).filter(|_| {
                let is_good = filler.byte() == good;
                filler.on_list(if is_good { 100 } else { 2 });
                is_good
            });
            assert!(looks.count() >= 304);
        }
    }
}
