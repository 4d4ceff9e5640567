//! The little programs that litmus tests are made of, and what running one can show.

use std::fmt;

/// A shared 64-bit word. Each starts at 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Variable {
    X,
    Y,
}

pub const VARIABLES: usize = 2;

/// Signed, because a load that returns what an earlier trial stored shows as a negative value.
pub type Value = i64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Instruction {
    /// `mov` to memory.
    Store(Variable, Value),
    /// `mov` from memory.
    Load(Variable),
    /// `xchg`.
    Swap(Variable, Value),
    /// `lock xadd`.
    Add(Variable, Value),
    /// `mfence`.
    Fence,
}

impl Instruction {
    /// Whether it leaves what it found in a register, which makes that part of the outcome.
    pub fn reads(self) -> bool {
        matches!(self, Self::Load(_) | Self::Swap(..) | Self::Add(..))
    }
}

#[derive(Clone, Debug)]
pub struct Program {
    pub name: String,
    pub threads: Vec<Vec<Instruction>>,
}

impl Program {
    /// How many registers the threads before `thread` fill, and so where its own start in an
    /// outcome.
    pub fn registers_before(&self, thread: usize) -> usize {
        self.threads[..thread].iter().flatten().filter(|instruction| instruction.reads()).count()
    }

    pub fn registers(&self) -> usize {
        self.registers_before(self.threads.len())
    }
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let threads: Vec<_> = self.threads.iter().map(|thread| format!("{thread:?}")).collect();
        write!(f, "{}: {}", self.name, threads.join(" | "))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Outcome {
    /// Everything read, thread by thread in program order.
    pub registers: Vec<Value>,
    /// The variables once every thread has finished.
    pub memory: [Value; VARIABLES],
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [x, y] = self.memory;
        write!(f, "read {:?}, left X={x} Y={y}", self.registers)
    }
}
