//! The vsyscall page, through which old static programs read the time.
//!
//! The worker keeps the node's kernel from answering those calls, and reports each as a `SIGSEGV`. So
//! does the kernel, if their stack is in a page that is not here.

use tessellate_types::{Addr, Exception};

use crate::context::Context;
use crate::table::{self, Sysno};

const PAGE: u64 = 0xffff_ffff_ff60_0000;
const ENTRIES: [(u64, Sysno); 3] =
    [(PAGE, Sysno::gettimeofday), (PAGE + 0x400, Sysno::time), (PAGE + 0x800, Sysno::getcpu)];

/// Makes the call and returns from it. False if the exception is the program's own after all.
pub(crate) fn answer(cx: &mut Context, exception: Exception) -> bool {
    let before = cx.thread.registers;
    let entry = ENTRIES.iter().find(|(at, _)| *at == before.rip);
    let Some(&(_, call)) = entry.filter(|_| exception.signal == libc::SIGSEGV) else {
        return false;
    };
    let Ok(back) = cx.machine.read_value::<u64>(Addr(before.rsp)) else { return false };
    cx.thread.registers.rax = call as u64;
    let result = table::dispatch(cx);
    let registers = &mut cx.thread.registers;
    *registers = before;
    let Ok(value) = result else { return false };
    (registers.rax, registers.rip, registers.rsp) = (value, back, before.rsp + 8);
    true
}
