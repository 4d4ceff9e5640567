//! Has a thread finish a transfer that our stop cut short, once it runs on.
//!
//! A call that has moved some bytes returns their count when a signal or an error comes. A new call
//! would be restarted, or use the error up. So the thread waits in `poll`, and makes the call for
//! the rest only once that can move something.

use std::io;

use libc::user_regs_struct;
use tessellate_types::Addr;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Frozen, Restart};

/// Returns from the first call with the sum of both counts. It moves `rsp` only as it leaves.
#[rustfmt::skip]
pub const REST: &[u8] = &[
    0x0f, 0x05,                 // syscall, to poll
    0x8b, 0x7c, 0x24, 104,      // mov edi, [the watched descriptor]
    0x85, 0xc0,                 // test eax, eax
    0x7e, 0x4d,                 // jle none, after a signal or a time-out
    0x8a, 0x44, 0x24, 110,      // mov al, [revents]
    0xf6, 0xd0,                 // not al
    0x84, 0x44, 0x24, 112,      // test [failure], al
    0x74, 0x41,                 // jz none
    0xb8, 5, 0, 0, 0,           // mov eax, SYS_fstat
    0x48, 0x8d, 0xb4, 0x24, 144, 0, 0, 0, // lea rsi, [the status]
    0x0f, 0x05,                 // syscall
    0x8b, 0x46, 8,              // mov eax, [st_ino]
    0x3b, 0x44, 0x24, 116,      // cmp eax, [inode]
    0x75, 0x29,                 // jne none: the number now leads to another file
    0x8b, 0x44, 0x24, 12,       // mov eax, [the call's number], in the unused half of cs
    0x48, 0x8b, 0x7c, 0x24, 48, // mov rdi, [its first argument]
    0x48, 0x8b, 0x74, 0x24, 88, // mov rsi, [its new second argument]
    0x48, 0x8b, 0x54, 0x24, 96, // mov rdx, [its new third]
    0x0f, 0x05,                 // syscall
    0x85, 0xc0,                 // test eax, eax
    0x7f, 0x07,                 // jg moved
    0xff, 0xa4, 0x24, 32, 1, 0, 0, // jmp [FAILED]
    0x48, 0x8b, 0x4c, 0x24, 120, // moved: mov rcx, [the sequel]
    0xe3, 0x04,                 // jrcxz sum
    0xff, 0xe1,                 // jmp rcx
    0x31, 0xc0,                 // none: xor eax, eax
    0x48, 0x03, 0x44, 0x24, 40, // sum: add rax, [the first count]
    0x48, 0x8b, 0x7c, 0x24, 48, // mov rdi, [the first argument]
    0x48, 0x8b, 0x74, 0x24, 56, // mov rsi, [the second]
    0x48, 0x8b, 0x54, 0x24, 64, // mov rdx, [the third]
    0x4c, 0x8b, 0x54, 0x24, 72, // mov r10, [the fourth]
    0x4c, 0x8b, 0x84, 0x24, 128, 0, 0, 0, // mov r8, [the fifth]
    0x4c, 0x8b, 0x8c, 0x24, 136, 0, 0, 0, // mov r9, [the sixth]
    0x48, 0xcf,                 // iretq
];
const AFTER_POLL: u64 = 2;
const AFTER_CALL: u64 = 0x43;

/// Follows a call of [`REST`] that has moved nothing. A connection that has failed since the `poll`
/// says so only once, and that call has used it up. Linux would give the count and then the error.
/// Either alone is a wrong answer, so this ends the program.
/// See `journal/bugs/failed-adoption-hides-a-count-at-a-late-reset.md`.
#[rustfmt::skip]
pub const FAILED: &[u8] = &[
    0x4c, 0x8d, 0x41, 0x14,     // lea r8, [rcx + 0x14], which is REST's none
    0x83, 0xf8, 0x9c,           // cmp eax, -ENETDOWN
    0x7e, 0x25,                 // jle halt
    0x83, 0xf8, 0xe0,           // cmp eax, -EPIPE
    0x75, 0x1d,                 // jne back
    0xb8, 7, 0, 0, 0,           // mov eax, SYS_poll
    0x48, 0x8d, 0x7c, 0x24, 104, // lea rdi, [the watched descriptor]
    0xbe, 1, 0, 0, 0,           // mov esi, 1
    0x31, 0xd2,                 // xor edx, edx
    0x0f, 0x05,                 // syscall
    0x8a, 0x44, 0x24, 110,      // mov al, [revents]
    0x84, 0x44, 0x24, 114,      // test [reset], al
    0x75, 0x03,                 // jnz halt
    0x41, 0xff, 0xe0,           // back: jmp r8
    0x6a, 0xff,                 // halt: push -1, so that no handler runs
    0xb8, 14, 0, 0, 0,          // mov eax, SYS_rt_sigprocmask
    0x31, 0xff,                 // xor edi, edi, which is SIG_BLOCK
    0x48, 0x89, 0xe6,           // mov rsi, rsp
    0x31, 0xd2,                 // xor edx, edx
    0x44, 0x8d, 0x52, 8,        // lea r10d, [rdx + 8]
    0x0f, 0x05,                 // syscall
    0xb8, 7, 0, 0, 0,           // mov eax, SYS_poll
    0x48, 0x8d, 0xbc, 0x24, 48, 1, 0, 0, // lea rdi, [standard error]
    0xbe, 1, 0, 0, 0,           // mov esi, 1
    0x0f, 0x05,                 // syscall
    0x85, 0xc0,                 // test eax, eax
    0x7e, 0x0c,                 // jle end: other threads must not run on while this waits for room
    0x89, 0xf0,                 // mov eax, esi, which is SYS_write
    0x48, 0x8d, 0x77, 8,        // lea rsi, [the last words]
    0x8b, 0x3f,                 // mov edi, [rdi]
    0xb2, LAST_WORDS.len() as u8, // mov dl, their length
    0x0f, 0x05,                 // syscall
    0xb8, 231, 0, 0, 0,         // end: mov eax, SYS_exit_group
    0xbf, 125, 0, 0, 0,         // mov edi, 125
    0x0f, 0x05,                 // syscall
];
const LAST_WORDS: &[u8] =
    b"tessellate: a transfer failed just as it went on after a failed adoption, \
    and the program cannot be told both its count and its error. Run the program again.\n";

