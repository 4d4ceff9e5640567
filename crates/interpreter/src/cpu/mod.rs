//! Registers that may be unknown, and what an instruction does to them.

mod control;
mod native;
mod strings;
mod vectors;

use iced_x86::Register;
use tessellate_sys::stubs::{Bank, LONGEST_OPERAND};
use tessellate_types::{Access, Addr, Registers};

use crate::op::{Kind, Place};
use crate::{Code, Op, Parts};

const RAX: usize = 0;
const RCX: usize = 1;
const RSP: usize = 4;
const RBP: usize = 5;
const RSI: usize = 6;
const RDI: usize = 7;
const DIRECTION_FLAG: u64 = 1 << 10;
const ARITHMETIC_FLAGS: u64 = 0x8d5;

/// Memory, whose bytes may be unknown. No access has more than 64 of them.
pub trait Bus {
    /// Whether to stop at an instruction whose results cannot be had, and not make them unknown.
    const IS_EXACT: bool;

    /// Returns whether all are known. The access is a write if a store will follow.
    fn load(&mut self, addr: u64, into: &mut [u8], access: Access) -> Result<bool, Stop>;
    /// Only those bytes that have a bit in `mask`.
    fn store(&mut self, addr: u64, bytes: &[u8], mask: u64, is_known: bool) -> Result<(), Stop>;
    /// The store of a locked instruction. Returns false if the bytes are no longer `old`.
    fn exchange(&mut self, addr: u64, old: &[u8], new: &[u8]) -> Result<bool, Stop>;
    fn fence(&mut self);
    /// A string instruction has `len` bytes left to copy or fill. Returns true to take them as done.
    fn skips(&mut self, from: Option<u64>, to: Option<u64>, len: u64) -> bool;
}

/// Why an instruction was not carried out. The registers and memory are as they were before it, or
/// before the element of a string, gather or scatter that it had come to, so it can be run natively.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    SystemCall,
    /// Memory would not allow this.
    Refused {
        addr: Addr,
        len: usize,
        access: Access,
    },
    /// The CPU would raise one.
    Exception,
    Unsupported,
    /// There is no telling where it leads.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    Next,
    Call,
    Return,
    /// A direct jump, and whether it was taken. If that is unknown, `rip` is that of the next.
    Branch(Option<bool>),
}

#[derive(Clone)]
pub struct Cpu {
    pub rip: u64,
    pub unknown: Parts,
    bank: Bank,
    /// Zero, and the bases of FS and GS.
    segments: [u64; 3],
    /// Those that the bank lacks.
    other_flags: u64,
}

/// What is cheap to save: the general registers and the flags.
#[derive(Clone, Copy)]
pub struct Scalars {
    pub general: [u64; 16],
    unknown: Parts,
    flags: u16,
    mxcsr: u32,
}

impl Cpu {
    /// The vector registers are unknown until they are set.
    pub fn new(registers: &Registers) -> Cpu {
        let Registers { rip, rflags, fs_base, gs_base, .. } = *registers;
        let bank = Bank {
            vectors: [[0; 64]; 32],
            operand: [0; 2 * LONGEST_OPERAND],
            general: registers.general(),
            masks: [0; 8],
            mxcsr: 0x1f80,
            flags: (rflags << 8 | rflags >> 11 & 1) as u16,
        };
        let other_flags = rflags & !ARITHMETIC_FLAGS;
        Cpu { rip, unknown: Parts::VECTORS, bank, segments: [0, fs_base, gs_base], other_flags }
    }

    /// Those that are unknown hold anything.
    pub fn registers(&self) -> Registers {
        let (flags, [_, fs_base, gs_base]) = (u64::from(self.bank.flags), self.segments);
        let rflags = (flags >> 8 | flags << 11) & ARITHMETIC_FLAGS | self.other_flags;
        let mut all = Registers { rip: self.rip, rflags, fs_base, gs_base, ..Default::default() };
        all.general_mut().into_iter().zip(self.bank.general).for_each(|(to, from)| *to = from);
        all
    }

