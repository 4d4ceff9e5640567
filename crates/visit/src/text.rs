//! The program's code, as a host interprets it.

use std::io;

use tessellate_interpreter::{Code, Exact, Memory, Stop};

/// Each instruction is compared with the program's bytes once in a batch of visits.
pub struct Text {
    pub code: Code,
    batch: u64,
    /// For each instruction, the last batch in which that was done.
    checked: Vec<u64>,
}

impl Text {
    pub fn new() -> io::Result<Text> {
        Ok(Text { code: Code::new()?, batch: 1, checked: Vec::new() })
    }

    pub fn begin_batch(&mut self) {
        self.batch += 1;
    }

    /// The index of the instruction that `cpu` has come to.
    #[inline(always)]
    pub fn next(&mut self, cpu: &Exact, memory: &mut impl Memory) -> Result<usize, Stop> {
        let known = self.code.find_known(cpu.cpu().rip);
        match known.filter(|&index| self.checked.get(index) == Some(&self.batch)) {
            Some(index) => Ok(index),
            None => self.check(cpu, memory),
        }
    }

    #[inline(never)]
    fn check(&mut self, cpu: &Exact, memory: &mut impl Memory) -> Result<usize, Stop> {
        let index = cpu.decode(&mut self.code, memory)?;
        self.checked.resize(self.checked.len().max(index + 1), 0);
        self.checked[index] = self.batch;
        Ok(index)
    }
}
