//! Lists the outcomes that a memory model allows, by trying every schedule of an abstract machine.
//!
//! The machine is that of x86-TSO: one memory, and a first-in first-out store buffer for each
//! thread. The stricter models are the same machine with fewer moves.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::fmt;

use crate::program::{Instruction, Outcome, Program, VARIABLES, Value, Variable};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Model {
    /// Whole threads run one after another. Any other outcome proves that threads raced.
    #[value(skip)]
    Serial,
    /// Sequential consistency: instructions interleave, and each acts on memory at once.
    Sc,
    /// x86-TSO: a store may also wait in its thread's buffer while later loads go ahead.
    Tso,
}

impl fmt::Display for Model {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Serial => "serial execution",
            Self::Sc => "sequential consistency",
            Self::Tso => "x86-TSO",
        })
    }
}

impl Model {
    pub fn outcomes(self, program: &Program) -> BTreeSet<Outcome> {
        let start = Machine {
            threads: vec![Thread::default(); program.threads.len()],
            memory: [0; VARIABLES],
        };
        let mut visited = HashSet::new();
        let mut pending = vec![start];
        let mut outcomes = BTreeSet::new();
        while let Some(machine) = pending.pop() {
            let moves: Vec<_> = (0..program.threads.len())
                .flat_map(|thread| {
                    [machine.execute(self, program, thread), machine.drain_one(thread)]
                })
                .flatten()
                .collect();
            // A waiting thread can always drain its buffer, so a machine without moves has
            // finished.
            if moves.is_empty() {
                outcomes.insert(machine.outcome());
            }
            pending.extend(moves.into_iter().filter(|next| visited.insert(next.clone())));
        }
        outcomes
    }
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Thread {
    executed: usize,
    registers: Vec<Value>,
    buffer: VecDeque<(Variable, Value)>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Machine {
    threads: Vec<Thread>,
    memory: [Value; VARIABLES],
}

impl Machine {
    /// The machine after the next instruction of thread `index`, if there is one and it may run
    /// now.
    fn execute(&self, model: Model, program: &Program, index: usize) -> Option<Self> {
        let instruction = *program.threads[index].get(self.threads[index].executed)?;
        if model == Model::Serial && self.unfinished(program).is_some_and(|other| other != index) {
            return None;
        }
        let mut next = self.clone();
        let Self { threads, memory } = &mut next;
        let thread = &mut threads[index];
        match instruction {
            Instruction::Store(variable, value) if model == Model::Tso => {
                thread.buffer.push_back((variable, value))
            }
            Instruction::Store(variable, value) => memory[variable as usize] = value,
            Instruction::Load(variable) => {
                let buffered = thread.buffer.iter().rfind(|store| store.0 == variable);
                thread.registers.push(buffered.map_or(memory[variable as usize], |store| store.1));
            }
            // Fences and locked instructions wait for the buffer.
            _ if !thread.buffer.is_empty() => return None,
            Instruction::Fence => {}
            Instruction::Swap(variable, value) => {
                thread.registers.push(std::mem::replace(&mut memory[variable as usize], value));
            }
            Instruction::Add(variable, value) => {
                thread.registers.push(memory[variable as usize]);
                memory[variable as usize] += value;
            }
        }
        thread.executed += 1;
        Some(next)
    }

    /// The machine after the oldest buffered store of thread `index` reaches memory.
    fn drain_one(&self, index: usize) -> Option<Self> {
        let mut next = self.clone();
        let (variable, value) = next.threads[index].buffer.pop_front()?;
        next.memory[variable as usize] = value;
        Some(next)
    }

    /// A thread that has started and not finished.
    fn unfinished(&self, program: &Program) -> Option<usize> {
        self.threads
            .iter()
            .zip(&program.threads)
            .position(|(thread, code)| (1..code.len()).contains(&thread.executed))
    }

    fn outcome(&self) -> Outcome {
        let registers =
            self.threads.iter().flat_map(|thread| thread.registers.iter().copied()).collect();
        Outcome { registers, memory: self.memory }
    }
}
