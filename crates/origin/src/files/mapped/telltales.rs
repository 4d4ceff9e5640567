//! Searches mapped programs and libraries for the instructions that read a core's own counter or number.
//! One of those cannot be made to trap, and for the others that costs too much to do for every job.

use std::ops::Range;

use elf::abi;
use elf::endian::LittleEndian;
use elf::file::{Class, FileHeader, parse_ident};
use elf::section::{SectionHeader, SectionHeaderTable};
use iced_x86::{
    Decoder, DecoderOptions, FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess,
    Register,
};
use memchr::memmem;
use tessellate_types::{LONGEST_INSTRUCTION, Telltales};

use crate::files::{Description, Files};

type Test = fn(&Instruction) -> bool;

/// Each with bytes that it contains.
const WANTED: [(Test, &[u8], Telltales); 6] = [
    (|it| it.mnemonic() == Mnemonic::Rdtsc, b"\x0f\x31", Telltales::RDTSC),
    (|it| it.mnemonic() == Mnemonic::Rdtscp, b"\x0f\x01\xf9", Telltales::RDTSCP),
    (|it| it.mnemonic() == Mnemonic::Rdpid, b"\x0f\xc7", Telltales::RDPID),
    (names_vsyscall, b"\x00\x00\x60\xff", Telltales::VSYSCALL),
    (names_vsyscall, b"\x00\x04\x60\xff", Telltales::VSYSCALL),
    (names_vsyscall, b"\x00\x08\x60\xff", Telltales::VSYSCALL),
];
/// Decoding that begins in the midst of an instruction is back in step well within so many bytes.
const RUN_UP: usize = 128;
const PIECE: u64 = 1 << 20;
const HEADER_LEN: u64 = 64;

impl Files {
    pub fn telltales(&self) -> Telltales {
        let mut known = self.mapped.telltales.lock();
        let code = Vec::from_iter(self.mapped.served.lock().keys().copied());
        known.retain(|id, _| code.contains(id));
        let search = |id| self.mapped.reader(id).and_then(|it| of_file(&it)).unwrap_or_default();
        code.into_iter().map(|id| *known.entry(id).or_insert_with(|| search(id))).collect()
    }
}

fn of_file(file: &Description) -> Option<Telltales> {
    let head = read(file, 0..HEADER_LEN);
    let (ident, rest) = head.split_at_checked(abi::EI_NIDENT)?;
    let header = FileHeader::parse_tail(parse_ident::<LittleEndian>(ident).ok()?, rest).ok()?;
    let table_len = u64::from(header.e_shnum) * u64::from(header.e_shentsize);
    let table = read(file, header.e_shoff..header.e_shoff.checked_add(table_len)?);
    let sections = SectionHeaderTable::new(LittleEndian, Class::ELF64, &table);
    if sections.is_empty() {
        // It may be packed, so all that can be answered is.
        return Some(Telltales::from_iter([Telltales::RDTSC, Telltales::RDTSCP]));
    }
    let bytes_of = |it: SectionHeader| it.sh_offset..it.sh_offset.saturating_add(it.sh_size);
    // The C library and its loader read the counter only for jitter and for their own statistics.
    let versions = sections.iter().find(|it| it.sh_type == abi::SHT_GNU_VERDEF);
    if let Some(names) = versions.and_then(|it| sections.get(it.sh_link as usize).ok())
        && memmem::find(&read(file, bytes_of(names)), b"\0GLIBC_PRIVATE\0").is_some()
    {
        return None;
    }
    let code = sections.iter().filter(|it| it.sh_flags & u64::from(abi::SHF_EXECINSTR) != 0);
    Some(code.map(|it| of_section(file, bytes_of(it))).collect())
}

fn of_section(file: &Description, Range { start, end }: Range<u64>) -> Telltales {
    let starts = (start..end).step_by(PIECE as usize - 2 * RUN_UP);
    let pieces = starts.map(|at| (read(file, at..end), if at == start { 0 } else { RUN_UP }));
    pieces.take_while(|it| !it.0.is_empty()).map(|(code, from)| of_code(&code, from)).collect()
}