/// Follows a call of [`REST`] on a [`MessagePart`], and goes round again for the later messages.
/// It makes no call, so it can lie where no unwinder looks.
#[rustfmt::skip]
pub const SEQUEL: &[u8] = &[
    0x48, 0x31, 0x4c, 0x24, 120, // xor [the sequel], rcx, so that there is no other
    0x48, 0x8b, 0x4e, 64,       // mov rcx, [next]
    0x48, 0x89, 0x4c, 0x24, 88, // mov [the new second argument], rcx
    0x8b, 0x7e, 56,             // mov edi, [moved]
    0x01, 0x79, 0xf8,           // add [the program's own msg_len], edi
    0x48, 0x8b, 0x4e, 72,       // mov rcx, [code]
    0x3b, 0x7e, 60,             // cmp edi, [wanted]
    0x75, 0x28,                 // jne end
    0x48, 0xc1, 0x6c, 0x24, 96, 32, // shr qword [the new third], 32
    0x74, 0x20,                 // jz end
    0x4d, 0x85, 0xc0,           // test r8, r8
    0x74, 0x09,                 // jz again, without a time-out
    0x49, 0x8b, 0x00,           // mov rax, [r8]
    0x49, 0x0b, 0x40, 8,        // or rax, [r8 + 8]
    0x74, 0x12,                 // jz end: no time is left
    0xb8, 7, 0, 0, 0,           // again: mov eax, SYS_poll
    0x48, 0x8d, 0x7c, 0x24, 104, // lea rdi, [the watched descriptor]
    0x89, 0xd6,                 // mov esi, edx, which is one
    0x8b, 0x54, 0x24, 84,       // mov edx, [the poll's time-out]
    0xff, 0xe1,                 // jmp rcx
    0x48, 0x83, 0xc1, 0x57,     // end: add rcx, none
    0xff, 0xe1,                 // jmp rcx
];

/// What is left of one message of a `sendmmsg` or `recvmmsg`. It begins as an `mmsghdr` does.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct MessagePart {
    pub header: [u64; size_of::<libc::msghdr>() / 8],
    pub moved: u32,
    pub wanted: u32,
    /// The program's next `mmsghdr`.
    pub next: u64,
    /// Where [`REST`] is.
    pub code: u64,
}

/// How to find the caller from anywhere in [`REST`], in DWARF's call frame instructions.
#[rustfmt::skip]
pub const REST_FRAME: &[u8] = &[
    0x0f, 3, 0x77, 24, 0x06,            // its stack is at [rsp + 24]
    0x10, 16, 2, 0x77, 0,               // its rip is saved at rsp
    0xc3, 0xc6, 0xcc, 0xcd, 0xce, 0xcf, // rbx, rbp and r12 to r15 are its own
];

/// What [`REST`] has on the stack. It ends with room for a `stat`, and what [`FAILED`] needs.
pub type AfterRest = [u64; AFTER_STATUS + 2 + LAST_WORDS.len().div_ceil(8)];
const AFTER_STATUS: usize = 18 + size_of::<libc::stat>() / 8;

