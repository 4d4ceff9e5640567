//! Skipping a stretch of a [sweep](crate::Sweep) that its thread has made before.
//!
//! When few of a pool's queues have tasks left, each task costs a look at hundreds of empty ones. A
//! *stretch* records all that some of those looks used, and all that they left behind. If the
//! instructions, registers and bytes that it used are the same again, so is its result.
//!
//! Nobody else can reach lent or withdrawn bytes, so each is compared once. Loads from the page
//! tables are all made again, in their order.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_interpreter::{Op, Parts};
use tessellate_types::{Addr, Registers};

use crate::bytes::Bytes;
use crate::footprint::{Footprint, Word};
use crate::text::Text;
use crate::{Host, Sweep};

/// About 100 MB, and enough for a thousand threads that each try a thousand queues.
const MOST_STRETCHES: usize = 100_000;
/// They are forgotten after so many visits in a row that were no sweeps.
const MOST_OTHER_VISITS: u32 = 100_000;

#[derive(Default)]
pub struct Stretches {
    /// By the address of its thread's variables, and the lock that it comes after.
    known: FxHashMap<(u64, Addr), Box<Stretch>>,
    /// All threads use the same words of the host's, so those lists are shared.
    lists: FxHashSet<Arc<[Word]>>,
    other_visits: u32,
}

/// A stretch that is being interpreted.
pub struct Draft {
    after: Addr,
    start: Registers,
    used: Parts,
    /// It has used no state that a replay would not compare.
    is_general: bool,
    /// A bit for each index.
    instructions: Vec<u64>,
}

struct Stretch {
    registers: [Registers; 2],
    used: Parts,
    /// The words of those bits that have any, with their places.
    instructions: Box<[(usize, u64)]>,
    lent: Box<[Word]>,
    withdrawn: Arc<[Word]>,
    mapped: Arc<[Word]>,
    stores: Box<[Word]>,
    sweep: Sweep,
}

impl Draft {
    pub fn new(after: Addr, start: Registers) -> Draft {
        Draft { after, start, used: Parts::NONE, is_general: true, instructions: Vec::new() }
    }

    #[inline]
    pub fn on_instruction(&mut self, index: usize, op: &Op) {
        self.used |= op.uses();
        self.is_general &= op.is_general();
        if self.instructions.len() <= index / 64 {
            self.instructions.resize(index / 64 + 1, 0);
        }
        self.instructions[index / 64] |= 1 << (index % 64);
    }
}

impl Stretches {
    pub fn on_visit(&mut self, was_sweep: bool) {
        self.other_visits = if was_sweep { 0 } else { self.other_visits + 1 };
        let size = self.known.len().max(self.lists.len());
        if self.other_visits == MOST_OTHER_VISITS || size >= MOST_STRETCHES {
            *self = Stretches::default();
        }
    }

    pub fn add(&mut self, draft: Draft, footprint: Footprint, end: Registers, sweep: Sweep) {
        let Draft { after, start, used, is_general, instructions } = draft;
        let Some(words) = footprint.finish().filter(|_| is_general) else {
            return;
        };
        let stretch = Stretch {
            registers: [start, end],
            used,
            instructions: instructions.into_iter().enumerate().filter(|it| it.1 != 0).collect(),
            lent: words.lent.into(),
            withdrawn: self.share(&words.withdrawn),
            mapped: self.share(&words.mapped),
            stores: words.stores.into(),
            sweep,
        };
        self.known.insert((start.fs_base, after), Box::new(stretch));
    }

    fn share(&mut self, words: &[Word]) -> Arc<[Word]> {
        let list = self.lists.get(words).cloned().unwrap_or_else(|| words.into());
        self.lists.insert(list.clone());
        list
    }

    /// Returns how far the sweep has then come. With `None`, nothing has changed.
    pub fn replay(
        &self,
        after: Addr,
        registers: &mut Registers,
        text: &Text,
        bytes: &mut Bytes<impl Host>,
    ) -> Option<Sweep> {
        let it = self.known.get(&(registers.fs_base, after))?;
        let [start, end] = it.registers.map(|mut recorded| {
            let all = recorded.general_mut().into_iter().zip(registers.general()).enumerate();
            let unused = all.filter(|(number, _)| !it.used.meets(Parts::general(*number)));
            unused.for_each(|(_, (recorded, now))| *recorded = now);
            recorded
        });
        let is_same = start == *registers
            && it.instructions.iter().all(|&(place, bits)| text.are_checked(place, bits))
            && it.lent.iter().chain(&*it.withdrawn).all(|word| bytes.holds_privately(word))
            && it.mapped.iter().all(|word| bytes.holds_mapped(word));
        is_same.then(|| {
            it.stores.iter().for_each(|word| bytes.put(word));
            *registers = end;
            it.sweep
        })
    }
}
