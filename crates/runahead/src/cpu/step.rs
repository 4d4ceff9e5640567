//! The integer instructions that addresses are computed with. Any other makes its results unknown.

use iced_x86::{Code, ConditionCode, Mnemonic as M, OpKind};
use tessellate_types::Access;

use super::{Cpu, Flags, Flow, LONGEST_STREAM};
use crate::decode::{Class, Decoded, Operand};
use crate::memory::{Memory, mask};

const RAX: usize = 0;
const RCX: usize = 1;
const RDX: usize = 2;
const RSP: usize = 4;
const RBP: usize = 5;
const RSI: usize = 6;
const RDI: usize = 7;
/// The registers that a function need not preserve.
const SCRATCH: u16 = 0b1111_1100_0111;

fn signed(value: u64, size: u32) -> i64 {
    (value << (64 - 8 * size)) as i64 >> (64 - 8 * size)
}

/// The result, the carry and the overflow of an operation on two values of `size` bytes.
#[inline]
fn arithmetic(operation: M, a: u64, b: u64, size: u32) -> (u64, bool, bool) {
    let (x, y) = (i128::from(signed(a, size)), i128::from(signed(b, size)));
    let count = b & if size == 8 { 63 } else { 31 };
    let (exact, carry) = match operation {
        M::Add => (x + y, a.wrapping_add(b) & mask(size) < a),
        M::Sub => (x - y, a < b),
        M::Imul => (x * y, false),
        M::And => (x & y, false),
        M::Or => (x | y, false),
        M::Xor => (x ^ y, false),
        M::Shl => (x << count, false),
        M::Shr => (signed(a >> count, size).into(), false),
        M::Sar => (x >> count, false),
        _ => unreachable!("{operation:?} is not modelled"),
    };
    let result = exact as u64 & mask(size);
    (result, carry, exact != signed(result, size).into())
}

/// One instruction, as it is carried out.
pub struct Step<'a, 'b> {
    pub cpu: &'a mut Cpu,
    pub memory: &'a mut Memory<'b>,
    pub decoded: &'a Decoded,
    /// Of its operand in memory.
    pub addr: Option<u64>,
}

impl Step<'_, '_> {
    /// `None` at a dead end.
    pub fn transfer(&mut self) -> Option<Flow> {
        let (target, flow) = match (self.decoded.mnemonic, self.decoded.operands[0]) {
            (M::Jmp, Operand::Constant(_)) => return Some(Flow::Branch(Some(true))),
            (M::Jmp, _) => (self.read(0)?, Flow::Next),
            (M::Ret, _) => (self.pop()?, Flow::Return),
            (M::Call, _) => match self.read(0) {
                Some(target) => {
                    self.push(Some(self.cpu.rip));
                    (target, Flow::Call)
                }
                // Whatever the function is, it will probably return.
                None => {
                    self.cpu.forget(SCRATCH);
                    (self.cpu.rip, Flow::Next)
                }
            },
            _ => return None,
        };
        self.cpu.rip = target;
        Some(flow)
    }

    /// Returns false if the instruction's results are not modelled.
    #[inline]
    pub fn compute(&mut self) -> bool {
        let Decoded { mnemonic, condition, class, operands, .. } = *self.decoded;
        let value = match mnemonic {
            _ if class == Class::String => return self.touch_strings(),
            M::Mov | M::Movzx => self.read(1),
            M::Movsx | M::Movsxd => self.read(1).map(|it| signed(it, self.width(1)) as u64),
            M::Lea => self.addr,
            M::Pop if self.width(0) == 8 => self.pop(),
            M::Not => self.read(0).map(|value| !value),
            M::Xor | M::Sub if operands[0] == operands[1] => self.operate(M::Xor, Some(0), Some(0)),
            operation @ (M::Add | M::Sub | M::And | M::Or | M::Xor | M::Shl | M::Shr | M::Sar) => {
                self.operate_on(operation, 0)
            }
            M::Imul if operands[1] != Operand::Other => {
                self.operate_on(M::Imul, usize::from(operands[2] != Operand::Other))
            }
            operation @ (M::Inc | M::Dec | M::Neg) => match (operation, self.read(0)) {
                (M::Inc, value) => self.operate(M::Add, value, Some(1)),
                (M::Dec, value) => self.operate(M::Sub, value, Some(1)),
                (_, value) => self.operate(M::Sub, Some(0), value),
            },
            _ if condition != ConditionCode::None => {
                match (self.cpu.holds(condition), operands[1]) {
                    (holds, Operand::Other) => holds.map(u64::from),
                    (holds, _) => holds.and_then(|holds| self.read(holds.into())),
                }
            }
            _ => return self.compute_elsewhere(),
        };
        self.write(0, value);
        true
    }

