//! Instructions that miss at a new word each time and take no lock, as at a task's count of references.
//!
//! No visitor follows to such a word. Its page would only go to the host and back, so it is fetched.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tessellate_types::Addr;

use super::MOST_RECORDS;

/// In a row, for one instruction.
const MOST_STRAY_VISITS: u8 = 8;
const REMEMBERED_MISSES: usize = 1024;

/// What one node knows of them.
pub struct Strays {
    visits: FxHashMap<Addr, u8>,
    /// Instructions and words, each where its hash says.
    missed: Vec<[Addr; 2]>,
}

impl Default for Strays {
    fn default() -> Self {
        Strays { visits: FxHashMap::default(), missed: vec![[Addr::NULL; 2]; REMEMBERED_MISSES] }
    }
}

impl Strays {
    /// Returns whether a visit may serve this miss.
    pub fn on_miss(&mut self, instruction: Addr, word: Addr) -> bool {
        let miss = [instruction, word];
        let slot = &mut self.missed[FxBuildHasher.hash_one(miss) as usize % REMEMBERED_MISSES];
        std::mem::replace(slot, miss) == miss
            || self.visits.get(&instruction).is_none_or(|&it| it < MOST_STRAY_VISITS)
    }

    pub fn on_visit(&mut self, instruction: Addr, was_for_lock: bool) {
        if self.visits.len() == MOST_RECORDS {
            self.visits.clear();
        }
        let visits = self.visits.entry(instruction).or_default();
        *visits = if was_for_lock { 0 } else { visits.saturating_add(1) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn visits(step: u64, takes_lock: bool) -> usize {
        let (mut strays, instruction) = (Strays::default(), Addr(1));
        let is_visit = |n: &u64| {
            let is_visit = strays.on_miss(instruction, Addr(0x5000 + n * step));
            is_visit.then(|| strays.on_visit(instruction, takes_lock)).is_some()
        };
        (0..100).filter(is_visit).count()
    }

    #[test]
    fn a_counter_and_an_array_of_locks_are_visited_but_no_word_that_is_used_once() {
        assert_eq!([visits(0, false), visits(64, true), visits(64, false)], [100, 100, 8]);
    }
}
