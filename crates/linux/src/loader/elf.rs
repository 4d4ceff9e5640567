//! Reads an ELF file's headers. They come from the user, so nothing in them is trusted.

use std::ops::Range;

use elf::abi;
use elf::endian::LittleEndian;
use elf::file::{Class, FileHeader};
use elf::segment::{ProgramHeader, SegmentTable};
use tessellate_types::{Addr, PAGE_SIZE, Prot, Span, WINDOW};

use super::Unloadable::{self, Malformed, Truncated};
use crate::memory::layout::{PIE_BASE, STACK_AREA};

pub const ENTRY_LEN: u64 = 56;
const HEADER_LEN: usize = 64;
const LARGEST_TABLE: u64 = 64 << 10;

pub struct Header {
    relocatable: bool,
    entry: Addr,
    /// Where the program headers are in the file.
    pub table: Range<u64>,
}

/// Addresses are the file's own. If it is relocatable, a bias is added to them all.
#[derive(Debug)]
pub struct Elf {
    pub relocatable: bool,
    pub entry: Addr,
    /// Where the program headers are in memory, and how many there are.
    pub table: (Addr, u64),
    pub segments: Vec<Segment>,
    /// The pages from the first segment to the last.
    pub extent: Span,
    /// Where the interpreter's path is in the file.
    pub interpreter: Option<Range<u64>>,
    pub executable_stack: bool,
    pub dynamic: Option<Span>,
}

#[derive(Debug)]
pub struct Segment {
    pub memory: Span,
    /// What it starts with. The rest is zeroes.
    pub file: Range<u64>,
    pub prot: Prot,
}

impl Header {
    pub fn parse(head: &[u8], file_len: u64) -> Result<Header, Unloadable> {
        if !head.starts_with(&abi::ELFMAGIC) {
            return Err(Unloadable::NotAProgram);
        }
        let (ident, rest) = head.get(..HEADER_LEN).ok_or(Truncated)?.split_at(abi::EI_NIDENT);
        let header = elf::file::parse_ident::<LittleEndian>(ident)
            .and_then(|ident| FileHeader::parse_tail(ident, rest))
            .ok()
            .filter(|header| (header.class, header.e_machine) == (Class::ELF64, abi::EM_X86_64))
            .ok_or(Unloadable::OtherMachine)?;
        if ![abi::ET_EXEC, abi::ET_DYN].contains(&header.e_type) {
            return Err(Unloadable::NotLinked);
        }
        let table_len = u64::from(header.e_phnum) * ENTRY_LEN;
        if u64::from(header.e_phentsize) != ENTRY_LEN || table_len > LARGEST_TABLE {
            return Err(Malformed("its program headers have the wrong size"));
        }
        Ok(Header {
            relocatable: header.e_type == abi::ET_DYN,
            entry: Addr(header.e_entry),
            table: in_file(header.e_phoff, table_len, file_len)?,
        })
    }
}

impl Elf {
    /// `table` is the part of the file that the header points to.
    pub fn parse(header: &Header, table: &[u8], file_len: u64) -> Result<Elf, Unloadable> {
        let entries: Vec<_> = SegmentTable::new(LittleEndian, Class::ELF64, table).iter().collect();
        let of_kind = |kind| entries.iter().filter(move |entry| entry.p_type == kind);
        let segments = of_kind(abi::PT_LOAD)
            .filter(|entry| entry.p_memsz > 0)
            .map(|entry| Segment::parse(entry, file_len))
            .collect::<Result<Vec<_>, _>>()?;

        let table_addr = segments
            .iter()
            .find(|segment| segment.file.contains(&header.table.start))
            .map(|segment| segment.memory.start + (header.table.start - segment.file.start));
        let interpreter = of_kind(abi::PT_INTERP).next().map(|entry| interpreter(entry, file_len));
        Ok(Elf {
            relocatable: header.relocatable,
            entry: header.entry,
            table: (table_addr.unwrap_or(Addr::NULL), entries.len() as u64),
            extent: extent(&segments, header.relocatable)?,
            segments,
            interpreter: interpreter.transpose()?,
            dynamic: of_kind(abi::PT_DYNAMIC)
                .next()
                .map(|it| Span::at(Addr(it.p_vaddr), it.p_memsz)),
            executable_stack: of_kind(abi::PT_GNU_STACK)
                .any(|entry| entry.p_flags & abi::PF_X != 0),
        })
    }
}

impl Segment {
    fn parse(entry: &ProgramHeader, file_len: u64) -> Result<Segment, Unloadable> {
        if entry.p_filesz > entry.p_memsz {
            return Err(Malformed("a segment is smaller than its content"));
        }
        if entry.p_filesz > 0 && entry.p_offset % PAGE_SIZE != entry.p_vaddr % PAGE_SIZE {
            return Err(Malformed("a segment is not aligned with its content"));
        }
        let rights = [(abi::PF_R, Prot::READ), (abi::PF_W, Prot::WRITE), (abi::PF_X, Prot::EXEC)];
        let granted = rights.iter().filter(|(flag, _)| entry.p_flags & flag != 0);
        Ok(Segment {
            memory: Span::at(Addr(entry.p_vaddr), entry.p_memsz),
            file: match entry.p_filesz {
                0 => 0..0,
                len => in_file(entry.p_offset, len, file_len)?,
            },
            prot: Prot(granted.map(|(_, prot)| prot.0).sum()),
        })
    }
}

fn extent(segments: &[Segment], relocatable: bool) -> Result<Span, Unloadable> {
    let all = segments.iter().map(|segment| segment.memory);
    let hull = all.reduce(|a, b| Span { start: a.start.min(b.start), end: a.end.max(b.end) });
    let hull = hull.ok_or(Malformed("it has nothing to load"))?;
    let room = match relocatable {
        true => Span::at(Addr::NULL, STACK_AREA.start - PIE_BASE),
        false => Span { start: WINDOW.start, end: STACK_AREA.start },
    };
    room.covers(hull).then(|| hull.page_aligned()).ok_or(Unloadable::OutOfReach)
}

fn interpreter(entry: &ProgramHeader, file_len: u64) -> Result<Range<u64>, Unloadable> {
    if !(2..=libc::PATH_MAX as u64).contains(&entry.p_filesz) {
        return Err(Malformed("its interpreter's name has an impossible length"));
    }
    in_file(entry.p_offset, entry.p_filesz, file_len)
}

fn in_file(start: u64, len: u64, file_len: u64) -> Result<Range<u64>, Unloadable> {
    start.checked_add(len).filter(|&end| end <= file_len).map(|end| start..end).ok_or(Truncated)
}
