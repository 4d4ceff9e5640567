//! Runahead execution: while a thread waits for one page, find the next ones that it will miss.
//!
//! The thread's instructions are interpreted from the one that faulted, and change nothing: stores
//! go to a private buffer. A value is *unknown* if it comes from an absent page, from another
//! unknown value, or from an instruction that is not modelled. An access to a known address in an
//! absent page is reported as a [`Miss`]. So this finds pointers that are followed, strides, and
//! stores that follow loads, with no rule for any of them.
//!
//! - `decode` puts instructions in a form that is quick to interpret, and `code` keeps them.
//! - `cpu` carries them out, against `memory`.
//! - `path` chooses the way at a branch on an unknown value, and cuts loops short.
//!
//! What it reports is only a guess, and nothing may depend on its being right.

mod code;
mod cpu;
mod decode;
mod memory;
mod path;

use code::Code;
use cpu::{Cpu, Flow};
use memory::{Buffers, Memory};
pub use memory::{Miss, Peek, Present};
use path::Path;
use tessellate_types::Registers;

/// Serves any thread of one program, one at a time, and gets quicker as it comes to know the code.
#[derive(Default)]
pub struct Interpreter {
    code: Code,
    buffers: Buffers,
    path: Path,
}

/// One look into a thread's future.
pub struct Run<'a> {
    code: &'a mut Code,
    path: &'a mut Path,
    memory: Memory<'a>,
    cpu: Cpu,
}

impl Interpreter {
    pub fn start<'a>(&'a mut self, registers: &Registers, peek: &'a mut dyn Peek) -> Run<'a> {
        if self.code.is_full() {
            *self = Interpreter::default();
        }
        self.path.restart();
        let memory = Memory::new(&mut self.buffers, peek);
        Run { code: &mut self.code, path: &mut self.path, memory, cpu: Cpu::new(registers) }
    }
}

impl Run<'_> {
    /// Interprets up to this many instructions. Returns false if there is no way on.
    pub fn advance(&mut self, instructions: u32) -> bool {
        (0..instructions)
            .all(|_| self.step() || self.path.backtrack(&mut self.cpu, self.memory.found))
    }

    /// Those found since this was last called, in order. No page comes twice for one access.
    pub fn misses(&mut self) -> impl Iterator<Item = Miss> {
        self.memory.take_misses()
    }

    /// Returns false at a dead end.
    fn step(&mut self) -> bool {
        let Some(index) = self.code.find(self.cpu.rip, &mut self.memory) else { return false };
        match self.cpu.execute(&mut self.code[index], &mut self.memory) {
            Flow::DeadEnd => return false,
            flow => self.path.follow(flow, index, &mut self.cpu, self.code, &mut self.memory),
        }
        true
    }
}
