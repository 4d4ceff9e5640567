//! Finding the stubs through which a mapped program calls its libraries.

use elf::abi;
use tessellate_types::{Addr, Span};

use super::WORD;
use crate::loader::elf::Elf;
use crate::{Errno, Machine};

pub const JUMP_LEN: u64 = 6;
/// Of a relocation.
const ENTRY_LEN: u64 = 24;
/// Bounds on what a malformed file can make us read.
const MOST_DYNAMIC_ENTRIES: u64 = 4096;
const MOST_RELOCATIONS: u64 = 1 << 16;

pub struct Import {
    pub relocation: Addr,
    pub stub: Addr,
    pub slot: Addr,
    /// What the slot holds until it is bound.
    pub unbound: u64,
}

/// The entries of a dynamic section.
pub struct Dynamic(Vec<(i64, u64)>);

impl Dynamic {
    pub fn read(machine: &mut dyn Machine, at: Addr) -> Result<Dynamic, Errno> {
        let mut entries = Vec::new();
        for entry in (0..MOST_DYNAMIC_ENTRIES).map(|index| at + index * 2 * WORD) {
            match word(machine, entry)? as i64 {
                abi::DT_NULL => break,
                tag => entries.push((tag, word(machine, entry + WORD)?)),
            }
        }
        Ok(Dynamic(entries))
    }

    pub fn count(&self) -> u64 {
        self.0.len() as u64
    }

    /// Zero if there is no such entry.
    pub fn value(&self, tag: i64) -> u64 {
        self.0.iter().find(|entry| entry.0 == tag).map_or(0, |entry| entry.1)
    }
}

/// `jmp *slot(%rip)`, for an instruction at `from`.
pub fn jump_via(from: Addr, slot: Addr) -> [u8; JUMP_LEN as usize] {
    let [a, b, c, d] = (slot.0.wrapping_sub((from + JUMP_LEN).0) as u32).to_le_bytes();
    [0xff, 0x25, a, b, c, d]
}

/// Leaves out any whose stub is not the usual one, and all if they are bound at the start: the
/// linker has then put them with the read-only data.
pub fn find(machine: &mut dyn Machine, elf: &Elf, bias: u64) -> Result<Vec<Import>, Errno> {
    let Some(dynamic) = elf.dynamic.filter(|_| elf.interpreter.is_some()) else {
        return Ok(Vec::new());
    };
    let dynamic = Dynamic::read(machine, dynamic.start + bias)?;
    let value = |tag| dynamic.value(tag);
    let table = |tag| Addr(value(tag)) + bias;
    let is_read_only = value(abi::DT_FLAGS) & abi::DF_BIND_NOW as u64 != 0
        || value(abi::DT_FLAGS_1) & abi::DF_1_NOW as u64 != 0;
    if is_read_only {
        return Ok(Vec::new());
    }

    let program = Span::at(elf.extent.start + bias, elf.extent.len());
    let mut imports = Vec::new();
    for index in 0..(value(abi::DT_PLTRELSZ) / ENTRY_LEN).min(MOST_RELOCATIONS) {
        let relocation = table(abi::DT_JMPREL) + index * ENTRY_LEN;
        let info = word(machine, relocation + WORD)?;
        if info as u32 != abi::R_X86_64_JUMP_SLOT {
            continue;
        }
        let slot = Addr(word(machine, relocation)?) + bias;
        // An unbound slot points just past the jump that reads it.
        let unbound = word(machine, slot)?;
        let stub = Addr(unbound) + bias - JUMP_LEN;
        let is_inside =
            [relocation, stub, slot].iter().all(|at| program.covers(Span::at(*at, WORD)));
        if is_inside && word(machine, stub)?.to_le_bytes().starts_with(&jump_via(stub, slot)) {
            imports.push(Import { relocation, stub, slot, unbound });
        }
    }
    Ok(imports)
}

fn word(machine: &mut dyn Machine, at: Addr) -> Result<u64, Errno> {
    let mut bytes = [0; WORD as usize];
    machine.read(at, &mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}
