//! The two halves of a switch between the runtime and a guest, which turn a signal into a return.
//!
//! A guest is entered by `rt_sigreturn` on a signal frame. When it traps, the kernel writes a new
//! frame on the alternate stack, and the handler abandons that stack and returns from [`enter`].
//! The frame stays there as the guest's saved state.
//!
//! Delivering a signal disarms the alternate stack (`SS_AUTODISARM`), and only entering the guest
//! arms it again. So the runtime's own signals cannot overwrite the frame, and a signal came from a
//! guest only if the stack was armed. The handler needs no TLS to tell, nor to find its state.

use std::arch::global_asm;
use std::mem::{MaybeUninit, offset_of};

use libc::{c_int, siginfo_t, stack_t, ucontext_t};
use linux_raw_sys::general::SS_AUTODISARM;
use linux_raw_sys::prctl::{SYSCALL_DISPATCH_FILTER_ALLOW, SYSCALL_DISPATCH_FILTER_BLOCK};

use crate::split::runners::Runner;
use crate::{arch, interrupt, signals};

/// An alternate stack, with the state that the assembly needs at its far end.
#[repr(C)]
pub struct Switch {
    /// It comes first, since translated code expects its slots at the base of GS.
    pub runner: Runner,
    pub host_rsp: u64,
    pub host_fs: u64,
    pub guest_fs: u64,
    /// Parts of the latest frame, which lies in `stack`.
    pub context: *mut ucontext_t,
    pub info: *const siginfo_t,
    /// The kernel reads this at each system call, to decide whether to trap it.
    pub selector: u8,
    /// Without the `FSGSBASE` instructions, changing FS takes a system call.
    pub has_fsgsbase: bool,
    /// The guest last left by a [`call`](super::call), so `info` is stale.
    pub has_called: bool,
    /// It holds one frame: under 4 KiB today, and 12 KiB with AMX. Only that much is touched.
    pub stack: [MaybeUninit<u8>; 32 << 10],
}

unsafe extern "C" {
    /// Resumes the guest and returns at its next trap. If there is no frame yet, traps at once.
    #[link_name = "tessellate_enter"]
    pub fn enter(switch: *mut Switch);

    #[link_name = "tessellate_on_signal"]
    pub fn on_signal(signal: c_int, info: *mut siginfo_t, context: *mut ucontext_t);

    /// Follows the one system call that is made while they are being trapped.
    #[link_name = "tessellate_after_sigreturn"]
    pub fn after_sigreturn();
}

global_asm!(
    ".globl tessellate_enter, tessellate_on_signal, tessellate_after_sigreturn, tessellate_return_to_host",
    // Sets FS to rsi, for the switch in rbx.
    ".macro tessellate_set_fs",
    "    cmp byte ptr [rbx + {has_fsgsbase}], 0",
    "    je 2f",
    "    wrfsbase rsi",
    "    jmp 3f",
    "2:  mov eax, {arch_prctl}",
    "    mov edi, {set_fs}",
    "    syscall",
    "3:",
    ".endm",

    "tessellate_enter:",
    "    .irp register, rbx, rbp, r12, r13, r14, r15",
    "    push \\register",
    "    .endr",
    "    mov rbx, rdi",
    "    mov [rbx + {host_rsp}], rsp",
    "    cmp qword ptr [rbx + {context}], 0",
    "    je tessellate_after_sigreturn",
    "    mov rsi, [rbx + {guest_fs}]",
    "    tessellate_set_fs",
    "    mov rsp, [rbx + {context}]",
    "    mov byte ptr [rbx + {selector}], {block}",
    "    mov eax, {rt_sigreturn}",
    "    syscall",
    "tessellate_after_sigreturn:",
    "    ud2",

    "tessellate_on_signal:",
    "    cmp edi, {interrupt}",
    "    je 8f",
    "    cmp edi, {arrival}",
    "    jne 6f",
    "8:  mov dword ptr [rip + {raised}], 1",
    "6:",
    "    test dword ptr [rdx + {stack_flags}], {armed}",
    "    jz {on_host_signal}",
    "    mov rbx, [rdx + {stack_base}]",
    "    mov byte ptr [rbx + {selector}], {allow}",
    "    mov [rbx + {info}], rsi",
    "    mov [rbx + {context}], rdx",
    "tessellate_return_to_host:",
    "    mov rsp, [rbx + {host_rsp}]",
    // The kernel has reset the direction flag and the vector unit, but not alignment checking.
    "    push 0",
    "    popfq",
    "    cmp byte ptr [rbx + {has_fsgsbase}], 0",
    "    je 4f",
    "    rdfsbase rax",
    "    mov [rbx + {guest_fs}], rax",
    "4:  mov rsi, [rbx + {host_fs}]",
    "    tessellate_set_fs",
    "    .irp register, r15, r14, r13, r12, rbp, rbx",
    "    pop \\register",
    "    .endr",
    "    ret",

    interrupt = const signals::INTERRUPT,
    arrival = const signals::ARRIVAL,
    raised = sym interrupt::RAISED,
    host_rsp = const offset_of!(Switch, host_rsp),
    host_fs = const offset_of!(Switch, host_fs),
    guest_fs = const offset_of!(Switch, guest_fs),
    context = const offset_of!(Switch, context),
    info = const offset_of!(Switch, info),
    selector = const offset_of!(Switch, selector),
    has_fsgsbase = const offset_of!(Switch, has_fsgsbase),
    stack_base = const offset_of!(ucontext_t, uc_stack) + offset_of!(stack_t, ss_sp),
    stack_flags = const offset_of!(ucontext_t, uc_stack) + offset_of!(stack_t, ss_flags),
    armed = const SS_AUTODISARM,
    allow = const SYSCALL_DISPATCH_FILTER_ALLOW,
    block = const SYSCALL_DISPATCH_FILTER_BLOCK,
    arch_prctl = const libc::SYS_arch_prctl,
    set_fs = const arch::SET_FS,
    rt_sigreturn = const libc::SYS_rt_sigreturn,
    on_host_signal = sym signals::on_host_signal,
);
