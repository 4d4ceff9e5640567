//! System calls and copying. They are made without glibc, which may not be ready yet when the
//! dynamic linker binds this library, and so they never change `errno` or act on a cancellation.

use core::arch::asm;
use core::arch::x86_64::{__m128i, _mm_setzero_si128};
use core::sync::atomic::AtomicU32;

use crate::{Advice, ONE_OF_FEW, PR_ADVISE_SPANS, PR_NOTE_GROWTH, PR_WATCH_THREAD};

mod number {
    pub const WRITE: usize = 1;
    pub const MMAP: usize = 9;
    pub const MUNMAP: usize = 11;
    pub const MREMAP: usize = 25;
    pub const MADVISE: usize = 28;
    pub const SYSINFO: usize = 99;
    pub const PRCTL: usize = 157;
    pub const FUTEX: usize = 202;
    pub const SCHED_GETAFFINITY: usize = 204;
}

unsafe extern "C" {
    safe fn abort() -> !;
}

/// # Safety
/// The call must be harmless to any memory that is in use.
unsafe fn call(number: usize, [a, b, c, d]: [usize; 4]) -> Option<usize> {
    let result: isize;
    // SAFETY: the caller's promise. The last two arguments are those of an anonymous `mmap`.
    unsafe {
        asm!("syscall", inlateout("rax") number => result, in("rdi") a, in("rsi") b, in("rdx") c,
            in("r10") d, in("r8") -1isize, in("r9") 0usize, lateout("rcx") _, lateout("r11") _,
            options(nostack));
    }
    usize::try_from(result).ok()
}

#[derive(Clone, Copy)]
pub enum Commit {
    /// Refused if the machine could never supply it.
    Checked = 0,
    Unchecked = 0x4000,
}

const READ_WRITE: usize = 3;
const PRIVATE_ANONYMOUS: usize = 0x22;

/// Whether the pages are now plain memory, whatever they were.
///
/// # Safety
/// They must hold nothing that is in use.
#[cold]
pub unsafe fn map_afresh(start: usize, len: usize) -> bool {
    const FIXED: usize = 0x10;
    let flags = PRIVATE_ANONYMOUS | FIXED | Commit::Unchecked as usize;
    // SAFETY: the caller's promise.
    unsafe { call(number::MMAP, [start, len, READ_WRITE, flags]).is_some() }
}

/// At `hint` if that is free.
pub fn map(hint: usize, len: usize, commit: Commit) -> Option<usize> {
    // SAFETY: it replaces nothing.
    unsafe { call(number::MMAP, [hint, len, READ_WRITE, PRIVATE_ANONYMOUS | commit as usize]) }
}

/// # Safety
/// Nothing may use the pages again.
pub unsafe fn unmap(start: usize, len: usize) {
    // SAFETY: the caller's promise.
    unsafe { call(number::MUNMAP, [start, len, 0, 0]) };
}

/// # Safety
/// If it succeeds, nothing may use the old addresses again.
pub unsafe fn remap(start: usize, len: usize, new_len: usize) -> Option<usize> {
    const MAY_MOVE: usize = 1;
    // SAFETY: the caller's promise.
    unsafe { call(number::MREMAP, [start, len, new_len, MAY_MOVE]) }
}

/// Whether the pages are now zeroes.
///
/// # Safety
/// They must hold nothing that is in use.
pub unsafe fn discard(start: usize, len: usize) -> bool {
    const DONT_NEED: usize = 4;
    // SAFETY: the caller's promise.
    unsafe { call(number::MADVISE, [start, len, DONT_NEED, 0]).is_some() }
}

/// The same for several spans.
///
/// # Safety
/// As for [`discard`].
pub unsafe fn discard_all(spans: &[[usize; 2]]) -> bool {
    // SAFETY: the caller's promise.
    unsafe { advise(Advice::Discard, spans) || spans.iter().all(|&[at, len]| discard(at, len)) }
}

pub fn hint(advice: Advice, spans: &[[usize; 2]]) {
    assert!(advice != Advice::Discard);
    // SAFETY: no other advice changes memory.
    unsafe { advise(advice, spans) };
}

/// See [`PR_ADVISE_SPANS`]. Linux itself refuses it.
unsafe fn advise(advice: Advice, spans: &[[usize; 2]]) -> bool {
    let arguments =
        [PR_ADVISE_SPANS as usize, advice as usize, spans.as_ptr() as usize, spans.len()];
    // SAFETY: the caller's promise.
    spans.is_empty() || unsafe { call(number::PRCTL, arguments).is_some() }
}

