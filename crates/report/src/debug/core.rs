//! Writes an ELF core file as its pages come, so that they need never be in one place.
//!
//! The notes come first and the table of segments last. So a core that is cut short is still whole.

use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use elf::ElfStream;
use elf::abi::{EM_X86_64, ET_CORE, NT_AUXV, NT_FILE, NT_FPREGSET, NT_PRPSINFO, NT_PRSTATUS};
use elf::abi::{NT_SIGINFO, PF_R, PF_W, PF_X, PT_LOAD, PT_NOTE};
use elf::endian::LittleEndian;
use tessellate_types::{Addr, PAGE_SIZE, Prot, Region, Registers, Span, Tid};
use tessellate_wire::inspection::{Bytes, Crash, LastState};

use super::Map;

const HEADER_LEN: u64 = 64;
const SEGMENT_LEN: u64 = 56;
/// The header's count has 16 bits.
const MOST_SEGMENTS: usize = 65_000;
/// A shorter gap between touched pages is a hole in the file, and a longer one ends the segment.
const LONGEST_HOLE: u64 = 16 << 20;

pub struct Core {
    file: File,
    notes_len: u64,
    segments: Vec<Segment>,
    /// Where the last segment ends in the file.
    end: u64,
    /// How long the file may be.
    limit: u64,
}

struct Segment {
    region: Region,
    offset: u64,
    /// What the file has.
    span: Span,
}

impl Core {
    /// `command` is the process's id, its program and its arguments.
    pub fn begin(
        file: File,
        limit: u64,
        map: &Map,
        command: (Tid, &Path, &str),
        crash: &Crash,
        threads: &[LastState],
    ) -> io::Result<Core> {
        let notes = notes(map, command, crash, threads);
        file.write_all_at(&notes, HEADER_LEN)?;
        let notes_len = notes.len() as u64;
        Ok(Core { file, notes_len, segments: Vec::new(), end: HEADER_LEN + notes_len, limit })
    }

    /// A region's pages come in ascending order. False if there is no room for these.
    pub fn add(&mut self, region: Region, Bytes { start, bytes }: &Bytes) -> io::Result<bool> {
        let (span, is_anonymous) =
            (Span::at(*start, bytes.len() as u64), region.mapping.file().is_none());
        // What is left out of a file's mapping is not zeroes, and a debugger finds it in the file.
        let longest = if is_anonymous { LONGEST_HOLE } else { 0 };
        let last = self.segments.last().filter(|it| it.region.span == region.span);
        let gap = last.map(|it| span.start - it.span.end).filter(|&it| it <= longest);
        let offset = gap.map_or(self.end.next_multiple_of(PAGE_SIZE), |gap| self.end + gap);
        let table_len = (self.segments.len() as u64 + 2) * SEGMENT_LEN;
        if offset + span.len() + table_len > self.limit || self.segments.len() >= MOST_SEGMENTS {
            return Ok(false);
        }
        self.file.write_all_at(bytes, offset)?;
        match self.segments.last_mut().filter(|_| gap.is_some()) {
            Some(last) => last.span.end = span.end,
            None => self.segments.push(Segment { region, offset, span }),
        }
        self.end = offset + span.len();
        Ok(true)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.segments.sort_by_key(|it| it.span.start);
        let mut table = words(&[PT_NOTE.into(), HEADER_LEN, 0, 0, self.notes_len, 0, 4]);
        for Segment { region, offset, span } in &self.segments {
            let flags = [(Prot::WRITE, PF_W), (Prot::EXEC, PF_X)].into_iter();
            let flags = flags
                .filter(|it| region.mapping.prot.covers(it.0))
                .fold(PF_R, |all, it| all | it.1);
            let kind = u64::from(flags) << 32 | u64::from(PT_LOAD);
            table.extend(words(&[
                kind,
                *offset,
                span.start.0,
                0,
                span.len(),
                span.len(),
                PAGE_SIZE,
            ]));
        }
        self.file.write_all_at(&table, self.end)?;
        let count = self.segments.len() as u16 + 1;
        let halves = |all: &[u16]| Vec::from_iter(all.iter().flat_map(|it| it.to_le_bytes()));
        let header = [
            &b"\x7fELF\x02\x01\x01\0\0\0\0\0\0\0\0\0"[..],
            &halves(&[ET_CORE, EM_X86_64, 1, 0]),
            &words(&[0, self.end, 0]),
            &halves(&[0, 0, HEADER_LEN as u16, SEGMENT_LEN as u16, count, 0, 0, 0]),
        ];
        self.file.write_all_at(&header.concat(), 0)?;
        self.file.sync_all()
    }
}

