//! Finding the stubs through which a mapped program calls its libraries.

use elf::abi;
use tessellate_types::{Addr, Span};

use super::WORD;
use crate::loader::elf::Elf;
use crate::{Errno, Machine};

pub const JUMP_LEN: u64 = 6;
/// Of a relocation, and of a symbol.
const ENTRY_LEN: u64 = 24;
/// Bounds on what a malformed file can make us read.
const MOST_DYNAMIC_ENTRIES: u64 = 4096;
const MOST_RELOCATIONS: u64 = 1 << 16;
const MOST_VERSIONS: usize = 256;
/// The ELF hash of `GLIBC_2.2.5`, which is the version of glibc's `malloc`.
const FIRST_GLIBC: u32 = 0x0969_1a75;

pub struct Import {
    /// The first eight bytes of the function's name.
    pub name: [u8; 8],
    pub relocation: Addr,
    pub stub: Addr,
    pub slot: Addr,
    /// What the slot holds until it is bound.
    pub unbound: u64,
    /// It is bound at the start, so the linker has put it with the read-only data.
    pub is_read_only: bool,
    /// The linker found it in glibc, and not in a library that replaces glibc's.
    pub is_from_glibc: bool,
}

/// `jmp *slot(%rip)`, for an instruction at `from`.
pub fn jump_via(from: Addr, slot: Addr) -> [u8; JUMP_LEN as usize] {
    let [a, b, c, d] = displacement(from + JUMP_LEN, slot);
    [0xff, 0x25, a, b, c, d]
}

/// `jmp target`, padded to the same length.
pub fn jump_to(from: Addr, target: Addr) -> [u8; JUMP_LEN as usize] {
    let [a, b, c, d] = displacement(from + (JUMP_LEN - 1), target);
    [0xe9, a, b, c, d, 0x90]
}

fn displacement(from: Addr, to: Addr) -> [u8; 4] {
    (to.0.wrapping_sub(from.0) as u32).to_le_bytes()
}

/// Leaves out any whose stub is not the usual one.
pub fn find(machine: &mut dyn Machine, elf: &Elf, bias: u64) -> Result<Vec<Import>, Errno> {
    let Some(dynamic) = elf.dynamic.filter(|_| elf.interpreter.is_some()) else {
        return Ok(Vec::new());
    };
    let mut entries = Vec::new();
    for entry in (0..MOST_DYNAMIC_ENTRIES).map(|index| dynamic + bias + index * 2 * WORD) {
        match word(machine, entry)? as i64 {
            abi::DT_NULL => break,
            tag => entries.push((tag, word(machine, entry + WORD)?)),
        }
    }
    let value = |tag| entries.iter().find(|entry| entry.0 == tag).map_or(0, |entry| entry.1);
    let table = |tag| Addr(value(tag)) + bias;
    let is_read_only = value(abi::DT_FLAGS) & abi::DF_BIND_NOW as u64 != 0
        || value(abi::DT_FLAGS_1) & abi::DF_1_NOW as u64 != 0;
    let glibc = match value(abi::DT_VERNEED) {
        0 => Vec::new(),
        _ => glibc_versions(machine, table(abi::DT_VERNEED))?,
    };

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
            let symbol = info >> 32;
            let is_from_glibc = !glibc.is_empty()
                && glibc.contains(&(word(machine, table(abi::DT_VERSYM) + symbol * 2)? as u16));
            let name = word(machine, table(abi::DT_SYMTAB) + symbol * ENTRY_LEN)? as u32;
            let name = word(machine, table(abi::DT_STRTAB) + name.into())?.to_le_bytes();
            imports.push(Import {
                name,
                relocation,
                stub,
                slot,
                unbound,
                is_read_only,
                is_from_glibc,
            });
        }
    }
    Ok(imports)
}

/// The numbers by which the program's symbols refer to [`FIRST_GLIBC`].
fn glibc_versions(machine: &mut dyn Machine, needed: Addr) -> Result<Vec<u16>, Errno> {
    let mut numbers = Vec::new();
    for library in chain(machine, needed)? {
        let first = word(machine, library + WORD)? as u32;
        for version in chain(machine, library + u64::from(first))? {
            let fields = word(machine, version)?;
            numbers.extend((fields as u32 == FIRST_GLIBC).then_some((fields >> 48) as u16));
        }
    }
    Ok(numbers)
}

/// `Elf64_Verneed` and `Elf64_Vernaux` both end with the distance to the next of their kind.
fn chain(machine: &mut dyn Machine, mut entry: Addr) -> Result<Vec<Addr>, Errno> {
    let mut entries = Vec::new();
    while entries.len() < MOST_VERSIONS {
        entries.push(entry);
        match word(machine, entry + WORD)? >> 32 {
            0 => break,
            distance => entry = entry + distance,
        }
    }
    Ok(entries)
}

fn word(machine: &mut dyn Machine, at: Addr) -> Result<u64, Errno> {
    let mut bytes = [0; WORD as usize];
    machine.read(at, &mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}
