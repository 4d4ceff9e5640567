//! Runahead execution: while a thread waits for memory, find the next accesses that it will wait for.
//!
//! The thread's instructions are interpreted from the one that faulted, and change nothing: stores
//! go to a private buffer. A value is *unknown* if it comes from absent memory, or from another
//! unknown value. Each access to a known address is reported as a [`Touch`]. So this finds pointers
//! that are followed, hashes, strides, and stores that follow loads, with no rule for any of them.
//!
//! - `tessellate-interpreter` carries the instructions out, against `memory`.
//! - `path` chooses the way at a branch on an unknown value, and cuts loops short, by their `trends`.
//! - [`Pages`] turns touches into misses, for a memory that comes in pages.
//! - A [`scout`] is many times as fast, but knows nothing of unknowns. It lists the lines of a table.
//!
//! What it reports is only a guess, and nothing may depend on its being right.

mod memory;
mod pages;
mod path;
pub mod scout;
mod trends;

use std::io;

pub use memory::{LINE_SIZE, Peek, Touch};
use memory::{Lines, Memory};
pub use pages::{Miss, Paged, Pages, Present};
use path::Path;
use tessellate_interpreter::{Code, Cpu, Flow};
use tessellate_types::{Addr, Registers, VectorState};
use trends::Trends;

/// Serves any thread of one program, one at a time, and gets better as it comes to know the code.
/// It learns which way branches go from those whose outcome it knows.
pub struct Interpreter {
    code: Code,
    trends: Trends,
    lines: Lines,
    path: Path,
}

/// One look into a thread's future.
pub struct Run<'a, P> {
    code: &'a mut Code,
    trends: &'a mut Trends,
    path: &'a mut Path,
    memory: Memory<'a, P>,
    cpu: Cpu,
}

impl Interpreter {
    /// Fails if the host allows no memory that can be both written and run.
    pub fn new() -> io::Result<Interpreter> {
        let (trends, lines, path) = Default::default();
        Ok(Interpreter { code: Code::new()?, trends, lines, path })
    }

    /// It then finds nothing in code that it has not seen, and should be replaced.
    pub fn is_full(&self) -> bool {
        self.code.is_full()
    }

    /// The vector registers begin unknown.
    pub fn start<P>(&mut self, registers: &Registers, peek: P) -> Run<'_, P> {
        let Interpreter { code, trends, lines, path } = self;
        path.restart();
        Run { code, trends, path, memory: Memory::new(lines, peek), cpu: Cpu::new(registers) }
    }
}

impl<M> Run<'_, Pages<M>> {
    /// The instruction reads slices, of which other threads have fetched most. So the run hurries from each to the next.
    pub fn skim_slices(&mut self, instruction: Addr) {
        (self.memory.peek.followed, self.path.is_hasty) = (Some(instruction), true);
    }
}

impl<P: Peek> Run<'_, P> {
    /// Interprets up to this many instructions. Returns false if there is no way on.
    pub fn advance(&mut self, instructions: u32) -> bool {
        for _ in 0..instructions {
            if !self.step() && !self.path.backtrack(&mut self.cpu, self.memory.found) {
                return false;
            }
        }
        true
    }

    /// Before it advances.
    pub fn set_vectors(&mut self, vectors: &VectorState) {
        self.cpu.set_vectors(vectors);
    }

    pub fn peek(&mut self) -> &mut P {
        &mut self.memory.peek
    }

    /// Returns false at a dead end: a system call, which may wait for long, a trap, or a jump to who knows where.
    #[inline(always)]
    fn step(&mut self) -> bool {
        let Run { code, trends, path, memory, cpu } = self;
        let rip = cpu.rip;
        let Some(index) = code.find(rip, |into| memory.fetch(rip, into)) else { return false };
        let op = &code[index];
        trends.before(index, op, cpu);
        memory.instruction = rip;
        let Ok(flow) = cpu.execute(code, index, memory) else { return false };
        if matches!(flow, Flow::Branch(_)) {
            trends.at_branch(index, op, cpu);
        }
        path.follow(flow, index, cpu, code, trends, memory);
        true
    }
}
