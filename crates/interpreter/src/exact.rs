//! Runs a thread's instructions for real, with the same results as the CPU's.

use iced_x86::{CpuidFeature, Instruction};
use tessellate_types::{Access, Addr, LONGEST_INSTRUCTION, Registers, VectorState};

use crate::{Bus, Code, Cpu, Stop};

/// Single-stepping and the checking of alignment, which make any instruction do more.
const TRAPPING_FLAGS: u64 = 1 << 8 | 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refused;

/// An access has at most 64 bytes, at any address. It happens wholly or not at all. If other threads
/// can reach the bytes, it must tear no aligned word, and keep its order as the CPU's own would.
pub trait Memory {
    /// Returns how many bytes there are at `addr` that may be run.
    fn fetch(&mut self, addr: Addr, into: &mut [u8; LONGEST_INSTRUCTION]) -> usize;
    /// The access is a write if a store will follow. A masked load asks for the whole of its operand.
    fn load(&mut self, addr: Addr, into: &mut [u8], access: Access) -> Result<(), Refused>;
    /// Only those bytes that have a bit in `mask`.
    fn store(&mut self, addr: Addr, bytes: &[u8], mask: u64) -> Result<(), Refused>;
    /// Ends a locked instruction, atomically and as a full fence. If the bytes are no longer `old`
    /// it returns false, and the instruction begins again.
    fn compare_exchange(&mut self, addr: Addr, old: &[u8], new: &[u8]) -> Result<bool, Refused>;
    fn fence(&mut self);
}

pub struct Exact {
    cpu: Cpu,
    is_trapping: bool,
    has_vectors: bool,
}

impl Exact {
    pub fn new(registers: &Registers, vectors: &VectorState) -> Exact {
        let mut exact = Exact { has_vectors: true, ..Exact::without_vectors(registers) };
        exact.cpu.set_vectors(vectors);
        exact
    }

    /// It runs only integer instructions, and no strings. So a step that stops has changed nothing.
    pub fn without_vectors(registers: &Registers) -> Exact {
        let is_trapping = registers.rflags & TRAPPING_FLAGS != 0;
        Exact { cpu: Cpu::new(registers), is_trapping, has_vectors: false }
    }

    /// Runs one instruction, or the next piece of a repeated one. It notices code that has changed.
    pub fn step(&mut self, code: &mut Code, memory: &mut impl Memory) -> Result<(), Stop> {
        let index = self.decode(code, memory)?;
        self.execute(code, index, memory)
    }

    /// The first half of a step. It need not be repeated for code that cannot have changed.
    pub fn decode(&self, code: &mut Code, memory: &mut impl Memory) -> Result<usize, Stop> {
        let (rip, mut bytes) = (self.cpu.rip, [0; LONGEST_INSTRUCTION]);
        if self.is_trapping || rip >> 47 != 0 {
            return Err(Stop::Unsupported);
        }
        let len = memory.fetch(Addr(rip), &mut bytes);
        code.find_exactly(rip, &bytes[..len]).ok_or(match len {
            LONGEST_INSTRUCTION => Stop::Unsupported,
            _ => refusal(rip + len as u64, 1, Access::Read),
        })
    }

    #[inline(always)]
    pub fn execute(
        &mut self,
        code: &Code,
        index: usize,
        memory: &mut impl Memory,
    ) -> Result<(), Stop> {
        if self.is_trapping || !self.has_vectors && !is_integer(&code[index].instruction) {
            return Err(Stop::Unsupported);
        }
        self.cpu.execute(code, index, &mut Real(memory)).map(drop)
    }

    /// Nothing in it is unknown.
    #[inline]
    pub fn cpu(&self) -> &Cpu {
        &self.cpu
    }
}

pub(crate) fn is_integer(instruction: &Instruction) -> bool {
    use CpuidFeature::*;
    const BASE: [CpuidFeature; 8] =
        [INTEL8086, INTEL186, INTEL386, INTEL486, X64, CMOV, PAUSE, MULTIBYTENOP];
    const EXTENSIONS: [CpuidFeature; 6] = [CX8, CMPXCHG16B, BMI1, BMI2, LZCNT, POPCNT];
    instruction.cpuid_features().iter().all(|it| BASE.contains(it) || EXTENSIONS.contains(it))
        && !instruction.is_string_instruction()
}

fn refusal(addr: u64, len: usize, access: Access) -> Stop {
    Stop::Refused { addr: Addr(addr), len, access }
}

struct Real<'a, M>(&'a mut M);

impl<M: Memory> Bus for Real<'_, M> {
    const IS_EXACT: bool = true;

    #[inline(always)]
    fn load(&mut self, addr: u64, into: &mut [u8], access: Access) -> Result<bool, Stop> {
        self.0.load(Addr(addr), into, access).map(|()| true).or(Err(refusal(
            addr,
            into.len(),
            access,
        )))
    }

    #[inline(always)]
    fn store(&mut self, addr: u64, bytes: &[u8], mask: u64, is_known: bool) -> Result<(), Stop> {
        assert!(is_known, "an exact run has lost a value");
        self.0.store(Addr(addr), bytes, mask).or(Err(refusal(addr, bytes.len(), Access::Write)))
    }

    fn exchange(&mut self, addr: u64, old: &[u8], new: &[u8]) -> Result<bool, Stop> {
        self.0.compare_exchange(Addr(addr), old, new).or(Err(refusal(
            addr,
            new.len(),
            Access::Write,
        )))
    }

    fn fence(&mut self) {
        self.0.fence();
    }

    fn skips(&mut self, _: Option<u64>, _: Option<u64>, _: u64) -> bool {
        false
    }
}
