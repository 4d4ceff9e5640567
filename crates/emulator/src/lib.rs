//! Carries out the plainest x86-64 integer instructions, exactly as the CPU would.
//!
//! An instruction is taken in two halves, so that its one access to memory can be made anywhere:
//! [`Step::access`] says what to do there, and [`Step::finish`] takes the value that was found.
//! Whatever is not understood is left to the CPU.

mod flags;
mod nearby;
mod registers;

use flags::Arithmetic;
use iced_x86::{Code, Decoder, DecoderOptions, Instruction, Mnemonic, OpKind, Register};
pub use nearby::next_access;
use registers::{read, write};
use tessellate_types::{Addr, Change, Registers, Update};

/// One instruction, with the registers that it is about to meet.
pub struct Step {
    instruction: Instruction,
    kind: Kind,
    /// Its operand in memory, which lies inside one word, and what it does to it.
    pub access: Option<(Addr, Update)>,
}

#[derive(Clone, Copy)]
enum Kind {
    Move,
    MoveSigned,
    LoadAddress,
    Compute(Arithmetic),
    /// Only the flags are kept.
    Compare(Arithmetic),
    Exchange,
    ExchangeAdd,
    CompareExchange,
    Jump,
}

impl Kind {
    fn of(instruction: &Instruction) -> Option<Kind> {
        Some(match instruction.mnemonic() {
            Mnemonic::Mov | Mnemonic::Movzx => Kind::Move,
            // Vendors differ on how much the narrow forms of `movsxd` read.
            Mnemonic::Movsxd if instruction.code() != Code::Movsxd_r64_rm32 => return None,
            Mnemonic::Movsx | Mnemonic::Movsxd => Kind::MoveSigned,
            Mnemonic::Lea => Kind::LoadAddress,
            Mnemonic::Add => Kind::Compute(Arithmetic::Add),
            Mnemonic::Sub => Kind::Compute(Arithmetic::Subtract),
            Mnemonic::Inc => Kind::Compute(Arithmetic::Increment),
            Mnemonic::Dec => Kind::Compute(Arithmetic::Decrement),
            Mnemonic::And => Kind::Compute(Arithmetic::And),
            Mnemonic::Or => Kind::Compute(Arithmetic::Or),
            Mnemonic::Xor => Kind::Compute(Arithmetic::Xor),
            Mnemonic::Cmp => Kind::Compare(Arithmetic::Subtract),
            Mnemonic::Test => Kind::Compare(Arithmetic::And),
            Mnemonic::Xchg => Kind::Exchange,
            Mnemonic::Xadd => Kind::ExchangeAdd,
            // And on what a failed one does to a register.
            Mnemonic::Cmpxchg if instruction.op0_kind() == OpKind::Memory => Kind::CompareExchange,
            _ if instruction.is_jcc_short_or_near() || instruction.is_jmp_short_or_near() => {
                Kind::Jump
            }
            _ => return None,
        })
    }
}

impl Step {
    /// `code` is what lies at `registers.rip`, as far as it is known.
    pub fn decode(code: &[u8], registers: &Registers) -> Option<Step> {
        // Read as AMD does, a branch with a size prefix is not a 64-bit one, and so is turned down.
        let instruction = Decoder::with_ip(64, code, registers.rip, DecoderOptions::AMD).decode();
        let kind = Kind::of(&instruction)?;
        let is_plain = (0..instruction.op_count()).all(|n| match instruction.op_kind(n) {
            OpKind::Register => instruction.op_register(n).is_gpr(),
            OpKind::NearBranch16 | OpKind::NearBranch32 => false,
            _ => true,
        });
        let has_prefix = instruction.has_rep_prefix() || instruction.has_repne_prefix();
        if !is_plain || has_prefix || flags::is_watchful(registers.rflags) {
            return None;
        }

        let mut step = Step { instruction, kind, access: None };
        if let Some(operand) = step.memory_operand().filter(|_| !matches!(kind, Kind::LoadAddress))
        {
            let addr = Addr(step.address(operand, registers));
            let bytes = instruction.memory_size().size() as u8;
            let update = Update { bytes, change: step.change(operand, registers) };
            step.access = Some(update.fits(addr).then_some((addr, update))?);
        }
        Some(step)
    }

