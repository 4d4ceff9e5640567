//! A thread's traps, in the terms of the event trace.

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
