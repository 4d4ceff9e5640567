//! Puts a reset back on a TCP socket, after the call for the rest has used it up.
//!
//! No call sets a socket's error. So the thread connects that very socket to a listener of its own,
//! sends it what it had left unread, and resets it from there. It rehearses that on a new socket,
//! and if anything is amiss, it leaves the program's alone and returns the error.

use std::arch::global_asm;
use std::slice;

use super::rest::{AFTER_CALL, AT_LEAVE, AT_NONE};

unsafe extern "C" {
    static tessellate_put_back: u8;
    static tessellate_put_back_len: u32;
}

/// [`REST`](super::REST) jumps to it from a call that has failed, and it jumps back. It has no
/// unwind table, and blocks all signals.
pub fn put_back_code() -> &'static [u8] {
    // SAFETY: both are constants below, and the second is the length of the first.
    unsafe {
        slice::from_raw_parts(&raw const tessellate_put_back, tessellate_put_back_len as usize)
    }
}

global_asm!(
    // Two bytes shorter than a `mov`, for a number under 128.
    ".macro tessellate_small register, number",
    "    push \\number; pop \\register",
    ".endm",
    ".macro tessellate_call number",
    "    push \\number; pop rax; syscall",
    ".endm",

    // From `rbp`. An address has 32 bytes. `one` is both a time-out of a second and a linger of 0.
    ".set .Lown, -128; .set .Llistener, -96; .set .Lnear, -64; .set .Lfar, -32",
    ".set .Lone, 0; .set .Lmask, 16; .set .Lunread, 24; .set .Lword, 32; .set .Lresult, 40",
    ".set .Lcaller, 48; .set .Lrest, 104",

    ".pushsection .rodata.tessellate_put_back, \"a\"",
    ".globl tessellate_put_back, tessellate_put_back_len",
    "tessellate_put_back:",
    "    add rcx, {leave}",
    "    cmp eax, -{ECONNRESET}; je 2f",
    "    jmp rcx",
    // `rbx` is the socket, `r12` the unread bytes, `r13` the listener and `r14` the new socket.
    "2:  push rbx; push rbp; push r12; push r13; push r14; push r15; push rcx; push rax",
    "    tessellate_small rcx, 21",
    "2:  push 0; loop 2b",
    "    lea rbp, [rsp + 128]",
    "    inc dword ptr [rbp + .Lone]; dec qword ptr [rbp + .Lmask]",
    "    call .Lswap_masks",
    "    or r13d, -1; or r14d, -1; xor r12d, r12d",

    // Another thread may close its number, and open something else.
    "    mov edi, [rbp + .Lrest + 104]; mov esi, {F_DUPFD_CLOEXEC}; xor edx, edx",
    "    tessellate_call {fcntl}",
    "    mov ebx, eax",
    "    mov edi, ebx; lea rsi, [rbp + .Lrest + 144]; tessellate_call {fstat}",
    "    mov ecx, [rsi + 8]; xor ecx, [rbp + .Lrest + 116]; or eax, ecx; jnz 3f",

    "    mov esi, {FIONREAD}; lea rdx, [rbp + .Lunread]; tessellate_call {ioctl}",
    "    mov esi, [rdx]; cmp esi, [rbp + .Lrest + 296]; ja 3f",
    "    xor edi, edi; inc esi; tessellate_small rdx, {read_write}; tessellate_small r10, {private}",
    "    xor r8d, r8d; xor r9d, r9d; tessellate_call {mmap}",
    "    mov r12, rax",
    "    mov edi, ebx; lea edx, [rsi - 1]; xchg rsi, rax; tessellate_small r10, {peek}",
    "    tessellate_call {recvfrom}",
    "    cmp eax, edx",
    "3:  jne .Lend",

    // It listens on the socket's own address, which is of the right kind.
    "    lea rsi, [rbp + .Lown]; call .Lname",
    "    lea rsi, [rbp + .Llistener]; call .Lname",
    "    and word ptr [rsi + 2], 0",
    "    call .Lopen; mov r14d, edi",
    "    call .Lopen; mov r13d, edi",
    "    lea rsi, [rbp + .Llistener]; tessellate_small rdx, 28; tessellate_call {bind}",
    "    test eax, eax; jnz .Lend",
    "    call .Lname",
    "    tessellate_small rsi, 8; tessellate_call {listen}",
    "    mov edi, r14d; xor r15d, r15d; call .Lreset; js .Lend",

    // It keeps its port too, if that is free.
    "    mov edi, ebx; lea rsi, [rbp + .Lone + 8]; tessellate_small rdx, 16",
    "    tessellate_call {connect}",
    "    lea rsi, [rbp + .Lown]; mov dl, 28; tessellate_call {bind}",
    "    mov r15d, [rbp + .Lunread]; call .Lreset; js .Lend",
    "    sub qword ptr [rbp + .Lcaller], {leave} - {none}",

    ".Lend:",
    "    .irp file, ebx, r13d, r14d",
    "    mov edi, \\file; tessellate_call {close}",
    "    .endr",
    "    mov rdi, r12; mov esi, [rbp + .Lunread]; inc esi; test rdi, rdi; jle 2f",
    "    tessellate_call {munmap}",
    "2:  call .Lswap_masks",
    "    lea rsp, [rbp + .Lresult]",
    "    pop rax; pop rcx; pop r15; pop r14; pop r13; pop r12; pop rbp; pop rbx",
    "    jmp rcx",

    ".Lswap_masks:",
    "    tessellate_small rdi, {SIG_SETMASK}; lea rsi, [rbp + .Lmask]; push rsi; pop rdx",
    "    tessellate_small r10, 8; tessellate_call {rt_sigprocmask}",
    "    ret",

    // Writes the address of `edi` at `rsi`.
    ".Lname:",
    "    lea rdx, [rbp + .Lword]; mov dword ptr [rdx], 32; tessellate_call {getsockname}",
    "    ret",

    // Gives a socket in `edi`. It, and what it accepts, waits a second at most and closes with a reset.
    ".Lopen:",
    "    movzx edi, word ptr [rbp + .Lown]; mov esi, {stream}; xor edx, edx",
    "    tessellate_call {socket}",
    "    xchg edi, eax; tessellate_small rsi, {SOL_SOCKET}; mov r10, rbp; tessellate_small r8, 16",
    "    .irp option, {SO_LINGER}, {SO_RCVTIMEO}, {SO_SNDTIMEO}",
    "    mov dl, \\option; tessellate_call {setsockopt}",
    "    .endr",
    "    ret",

    // Connects `edi`, sends it `r15` unread bytes and resets it. Sets the sign flag if it cannot.
    ".Lreset:",
    "    lea rsi, [rbp + .Llistener]; tessellate_small rdx, 28; tessellate_call {connect}",
    "    lea rsi, [rbp + .Lnear]; call .Lname",
    "    push rdi",
    "2:  mov edi, r13d; lea rsi, [rbp + .Lfar]; mov r10d, {SOCK_CLOEXEC}",
    "    mov eax, {accept4}; syscall",
    "    xchg edi, eax; test edi, edi; js 5f",
    // A stranger may have come first.
    "    mov rax, [rsi]; xor rax, [rbp + .Lnear]",
    "    mov rcx, [rsi + 16]; xor rcx, [rbp + .Lnear + 16]; or rax, rcx; jz 3f",
    "    tessellate_call {close}",
    "    jmp 2b",
    "3:  mov rsi, r12; mov edx, r15d; mov r10d, {MSG_NOSIGNAL}; xor r8d, r8d",
    "    tessellate_call {sendto}",
    // The reset must not overtake them.
    "    mov r8w, 1000",
    "4:  mov esi, {TIOCOUTQ}; lea rdx, [rbp + .Lword]; tessellate_call {ioctl}",
    "    cmp dword ptr [rdx], 0; je 4f",
    "    xor esi, esi; tessellate_small rdx, 1; tessellate_call {poll}",
    "    dec r8d; jnz 4b",
    "4:  tessellate_call {close}",
    // What was pushed is a `pollfd` that waits only for a failure.
    "    push rsp; pop rdi; tessellate_small rsi, 1; mov edx, 1000; tessellate_call {poll}",
    "    dec eax",
    "5:  pop rdi",
    "    ret",
    "2:  .balign 4",
    "tessellate_put_back_len: .long 2b - tessellate_put_back",
    ".popsection",

    leave = const AT_LEAVE - AFTER_CALL,
    none = const AT_NONE - AFTER_CALL,
    read_write = const libc::PROT_READ | libc::PROT_WRITE,
    private = const libc::MAP_PRIVATE | libc::MAP_ANONYMOUS,
    peek = const libc::MSG_PEEK | libc::MSG_DONTWAIT,
    stream = const libc::SOCK_STREAM | libc::SOCK_CLOEXEC,
    ECONNRESET = const libc::ECONNRESET,
    FIONREAD = const libc::FIONREAD,
    F_DUPFD_CLOEXEC = const libc::F_DUPFD_CLOEXEC,
    MSG_NOSIGNAL = const libc::MSG_NOSIGNAL,
    SIG_SETMASK = const libc::SIG_SETMASK,
    SOCK_CLOEXEC = const libc::SOCK_CLOEXEC,
    SOL_SOCKET = const libc::SOL_SOCKET,
    SO_LINGER = const libc::SO_LINGER,
    SO_RCVTIMEO = const libc::SO_RCVTIMEO,
    SO_SNDTIMEO = const libc::SO_SNDTIMEO,
    TIOCOUTQ = const libc::TIOCOUTQ,
    accept4 = const libc::SYS_accept4,
    bind = const libc::SYS_bind,
    close = const libc::SYS_close,
    connect = const libc::SYS_connect,
    fcntl = const libc::SYS_fcntl,
    fstat = const libc::SYS_fstat,
    getsockname = const libc::SYS_getsockname,
    ioctl = const libc::SYS_ioctl,
    listen = const libc::SYS_listen,
    mmap = const libc::SYS_mmap,
    munmap = const libc::SYS_munmap,
    poll = const libc::SYS_poll,
    recvfrom = const libc::SYS_recvfrom,
    rt_sigprocmask = const libc::SYS_rt_sigprocmask,
    sendto = const libc::SYS_sendto,
    setsockopt = const libc::SYS_setsockopt,
    socket = const libc::SYS_socket,
);
