//! Registers whose bytes may be unknown, and what an instruction does to them.

mod step;
#[cfg(test)]
mod tests;

use iced_x86::{ConditionCode, FlowControl, Instruction, Register, RflagsBits};
use step::Step;
use tessellate_types::{Access, Registers};

use crate::code::Decoded;
use crate::memory::{Memory, Peek, Word, mask};

/// No one instruction or loop is followed for more bytes than this: a millisecond on a fast link.
pub const LONGEST_STREAM: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub struct Cpu {
    pub rip: u64,
    pub registers: [Word; 16],
    flags: Option<Flags>,
    /// The signed result that last set the flags. A counted loop ends when it reaches zero.
    difference: Option<u64>,
    fs_base: u64,
}

#[derive(Clone, Copy)]
struct Flags {
    carry: bool,
    zero: bool,
    sign: bool,
    overflow: bool,
}

/// Where an instruction leads. Only for a branch has `rip` yet to be set.
pub enum Flow {
    Next,
    Call,
    Return,
    /// A direct jump, and whether it is taken, if that is known.
    Branch(Option<bool>),
    /// A system call, which may wait for long, a trap, or a jump to who knows where.
    DeadEnd,
}

impl Cpu {
    pub fn new(registers: &Registers) -> Cpu {
        let [carry, zero, sign, overflow] = [0, 6, 7, 11].map(|n| registers.rflags >> n & 1 == 1);
        Cpu {
            rip: registers.rip,
            registers: registers.general().map(|value| Word::new(Some(value))),
            flags: Some(Flags { carry, zero, sign, overflow }),
            difference: None,
            fs_base: registers.fs_base,
        }
    }

    pub fn execute(&mut self, decoded: &mut Decoded, memory: &mut Memory<impl Peek>) -> Flow {
        let instruction = &decoded.instruction;
        self.rip = instruction.next_ip();
        if instruction.is_jcc_short_or_near() {
            decoded.trend.note(self.difference);
            return Flow::Branch(self.holds(instruction.condition_code()));
        }
        let size = instruction.memory_size().size() as u32;
        let addr = decoded.access.and_then(|(operand, access)| {
            let addr = self.address(instruction, operand);
            decoded.trend.note(addr);
            memory.touch(instruction.ip(), addr?, size.into(), access);
            addr
        });
        let mut step = Step { cpu: self, memory, instruction, addr, size };
        if instruction.flow_control() != FlowControl::Next {
            return step.transfer().unwrap_or(Flow::DeadEnd);
        }
        if !step.compute() {
            if let (Some(addr), Some((_, Access::Write))) = (addr, decoded.access) {
                memory.store(addr, size, None);
            }
            self.forget(decoded.writes);
            if instruction.rflags_modified() != RflagsBits::NONE {
                (self.flags, self.difference) = (None, None);
            }
        }
        Flow::Next
    }

    fn forget(&mut self, mut registers: u16) {
        while registers != 0 {
            self.registers[registers.trailing_zeros() as usize] = Word::default();
            registers &= registers - 1;
        }
    }

    fn address(&self, instruction: &Instruction, operand: u32) -> Option<u64> {
        instruction.virtual_address(operand, 0, |register, _, _| match register {
            Register::FS => Some(self.fs_base),
            Register::CS | Register::DS | Register::ES | Register::SS => Some(0),
            _ => self.get(register),
        })
    }

    fn get(&self, register: Register) -> Option<u64> {
        let (number, offset, size) = locate(register)?;
        self.registers[number].get(offset, size)
    }

    fn set(&mut self, register: Register, value: Option<u64>) {
        match locate(register) {
            Some((number, _, 4)) => self.set_whole(number, value.map(|value| value & mask(4))),
            Some((number, offset, size)) => self.registers[number].set(offset, size, value),
            None => {}
        }
    }

    fn whole(&self, number: usize) -> Option<u64> {
        self.registers[number].get(0, 8)
    }

    fn set_whole(&mut self, number: usize, value: Option<u64>) {
        self.registers[number] = Word::new(value);
    }

    fn holds(&self, condition: ConditionCode) -> Option<bool> {
        use ConditionCode as C;
        let Flags { carry, zero, sign, overflow } = self.flags?;
        let less = sign != overflow;
        Some(match condition {
            C::o | C::no => overflow == (condition == C::o),
            C::b | C::ae => carry == (condition == C::b),
            C::e | C::ne => zero == (condition == C::e),
            C::be | C::a => (carry || zero) == (condition == C::be),
            C::s | C::ns => sign == (condition == C::s),
            C::l | C::ge => less == (condition == C::l),
            C::le | C::g => (less || zero) == (condition == C::le),
            C::p | C::np | C::None => return None,
        })
    }
}

/// A general register's number, and its offset and size in bytes.
fn locate(register: Register) -> Option<(usize, u32, u32)> {
    let is_high = (Register::AH..=Register::BH).contains(&register);
    let place = || (register.full_register().number(), is_high.into(), register.size() as u32);
    register.is_gpr().then(place)
}