    /// The instructions whose result is not just their first operand.
    fn compute_elsewhere(&mut self) -> bool {
        match self.decoded.mnemonic {
            M::Cmp => _ = self.operate_on(M::Sub, 0),
            M::Test => _ = self.operate_on(M::And, 0),
            M::Push if self.decoded.instruction.stack_pointer_increment() == -8 => {
                let value = self.read(0);
                self.push(value);
            }
            M::Leave if self.decoded.instruction.code() == Code::Leaveq => {
                self.cpu.registers[RSP] = self.cpu.registers[RBP];
                let frame = self.pop();
                self.cpu.set_whole(RBP, frame);
            }
            M::Cdqe => {
                let value = self.cpu.registers[RAX].get(0, 4).map(|value| signed(value, 4) as u64);
                self.cpu.set_whole(RAX, value);
            }
            M::Mul | M::Div if self.width(0) >= 4 => self.multiply_or_divide(),
            M::Xchg => {
                let (a, b) = (self.read(0), self.read(1));
                self.write(0, b);
                self.write(1, a);
            }
            M::Xadd => {
                let (old, sum) = (self.read(0), self.operate_on(M::Add, 0));
                self.write(1, old);
                self.write(0, sum);
            }
            // Taken to succeed, since otherwise it is tried again until it does.
            M::Cmpxchg => {
                let new = self.read(1);
                self.operate(M::Sub, Some(0), Some(0));
                self.write(0, new);
            }
            _ => return false,
        }
        true
    }

    /// Hash tables find their slots with these.
    fn multiply_or_divide(&mut self) {
        let (size, operand) = (self.width(0), self.read(0).map(u128::from));
        let half = |number: usize| self.cpu.registers[number].get(0, size).map(u128::from);
        let results = operand.zip(half(RAX)).and_then(|(operand, low)| {
            if self.decoded.mnemonic == M::Mul {
                return Some((low * operand, (low * operand) >> (8 * size)));
            }
            let dividend = half(RDX)? << (8 * size) | low;
            Some((dividend.checked_div(operand)?, dividend % operand))
        });
        self.cpu.set_whole(RAX, results.map(|(low, _)| low as u64 & mask(size)));
        self.cpu.set_whole(RDX, results.map(|(_, high)| high as u64));
        self.cpu.flags = None;
    }

    /// `rep movs` and `rep stos` say how far they go. What they store is not modelled.
    fn touch_strings(&mut self) -> bool {
        let instruction = &self.decoded.instruction;
        if let Some(count) = self.cpu.whole(RCX)
            && instruction.has_rep_prefix()
            && instruction.op0_kind() == OpKind::MemoryESRDI
        {
            let len = count.saturating_mul(self.decoded.size.into()).min(LONGEST_STREAM);
            let is_copy = instruction.op1_kind() == OpKind::MemorySegRSI;
            let source = self.cpu.whole(RSI).filter(|_| is_copy);
            for (start, access) in [(source, Access::Read), (self.cpu.whole(RDI), Access::Write)] {
                start.inspect(|&start| self.memory.touch(instruction.ip(), start, len, access));
            }
        }
        false
    }

    fn operate_on(&mut self, operation: M, first: usize) -> Option<u64> {
        let (a, b) = (self.read(first), self.read(first + 1));
        self.operate(operation, a, b)
    }

    fn operate(&mut self, operation: M, a: Option<u64>, b: Option<u64>) -> Option<u64> {
        let size = self.width(0);
        let outcome = a.zip(b).map(|(a, b)| arithmetic(operation, a, b & mask(size), size));
        self.cpu.flags = outcome.map(|(result, carry, overflow)| Flags {
            carry,
            zero: result == 0,
            sign: signed(result, size) < 0,
            overflow,
        });
        self.cpu.difference = outcome.map(|(result, ..)| signed(result, size) as u64);
        outcome.map(|(result, ..)| result)
    }

    fn width(&self, operand: usize) -> u32 {
        self.decoded.widths[operand]
    }

    #[inline]
    fn read(&mut self, operand: usize) -> Option<u64> {
        match self.decoded.operands[operand] {
            Operand::Register(part) => self.cpu.get(part),
            Operand::Constant(value) => Some(value),
            Operand::Memory if self.decoded.size <= 8 => {
                self.memory.load(self.addr?, self.decoded.size)
            }
            Operand::Memory | Operand::Other => None,
        }
    }

    #[inline]
    fn write(&mut self, operand: usize, value: Option<u64>) {
        match (self.decoded.operands[operand], self.addr) {
            (Operand::Register(part), _) => self.cpu.set(part, value),
            (Operand::Memory, Some(addr)) => self.memory.store(addr, self.decoded.size, value),
            _ => {}
        }
    }

    fn push(&mut self, value: Option<u64>) {
        let top = self.cpu.whole(RSP).map(|top| top.wrapping_sub(8));
        self.cpu.set_whole(RSP, top);
        top.inspect(|&top| self.memory.store(top, 8, value));
    }

    fn pop(&mut self) -> Option<u64> {
        let top = self.cpu.whole(RSP)?;
        self.cpu.set_whole(RSP, Some(top.wrapping_add(8)));
        self.memory.load(top, 8)
    }
}
