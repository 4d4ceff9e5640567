//! The program's code, as a host interprets it.

use std::io;

use tessellate_interpreter::{Code, Exact, Memory, Stop};

/// Each instruction is compared with the program's bytes once in a batch of visits.
pub struct Text {
    pub code: Code,
    /// A bit for each index, once that has been done.
    checked: Vec<u64>,
}

impl Text {
    pub fn new() -> io::Result<Text> {
        Ok(Text { code: Code::new()?, checked: Vec::new() })
    }

    pub fn begin_batch(&mut self) {
        self.checked.fill(0);
    }

    #[inline(always)]
    pub fn are_checked(&self, place: usize, bits: u64) -> bool {
        self.checked.get(place).is_some_and(|checked| checked & bits == bits)
    }

    /// The index of the instruction that `cpu` has come to.
    #[inline(always)]
    pub fn next(&mut self, cpu: &Exact, memory: &mut impl Memory) -> Result<usize, Stop> {
        let known = self.code.find_known(cpu.cpu().rip);
        match known.filter(|&index| self.are_checked(index / 64, 1 << (index % 64))) {
            Some(index) => Ok(index),
            None => self.check(cpu, memory),
        }
    }

    #[inline(never)]
    fn check(&mut self, cpu: &Exact, memory: &mut impl Memory) -> Result<usize, Stop> {
        let index = cpu.decode(&mut self.code, memory)?;
        self.checked.resize(self.checked.len().max(index / 64 + 1), 0);
        self.checked[index / 64] |= 1 << (index % 64);
        Ok(index)
    }
}