    /// For whoever runs some instructions by other means.
    pub fn bank(&mut self) -> &mut Bank {
        &mut self.bank
    }

    #[inline]
    pub fn scalars(&self) -> Scalars {
        let Bank { general, flags, mxcsr, .. } = self.bank;
        Scalars { general, unknown: self.unknown, flags, mxcsr }
    }

    #[inline]
    pub fn restore(&mut self, scalars: &Scalars) {
        let Scalars { general, unknown, flags, mxcsr } = *scalars;
        (self.bank.general, self.bank.flags, self.bank.mxcsr) = (general, flags, mxcsr);
        self.unknown = (unknown - Parts::VECTORS) | self.unknown & Parts::VECTORS;
    }

    /// Whether or not it is known.
    #[inline]
    pub fn general(&self, number: usize) -> u64 {
        self.bank.general[number % 16]
    }

    /// The start of the last instruction's operand in memory, if it computed with that.
    #[inline]
    pub fn last_operand(&self) -> u64 {
        u64::from_le_bytes(*self.bank.operand.first_chunk().unwrap())
    }

    /// Of its operand in memory.
    #[inline(always)]
    pub fn address(&self, op: &Op) -> Option<u64> {
        (!self.unknown.meets(op.address.needs)).then_some(self.address_plus(op, 0))
    }

    #[inline(always)]
    fn address_plus(&self, Op { address, .. }: &Op, extra: u64) -> u64 {
        let term =
            |(number, factor): (u8, u8)| self.general(number.into()).wrapping_mul(factor.into());
        let sum = term(address.terms[0]).wrapping_add(term(address.terms[1]));
        let offset = sum.wrapping_add(address.displacement).wrapping_add(extra);
        let offset = if address.is_half { u64::from(offset as u32) } else { offset };
        offset.wrapping_add(self.segments[usize::from(address.segment)])
    }

    /// Carries out the instruction at `rip`, which `code` has at `index`. A string instruction may take many calls.
    #[inline(always)]
    pub fn execute<B: Bus>(
        &mut self,
        code: &Code,
        index: usize,
        bus: &mut B,
    ) -> Result<Flow, Stop> {
        let (op, stubs) = (&code[index], &code.stubs);
        match op.kind {
            Kind::Compute(stub) => self.compute(op, stubs, stub)?,
            Kind::Access(stub) => self.access(op, self.address(op), op.reads, stubs, stub, bus)?,
            Kind::Select(stub) => self.select(op, stubs, stub, bus)?,
            Kind::BitString(stub) => {
                self.access(op, self.bit_address(op), op.reads, stubs, stub, bus)?
            }
            Kind::Lea(to) => self.write(op, to, self.address(op), bus)?,
            Kind::Move(to, from) => {
                let value = self.read(op, from, bus)?;
                self.write(op, to, value, bus)?
            }
            Kind::Nothing => {}
            Kind::Fence => bus.fence(),
            Kind::SetDirection(is_down) => {
                self.other_flags = self.other_flags & !DIRECTION_FLAG | u64::from(is_down) << 10
            }
            Kind::ClearVectors => self.clear_vectors(op),
            Kind::Push(from) => {
                let value = self.read(op, from, bus)?;
                self.push(value, bus)?
            }
            Kind::Pop(to) => {
                let value = self.pop_from(RSP, bus)?;
                self.write(op, to, value, bus)?
            }
            Kind::Leave => {
                let frame = self.pop_from(RBP, bus)?;
                self.set(RBP, frame)
            }
            Kind::Branch => return Ok(self.branch(op, self.holds(op))),
            Kind::BranchOnCount => return Ok(self.branch_on_count(op)),
            Kind::Jump(to) => return self.jump(op, to, bus),
            Kind::Call(to) => return self.call(op, to, bus),
            Kind::Return => return self.ret(bus),
            Kind::String(comparison) => return self.string(op, stubs, comparison, bus),
            Kind::Gather => self.gather(op, bus)?,
            Kind::Opaque if !B::IS_EXACT => self.pass_over(op, bus)?,
            Kind::Opaque | Kind::Unsupported => return Err(Stop::Unsupported),
            Kind::SystemCall => return Err(Stop::SystemCall),
        }
        self.rip = op.instruction.next_ip();
        Ok(Flow::Next)
    }

