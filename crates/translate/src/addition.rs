//! Instructions that can be carried out by an atomic addition somewhere else.

use iced_x86::{Instruction, Mnemonic, OpKind, Register};
use tessellate_types::{Addr, Registers, Span};

use crate::form::{address_part, decoder};

const LOCK_PREFIX: u8 = 0xf0;
const CARRY: u64 = 1;
const PARITY: u64 = 1 << 2;
const ADJUST: u64 = 1 << 4;
const ZERO: u64 = 1 << 6;
const SIGN: u64 = 1 << 7;
const TRAP: u64 = 1 << 8;
const OVERFLOW: u64 = 1 << 11;
const RESUME: u64 = 1 << 16;

/// A locked addition or subtraction.
#[derive(Clone, Copy, Debug)]
pub struct Addition {
    /// Four or eight bytes, aligned.
    pub word: Span,
    /// As the instruction has it, and so not yet negated for a subtraction.
    operand: u64,
    instruction: Instruction,
}

impl Addition {
    /// `code` starts at `rip`.
    pub fn decode(code: &[u8], registers: &Registers) -> Option<Addition> {
        // Most instructions that fault are turned away at the cost of this.
        code.iter().take(3).find(|&&byte| byte == LOCK_PREFIX)?;
        let instruction = decoder(code, registers.rip).decode();
        let operand = match (instruction.mnemonic(), instruction.has_lock_prefix()) {
            (Mnemonic::Inc | Mnemonic::Dec, true) => 1,
            (Mnemonic::Add | Mnemonic::Sub | Mnemonic::Xadd, true) => {
                match instruction.op1_kind() {
                    OpKind::Register => address_part(registers, instruction.op1_register())?,
                    _ => instruction.immediate(1),
                }
            }
            _ => return None,
        };
        let start = instruction.virtual_address(0, 0, |it, _, _| address_part(registers, it))?;
        let len = instruction.memory_size().size() as u64;
        let is_plain = matches!(len, 4 | 8)
            && start.is_multiple_of(len)
            && instruction.memory_segment() != Register::GS
            && registers.rflags & TRAP == 0;
        is_plain.then(|| Addition { word: Span::at(Addr(start), len), operand, instruction })
    }

    /// What to add to the word.
    pub fn amount(&self) -> u64 {
        self.clip(if self.subtracts() { self.operand.wrapping_neg() } else { self.operand })
    }

    /// The word's value afterwards.
    pub fn result(&self, old: u64) -> u64 {
        self.clip(old.wrapping_add(self.amount()))
    }

    /// Leaves the registers as the instruction would have, had it found `old` in the word.
    pub fn finish(&self, old: u64, registers: &mut Registers) {
        let (instruction, mnemonic) = (&self.instruction, self.instruction.mnemonic());
        if mnemonic == Mnemonic::Xadd {
            *registers.general_mut()[instruction.op1_register().full_register().number()] = old;
        }
        let changed = match mnemonic {
            Mnemonic::Inc | Mnemonic::Dec => PARITY | ADJUST | ZERO | SIGN | OVERFLOW,
            _ => CARRY | PARITY | ADJUST | ZERO | SIGN | OVERFLOW,
        };
        registers.rflags = registers.rflags & !(changed | RESUME) | self.flags(old) & changed;
        registers.rip = instruction.next_ip();
    }

    fn flags(&self, old: u64) -> u64 {
        let (operand, new) = (self.clip(self.operand), self.result(old));
        let sign = 1 << (8 * self.word.len() - 1);
        let (carries, overflows) = match self.subtracts() {
            true => (old < operand, (old ^ operand) & (old ^ new)),
            false => (new < old, (old ^ new) & (operand ^ new)),
        };
        let flags = [
            (CARRY, carries),
            (PARITY, (new as u8).count_ones().is_multiple_of(2)),
            (ADJUST, (old ^ operand ^ new) & ADJUST != 0),
            (ZERO, new == 0),
            (SIGN, new & sign != 0),
            (OVERFLOW, overflows & sign != 0),
        ];
        flags.iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag).sum()
    }

    fn subtracts(&self) -> bool {
        matches!(self.instruction.mnemonic(), Mnemonic::Sub | Mnemonic::Dec)
    }

    fn clip(&self, value: u64) -> u64 {
        value & u64::MAX >> (64 - 8 * self.word.len())
    }
}
