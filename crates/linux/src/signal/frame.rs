//! The frame that a handler finds on its stack. It is laid out as Linux's is, because unwinders,
//! thread cancellation and language runtimes read it and change it.

use std::mem::offset_of;

use tessellate_types::{Addr, Exception, RED_ZONE, Registers, VectorState};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::stack::{AltStack, StackRecord};
use crate::calls::{SigAction, SigInfo, SigSet};
use crate::context::Context;
use crate::{Errno, Machine};

const SA_RESTORER: i32 = 0x0400_0000;
/// `UC_FP_XSTATE | UC_SIGCONTEXT_SS | UC_STRICT_RESTORE_SS`.
const CONTEXT_FLAGS: u64 = 7;
/// CS, GS, FS and SS of a 64-bit program.
const SEGMENTS: [u16; 4] = [0x33, 0, 0, 0x2b];
/// Trap, direction and resume.
const FLAGS_CLEARED_FOR_HANDLER: u64 = 0x1_0500;
/// The arithmetic flags, those above, and alignment check.
const FLAGS_A_HANDLER_MAY_CHANGE: u64 = 0x5_0dd5;

// Places in an XSAVE area.
const XSAVE_NOTE: usize = 464;
const XSAVE_HEADER: usize = 512;
const XSAVE_MAGIC: u32 = 0x4650_5853;
const XSAVE_END_MAGIC: u32 = 0x4650_5845;
const XSAVE_WITH_END: usize = VectorState::SIZE + size_of::<u32>();
const X87: u8 = 1;
const SSE: u8 = 2;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Frame {
    return_address: u64,
    context: UserContext,
    info: [u8; 128],
}

/// The kernel's `ucontext_t`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct UserContext {
    flags: u64,
    link: u64,
    stack: StackRecord,
    registers: [u64; 18],
    segments: [u16; 4],
    error_code: u64,
    trap_number: u64,
    old_mask: SigSet,
    fault_addr: u64,
    vector_area: u64,
    reserved: [u64; 8],
    mask: SigSet,
}

/// Tells a reader that the legacy area is followed by more.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct XsaveNote {
    magic: u32,
    size_with_end: u32,
    components: u64,
    size: u32,
    padding: [u32; 7],
}

/// Saves the thread in a new frame and points it at the handler. On failure it is unchanged.
pub fn push(
    cx: &mut Context,
    info: SigInfo,
    action: SigAction,
    fault: Option<Exception>,
) -> Result<(), Errno> {
    if !action.has_flag(SA_RESTORER) {
        return Err(Errno::EFAULT);
    }
    let (stack, mask, rsp) =
        (cx.thread.signals.stack, cx.thread.signals.mask, cx.thread.registers.rsp);
    let (at, vector_area) = place(stack, rsp, action.has_flag(libc::SA_ONSTACK))?;
    let context = UserContext {
        flags: CONTEXT_FLAGS,
        link: 0,
        stack: stack.record(rsp),
        registers: cx.thread.registers.in_frame_order().map(|register| *register),
        segments: SEGMENTS,
        error_code: fault.map_or(0, |fault| fault.error_code),
        trap_number: fault.map_or(0, |fault| fault.trap_number),
        old_mask: mask,
        fault_addr: fault.map_or(0, |fault| fault.addr.0),
        vector_area: vector_area.0,
        reserved: [0; 8],
        mask,
    };
    save_vectors(cx.machine, vector_area)?;
    let frame = Frame { return_address: action.restorer, context, info: info.padded() };
    cx.machine.write_value(at, &frame)?;
    cx.machine.set_vector_state(&VectorState::initial())?;

    if stack.disarms {
        cx.thread.signals.stack = AltStack::default();
    }
    cx.thread.registers = Registers {
        rip: action.handler,
        rsp: at.0,
        rdi: info.signal as u64,
        rsi: at.0 + offset_of!(Frame, info) as u64,
        rdx: at.0 + offset_of!(Frame, context) as u64,
        rax: 0,
        rflags: cx.thread.registers.rflags & !FLAGS_CLEARED_FOR_HANDLER,
        ..cx.thread.registers
    };
    Ok(())
}

/// Where the frame and its vector area go.
fn place(stack: AltStack, rsp: u64, wants_alternate: bool) -> Result<(Addr, Addr), Errno> {
    let is_nested = stack.is_in_use(rsp);
    let alternate = stack.span.filter(|_| wants_alternate || is_nested);
    let top = alternate.filter(|_| !is_nested).map_or(Addr(rsp) - RED_ZONE, |span| span.end);
    let vector_area = Addr((top - XSAVE_WITH_END as u64).0 & !63);
    // Aligned as it would be just after a call.
    let frame = Addr((vector_area - size_of::<Frame>() as u64).0 & !15) - 8;
    if alternate.is_some_and(|span| !span.contains(frame)) {
        return Err(Errno::EFAULT);
    }
    Ok((frame, vector_area))
}

