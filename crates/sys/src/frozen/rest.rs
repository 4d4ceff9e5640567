//! Has a thread finish a transfer that our stop cut short, once it runs on.
//!
//! A call that has moved some bytes returns their count when a signal or an error comes. A new call
//! would be restarted, or use the error up. So the thread waits in `poll`, and makes the call for
//! the rest only once that can move something.

use std::io;
use std::mem::offset_of;

use libc::{mmsghdr, user_regs_struct};
use tessellate_types::Addr;

use super::{Frozen, Restart};

/// Returns from the first call with the sum of both counts. It moves `rsp` only as it leaves.
#[rustfmt::skip]
pub const REST: &[u8] = &[
    0x0f, 0x05,                 // syscall, to poll
    0x8b, 0x7c, 0x24, 104,      // mov edi, [the watched descriptor]
    0x85, 0xc0,                 // test eax, eax
    0x7e, 0x61,                 // jle none, after a signal or a time-out
    0x8a, 0x44, 0x24, 110,      // mov al, [revents]
    0xf6, 0xd0,                 // not al
    0x84, 0x44, 0x24, 112,      // test [failure], al
    0x74, 0x55,                 // jz none
    0xb8, 5, 0, 0, 0,           // mov eax, SYS_fstat
    0x48, 0x8d, 0xb4, 0x24, 144, 0, 0, 0, // lea rsi, [the status]
    0x0f, 0x05,                 // syscall
    0x8b, 0x46, 8,              // mov eax, [st_ino]
    0x3b, 0x44, 0x24, 116,      // cmp eax, [inode]
    0x75, 0x3d,                 // jne none: the number now leads to another file
    0x8b, 0x44, 0x24, 80,       // mov eax, [the call's number]
    0x48, 0x8b, 0x7c, 0x24, 48, // mov rdi, [its first argument]
    0x48, 0x8b, 0x74, 0x24, 88, // mov rsi, [its new second argument]
    0x48, 0x8b, 0x54, 0x24, 96, // mov rdx, [its new third]
    0x0f, 0x05,                 // syscall
    0x48, 0x83, 0xf8, 0x9c,     // cmp rax, -ENETDOWN
    0x7e, 0x29,                 // jle leave: a connection failed since the poll, and says so only once
    0x48, 0x85, 0xc0,           // test rax, rax
    0x7e, 0x1d,                 // jle none
    0x48, 0x8b, 0x4c, 0x24, 120, // mov rcx, [the distance to the lengths]
    0xe3, 0x18,                 // jrcxz sum, unless it is a sendmmsg
    0x89, 0xc2,                 // mov edx, eax
    0x44, 0x8b, 0x56, 56,       // next: mov r10d, [msg_len]
    0x44, 0x01, 0x14, 0x0e,     // add [the program's own msg_len], r10d
    0x48, 0x83, 0xc6, 64,       // add rsi, the size of a message
    0xff, 0xca,                 // dec edx
    0x75, 0xf0,                 // jnz next
    0xff, 0xc8,                 // dec eax: both calls have counted one of them
    0xeb, 0x02,                 // jmp sum
    0x31, 0xc0,                 // none: xor eax, eax
    0x48, 0x03, 0x44, 0x24, 40, // sum: add rax, [the first count]
    0x48, 0x8b, 0x7c, 0x24, 48, // leave: mov rdi, [the first argument]
    0x48, 0x8b, 0x74, 0x24, 56, // mov rsi, [the second]
    0x48, 0x8b, 0x54, 0x24, 64, // mov rdx, [the third]
    0x4c, 0x8b, 0x54, 0x24, 72, // mov r10, [the fourth]
    0x4c, 0x8b, 0x84, 0x24, 128, 0, 0, 0, // mov r8, [the fifth]
    0x4c, 0x8b, 0x8c, 0x24, 136, 0, 0, 0, // mov r9, [the sixth]
    0x48, 0xcf,                 // iretq
];
const AFTER_POLL: u64 = 2;
const AFTER_CALL: u64 = 0x43;

