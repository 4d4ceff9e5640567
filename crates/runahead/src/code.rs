//! Decoded instructions, and what runs have seen each of them do.
//!
//! Code that changes is not noticed until the cache is next emptied. That only spoils guesses.

use std::ops::{Index, IndexMut};

use iced_x86::{Decoder, DecoderOptions};
use rustc_hash::FxHashMap;
use tessellate_types::LONGEST_INSTRUCTION;

use crate::decode::Decoded;
use crate::memory::Memory;

/// About 3 MB, and more than the paths between one program's misses have been seen to need.
const MOST_INSTRUCTIONS: usize = 16 << 10;

#[derive(Default)]
pub struct Code {
    indices: FxHashMap<u64, usize>,
    entries: Vec<Entry>,
    last: usize,
}

pub struct Entry {
    pub decoded: Decoded,
    /// Of its address or, for a branch, of the difference that it tests.
    pub trend: Trend,
    /// What last came after it, which saves looking that up.
    next: usize,
}

/// A value that may change by the same amount at each turn of a loop.
#[derive(Clone, Copy, Default)]
pub struct Trend {
    pub last: u64,
    step: i64,
    is_steady: bool,
}

impl Trend {
    pub fn note(&mut self, value: Option<u64>) {
        *self = value.map_or(Trend::default(), |value| {
            let step = value.wrapping_sub(self.last) as i64;
            Trend { last: value, step, is_steady: step == self.step }
        });
    }

    pub fn is_moving(self) -> bool {
        self.step != 0
    }

    pub fn step(self) -> Option<i64> {
        (self.is_steady && self.step != 0).then_some(self.step)
    }
}

impl Code {
    pub fn is_full(&self) -> bool {
        self.entries.len() > MOST_INSTRUCTIONS
    }

    /// `None` if there is no instruction to be read at `rip`.
    pub fn find(&mut self, rip: u64, memory: &mut Memory) -> Option<usize> {
        let expected = self.entries.get(self.last).map(|last| last.next);
        let index = match expected.filter(|&it| self.entries[it].decoded.instruction.ip() == rip) {
            Some(index) => index,
            None => self.look_up(rip, memory)?,
        };
        self.entries[std::mem::replace(&mut self.last, index)].next = index;
        Some(index)
    }

    fn look_up(&mut self, rip: u64, memory: &mut Memory) -> Option<usize> {
        if let Some(&index) = self.indices.get(&rip) {
            return Some(index);
        }
        let byte = |n: usize| memory.load(rip.wrapping_add(n as u64), 1).map(|byte| byte as u8);
        let bytes: Vec<u8> = (0..LONGEST_INSTRUCTION).map_while(byte).collect();
        let instruction = Decoder::with_ip(64, &bytes, rip, DecoderOptions::NONE).decode();
        if instruction.is_invalid() {
            return None;
        }
        self.indices.insert(rip, self.entries.len());
        self.entries.push(Entry {
            decoded: Decoded::new(instruction),
            trend: Trend::default(),
            next: 0,
        });
        Some(self.entries.len() - 1)
    }
}

impl Index<usize> for Code {
    type Output = Entry;

    fn index(&self, index: usize) -> &Entry {
        &self.entries[index]
    }
}

impl IndexMut<usize> for Code {
    fn index_mut(&mut self, index: usize) -> &mut Entry {
        &mut self.entries[index]
    }
}
