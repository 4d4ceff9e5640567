//! Leaves an unused page on each side of the large blocks that glibc's allocator gives out.
//!
//! When the dynamic linker maps glibc, the allocator's symbols are changed to name our wrappers.
//! So they are reached from every library, however it was linked, and never by a program that has
//! an allocator of its own.

use elf::abi;
use elf::endian::LittleEndian;
use elf::file::Class;
use elf::hash::GnuHashTable;
use elf::string_table::StringTable;
use elf::symbol::SymbolTable;
use tessellate_types::{Addr, Mapping, PAGE_SIZE, Prot, Span};

use super::glibc::{self, read};
use super::imports::ENTRY_LEN;
use super::{Edit, WORD, overwrite};
use crate::{Errno, Machine, Place};

/// In the wrappers' order. What takes a block is wrapped under each name that it may have.
const FUNCTIONS: [&[&str]; 7] = [
    &["malloc"],
    &["calloc"],
    &["realloc", "__libc_realloc"],
    &["free", "__libc_free", "cfree", "free_sized", "free_aligned_sized"],
    &["malloc_usable_size"],
    &["mallopt"],
    &["pthread_create"],
];
/// Before version 2.34, the rest were in another library.
const REQUIRED: usize = 6;
/// The versions of one name are in one short chain of the hash table.
const LONGEST_CHAIN: usize = 32;
/// Of the tables of symbols and names.
const LARGEST_TABLES: u64 = 1 << 20;
const VALUE_IN_SYMBOL: u64 = 8;

/// One of the [`FUNCTIONS`].
#[derive(Default)]
struct Function {
    addr: Addr,
    /// Where its symbols are.
    symbols: Vec<Addr>,
}

/// `library` has just been mapped from the start of its file. Any but glibc is left alone.
pub fn wrap_allocator(machine: &mut dyn Machine, library: Span) -> Result<(), Errno> {
    let Some(functions) = find_allocator(machine, library) else { return Ok(()) };
    let code = machine.padding_code();
    let at = machine.map(Place::Anywhere, PAGE_SIZE, Mapping::anonymous(Prot::READ_WRITE))?;
    machine.write(at, code)?;

    let offsets = code.as_chunks().0[FUNCTIONS.len()..].iter().copied().map(u64::from_le_bytes);
    let mut edits: Vec<Edit> = Vec::new();
    for ((index, function), offset) in (0..).zip(functions).zip(offsets) {
        machine.write(at + index * WORD, &function.addr.0.to_le_bytes())?;
        let value = (at + offset).0.wrapping_sub(library.start.0).to_le_bytes();
        edits.extend(function.symbols.iter().map(|&it| (it + VALUE_IN_SYMBOL, value.into())));
    }
    machine.protect(Span::at(at, PAGE_SIZE), Prot(Prot::READ.0 | Prot::EXEC.0))?;
    overwrite(machine, library, &edits)
}

fn find_allocator(machine: &mut dyn Machine, library: Span) -> Option<Vec<Function>> {
    let (elf, dynamic) = glibc::recognise(machine, library)?;
    let first = elf.segments.first()?;
    let end = dynamic.value(abi::DT_STRTAB).checked_add(dynamic.value(abi::DT_STRSZ))?;
    let tables = read(machine, library, 0, end.min(first.file.end).min(LARGEST_TABLES))?;
    let from = |tag| tables.get(dynamic.value(tag) as usize..);
    let hash = GnuHashTable::new(LittleEndian, Class::ELF64, from(abi::DT_GNU_HASH)?).ok()?;
    let symbols = SymbolTable::new(LittleEndian, Class::ELF64, from(abi::DT_SYMTAB)?);
    let names = StringTable::new(from(abi::DT_STRTAB)?);
    let first_symbol = library.start + dynamic.value(abi::DT_SYMTAB);

    let find_function = |aliases: &&[&str]| {
        let found = aliases.iter().map(|name| hash.find(name.as_bytes(), &symbols, &names));
        let found = found.collect::<Result<Vec<_>, _>>().ok()?;
        let (_, main) = found[0].as_ref().filter(|(_, it)| it.st_symtype() == abi::STT_FUNC)?;
        let indexes = found.iter().flatten().flat_map(|(first, symbol)| {
            let is_version = |index: &usize| {
                let other = symbols.get(*index);
                other.is_ok_and(|it| (it.st_name, it.st_value) == (symbol.st_name, symbol.st_value))
            };
            (*first..first + LONGEST_CHAIN).filter(is_version).map(|index| index as u64)
        });
        Some(Function {
            addr: library.start + main.st_value,
            symbols: indexes.map(|index| first_symbol + index * ENTRY_LEN).collect(),
        })
    };
    let found = FUNCTIONS.iter().map(find_function).enumerate();
    found.map(|(index, it)| it.or_else(|| (index >= REQUIRED).then(Function::default))).collect()
}
