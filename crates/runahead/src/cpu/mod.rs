//! Registers whose bytes may be unknown, and what an instruction does to them.

mod step;
#[cfg(test)]
mod tests;

use iced_x86::ConditionCode;
use step::Step;
use tessellate_types::{Access, Registers};

use crate::code::Entry;
use crate::decode::{Address, Class, Part};
use crate::memory::{Memory, Word, mask};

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

    #[inline]
    pub fn execute(&mut self, entry: &mut Entry, memory: &mut Memory) -> Flow {
        let Entry { decoded, trend, .. } = entry;
        self.rip = decoded.instruction.next_ip();
        if decoded.class == Class::ConditionalJump {
            trend.note(self.difference);
            return Flow::Branch(self.holds(decoded.condition));
        }
        let addr = decoded.address.and_then(|address| self.resolve(address));
        if let Some(access) = decoded.access {
            trend.note(addr);
            addr.inspect(|&addr| {
                memory.touch(decoded.instruction.ip(), addr, decoded.size.into(), access)
            });
        }
        let mut step = Step { cpu: self, memory, decoded, addr };
        if decoded.class == Class::OtherTransfer {
            return step.transfer().unwrap_or(Flow::DeadEnd);
        }
        if !step.compute() {
            if let (Some(addr), Some(Access::Write)) = (addr, decoded.access) {
                memory.store(addr, decoded.size, None);
            }
            self.forget(decoded.writes);
            if decoded.sets_flags {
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

    fn resolve(&self, address: Address) -> Option<u64> {
        let value = |number: Option<u8>| number.map_or(Some(0), |it| self.whole(it.into()));
        let index = value(address.index)?.wrapping_mul(address.scale.into());
        let segment = if address.is_thread_local { self.fs_base } else { 0 };
        let terms = [value(address.base)?, index, segment];
        Some(terms.into_iter().fold(address.displacement, u64::wrapping_add))
    }

    #[inline]
    fn get(&self, part: Part) -> Option<u64> {
        self.registers[usize::from(part.number)].get(part.offset.into(), part.size.into())
    }

    #[inline]
    fn set(&mut self, Part { number, offset, size }: Part, value: Option<u64>) {
        match size {
            4 | 8 => self.set_whole(number.into(), value.map(|value| value & mask(size.into()))),
            _ => self.registers[usize::from(number)].set(offset.into(), size.into(), value),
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