/// The call for the rest.
pub struct Rest {
    /// If it is not that of the first call.
    pub number: Option<i64>,
    /// The second to the fourth.
    pub arguments: [u64; 3],
    /// For a call that copies to its third argument, the fifth and the sixth. Any other works on its first.
    pub copy: Option<[u64; 2]>,
    /// What `poll` is to wait for.
    pub event: i16,
    /// The call is not made if `poll` gives all of these.
    pub failure: i16,
    /// After `EPIPE`, any of these shows that it came from a reset, and not from `shutdown`.
    pub reset: i16,
    /// In milliseconds, or -1.
    pub timeout: i32,
    pub inode: u64,
    /// Where [`SEQUEL`] is, or else zero. The third argument's upper half then counts the later messages.
    pub sequel: u64,
    /// Where [`FAILED`] is.
    pub failed: Addr,
}

impl Frozen {
    /// For one that has just come out of a call.
    #[rustfmt::skip]
    pub fn after_rest(&self, rest: &Rest) -> AfterRest {
        let r = &self.registers;
        let file = if rest.copy.is_some() { r.rdx } else { r.rdi };
        let watched = u64::from(file as u32) | (rest.event as u64) << 32;
        let checks = rest.failure as u64 | (rest.reset as u64) << 16 | rest.inode << 32;
        let cs = r.cs | rest.number.map_or(r.orig_rax, |it| it as u64) << 32;
        let number = r.orig_rax | (rest.timeout as u64) << 32;
        let words = [
            r.rip, cs, r.eflags, r.rsp, r.ss,
            r.rax, r.rdi, r.rsi, r.rdx, r.r10,
            number, rest.arguments[0], rest.arguments[1], watched, checks,
            rest.sequel, r.r8, r.r9,
        ];
        let mut after: AfterRest = std::array::from_fn(|at| words.get(at).copied().unwrap_or(0));
        after[AFTER_STATUS] = rest.failed.0;
        after[AFTER_STATUS + 1] = libc::STDERR_FILENO as u64 | (libc::POLLOUT as u64) << 32;
        after[AFTER_STATUS + 2..].as_mut_bytes()[..LAST_WORDS.len()].copy_from_slice(LAST_WORDS);
        after
    }

    /// It has [`REST`] at `code`, and [`Frozen::after_rest`] at `stack`. It is as if stopped in the
    /// `poll`, so a signal that comes before it runs on ends that too.
    pub fn send_for_rest(&mut self, code: Addr, stack: Addr, rest: &Rest) -> io::Result<()> {
        let [r8, r9] = rest.copy.unwrap_or([self.registers.r8, self.registers.r9]);
        // The sequel would take it for a time-out.
        let r8 = if self.registers.orig_rax == libc::SYS_sendmmsg as u64 { 0 } else { r8 };
        self.go_to(user_regs_struct {
            rip: code.0 + AFTER_POLL,
            rsp: stack.0,
            orig_rax: libc::SYS_poll as u64,
            rax: Restart::UnlessHandled as i64 as u64,
            rdi: stack.0 + 13 * 8,
            rsi: 1,
            rdx: rest.timeout as u64,
            r10: rest.arguments[2],
            r8,
            r9,
            ..self.registers
        })
    }

    /// Whether it was stopped in a call of the [`REST`] at `code`. One that may have used up a
    /// connection's error must run on, to deal with that.
    pub fn is_at_rest(&self, code: Addr) -> bool {
        let is_after = |offset| self.registers.rip == code.0 + offset;
        let error = (self.registers.rax as i32).wrapping_neg();
        let has_failed = matches!(error, libc::EPIPE | libc::ENETDOWN..=libc::EHWPOISON);
        self.registers.orig_rax as i64 >= 0
            && (is_after(AFTER_POLL) || is_after(AFTER_CALL) && !has_failed)
    }

    /// Ends that call. It is then as if the first had been cut short only now. `note_part` is given
    /// the address of a [`MessagePart`] that has moved some bytes.
    pub fn leave_rest(
        &mut self,
        code: Addr,
        after: AfterRest,
        note_part: impl FnOnce(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let [rip, _, eflags, rsp, _, mut rax, rdi, rsi, rdx, r10, number, ..] = after;
        let (orig_rax, sequel, r8, r9) =
            (u64::from(number as u32), after[15], after[16], after[17]);
        let r = self.registers;
        if r.rip == code.0 + AFTER_CALL && r.rax as i64 > 0 {
            match sequel {
                0 => rax += r.rax,
                _ => note_part(r.rsi)?,
            }
        }
        let r = user_regs_struct { rdi, rsi, rdx, r10, r8, r9, ..r };
        self.go_to(user_regs_struct { rax, orig_rax, rip, eflags, rsp, ..r })
    }

    /// It will make the call that it has just come out of again, from the start.
    pub fn repeat_call(&mut self) -> io::Result<()> {
        self.go_to(user_regs_struct { rax: Restart::Always as i64 as u64, ..self.registers })
    }

    /// Changes the result of the call that it has just come out of.
    pub fn set_result(&mut self, rax: u64) -> io::Result<()> {
        self.go_to(user_regs_struct { rax, ..self.registers })
    }

    fn go_to(&mut self, registers: user_regs_struct) -> io::Result<()> {
        self.set_registers(&registers).map(|()| self.registers = registers)
    }
}