/// How to find the caller from anywhere in [`REST`], in DWARF's call frame instructions.
#[rustfmt::skip]
pub const REST_FRAME: &[u8] = &[
    0x0f, 3, 0x77, 24, 0x06,            // its stack is at [rsp + 24]
    0x10, 16, 2, 0x77, 0,               // its rip is saved at rsp
    0xc3, 0xc6, 0xcc, 0xcd, 0xce, 0xcf, // rbx, rbp and r12 to r15 are its own
];

/// What [`REST`] has on the stack. It ends with room for a `stat`.
pub type AfterRest = [u64; 18 + size_of::<libc::stat>() / 8];

/// The call for the rest.
pub struct Rest {
    /// The second to the fourth.
    pub arguments: [u64; 3],
    /// For a call that copies to its third argument, the fifth and the sixth. Any other works on its first.
    pub copy: Option<[u64; 2]>,
    /// What `poll` is to wait for.
    pub event: i16,
    /// The call is not made if `poll` gives all of these.
    pub failure: i16,
    /// In milliseconds, or -1.
    pub timeout: i32,
    pub inode: u64,
    /// For a `sendmmsg`, from each message of the new call to the `msg_len` of its original. Or else zero.
    pub to_lengths: u64,
}

impl Frozen {
    /// For one that has just come out of a call.
    #[rustfmt::skip]
    pub fn after_rest(&self, rest: &Rest) -> AfterRest {
        let r = &self.registers;
        let file = if rest.copy.is_some() { r.rdx } else { r.rdi };
        let watched = u64::from(file as u32) | (rest.event as u64) << 32;
        let checks = rest.failure as u64 | rest.inode << 32;
        let words = [
            r.rip, r.cs, r.eflags, r.rsp, r.ss,
            r.rax, r.rdi, r.rsi, r.rdx, r.r10,
            r.orig_rax, rest.arguments[0], rest.arguments[1], watched, checks,
            rest.to_lengths, r.r8, r.r9,
        ];
        std::array::from_fn(|at| words.get(at).copied().unwrap_or(0))
    }

    /// It has [`REST`] at `code`, and [`Frozen::after_rest`] at `stack`. It is as if stopped in the
    /// `poll`, so a signal that comes before it runs on ends that too.
    pub fn send_for_rest(&mut self, code: Addr, stack: Addr, rest: &Rest) -> io::Result<()> {
        let [r8, r9] = rest.copy.unwrap_or([self.registers.r8, self.registers.r9]);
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

    /// Whether it was stopped in a call of the [`REST`] at `code`.
    pub fn is_at_rest(&self, code: Addr) -> bool {
        let is_after = |offset| self.registers.rip == code.0 + offset;
        self.registers.orig_rax as i64 >= 0 && (is_after(AFTER_POLL) || is_after(AFTER_CALL))
    }

    /// Ends that call. It is then as if the first had been cut short only now. For a `sendmmsg`,
    /// `add_length` is to add the `msg_len` at one address to that at another.
    pub fn leave_rest(
        &mut self,
        code: Addr,
        after: AfterRest,
        add_length: impl Fn(u64, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let [
            rip,
            _,
            eflags,
            rsp,
            _,
            mut rax,
            rdi,
            rsi,
            rdx,
            r10,
            orig_rax,
            _,
            _,
            _,
            _,
            to_lengths,
            r8,
            r9,
            ..,
        ] = after;
        let r = self.registers;
        if r.rip == code.0 + AFTER_CALL && r.rax as i64 > 0 {
            rax += r.rax;
            if to_lengths != 0 {
                for message in (r.rsi..).step_by(size_of::<mmsghdr>()).take(r.rax as usize) {
                    add_length(
                        message + offset_of!(mmsghdr, msg_len) as u64,
                        message.wrapping_add(to_lengths),
                    )?;
                }
                rax -= 1;
            }
        }
        let r = user_regs_struct { rdi, rsi, rdx, r10, r8, r9, ..r };
        self.go_to(user_regs_struct { rax, orig_rax, rip, eflags, rsp, ..r })
    }

    /// It will make the call that it has just come out of again, from the start.
    pub fn repeat_call(&mut self) -> io::Result<()> {
        self.go_to(user_regs_struct { rax: Restart::Always as i64 as u64, ..self.registers })
    }

    fn go_to(&mut self, registers: user_regs_struct) -> io::Result<()> {
        self.set_registers(&registers).map(|()| self.registers = registers)
    }
}
