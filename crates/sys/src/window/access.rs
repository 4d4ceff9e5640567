//! Accesses to guest memory that may fault, in the manner of the kernel's `copy_from_user`.
//!
//! The routines lie between two labels. When one faults, the signal handler stores the fault
//! through `r8` and resumes at the second label, which returns `rcx`.

use std::arch::global_asm;

use tessellate_types::{Access, Addr, Span};

use crate::{PageFault, PartialCopy};

global_asm!(
    ".globl tessellate_copy, tessellate_load, tessellate_exchange, tessellate_access_end",
    ".globl tessellate_exchange_wide",
    "tessellate_copy:",
    "    xchg rcx, rdx",
    "    cmp edx, 16",
    "    je 7f",
    "    cmp edx, 4",
    "    je 3f",
    "    cmp edx, 2",
    "    je 4f",
    "    jb 5f",
    "    cmp rcx, 1",
    "    je 2f",
    "    rep movsq",
    "    jmp tessellate_access_end",
    // Only the aligned form is promised to be atomic, and the runtime's side may be unaligned.
    "7:  movdqu xmm0, [rsi]",
    "    test sil, 15",
    "    jnz 8f",
    "    movdqa xmm0, [rsi]",
    "8:  test dil, 15",
    "    jnz 9f",
    "    movdqa [rdi], xmm0",
    "    jmp 6f",
    "9:  movdqu [rdi], xmm0",
    "    jmp 6f",
    "2:  mov rax, [rsi]",
    "    mov [rdi], rax",
    "    jmp 6f",
    "3:  mov eax, [rsi]",
    "    mov [rdi], eax",
    "    jmp 6f",
    "4:  mov ax, [rsi]",
    "    mov [rdi], ax",
    "    jmp 6f",
    "5:  mov al, [rsi]",
    "    mov [rdi], al",
    "6:  xor ecx, ecx",
    "    jmp tessellate_access_end",
    "tessellate_load:",
    "    mov ecx, [rdi]",
    "    jmp tessellate_access_end",
    "tessellate_exchange_wide:",
    "    mov rax, rsi",
    "    lock cmpxchg [rdi], rdx",
    "    mov rcx, rax",
    "    jmp tessellate_access_end",
    "tessellate_exchange:",
    "    mov eax, esi",
    "    lock cmpxchg [rdi], edx",
    "    mov ecx, eax",
    "tessellate_access_end:",
    "    mov rax, rcx",
    "    ret",
);

type Outcome = Option<PageFault>;

// Only Rust looks inside an `Outcome`; the assembly just carries its address.
#[allow(improper_ctypes)]
unsafe extern "C" {
    /// Copies `count` units of `size` bytes, and returns how many were left. Only units of 8 repeat.
    fn tessellate_copy(to: u64, from: u64, count: u64, size: u64, fault: &mut Outcome) -> u64;
    fn tessellate_load(word: u64, _: u64, _: u64, _: u64, fault: &mut Outcome) -> u32;
    fn tessellate_exchange(word: u64, expected: u32, new: u32, _: u64, fault: &mut Outcome) -> u32;
    fn tessellate_exchange_wide(word: u64, old: u64, new: u64, _: u64, fault: &mut Outcome) -> u64;
    fn tessellate_access_end();
}

/// Called by the signal handler. If the fault was in one of the routines, makes it return.
pub fn recover(info: &libc::siginfo_t, context: &mut libc::mcontext_t) -> bool {
    let routines = tessellate_copy as *const () as i64..tessellate_access_end as *const () as i64;
    let fault = PageFault::from_signal(info, context);
    if fault.is_none() || !routines.contains(&context.gregs[libc::REG_RIP as usize]) {
        return false;
    }
    // SAFETY: every routine is passed a `&mut Outcome` in r8, and none changes that register.
    unsafe { *(context.gregs[libc::REG_R8 as usize] as *mut Outcome) = fault };
    context.gregs[libc::REG_RIP as usize] = routines.end;
    true
}

/// Reading is harmless wherever it is done, so this trusts `window` no further than to clip.
pub fn read(window: Span, from: Addr, into: &mut [u8]) -> Result<(), PartialCopy> {
    copy_within(window, from, into.len(), Access::Read, |len, fault| {
        // SAFETY: `len` is no more than the buffer's, and a fault on the source is recovered.
        unsafe { copy(into.as_mut_ptr() as u64, from.0, len, from, fault) }
    })
}

