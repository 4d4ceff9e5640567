//! How addresses, and the differences that branches test, change from one turn of a loop to the next.

use std::ops::Index;

use iced_x86::{Instruction, Mnemonic, OpKind};
use tessellate_interpreter::{Cpu, Op, Parts};

/// Indexed as the code is.
#[derive(Default)]
pub struct Trends {
    entries: Vec<Entry>,
    /// The instruction that last set the flags.
    setter: usize,
}

struct Entry {
    /// Of its address or, for a branch, of the difference that it tests.
    trend: Trend,
    difference: Option<Difference>,
}

/// A value that may change by the same amount at each turn of a loop.
#[derive(Clone, Copy, Default)]
pub struct Trend {
    pub last: u64,
    step: i64,
    is_steady: bool,
}

/// What an instruction's flags describe, as it can be found afterwards. A counted loop ends when it reaches zero.
#[derive(Clone, Copy)]
struct Difference {
    terms: [Term; 2],
    unused_bits: u8,
}

#[derive(Clone, Copy)]
enum Term {
    Register(u8),
    Memory,
    Constant(i32),
}

impl Trend {
    #[inline]
    fn note(&mut self, value: Option<u64>) {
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

impl Difference {
    fn of(it: &Instruction) -> Option<Difference> {
        let term = |n| match it.op_kind(n) {
            OpKind::Register => {
                Some(Term::Register(it.op_register(n).full_register().number() as u8))
            }
            OpKind::Memory => Some(Term::Memory),
            _ => it.try_immediate(n).ok().map(|value| Term::Constant(value as i32)),
        };
        let other = match it.mnemonic() {
            Mnemonic::Cmp => term(1)?,
            Mnemonic::Test if it.op0_register() == it.op1_register() => Term::Constant(0),
            Mnemonic::Add | Mnemonic::Sub | Mnemonic::Inc | Mnemonic::Dec => Term::Constant(0),
            _ => return None,
        };
        let size = it.op0_register().size().max(it.memory_size().size());
        Some(Difference { terms: [term(0)?, other], unused_bits: 64 - 8 * size as u8 })
    }

    #[inline]
    fn value(self, cpu: &Cpu) -> u64 {
        let [a, b] = self.terms.map(|term| match term {
            Term::Register(number) => cpu.general(number.into()),
            Term::Memory => cpu.last_operand(),
            Term::Constant(value) => i64::from(value) as u64,
        });
        ((a.wrapping_sub(b) << self.unused_bits) as i64 >> self.unused_bits) as u64
    }
}

impl Trends {
    /// The instruction is about to be carried out.
    #[inline(always)]
    pub fn before(&mut self, index: usize, op: &Op, cpu: &Cpu) {
        if index == self.entries.len() {
            self.add(op);
        }
        if op.access.is_some() {
            self.entries[index].trend.note(cpu.address(op));
        }
        if op.writes.meets(Parts::flags(!0)) {
            self.setter = index;
        }
    }

    #[cold]
    fn add(&mut self, op: &Op) {
        self.entries
            .push(Entry { trend: Trend::default(), difference: Difference::of(&op.instruction) });
    }

    #[inline]
    pub fn at_branch(&mut self, index: usize, op: &Op, cpu: &Cpu) {
        let tested = op.reads & Parts::flags(!0);
        let is_known = tested != Parts::NONE && !cpu.unknown.meets(tested);
        let difference = self.entries[self.setter].difference.filter(|_| is_known);
        self.entries[index].trend.note(difference.map(|it| it.value(cpu)));
    }
}

impl Index<usize> for Trends {
    type Output = Trend;

    #[inline]
    fn index(&self, index: usize) -> &Trend {
        &self.entries[index].trend
    }
}