/// As Linux lays them out in `elf_prstatus`, `elf_prpsinfo` and `siginfo_t`.
fn notes(
    map: &Map,
    (pid, program, arguments): (Tid, &Path, &str),
    crash: &Crash,
    threads: &[LastState],
) -> Vec<u8> {
    let signal = &crash.signal.to_le_bytes();
    let name = program.file_name().unwrap_or_default().as_bytes();
    let (name, arguments) =
        (&name[..name.len().min(15)], &arguments.as_bytes()[..arguments.len().min(79)]);
    let process = record(136, &[(24, &pid.0.to_le_bytes()), (40, name), (56, arguments)]);
    let mut notes = [note(NT_PRPSINFO, &process), note(NT_FILE, &files(map))].concat();
    notes.extend(note(NT_AUXV, &auxiliary_vector(map, program).unwrap_or_default()));
    // A debugger starts in the first thread.
    let (first, others): (Vec<_>, Vec<_>) =
        threads.iter().partition(|it| it.thread == crash.portrait.thread);
    let first = (
        crash.portrait.thread,
        &crash.portrait.registers,
        first.first().map(|it| &it.vector_state),
    );
    let others = others.iter().map(|it| (it.thread, &it.registers, Some(&it.vector_state)));
    for (thread, registers, vector_state) in [first].into_iter().chain(others) {
        let (id, registers) = (thread.0.to_le_bytes(), user_registers(registers));
        let status = record(336, &[(0, signal), (12, &signal[..2]), (32, &id), (112, &registers)]);
        notes.extend(note(NT_PRSTATUS, &status));
        notes.extend(
            vector_state
                .and_then(|it| it.0.get(..512))
                .into_iter()
                .flat_map(|it| note(NT_FPREGSET, it)),
        );
        if thread == crash.portrait.thread {
            let (code, address) = crash.fault.unwrap_or((0, Addr::NULL));
            let info =
                record(128, &[(0, signal), (8, &code.to_le_bytes()), (16, &words(&[address.0]))]);
            notes.extend(note(NT_SIGINFO, &info));
        }
    }
    notes
}

fn user_registers(registers: &Registers) -> Vec<u8> {
    const NO_CALL: u64 = u64::MAX;
    const CODE: u64 = 0x33;
    const STACK: u64 = 0x2b;
    let Registers { rax, rbx, rcx, rdx, rsi, rdi, rbp, rsp, rip, rflags, .. } = *registers;
    let Registers { r8, r9, r10, r11, r12, r13, r14, r15, fs_base, gs_base, .. } = *registers;
    let general = [r15, r14, r13, r12, rbp, rbx, r11, r10, r9, r8, rax, rcx, rdx, rsi, rdi];
    words(&[&general[..], &[NO_CALL, rip, CODE, rflags, rsp, STACK, fs_base, gs_base]].concat())
}

fn files(map: &Map) -> Vec<u8> {
    let code = map.regions.iter().filter_map(|it| Some((it.span, map.code_at(it.span.start)?)));
    let mut note = words(&[code.clone().count() as u64, PAGE_SIZE]);
    note.extend(
        code.clone().flat_map(|(span, it)| words(&[span.start.0, span.end.0, it.1 / PAGE_SIZE])),
    );
    note.extend(code.flat_map(|(_, (path, _))| [path.as_os_str().as_bytes(), b"\0"].concat()));
    note
}

/// The entries by which a debugger learns where the program was loaded.
fn auxiliary_vector(map: &Map, program: &Path) -> Option<Vec<u8>> {
    const AT_PHDR_PHENT_PHNUM_ENTRY: [u64; 4] = [3, 4, 5, 9];
    let program = program.canonicalize().ok()?;
    let is_head = |it: &Addr| map.code_at(*it) == Some((&program, 0));
    let base = map.regions.iter().map(|it| it.span.start).find(is_head)?.0;
    let elf = ElfStream::<LittleEndian, _>::open_stream(File::open(&program).ok()?).ok()?;
    let bias = base.wrapping_sub(elf.segments().iter().find(|it| it.p_type == PT_LOAD)?.p_vaddr);
    let header = &elf.ehdr;
    let values = [
        base + header.e_phoff,
        SEGMENT_LEN,
        header.e_phnum.into(),
        bias.wrapping_add(header.e_entry),
    ];
    let entries = AT_PHDR_PHENT_PHNUM_ENTRY.into_iter().zip(values).chain([(0, 0)]);
    Some(entries.flat_map(|(kind, value)| words(&[kind, value])).collect())
}

fn note(kind: u64, content: &[u8]) -> Vec<u8> {
    let head = [5, content.len() as u32, kind as u32].map(u32::to_le_bytes);
    let mut note = [head.as_flattened(), b"CORE\0\0\0\0", content].concat();
    note.resize(note.len().next_multiple_of(4), 0);
    note
}

/// Zeroes, but for these fields at their offsets.
fn record(len: usize, fields: &[(usize, &[u8])]) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fields.iter().for_each(|(at, field)| bytes[*at..][..field.len()].copy_from_slice(field));
    bytes
}

fn words(all: &[u64]) -> Vec<u8> {
    all.iter().flat_map(|it| it.to_le_bytes()).collect()
}
