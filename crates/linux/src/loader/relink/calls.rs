//! Sends glibc's system calls straight to the runtime, which saves a signal on each.
//!
//! Most are `mov eax, NUMBER` and then `syscall`. The first is as long as a jump, and becomes one, to
//! a *detour*. The second stays, so a call can still be wound back, or made in the ordinary way.

use iced_x86::{Decoder, DecoderOptions};
use tessellate_types::{Addr, Mapping, PAGE_SIZE, Prot, Registers, Span};

use super::glibc::{self, read};
use super::{Edit, overwrite};
use crate::loader::elf::Elf;
use crate::{Errno, Machine, Place};

const MOVE_TO_EAX: u8 = 0xb8;
const MOVE_LEN: u64 = 5;
const SYSCALL: [u8; 2] = [0x0f, 0x05];
const JUMP: u8 = 0xe9;
const DETOUR_LEN: u64 = 32;
/// In a detour, where the instruction ends that names the `syscall`.
const AFTER_LEA: u64 = 12;

/// What programs call in their inner loops. Each site costs a private copy of its page.
const FREQUENT: [i64; 19] = [
    libc::SYS_openat,
    libc::SYS_newfstatat,
    libc::SYS_close,
    libc::SYS_write,
    libc::SYS_lseek,
    libc::SYS_pread64,
    libc::SYS_pwrite64,
    libc::SYS_mmap,
    libc::SYS_munmap,
    libc::SYS_mprotect,
    libc::SYS_madvise,
    libc::SYS_brk,
    libc::SYS_futex,
    libc::SYS_sched_yield,
    libc::SYS_clock_nanosleep,
    libc::SYS_clock_gettime,
    libc::SYS_rt_sigprocmask,
    libc::SYS_getpid,
    libc::SYS_gettid,
];

/// A call, by its `syscall` instruction.
#[derive(Clone, Copy)]
struct Site {
    at: Addr,
    number: u32,
}

/// The dynamic linker has just mapped `code` from this offset of a library. Any but glibc is left alone.
pub fn shorten_calls(machine: &mut dyn Machine, code: Span, offset: u64) -> Result<(), Errno> {
    let Some(entrance) = machine.call_entrance() else { return Ok(()) };
    let sites = find_sites(machine, code, offset).unwrap_or_default();
    if sites.is_empty() {
        return Ok(());
    }
    let len = (sites.len() as u64 * DETOUR_LEN).next_multiple_of(PAGE_SIZE);
    let start = machine.map(Place::Anywhere, len, Mapping::anonymous(Prot::READ_WRITE))?;
    let (mut detours, mut edits) = (Vec::new(), Vec::<Edit>::new());
    for site in sites {
        let at = start + detours.len() as u64;
        if let Some((detour, distance)) = detour(at, site, entrance).zip(distance(site.at, at)) {
            detours.extend(detour);
            edits.push((site.at - MOVE_LEN, [&[JUMP][..], &distance].concat()));
        }
    }
    machine.write(start, &detours)?;
    machine.protect(Span::at(start, len), Prot(Prot::READ.0 | Prot::EXEC.0))?;
    overwrite(machine, code, &edits)
}

/// Takes a thread that has stopped in a detour on to its `syscall`. An unwinder knows nothing of
/// detours, so no signal's handler may find it there.
pub fn leave_detour(machine: &mut dyn Machine, registers: &mut Registers) -> Option<()> {
    let (entrance, at) = (machine.call_entrance()?, Addr(registers.rip / DETOUR_LEN * DETOUR_LEN));
    let mut found = [0; DETOUR_LEN as usize];
    machine.read(at, &mut found).ok()?;
    let number = u32::from_le_bytes(*found[1..].first_chunk()?);
    let distance = i32::from_le_bytes(*found[..AFTER_LEA as usize].last_chunk()?);
    let site = Site { at: Addr((at.0 + AFTER_LEA).checked_add_signed(distance.into())?), number };
    (detour(at, site, entrance)? == found).then(|| {
        (registers.rax, registers.rip) = (site.number.into(), site.at.0);
    })
}

fn detour(at: Addr, site: Site, entrance: Addr) -> Option<Vec<u8>> {
    const LEA_RCX: [u8; 3] = [0x48, 0x8d, 0x0d];
    const MOVE_TO_R11: [u8; 2] = [0x49, 0xbb];
    const JUMP_VIA_R11: [u8; 3] = [0x41, 0xff, 0x23];
    const BREAKPOINT: u8 = 0xcc;
    let mut code = [
        &[MOVE_TO_EAX][..],
        &site.number.to_le_bytes(),
        &LEA_RCX,
        &distance(at + AFTER_LEA, site.at)?,
        &MOVE_TO_R11,
        &entrance.0.to_le_bytes(),
        &JUMP_VIA_R11,
    ]
    .concat();
    code.resize(DETOUR_LEN as usize, BREAKPOINT);
    Some(code)
}

fn distance(from: Addr, to: Addr) -> Option<[u8; 4]> {
    i32::try_from(to.0.wrapping_sub(from.0) as i64).ok().map(i32::to_le_bytes)
}

fn find_sites(machine: &mut dyn Machine, code: Span, offset: u64) -> Option<Vec<Site>> {
    // The dynamic linker begins by mapping the whole file, and has yet to replace what comes later.
    let library = Span::at(Addr(code.start.0.checked_sub(offset)?), glibc::LARGEST);
    let (elf, _) = glibc::recognise(machine, library, glibc::NAME, glibc::Data::AsInFile)?;
    let functions = function_starts(machine, library, &elf)?;
    let bytes = read(machine, code, 0, code.len())?;

    let candidates = (0..)
        .zip(bytes.array_windows::<7>())
        .filter(|(_, bytes)| bytes[5..] == SYSCALL && bytes[0] == MOVE_TO_EAX);
    let sites = candidates.filter_map(|(start, found): (usize, _)| {
        let number = u32::from_le_bytes(*found[1..].first_chunk()?);
        let earlier = &functions[..functions.partition_point(|&it| it <= offset + start as u64)];
        let function = earlier.last()?.checked_sub(offset)? as usize;
        (FREQUENT.contains(&number.into()) && is_whole_instructions(&bytes[function..start]))
            .then_some(Site { at: code.start + start as u64 + MOVE_LEN, number })
    });
    Some(sites.collect())
}

/// Offsets in the library, ascending, from the table that unwinders search.
fn function_starts(machine: &mut dyn Machine, library: Span, elf: &Elf) -> Option<Vec<u64>> {
    /// The version, and the encodings that every linker uses: four bytes each, and relative.
    const FORMAT: [u8; 4] = [1, 0x1b, 0x03, 0x3b];
    const HEAD_LEN: u64 = 12;
    let table = elf.unwind_table.filter(|&it| elf.in_file(it) == Some(it.0))?.0;
    let head = read(machine, library, table, HEAD_LEN).filter(|head| head.starts_with(&FORMAT))?;
    let count = u32::from_le_bytes(*head.last_chunk()?);
    let entries = read(machine, library, table + HEAD_LEN, u64::from(count) * 8)?;
    let start = |entry: &[u8; 8]| {
        table.checked_add_signed(i32::from_le_bytes(*entry.first_chunk()?).into())
    };
    entries.as_chunks().0.iter().map(start).collect::<Option<Vec<_>>>().filter(|it| it.is_sorted())
}

fn is_whole_instructions(code: &[u8]) -> bool {
    Decoder::new(64, code, DecoderOptions::NONE).into_iter().all(|it| !it.is_invalid())
}