    /// Whether its condition holds.
    #[inline(always)]
    fn holds(&self, op: &Op) -> Option<bool> {
        let flags = u32::from(self.bank.flags);
        let state = flags >> 8 & 1 | flags >> 9 & 2 | flags >> 12 & 12 | (flags & 1) << 4;
        (!self.unknown.meets(op.reads & Parts::flags(!0))).then_some(op.condition >> state & 1 == 1)
    }

    #[inline(always)]
    fn get(&self, number: usize) -> Option<u64> {
        (!self.unknown.meets(Parts::general(number))).then(|| self.general(number))
    }

    #[inline(always)]
    fn set(&mut self, number: usize, value: Option<u64>) {
        match value {
            Some(value) => {
                self.bank.general[number] = value;
                self.unknown -= Parts::general(number);
            }
            None => self.unknown |= Parts::general(number),
        }
    }

    fn bit_address(&self, op: &Op) -> Option<u64> {
        let (register, unused): (Register, _) = (op.instruction.op1_register(), 64 - 8 * op.size);
        let bit = (self.general(register.number()) << unused) as i64 >> unused;
        let offset = (bit >> 3) as u64 & !(op.size as u64 - 1);
        let needs = op.address.needs | Parts::of(register);
        (!self.unknown.meets(needs)).then(|| self.address_plus(op, offset))
    }

    #[inline(always)]
    fn read(&self, op: &Op, from: Place, bus: &mut impl Bus) -> Result<Option<u64>, Stop> {
        Ok(match from {
            Place::Register { number, .. } => {
                let parts = Parts::general(usize::from(number % 16));
                (!self.unknown.meets(parts & op.reads)).then(|| self.general(number.into()))
            }
            Place::Constant(value) => Some(value),
            Place::Memory if op.size == 4 => load::<4>(self.address(op), bus)?,
            Place::Memory => load::<8>(self.address(op), bus)?,
        })
    }

    #[inline(always)]
    fn write(
        &mut self,
        op: &Op,
        to: Place,
        value: Option<u64>,
        bus: &mut impl Bus,
    ) -> Result<(), Stop> {
        match to {
            Place::Register { number, is_half } => {
                let value = value.map(|it| if is_half { u64::from(it as u32) } else { it });
                self.set(usize::from(number % 16), value);
                Ok(())
            }
            _ if op.size == 4 => store::<4>(self.address(op), value, bus),
            _ => store::<8>(self.address(op), value, bus),
        }
    }
}

#[inline(always)]
fn load<const SIZE: usize>(addr: Option<u64>, bus: &mut impl Bus) -> Result<Option<u64>, Stop> {
    let (Some(addr), mut bytes) = (addr, [0; 8]) else { return Ok(None) };
    Ok(bus.load(addr, &mut bytes[..SIZE], Access::Read)?.then(|| u64::from_le_bytes(bytes)))
}

/// A store to an unknown address is taken to change nothing that matters.
#[inline(always)]
fn store<const SIZE: usize>(
    addr: Option<u64>,
    value: Option<u64>,
    bus: &mut impl Bus,
) -> Result<(), Stop> {
    let bytes = value.unwrap_or(0).to_le_bytes();
    let Some(addr) = addr else { return Ok(()) };
    bus.store(addr, &bytes[..SIZE], all(SIZE), value.is_some())
}

/// The mask of all of an access's bytes.
#[inline]
fn all(len: usize) -> u64 {
    u64::MAX >> (64 - len)
}
