//! Instructions that miss at a new word each time and take no lock, as at a task's count of references.
//!
//! No visitor follows to such a word. Its page would only go to the host and back, so it is fetched.
//! So is the part of a split page that holds one counter of many, since few threads want each.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tessellate_types::Addr;

use super::MOST_RECORDS;

/// In a row, for one instruction.
const MOST_STRAY_VISITS: u8 = 8;
/// An instruction that keeps to so many words is at a counter that all threads share.
const FEW_WORDS: usize = 3;
const MOST_WANDERING: u8 = 8;
const REMEMBERED_MISSES: usize = 1024;

/// What one node knows of them.
pub struct Strays {
    instructions: FxHashMap<Addr, Instruction>,
    /// Instructions and words, each where its hash says.
    missed: Vec<[Addr; 2]>,
}

#[derive(Default)]
struct Instruction {
    stray_visits: u8,
    takes_locks: bool,
    words: [Addr; FEW_WORDS],
    /// Its misses at other words than those, since it last kept to them for long.
    wandering: u8,
    /// And at those, in a row.
    settled: u8,
}

impl Default for Strays {
    fn default() -> Self {
        Strays {
            instructions: FxHashMap::default(),
            missed: vec![[Addr::NULL; 2]; REMEMBERED_MISSES],
        }
    }
}

impl Strays {
    /// Returns whether a visit may serve this miss.
    pub fn on_miss(&mut self, instruction: Addr, word: Addr, is_split: bool) -> bool {
        let miss = [instruction, word];
        let slot = &mut self.missed[FxBuildHasher.hash_one(miss) as usize % REMEMBERED_MISSES];
        let is_repeat = std::mem::replace(slot, miss) == miss;
        let it = self.instruction(instruction);
        if it.words.contains(&word) {
            it.settled = it.settled.saturating_add(1);
            it.wandering *= u8::from(it.settled < u8::MAX);
        } else {
            it.words.rotate_right(1);
            (it.words[0], it.wandering, it.settled) = (word, it.wandering.saturating_add(1), 0);
        }
        let is_one_of_many =
            is_split && it.stray_visits > 0 && !it.takes_locks && it.wandering >= MOST_WANDERING;
        !is_one_of_many && (is_repeat || it.stray_visits < MOST_STRAY_VISITS)
    }

    pub fn on_visit(&mut self, instruction: Addr, was_for_lock: bool) {
        let it = self.instruction(instruction);
        it.stray_visits = if was_for_lock { 0 } else { it.stray_visits.saturating_add(1) };
        it.takes_locks |= was_for_lock;
    }

    fn instruction(&mut self, instruction: Addr) -> &mut Instruction {
        if self.instructions.len() == MOST_RECORDS {
            self.instructions.clear();
        }
        self.instructions.entry(instruction).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a hundred misses that go round so many words.
    fn visits(words: u64, takes_lock: bool, is_split: bool) -> usize {
        let (mut strays, instruction) = (Strays::default(), Addr(1));
        let is_visit = |n: &u64| {
            let is_visit = strays.on_miss(instruction, Addr(0x5000 + n % words * 64), is_split);
            is_visit.then(|| strays.on_visit(instruction, takes_lock)).is_some()
        };
        (0..100).filter(is_visit).count()
    }

    #[test]
    fn a_counter_and_an_array_of_locks_are_visited() {
        assert_eq!([visits(1, false, true), visits(100, true, true)], [100, 100]);
    }

    #[test]
    fn words_that_are_used_once_and_split_arrays_of_counters_are_not() {
        assert_eq!([visits(100, false, false), visits(32, false, true)], [8, 7]);
    }
}
