//! Has a thread finish a transfer that our stop cut short, once it runs on.

use std::io;

use libc::user_regs_struct;
use tessellate_types::Addr;

use super::{Frozen, Restart};

/// Makes the call for the rest, and returns from the first call with the sum of both counts.
pub const REST: &[u8] = &[
    0x0f, 0x05, // syscall
    0x5e, // pop rsi, the first count
    0x48, 0x83, 0xf8, 0x9c, // cmp rax, -ENETDOWN
    0x7e, 10, // jle past the sum: a connection's error is told only once
    0x48, 0x85, 0xc0, // test rax, rax
    0x79, 2, // jns over the next: any other error after some bytes is not reported
    0x31, 0xc0, // xor eax, eax
    0x48, 0x01, 0xf0, // add rax, rsi
    0x5e, 0x5a, 0x41, 0x5a, // pop rsi, rdx, r10
    0x48, 0xcf, // iretq
];

/// What [`REST`] takes from the stack.
pub type AfterRest = [u64; 9];

impl Frozen {
    /// For one that has just come out of a call.
    pub fn after_rest(&self) -> AfterRest {
        let r = &self.registers;
        [r.rax, r.rsi, r.rdx, r.r10, r.rip, r.cs, r.eflags, r.rsp, r.ss]
    }

    /// It will make that call again with these second to fourth arguments. It has [`REST`] at
    /// `code`, and [`Frozen::after_rest`] at `stack`.
    pub fn send_for_rest(&mut self, code: Addr, stack: Addr, with: [u64; 3]) -> io::Result<()> {
        let (rip, rsp, rax, [rsi, rdx, r10]) = (code.0, stack.0, self.registers.orig_rax, with);
        let orig_rax = u64::MAX;
        self.go_to(user_regs_struct { rip, rsp, rax, rsi, rdx, r10, orig_rax, ..self.registers })
    }

    /// Whether it was stopped in the call of the [`REST`] at `code`.
    pub fn is_at_rest(&self, code: Addr) -> bool {
        self.registers.rip == code.0 + 2 && self.registers.orig_rax as i64 >= 0
    }

    /// Ends that call. It is then as if the first had been cut short only now.
    pub fn leave_rest(&mut self, after: AfterRest) -> io::Result<()> {
        let [done, rsi, rdx, r10, rip, _, eflags, rsp, _] = after;
        let rax = done + (self.registers.rax as i64).max(0) as u64;
        self.go_to(user_regs_struct { rax, rsi, rdx, r10, rip, eflags, rsp, ..self.registers })
    }

    /// It will make the call that it has just come out of again, from the start.
    pub fn repeat_call(&mut self) -> io::Result<()> {
        self.go_to(user_regs_struct { rax: Restart::Always as i64 as u64, ..self.registers })
    }

    fn go_to(&mut self, registers: user_regs_struct) -> io::Result<()> {
        self.set_registers(&registers).map(|()| self.registers = registers)
    }
}
