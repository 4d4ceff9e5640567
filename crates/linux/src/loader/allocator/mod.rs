//! Has the dynamic linker load our allocator, and search it just before glibc.
//!
//! ELF has a tag for that. A library that names another as `DT_AUXILIARY` is searched after it, in
//! every scope that it is in. So an allocator that comes before glibc natively still does, `RTLD_NEXT`
//! and `RTLD_DEEPBIND` find ours where they would have found glibc's, and the environment is unchanged.
//!
//! Linkers leave spare entries at the end of a dynamic section, which is in a writable segment. The
//! tag goes in one of those, after the dynamic linker has mapped that segment and before it reads it.
//!
//! An old glibc fails an assertion if a program opens it with `dlopen` while it has the tag. So there
//! the tag is withdrawn once it has been read, and glibc's hooks lead any other scope to our allocator.

mod dynamic;
mod glibc;

use dynamic::Dynamic;
use elf::abi;
use tessellate_types::{Addr, Backing, FileId, Mapping, PAGE_SIZE, Prot, Region, Span};

use crate::loader::elf::Elf;
use crate::memory::layout::ALLOCATOR_NOTE;
use crate::{Errno, Machine, Place};

const WORD: u64 = 8;
const DT_AUXILIARY: u64 = 0x7fff_fffd;
const SONAME: &[u8] = b"tessellate-allocator.so\0";
/// The first version without the hooks. The assertion was mended before it.
const WITHOUT_HOOKS: &[u8] = b"\0GLIBC_2.34\0";
const USUAL_STACK_CACHE: u64 = 40 << 20;
/// Of addresses, for 8,192 stacks. glibc discards all but a few pages of each.
const STACK_CACHE: u64 = 65 << 30;

// The note is a word and then the allocator's path. The word is one of these, or where a tag is to be withdrawn.
const DONE: u64 = 0;
const AWAITING_GLIBC: u64 = 1;
const PATH: Addr = Addr(ALLOCATOR_NOTE.0 + WORD);

/// Only the program's own glibc gets the allocator. Another copy, in a namespace of its own, would
/// give it a key for thread-specific data that the program has too. Auditors load theirs first.
pub fn expect_glibc(
    machine: &mut dyn Machine,
    program: &Elf,
    bias: u64,
    env: &[Vec<u8>],
) -> Result<(), Errno> {
    let Some(dynamic) = program.dynamic else { return Ok(()) };
    let names_auditor = |it: Dynamic| it.value(abi::DT_AUDIT) | it.value(abi::DT_DEPAUDIT) != 0;
    let is_audited =
        env.iter().any(|it| it.strip_prefix(b"LD_AUDIT=").is_some_and(|it| !it.is_empty()))
            || Dynamic::read(machine, dynamic.start + bias).is_ok_and(names_auditor);
    if is_audited || !machine.cluster().has_allocator {
        return Ok(());
    }
    machine.map(Place::Vacant(ALLOCATOR_NOTE), PAGE_SIZE, Mapping::anonymous(Prot::READ_WRITE))?;
    machine.write(PATH, tessellate_allocator::PATH.as_bytes())?;
    machine.write_value(ALLOCATOR_NOTE, &AWAITING_GLIBC)
}

/// The dynamic linker has just mapped `data` from this file.
pub fn add_allocator(machine: &mut dyn Machine, data: Span, file: FileId) -> Result<(), Errno> {
    let note = match machine.read_value(ALLOCATOR_NOTE).unwrap_or(DONE) {
        DONE => None,
        AWAITING_GLIBC => add_tag(machine, data, file),
        tag => recognise(machine, data, file, SONAME)
            .and_then(|_| machine.write_value(Addr(tag), &[0u64; 2]).ok().map(|()| DONE)),
    };
    note.map_or(Ok(()), |note| machine.write_value(ALLOCATOR_NOTE, &note))
}

/// Returns what the note should say next.
fn add_tag(machine: &mut dyn Machine, data: Span, file: FileId) -> Option<u64> {
    let (library, elf, dynamic) = recognise(machine, data, file, glibc::NAME)?;
    let section = Span::at(library.start + elf.dynamic?.start.0, elf.dynamic?.len());
    // The last entry must still be followed by a null one.
    let spare = Span::at(section.start + dynamic.count() * 2 * WORD, 4 * WORD);
    if !section.covers(spare) || !data.covers(spare) {
        return Some(DONE);
    }
    let strings_at = dynamic.value(abi::DT_STRTAB);
    let strings = glibc::read(machine, library, strings_at, dynamic.value(abi::DT_STRSZ))?;
    let path = PATH.0.wrapping_sub((library.start + strings_at).0);
    machine.write_value(spare.start, &[DT_AUXILIARY, path]).ok()?;
    widen_stack_cache(machine, Span { start: section.end, ..data });
    let is_new = strings.windows(WITHOUT_HOOKS.len()).any(|it| it == WITHOUT_HOOKS);
    Some(if is_new { DONE } else { spare.start.0 })
}

/// glibc keeps the stacks of five threads for reuse. For every other it makes three calls and takes a
/// first touch, which here is half of what a thread costs. Its limit is a variable from 2.34 on, which
/// otherwise only the environment can set. That has no symbol, so it is known by its value.
fn widen_stack_cache(machine: &mut dyn Machine, variables: Span) -> Option<()> {
    let bytes = machine.read_bytes(variables.start, variables.len() as usize).ok()?;
    let words = (0..).zip(bytes.as_chunks().0);
    let mut found = words.filter(|it| u64::from_le_bytes(*it.1) == USUAL_STACK_CACHE);
    let (index, _) = found.next().filter(|_| found.next().is_none())?;
    machine.write_value(variables.start + index * WORD, &STACK_CACHE).ok()
}

/// The library that `data` is part of, as far as the end of that, if it has this name.
fn recognise(
    machine: &mut dyn Machine,
    data: Span,
    file: FileId,
    soname: &[u8],
) -> Option<(Span, Elf, Dynamic)> {
    let below = Span { start: Addr(data.start.0.saturating_sub(glibc::LARGEST)), end: data.start };
    let is_head = |region: &&Region| region.mapping.backing == Backing::File { file, offset: 0 };
    let library = Span { start: machine.regions(below).iter().rfind(is_head)?.span.start, ..data };
    let (elf, dynamic) = glibc::recognise(machine, library, soname)?;
    Some((library, elf, dynamic))
}
