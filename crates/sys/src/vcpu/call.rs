//! How translated code leaves for the runtime without a signal.
//!
//! It blocks the signals that a guest takes, saves the guest in the frame that it was last entered from,
//! and returns from [`enter`](super::switch::enter). Until they are blocked it changes only
//! registers that its caller has spilled, so a signal there counts as one at the call.

use std::arch::global_asm;
use std::mem::offset_of;

use libc::{mcontext_t, ucontext_t};
use linux_raw_sys::prctl::SYSCALL_DISPATCH_FILTER_ALLOW;
use tessellate_types::{Registers, VectorState};

use super::switch::Switch;
use crate::signals;

static RUNTIME_MASK: u64 = signals::runtime_mask();

unsafe extern "C" {
    fn tessellate_call();
    fn tessellate_call_is_blocked();
}

pub fn address() -> u64 {
    tessellate_call as *const () as u64
}

/// Puts a thread that a signal has found on its way out back at its call.
pub fn roll_back(registers: &mut Registers) {
    if (address()..tessellate_call_is_blocked as *const () as u64).contains(&registers.rip) {
        registers.rip = registers.r8;
    }
}

global_asm!(
    ".pushsection .rodata",
    // An XSAVE area with nothing in it but the usual MXCSR.
    ".globl tessellate_clear_vectors",
    ".balign 64",
    "tessellate_clear_vectors:",
    ".zero 24",
    ".long 0x1f80",
    ".zero 4096",
    ".popsection",

    ".globl tessellate_call, tessellate_call_is_blocked",
    "tessellate_call:",
    "    mov byte ptr gs:[{selector}], {allow}",
    "    mov eax, {rt_sigprocmask}",
    "    mov edi, {set_mask}",
    "    lea rsi, [rip + {mask}]",
    "    mov edx, 0",
    "    mov r10d, 8",
    "    syscall",
    "tessellate_call_is_blocked:",
    "    mov rdi, gs:[{context}]",
    // In the frame's order. The system call has left the flags in r11.
    "    .set .Lsaved, {general}",
    "    .irp register, r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, r8, r11",
    "    mov [rdi + .Lsaved], \\register",
    "    .set .Lsaved, .Lsaved + 8",
    "    .endr",
    "    rdgsbase rbx",
    "    mov byte ptr [rbx + {has_called}], 1",
    "    mov rdi, [rdi + {vectors}]",
    // The components that the kernel has made room for. It always marks the first two as present.
    "    mov eax, [rdi + 472]",
    "    mov edx, [rdi + 476]",
    "    xsave64 [rdi]",
    "    or byte ptr [rdi + 512], 3",
    "    mov eax, {components}",
    "    xor edx, edx",
    "    xrstor64 [rip + tessellate_clear_vectors]",
    "    jmp tessellate_return_to_host",

    selector = const offset_of!(Switch, selector),
    context = const offset_of!(Switch, context),
    has_called = const offset_of!(Switch, has_called),
    general = const offset_of!(ucontext_t, uc_mcontext) + offset_of!(mcontext_t, gregs),
    vectors = const offset_of!(ucontext_t, uc_mcontext) + offset_of!(mcontext_t, fpregs),
    components = const VectorState::COMPONENTS,
    allow = const SYSCALL_DISPATCH_FILTER_ALLOW,
    rt_sigprocmask = const libc::SYS_rt_sigprocmask,
    set_mask = const libc::SIG_SETMASK,
    mask = sym RUNTIME_MASK,
);
