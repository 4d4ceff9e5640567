//! Answers `RDTSC` and `RDTSCP` in the CPU's place.

use std::arch::x86_64::_rdtsc;

use tessellate_types::{CycleCounter, Registers};

use super::Vcpu;
use crate::vdso;

#[derive(Clone, Copy)]
pub struct CounterAnswers {
    /// `None` for the CPU's own.
    pub counter: Option<CycleCounter>,
    pub core: u32,
}

impl Vcpu {
    /// While there are any, each run costs two system calls more, and each reading of a clock a trap.
    pub fn set_counter_answers(&mut self, answers: Option<CounterAnswers>) {
        (self.counter_answers, self.frame.traps_counter) = (answers, answers.is_some());
    }
}

impl CounterAnswers {
    pub(super) fn give(self, registers: &mut Registers, names_core: bool) {
        let ticks = match self.counter.zip(vdso::job_time()) {
            Some((counter, now)) => counter.at(now),
            // SAFETY: every x86-64 CPU has the instruction.
            None => unsafe { _rdtsc() },
        };
        (registers.rdx, registers.rax) = (ticks >> 32, ticks & u64::from(u32::MAX));
        if names_core {
            registers.rcx = self.core.into();
        }
    }
}
