//! A vDSO for the guest, which reads the job clock without a trap.
//!
//! The [`image()`] is ordinary guest memory: it moves, and is saved, like any other code. All that
//! belongs to one node is in the *gate*, a page outside the window at the same address everywhere.
//! The gate asks the host's own vDSO for the time, and adds the node's offset.
//!
//! A guest is never found stopped in there. The gate promises only to put the time in `rax`, take
//! `rsp` from `xmm1` and jump to `xmm0`. It may ruin every other general register. So if anything
//! interrupts it, the runtime can do those things itself, wherever the gate had got to.

mod image;

use std::arch::global_asm;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, ptr, slice};

pub use image::{code_and_frames, image, offset_of};
use tessellate_types::{JobTime, PAGE_SIZE, Registers, WINDOW};

use crate::checked;

/// Far enough from the window that no access runs into it.
pub const GATE: u64 = WINDOW.end.0 + (1 << 40);
/// The gate's page ends with these words.
const HOST_CLOCK: u64 = PAGE_SIZE - 24;
const OFFSET_POINTER: u64 = PAGE_SIZE - 16;
pub const REALTIME_AT_ZERO: u64 = PAGE_SIZE - 8;

static OPENED: OnceLock<Gate> = OnceLock::new();

struct Gate {
    offset_ns: Arc<AtomicI64>,
    host_vdso: Range<u64>,
}

global_asm!(
    ".pushsection .rodata",
    ".globl tessellate_gate, tessellate_gate_end",
    "tessellate_gate:",
    "2:  mov rbx, [rip + 2b + {offset_pointer}]",
    "    mov rbx, [rbx]",
    "    and rsp, -16",
    "    sub rsp, 16",
    "    mov edi, {monotonic}",
    "    mov rsi, rsp",
    "    call [rip + 2b + {host_clock}]",
    "    imul rax, [rsp], 1000000000",
    "    add rax, [rsp + 8]",
    "    add rax, rbx",
    "    movq rsp, xmm1",
    "    movq rcx, xmm0",
    "    jmp rcx",
    "tessellate_gate_end:",
    // Stands in for a host without a vDSO.
    "    syscall",
    ".popsection",
    offset_pointer = const OFFSET_POINTER,
    host_clock = const HOST_CLOCK,
    monotonic = const libc::CLOCK_MONOTONIC,
);

unsafe extern "C" {
    static tessellate_gate: u8;
    static tessellate_gate_end: u8;
}

/// Lets guests use the [`image()`]. The job clock is `CLOCK_MONOTONIC` plus `offset_ns`.
/// A process can do this once.
pub fn open_gate(offset_ns: Arc<AtomicI64>, realtime_at_zero: Duration) -> io::Result<()> {
    const SYSCALL_LEN: usize = 2;
    let (start, end) = (&raw const tessellate_gate, &raw const tessellate_gate_end);
    let len = end.addr() - start.addr();
    // SAFETY: the assembly above put that many bytes there, read-only.
    let mut page = unsafe { slice::from_raw_parts(start, len + SYSCALL_LEN) }.to_vec();
    let (host_clock, host_vdso) = host_vdso().unwrap_or((GATE + len as u64, 0..0));
    page.resize(HOST_CLOCK as usize, 0);
    let words = [host_clock, offset_ns.as_ptr() as u64, realtime_at_zero.as_nanos() as u64];
    page.extend(words.into_iter().flat_map(u64::to_le_bytes));
    map_code(GATE, &page)?;
    assert!(OPENED.set(Gate { offset_ns, host_vdso }).is_ok(), "the page was vacant");
    Ok(())
}

/// It stays for as long as the process.
pub(crate) fn map_code(address: u64, page: &[u8]) -> io::Result<()> {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE;
    // SAFETY: the mapping replaces nothing, and is as long as `page`.
    unsafe {
        let at = libc::mmap(address as _, page.len(), libc::PROT_WRITE, flags, -1, 0);
        checked(at as i64)?;
        ptr::copy_nonoverlapping(page.as_ptr(), at.cast(), page.len());
        checked(libc::mprotect(at, page.len(), libc::PROT_READ | libc::PROT_EXEC)).map(drop)
    }
}

/// The host's `clock_gettime`, and all the code that it might run. The kernel builds that without
/// vector instructions, so it leaves `xmm0` and `xmm1` alone.
fn host_vdso() -> Option<(u64, Range<u64>)> {
    // SAFETY: the names are C strings. The kernel's image is always mapped, and starts with its
    // ELF header, which says where the table of segments is.
    unsafe {
        let library = libc::dlopen(c"linux-vdso.so.1".as_ptr(), libc::RTLD_NOW | libc::RTLD_NOLOAD);
        let clock = libc::dlsym(library.as_mut()?, c"__vdso_clock_gettime".as_ptr()) as u64;
        let base = libc::getauxval(libc::AT_SYSINFO_EHDR);
        let header = (base as *const libc::Elf64_Ehdr).as_ref()?;
        let table = (base + header.e_phoff) as *const libc::Elf64_Phdr;
        let segments = slice::from_raw_parts(table, header.e_phnum.into());
        let code = segments.iter().find(|segment| segment.p_type == libc::PT_LOAD)?;
        Some((clock, base..base + code.p_memsz)).filter(|(clock, code)| code.contains(clock))
    }
}

/// If the guest was stopped inside the gate, finishes its reading and returns true.
pub(crate) fn leave_gate(registers: &mut Registers, xsave_area: &[u8]) -> bool {
    let rip = registers.rip;
    let is_inside =
        |gate: &&Gate| (GATE..GATE + PAGE_SIZE).contains(&rip) || gate.host_vdso.contains(&rip);
    let Some(now) = OPENED.get().filter(is_inside).and_then(|_| job_time()) else { return false };
    finish_reading(registers, xsave_area, now.0);
    true
}

/// `None` until the gate is open.
pub(crate) fn job_time() -> Option<JobTime> {
    let offset_ns = OPENED.get()?.offset_ns.load(Ordering::Acquire);
    let monotonic = crate::read_clock(libc::CLOCK_MONOTONIC).expect("Linux has this clock");
    Some(JobTime((monotonic.as_nanos() as u64).wrapping_add_signed(offset_ns)))
}

/// Does all that the gate promises.
pub fn finish_reading(registers: &mut Registers, xsave_area: &[u8], job_time_ns: u64) {
    const XMM0: usize = 160;
    registers.rax = job_time_ns;
    let word =
        |at: usize| u64::from_le_bytes(*xsave_area[at..].first_chunk().expect("it is longer"));
    (registers.rip, registers.rsp) = (word(XMM0), word(XMM0 + 16));
}