    /// Completes it, given what its access found. `registers` are still as they were.
    pub fn finish(&self, registers: &mut Registers, found: u64) {
        let before = *registers;
        let [first, second] = [0, 1].map(|operand| self.value(operand, &before, found));
        let bits = self.bits(0);
        let mut compute = |arithmetic: Arithmetic, left, right| {
            arithmetic.apply(left, right, bits, &mut registers.rflags)
        };
        // The second is written first, which matters if they are the same register.
        let (to_first, to_second) = match self.kind {
            Kind::Move => (Some(second), None),
            Kind::MoveSigned => (Some(sign_extend(second, self.bits(1))), None),
            Kind::LoadAddress => (Some(self.address(1, &before)), None),
            Kind::Compute(arithmetic) => (Some(compute(arithmetic, first, second)), None),
            Kind::Exchange => (Some(second), Some(first)),
            Kind::ExchangeAdd => (Some(compute(Arithmetic::Add, first, second)), Some(first)),
            Kind::Compare(arithmetic) => {
                compute(arithmetic, first, second);
                (None, None)
            }
            Kind::CompareExchange => {
                let accumulator = registers::accumulator(bits);
                if compute(Arithmetic::Subtract, read(&before, accumulator), found) != 0 {
                    write(registers, accumulator, found);
                }
                (None, None)
            }
            Kind::Jump => (None, None),
        };
        for (operand, value) in [(1, to_second), (0, to_first)] {
            if let (Some(value), OpKind::Register) = (value, self.instruction.op_kind(operand)) {
                write(registers, self.instruction.op_register(operand), value);
            }
        }
        let jumps = matches!(self.kind, Kind::Jump)
            && flags::hold(self.instruction.condition_code(), before.rflags);
        registers.rip =
            if jumps { self.instruction.near_branch64() } else { self.instruction.next_ip() };
    }

    fn change(&self, operand: u32, registers: &Registers) -> Change {
        let other = self.value(1 - operand, registers, 0);
        match self.kind {
            Kind::Exchange => Change::Swap(other),
            _ if operand == 1 => Change::Keep,
            Kind::Move => Change::Set(other),
            Kind::Compute(arithmetic) => arithmetic.as_change(other),
            Kind::ExchangeAdd => Change::Add(other),
            Kind::CompareExchange => Change::CompareSwap { expected: registers.rax, new: other },
            Kind::Compare(_) | Kind::MoveSigned | Kind::LoadAddress | Kind::Jump => Change::Keep,
        }
    }

    fn memory_operand(&self) -> Option<u32> {
        (0..self.instruction.op_count()).find(|n| self.instruction.op_kind(*n) == OpKind::Memory)
    }

    fn address(&self, operand: u32, registers: &Registers) -> u64 {
        let value_of = |register: Register, _, _| {
            Some(match register {
                _ if register.is_gpr() => read(registers, register),
                Register::FS if !matches!(self.kind, Kind::LoadAddress) => registers.fs_base,
                Register::GS if !matches!(self.kind, Kind::LoadAddress) => registers.gs_base,
                _ => 0,
            })
        };
        self.instruction.virtual_address(operand, 0, value_of).expect("every register has a value")
    }

    /// Zero for an operand that it does not have.
    fn value(&self, operand: u32, registers: &Registers, found: u64) -> u64 {
        match self.instruction.op_kind(operand) {
            _ if operand >= self.instruction.op_count() => 0,
            OpKind::Register => read(registers, self.instruction.op_register(operand)),
            OpKind::Memory => found,
            _ => self.instruction.try_immediate(operand).unwrap_or_default(),
        }
    }

    fn bits(&self, operand: u32) -> u32 {
        8 * match self.instruction.op_kind(operand) {
            OpKind::Register => self.instruction.op_register(operand).size() as u32,
            _ => self.instruction.memory_size().size() as u32,
        }
    }
}

fn sign_extend(value: u64, bits: u32) -> u64 {
    ((value << (64 - bits)) as i64 >> (64 - bits)) as u64
}
