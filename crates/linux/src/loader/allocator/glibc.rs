//! Knowing glibc when the dynamic linker maps it.

use elf::abi;
use tessellate_types::{PAGE_SIZE, Span};

use super::dynamic::Dynamic;
use crate::Machine;
use crate::loader::elf::{Elf, Header};

/// It is about 2 MiB.
pub const LARGEST: u64 = 64 << 20;
pub const NAME: &[u8] = b"libc.so.6\0";

/// Whether `library`, which is mapped from the start of a file, has this name.
pub fn recognise(
    machine: &mut dyn Machine,
    library: Span,
    soname: &[u8],
) -> Option<(Elf, Dynamic)> {
    let head = read(machine, library, 0, PAGE_SIZE)?;
    let header = Header::parse(&head, library.len()).ok()?;
    let table = head.get(header.table.start as usize..header.table.end as usize)?;
    let elf = Elf::parse(&header, table, u64::MAX).ok()?;

    elf.segments.first().filter(|it| it.file.start == 0 && it.memory.start.0 == 0)?;
    let dynamic = Some(elf.dynamic?.start.0).filter(|&offset| offset < library.len())?;
    let dynamic = Dynamic::read(machine, library.start + dynamic).ok()?;
    let name = dynamic.value(abi::DT_STRTAB).checked_add(dynamic.value(abi::DT_SONAME))?;
    (read(machine, library, name, soname.len() as u64)? == soname).then_some((elf, dynamic))
}

pub fn read(machine: &mut dyn Machine, library: Span, offset: u64, len: u64) -> Option<Vec<u8>> {
    offset.checked_add(len).filter(|&end| end <= library.len())?;
    let mut bytes = vec![0; len as usize];
    machine.read(library.start + offset, &mut bytes).ok().map(|()| bytes)
}
