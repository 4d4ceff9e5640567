//! The instructions that have been decoded, and their stubs.

use std::io;
use std::ops::Index;

use iced_x86::InstructionInfoFactory;
use rustc_hash::FxHashMap;
use tessellate_sys::stubs::Stubs;
use tessellate_types::LONGEST_INSTRUCTION;

use crate::op::Op;

/// About 5 MB, and more than the paths between one program's misses have been seen to need.
const MOST_INSTRUCTIONS: u16 = 16 << 10;

pub struct Code {
    indices: FxHashMap<u64, usize>,
    ops: Vec<Op>,
    /// For each: the addresses and indices of the last two that came after it, which saves looking them up.
    successors: Vec<[(u64, usize); 2]>,
    last: usize,
    factory: InstructionInfoFactory,
    pub(crate) stubs: Stubs,
}

impl Code {
    /// Fails if the host allows no memory that can be both written and run.
    pub fn new() -> io::Result<Code> {
        let (indices, ops, successors, last) = Default::default();
        let (factory, stubs) = (InstructionInfoFactory::new(), Stubs::new(MOST_INSTRUCTIONS)?);
        Ok(Code { indices, ops, successors, last, factory, stubs })
    }

    /// It then decodes no more, and should be replaced.
    pub fn is_full(&self) -> bool {
        self.ops.len() >= MOST_INSTRUCTIONS.into()
    }

    /// The index of the instruction at `rip`. They are numbered from zero as they are first found.
    /// Only then is `fetch` called, for the bytes there and their count, so changed code goes unnoticed.
    #[inline(always)]
    pub fn find(
        &mut self,
        rip: u64,
        fetch: impl FnOnce(&mut [u8; LONGEST_INSTRUCTION]) -> usize,
    ) -> Option<usize> {
        self.last = match self.successors.get(self.last) {
            // The CPU can guess this one without waiting for a load.
            _ if self
                .ops
                .get(self.last + 1)
                .is_some_and(|op| op.instruction.ip() == rip && !op.is_stale) =>
            {
                self.last + 1
            }
            Some(&[(at, index), _]) if at == rip => index,
            Some(&[_, (at, index)]) if at == rip => index,
            _ => self.look_up(rip, fetch)?,
        };
        Some(self.last)
    }

    /// The same, but it decodes nothing.
    #[inline(always)]
    pub fn find_known(&mut self, rip: u64) -> Option<usize> {
        self.find(rip, |_| 0).filter(|_| rip >> 47 == 0)
    }

    #[inline(never)]
    fn look_up(
        &mut self,
        rip: u64,
        fetch: impl FnOnce(&mut [u8; LONGEST_INSTRUCTION]) -> usize,
    ) -> Option<usize> {
        let index = match self.indices.get(&rip) {
            Some(&index) => index,
            None if self.is_full() => return None,
            None => {
                let (mut bytes, index) = ([0; LONGEST_INSTRUCTION], self.ops.len());
                let len = fetch(&mut bytes);
                self.ops.push(Op::decode(&bytes[..len], rip, &mut self.factory, &mut self.stubs)?);
                self.successors.push([(rip, index); 2]);
                self.indices.insert(rip, index);
                index
            }
        };
        let successors = &mut self.successors[self.last];
        *successors = [(rip, index), successors[0]];
        Some(index)
    }

    /// As [`Code::find`], but it is always the instruction that `bytes` begins with.
    pub(crate) fn find_exactly(&mut self, rip: u64, bytes: &[u8]) -> Option<usize> {
        let fetch = |into: &mut [u8; LONGEST_INSTRUCTION]| {
            into[..bytes.len()].copy_from_slice(bytes);
            bytes.len()
        };
        let index = match self.ops.get(self.last) {
            Some(op) if op.instruction.ip() == rip && !op.is_stale => self.last,
            _ => self.find(rip, fetch)?,
        };
        if bytes.starts_with(self.ops[index].bytes()) {
            return Some(index);
        }
        self.indices.remove(&rip);
        self.ops[index].is_stale = true;
        for (own, successors) in self.successors.iter_mut().enumerate() {
            // No instruction is looked for at an address that is not canonical.
            successors.iter_mut().filter(|it| it.0 == rip).for_each(|it| *it = (1 << 63, own));
        }
        self.find_exactly(rip, bytes)
    }
}

impl Index<usize> for Code {
    type Output = Op;

    #[inline]
    fn index(&self, index: usize) -> &Op {
        &self.ops[index]
    }
}
