//! Arrays of many locks, each with the little that it guards.
//!
//! Visits serve those well unless their sections store to pages that were not lent, or crowd a few
//! hosts. Then the array's pages are split, and each record goes whole to the node that takes its lock.

use rustc_hash::FxHashMap;
use tessellate_types::{Addr, Extent, Span};

/// An extent is judged by so many misses at locks.
const MISSES: usize = 24;
/// How many of them must be at different words: to become an array, and to stay one.
const DISTINCT: [usize; 2] = [23, 16];
/// So many times in a row, a third of them must have been slow. The first visits always are.
const SLOW_SPELLS: u32 = 6;
const RECORD_LENS: std::ops::RangeInclusive<u64> = 24..=256;
/// Locks in more than these are a table's.
const MOST_EXTENTS: usize = 32;

#[derive(Default)]
pub struct Stripes {
    extents: FxHashMap<Extent, Sightings>,
    /// That any thread missed.
    last_lock: Addr,
}

#[derive(Default)]
struct Sightings {
    /// Since it was last judged.
    locks: Vec<Addr>,
    slow_misses: usize,
    slow_spells: u32,
    /// With the length of its records.
    array: Option<(Span, u64)>,
}

impl Stripes {
    pub fn on_miss(&mut self, lock: Addr, was_slow: bool) {
        if self.extents.len() > MOST_EXTENTS {
            self.extents.clear();
        }
        let Sightings { locks, slow_misses, slow_spells, array } =
            self.extents.entry(lock.page().extent()).or_default();
        if let Some((span, len)) = array
            && lock.0.abs_diff(span.start.0).is_multiple_of(*len)
        {
            *span = Span { start: span.start.min(lock), end: span.end.max(lock + *len) };
        }
        locks.push(lock);
        *slow_misses += usize::from(was_slow);
        if locks.len() == MISSES {
            *slow_spells = if 3 * std::mem::take(slow_misses) >= MISSES {
                slow_spells.saturating_add(1)
            } else {
                0
            };
            locks.sort_unstable();
            locks.dedup();
            let are_many = locks.len() >= DISTINCT[usize::from(array.is_some())];
            let len = locks.windows(2).map(|pair| pair[1] - pair[0]).fold(0, common_divisor);
            let span = Span { start: locks[0], end: locks[locks.len() - 1] + len };
            *array = array
                .or((RECORD_LENS.contains(&len) && *slow_spells >= SLOW_SPELLS)
                    .then_some((span, len)))
                .filter(|_| are_many);
            locks.clear();
        }
    }

    /// A thread has missed at `lock`, after `last`. Returns whether it is going through an array by itself.
    pub fn is_lone_scan(&mut self, last: Addr, lock: Addr) -> bool {
        std::mem::replace(&mut self.last_lock, lock) == last
            && self.record(lock).is_some_and(|it| it.len() == lock.0.abs_diff(last.0))
    }

    /// The record that has `addr`.
    pub fn record(&self, addr: Addr) -> Option<Span> {
        let (span, len) = self.array_in(addr.page().extent()).filter(|it| it.0.contains(addr))?;
        Some(Span::at(addr - (addr - span.start) % len, len))
    }

    pub fn array_in(&self, extent: Extent) -> Option<(Span, u64)> {
        self.extents.get(&extent)?.array
    }
}

fn common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { common_divisor(b, a % b) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_array_is_found_by_slow_misses_at_many_locks() {
        let (mut stripes, lock) = (Stripes::default(), |nth| Addr(0x10008) + 48 * nth);
        let mut after = |(locks, was_slow): (u64, bool)| {
            (0..6 * 24).for_each(|nth| stripes.on_miss(lock(nth % locks), was_slow));
            stripes.record(lock(9) + 44)
        };
        let record = Some(Span::at(lock(9), 48));
        assert_eq!(
            [(20, true), (24, false), (24, true), (20, false), (3, true)].map(&mut after),
            [None, None, record, record, None]
        );
    }
}
