//! What compiled code finds at its stack pointer, and the way into and out of it.

use std::arch::global_asm;
use std::mem::offset_of;

use crate::stubs::Bank;

/// In each table. The low bits of a page's number, or of a branch's target, choose one.
pub const ENTRIES: usize = 1024;

#[repr(C)]
pub struct Table {
    /// The guest's addresses.
    pub keys: [u64; ENTRIES],
    /// The host's.
    pub values: [u64; ENTRIES],
}

#[repr(C)]
pub struct State {
    pub bank: Bank,
    pub fs_base: u64,
    /// How many more instructions may run.
    pub budget: i64,
    pub spilled: [u64; 16],
    /// Where to go in, and with what in `r11`. On the way out that is stored again.
    pub resume: u64,
    pub address: u64,
    /// Where to jump to get out, with the number of a site in `r10`.
    pub leave: u64,
    host_rsp: u64,
    /// How many bytes of each vector register the code may use.
    pub width: u64,
    pub readable: Table,
    pub writable: Table,
    pub targets: Table,
}

unsafe extern "C" {
    /// Returns the site that it left by.
    #[link_name = "tessellate_sandbox_enter"]
    pub fn enter(state: *mut State) -> u32;
    #[link_name = "tessellate_sandbox_leave"]
    pub fn leave();
}

global_asm!(
    ".macro tessellate_move is_store, opcode, register, offset",
    "    .if \\is_store",
    "    \\opcode [rsp + \\offset], \\register",
    "    .else",
    "    \\opcode \\register, [rsp + \\offset]",
    "    .endif",
    ".endm",

    ".macro tessellate_move_general is_store",
    "    .set .Lslot, {general}",
    "    .irp register, rax, rcx, rdx, rbx, none, rbp, rsi, rdi, r8, r9, none, none, r12, r13, r14, r15",
    "    .ifnc \\register, none",
    "    tessellate_move \\is_store, mov, \\register, .Lslot",
    "    .endif",
    "    .set .Lslot, .Lslot + 8",
    "    .endr",
    ".endm",

    ".macro tessellate_move_vectors is_store",
    "    cmp qword ptr [rsp + {width}], 32",
    "    ja 3f",
    "    je 2f",
    "    .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
    "    tessellate_move \\is_store, movaps, xmm\\n, ({vectors}+64*\\n)",
    "    .endr",
    "    jmp 5f",
    "2:  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
    "    tessellate_move \\is_store, vmovaps, ymm\\n, ({vectors}+64*\\n)",
    "    .endr",
    "    jmp 4f",
    "3:  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31",
    "    tessellate_move \\is_store, vmovaps, zmm\\n, ({vectors}+64*\\n)",
    "    .endr",
    "    .irp n, 0, 1, 2, 3, 4, 5, 6, 7",
    "    tessellate_move \\is_store, kmovq, k\\n, ({masks}+8*\\n)",
    "    .endr",
    "4:  .if \\is_store",
    "    vzeroupper",
    "    .endif",
    "5:",
    ".endm",

    ".globl tessellate_sandbox_enter, tessellate_sandbox_leave",
    "tessellate_sandbox_enter:",
    "    .irp register, rbx, rbp, r12, r13, r14, r15",
    "    push \\register",
    "    .endr",
    "    mov [rdi + {host_rsp}], rsp",
    "    mov rsp, rdi",
    "    tessellate_move_vectors 0",
    "    movzx eax, word ptr [rsp + {flags}]",
    "    add al, 0x7f",
    "    sahf",
    "    tessellate_move_general 0",
    "    mov r11, [rsp + {address}]",
    "    jmp [rsp + {resume}]",

    "tessellate_sandbox_leave:",
    "    mov [rsp + {address}], r11",
    "    tessellate_move_general 1",
    "    lahf",
    "    seto al",
    "    mov [rsp + {flags}], ax",
    "    tessellate_move_vectors 1",
    "    mov eax, r10d",
    "    mov rsp, [rsp + {host_rsp}]",
    "    .irp register, r15, r14, r13, r12, rbp, rbx",
    "    pop \\register",
    "    .endr",
    "    ret",

    general = const offset_of!(State, bank.general),
    vectors = const offset_of!(State, bank.vectors),
    masks = const offset_of!(State, bank.masks),
    flags = const offset_of!(State, bank.flags),
    resume = const offset_of!(State, resume),
    address = const offset_of!(State, address),
    host_rsp = const offset_of!(State, host_rsp),
    width = const offset_of!(State, width),
);
