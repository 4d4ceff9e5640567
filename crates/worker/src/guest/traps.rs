//! A thread's traps, in the terms of the event trace and of the figures.

use tessellate_sys::{PageFault, Trap};
use tessellate_trace::{self as trace, Event, Fault, Span};
use tessellate_types::{Addr, Registers, Tid};

use crate::memory::Memory;
use crate::sampler::places::place;

/// Lasts while a fault or a system call is served.
pub fn trap(memory: &Memory, thread: Tid, registers: &Registers, trap: &Trap) -> Option<Span> {
    match *trap {
        Trap::Fault(it) => Some(fault(memory, thread, registers, it)),
        Trap::Syscall => Some(call(memory, thread, registers)),
        _ => None,
    }
}

fn fault(memory: &Memory, thread: Tid, registers: &Registers, fault: PageFault) -> Span {
    trace::span(|| {
        let stack = Addr(registers.rsp);
        let [data, code] = [fault.addr, Addr(registers.rip)].map(|addr| place(memory, addr, stack));
        Event::Fault(Box::new(Fault { thread, access: fault.access, data, code, stack }))
    })
}

fn call(memory: &Memory, thread: Tid, registers: &Registers) -> Span {
    trace::span(|| {
        let stack = Addr(registers.rsp);
        let code = place(memory, Addr(registers.rip), stack);
        Event::Call { thread, number: registers.rax, code, stack }
    })
}

/// Whether a call with that number and result has read or written something.
pub fn is_transfer(number: u64, result: u64) -> bool {
    use libc::*;
    let reads = [SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2, SYS_getdents64];
    let writes = [SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2];
    let others =
        [SYS_recvfrom, SYS_recvmsg, SYS_sendto, SYS_sendmsg, SYS_sendfile, SYS_copy_file_range];
    result as i64 > 0
        && [&reads[..], &writes, &others].iter().any(|it| it.contains(&(number as i64)))
}