/// See [`PR_NOTE_GROWTH`]. Linux itself refuses it.
pub fn note_growth(bytes: usize) {
    // SAFETY: it changes no memory.
    unsafe { call(number::PRCTL, [PR_NOTE_GROWTH as usize, bytes, 0, 0]) };
}

pub fn wait(word: &AtomicU32, expected: u32) {
    const WAIT_PRIVATE: usize = 128;
    // SAFETY: it only reads the word.
    unsafe { call(number::FUTEX, [word.as_ptr() as usize, WAIT_PRIVATE, expected as usize, 0]) };
}

pub fn wake_one(word: &AtomicU32) {
    const WAKE_PRIVATE: usize = 129;
    // SAFETY: it touches no memory.
    unsafe { call(number::FUTEX, [word.as_ptr() as usize, WAKE_PRIVATE, 1, 0]) };
}

/// See [`PR_WATCH_THREAD`]. Linux itself refuses it, which counts as node 0.
///
/// # Safety
/// Zero must be a fit value for the word, for as long as this thread makes others.
pub unsafe fn watch_thread(word: usize) -> Situation {
    // SAFETY: the caller's promise.
    let answer = unsafe { call(number::PRCTL, [PR_WATCH_THREAD as usize, word, 0, 0]) };
    let answer = answer.unwrap_or(0);
    Situation {
        node: answer as u16 as usize,
        is_one_of_few: answer as u64 & ONE_OF_FEW != 0,
        node_pages: answer >> crate::NODE_PAGES_SHIFT,
    }
}

pub struct Situation {
    pub node: usize,
    pub is_one_of_few: bool,
    pub node_pages: usize,
}

/// Inlined, its mask would add 8 KiB to the frame of every slow path.
#[inline(never)]
pub fn count_cpus() -> usize {
    let mut mask = [0u64; 1024];
    let arguments = [0, size_of_val(&mask), mask.as_mut_ptr() as usize, 0];
    // SAFETY: it writes no more than the mask.
    unsafe { call(number::SCHED_GETAFFINITY, arguments) };
    mask.iter().map(|word| word.count_ones() as usize).sum()
}

pub fn memory_bytes() -> usize {
    const TOTAL_RAM: usize = 4;
    let mut record = [0usize; 16];
    // SAFETY: a `struct sysinfo` is 112 bytes.
    unsafe { call(number::SYSINFO, [record.as_mut_ptr() as usize, 0, 0, 0]) };
    record[TOTAL_RAM]
}

/// The program has misused a block. glibc would end it in the same way.
#[cold]
pub fn fail(line: &str) -> ! {
    // SAFETY: it only reads the line.
    unsafe { call(number::WRITE, [2, line.as_ptr() as usize, line.len(), 0]) };
    abort()
}

/// Below this, a string instruction takes longer to start than a loop takes to finish.
const SHORT: usize = 1024;

/// # Safety
/// Both must be blocks that have `len` bytes. Every block is whole, aligned units of 16.
pub unsafe fn copy(from: usize, to: usize, len: usize) {
    let (from, to) = (from as *const __m128i, to as *mut __m128i);
    // SAFETY: the caller's promise. Volatile stores keep the loop from becoming a call.
    unsafe {
        match len {
            ..SHORT => (0..len.div_ceil(16)).for_each(|i| to.add(i).write_volatile(*from.add(i))),
            _ => to.copy_from_nonoverlapping(from, len.div_ceil(16)),
        }
    }
}

/// # Safety
/// As for [`copy`].
pub unsafe fn clear(block: usize, len: usize) {
    let to = block as *mut __m128i;
    // SAFETY: as in `copy`.
    unsafe {
        match len {
            ..SHORT => {
                (0..len.div_ceil(16)).for_each(|i| to.add(i).write_volatile(_mm_setzero_si128()))
            }
            _ => to.write_bytes(0, len.div_ceil(16)),
        }
    }
}

// What the compiler's own code calls. glibc's are indirect functions, which cannot be bound before
// glibc is relocated.
#[cfg(guest)]
core::arch::global_asm!(
    ".globl memcpy, memmove, memset, rust_eh_personality",
    ".hidden memcpy, memmove, memset, rust_eh_personality",
    "memmove: mov rax, rdi; sub rax, rsi; cmp rax, rdx; jae memcpy",
    "2: mov cl, [rsi + rdx - 1]; mov [rdi + rdx - 1], cl; dec rdx; jnz 2b; mov rax, rdi; ret",
    "memcpy: mov rax, rdi; mov rcx, rdx; rep movsb; ret",
    "memset: mov r8, rdi; mov eax, esi; mov rcx, rdx; rep stosb; mov rax, r8; ret",
    "rust_eh_personality: ud2",
);

#[cfg(guest)]
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    fail("malloc: the heap is corrupted\n")
}