/// Restores the thread from the frame whose handler has just returned.
pub fn pop(cx: &mut Context) -> Result<(), Errno> {
    let handler_rsp = cx.thread.registers.rsp;
    let context: UserContext = cx.machine.read_value(Addr(handler_rsp))?;
    restore_vectors(cx.machine, Addr(context.vector_area))?;

    let registers = &mut cx.thread.registers;
    let fixed_flags = registers.rflags & !FLAGS_A_HANDLER_MAY_CHANGE;
    for (register, saved) in registers.in_frame_order().into_iter().zip(context.registers) {
        *register = saved;
    }
    registers.rflags = fixed_flags | registers.rflags & FLAGS_A_HANDLER_MAY_CHANGE;
    cx.thread.signals.set_mask(context.mask);
    // Linux, too, keeps the current stack if this one cannot be set.
    let _ = cx.thread.signals.stack.set(context.stack, handler_rsp);
    Ok(())
}

fn save_vectors(machine: &mut dyn Machine, to: Addr) -> Result<(), Errno> {
    let VectorState(mut area) = machine.vector_state();
    // x87 and SSE are always marked present, so that a handler's changes to them take effect.
    if area[XSAVE_HEADER] & X87 == 0 {
        area[..2].copy_from_slice(&VectorState::initial().0[..2]);
    }
    area[XSAVE_HEADER] |= X87 | SSE;
    let note = XsaveNote {
        magic: XSAVE_MAGIC,
        size_with_end: XSAVE_WITH_END as u32,
        components: VectorState::COMPONENTS & machine.cluster().cpu_model.xcr0,
        size: VectorState::SIZE as u32,
        padding: [0; 7],
    };
    area[XSAVE_NOTE..XSAVE_HEADER].copy_from_slice(note.as_bytes());
    area.extend(XSAVE_END_MAGIC.as_bytes());
    machine.write(to, &area)
}

fn restore_vectors(machine: &mut dyn Machine, from: Addr) -> Result<(), Errno> {
    let mut state = VectorState::initial();
    if !from.is_null() {
        let area = &mut state.0;
        machine.read(from, &mut area[..XSAVE_HEADER])?;
        if area[XSAVE_NOTE..].starts_with(XSAVE_MAGIC.as_bytes()) {
            machine.read(from + XSAVE_HEADER as u64, &mut area[XSAVE_HEADER..])?;
        } else {
            area[XSAVE_HEADER] = X87 | SSE;
        }
        area[XSAVE_NOTE..XSAVE_HEADER].fill(0);
    }
    machine.set_vector_state(&state)
}

#[cfg(test)]
mod tests {
    use libc::{mcontext_t, ucontext_t};

    use super::*;

    #[test]
    fn the_context_is_laid_out_as_the_c_library_expects() {
        let register = |index: i32| offset_of!(ucontext_t, uc_mcontext) + 8 * index as usize;
        assert_eq!(offset_of!(UserContext, stack), offset_of!(ucontext_t, uc_stack));
        assert_eq!(size_of::<StackRecord>(), size_of::<libc::stack_t>());
        assert_eq!(offset_of!(UserContext, registers), register(libc::REG_R8));
        assert_eq!(offset_of!(UserContext, segments), register(libc::REG_CSGSFS));
        assert_eq!(offset_of!(UserContext, trap_number), register(libc::REG_TRAPNO));
        assert_eq!(offset_of!(UserContext, fault_addr), register(libc::REG_CR2));
        let fpregs = register(0) + offset_of!(mcontext_t, fpregs);
        assert_eq!(offset_of!(UserContext, vector_area), fpregs);
        assert_eq!(offset_of!(UserContext, mask), offset_of!(ucontext_t, uc_sigmask));
        assert_eq!(SigInfo::default().padded().len(), size_of::<libc::siginfo_t>());
    }

    #[test]
    fn registers_are_in_the_c_library_s_order() {
        let mut registers = Registers::default();
        registers.in_frame_order().into_iter().zip(0..).for_each(|(slot, index)| *slot = index);
        let Registers { r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags, .. } = registers;
        let found = [r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags].map(|at| at as i32);
        use libc::*;
        let expected = [
            REG_R15, REG_RDI, REG_RSI, REG_RBP, REG_RBX, REG_RDX, REG_RAX, REG_RCX, REG_RSP,
            REG_RIP, REG_EFL,
        ];
        assert_eq!(found, expected);
    }
}