/// What lies before `from` is only a run-up.
fn of_code(code: &[u8], from: usize) -> Telltales {
    let is_at = |at: usize, test: Test| {
        // One of these is where an instruction begins.
        let starts = at.checked_sub(RUN_UP).map_or(0..1, |it| it..it + LONGEST_INSTRUCTION);
        starts.into_iter().any(|start| {
            let decoder = Decoder::with_ip(64, &code[start..], start as u64, DecoderOptions::NONE);
            let mut rest = decoder.into_iter().skip_while(|it| it.next_ip() <= at as u64);
            let found = rest.next().filter(test);
            found.is_some_and(|it| it.mnemonic() != Mnemonic::Rdtsc || !drops_high_half(rest))
        })
    };
    let found = WANTED.into_iter().filter(|&(test, bytes, _)| {
        memmem::find_iter(code, bytes).any(|at| at >= from && is_at(at, test))
    });
    found.map(|it| it.2).collect()
}

/// Whether the code after an `rdtsc` overwrites `rdx` unread. The low half wraps within two seconds,
/// and a thread may be kept waiting as long, so natively too it can have any value at any reading.
fn drops_high_half(after: impl Iterator<Item = Instruction>) -> bool {
    let mut factory = InstructionInfoFactory::new();
    for instruction in after.take(8).take_while(|it| it.flow_control() == FlowControl::Next) {
        let used = factory.info(&instruction).used_registers().iter();
        let uses = Vec::from_iter(used.filter(|it| it.register().full_register() == Register::RDX));
        if !uses.is_empty() {
            // A bit scan of zero leaves its register as it was.
            return !matches!(instruction.mnemonic(), Mnemonic::Bsf | Mnemonic::Bsr)
                && uses
                    .iter()
                    .all(|it| it.access() == OpAccess::Write && it.register().size() >= 4);
        }
    }
    false
}

fn names_vsyscall(instruction: &Instruction) -> bool {
    const PAGE: u64 = 0xffff_ffff_ff60_0000;
    let mut operands = (0..instruction.op_count()).map(|it| instruction.try_immediate(it));
    operands.any(|it| it.is_ok_and(|value| value & !0xc00 == PAGE))
}

/// A piece at most. It is short if the file is, or cannot be read, and then that code cannot run either.
fn read(file: &Description, range: Range<u64>) -> Vec<u8> {
    let mut bytes = vec![0; PIECE.min(range.end - range.start) as usize];
    let len = rustix::io::retry_on_intr(|| rustix::io::pread(file, &mut bytes[..], range.start));
    bytes.truncate(len.unwrap_or(0));
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_instructions_count() {
        let after_nops = |code: &[u8]| of_code(&[&[0x90; 200], code].concat(), 0);
        assert_eq!(after_nops(b"\x0f\x31"), Telltales::RDTSC);
        assert_eq!(after_nops(b"\x0f\x01\xf9"), Telltales::RDTSCP);
        assert_eq!(after_nops(b"\xf3\x0f\xc7\xf8"), Telltales::RDPID);
        assert_eq!(after_nops(b"\x48\xc7\xc0\x00\x08\x60\xff"), Telltales::VSYSCALL);
        // A colour, in 32 bits.
        assert_eq!(after_nops(b"\xb8\x00\x08\x60\xff"), Telltales::default());
        // An operand of `mov`, and `rdseed`.
        assert_eq!(after_nops(b"\xb8\x0f\x31\x00\x00\x0f\xc7\xf8"), Telltales::default());
    }

    #[test]
    fn a_reading_counts_unless_its_high_half_is_surely_dropped() {
        let counts =
            |after: &[u8]| of_code(&[b"\x0f\x31", after].concat(), 0).has(Telltales::RDTSC);
        // mov edx, 1; and then mov esi, eax before xor edx, edx.
        assert!(!counts(b"\xba\x01\0\0\0") && !counts(b"\x89\xc6\x31\xd2"));
        // shl rdx, 32; mov dl, 1; cmove edx, eax; mov edx, [rdx]; bsf edx, eax.
        for reader in
            [&b"\x48\xc1\xe2\x20"[..], b"\xb2\x01", b"\x0f\x44\xd0", b"\x8b\x12", b"\x0f\xbc\xd0"]
        {
            assert!(counts(reader), "{reader:x?}");
        }
        // ret, je and syscall may lead to a reader, whatever follows them.
        for turn in [&b"\xc3"[..], b"\x74\x10", b"\x0f\x05"] {
            assert!(counts(&[turn, b"\x31\xd2"].concat()), "{turn:x?}");
        }
    }
}