pub fn load(window: Span, word: Addr) -> Result<u32, PageFault> {
    // SAFETY: it only reads, and a fault is recovered.
    on_word(window, word, Access::Read, |fault| unsafe { tessellate_load(word.0, 0, 0, 0, fault) })
}

#[inline]
pub fn load_wide(window: Span, word: Addr) -> Result<u64, PageFault> {
    on_word(window, word, Access::Read, |fault| {
        let mut value = 0;
        // SAFETY: it writes only `value`, and a fault is recovered.
        unsafe { tessellate_copy(&raw mut value as u64, word.0, 1, 8, fault) };
        value
    })
}

/// # Safety
/// No Rust object may live in `window`.
pub unsafe fn write(window: Span, to: Addr, bytes: &[u8]) -> Result<(), PartialCopy> {
    copy_within(window, to, bytes.len(), Access::Write, |len, fault| {
        // SAFETY: `len` is within both the buffer and the window, and a fault is recovered.
        unsafe { copy(to.0, bytes.as_ptr() as u64, len, to, fault) }
    })
}

/// # Safety
/// No Rust object may live in `window`.
pub unsafe fn exchange(window: Span, word: Addr, old: u32, new: u32) -> Result<u32, PageFault> {
    on_word(window, word, Access::Write, |fault| {
        // SAFETY: the word is in the window, and a fault is recovered.
        unsafe { tessellate_exchange(word.0, old, new, 0, fault) }
    })
}

/// # Safety
/// No Rust object may live in `window`.
pub unsafe fn exchange_wide(
    window: Span,
    word: Addr,
    old: u64,
    new: u64,
) -> Result<u64, PageFault> {
    on_word(window, word, Access::Write, |fault| {
        // SAFETY: the word is in the window, and a fault is recovered.
        unsafe { tessellate_exchange_wide(word.0, old, new, 0, fault) }
    })
}

/// Tears nothing that the guest's own instructions would not: neither a word that is aligned at
/// `in_guest`, nor a whole copy of 2, 4 or 8 bytes, or of 16 aligned ones. `rep movsb` promises only single bytes, and does
/// tear words beside an absent page. Returns how many bytes were left.
///
/// # Safety
/// The `len` bytes at `to` must be ours to write.
unsafe fn copy(to: u64, from: u64, len: usize, in_guest: Addr, fault: &mut Outcome) -> usize {
    let (len, mut done) = (len as u64, 0);
    while done < len && fault.is_none() {
        let is_aligned = |size| size == len || (in_guest.0 + done).is_multiple_of(size);
        let fits = |&size: &u64| is_aligned(size) && done + size <= len;
        let is_vector = len == 16 && in_guest.0.is_multiple_of(16);
        let size = if is_vector { 16 } else { [8, 4, 2].into_iter().find(fits).unwrap_or(1) };
        let count = if size == 8 { (len - done) / 8 } else { 1 };
        // SAFETY: these are among the caller's bytes, and a fault is recovered.
        let left = unsafe { tessellate_copy(to + done, from + done, count, size, fault) };
        done += (count - left) * size;
    }
    (len - done) as usize
}

/// Lets `copy` do as much of `len` bytes at `start` as lies in the window.
fn copy_within(
    window: Span,
    start: Addr,
    len: usize,
    access: Access,
    copy: impl FnOnce(usize, &mut Outcome) -> usize,
) -> Result<(), PartialCopy> {
    let room = if window.contains(start) { (window.end - start) as usize } else { 0 };
    let mut fault = None;
    let done = len.min(room) - copy(len.min(room), &mut fault);
    if done == len {
        return Ok(());
    }
    let fault = fault.unwrap_or(PageFault::denied(start + done as u64, access));
    Err(PartialCopy { done, fault })
}

fn on_word<T>(
    window: Span,
    word: Addr,
    access: Access,
    operate: impl FnOnce(&mut Outcome) -> T,
) -> Result<T, PageFault> {
    if !window.covers(Span::at(word, size_of::<T>() as u64)) {
        let first_outside = if window.contains(word) { window.end } else { word };
        return Err(PageFault::denied(first_outside, access));
    }
    let mut fault = None;
    let value = operate(&mut fault);
    fault.map_or(Ok(value), Err)
}
