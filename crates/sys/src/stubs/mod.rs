//! Runs one of a guest's instructions on the real CPU, against registers and an operand in a [`Bank`].
//!
//! A stub loads the registers that its instruction uses, runs it, and stores those that it wrote. It
//! touches no memory but the bank, and leaves the stack pointer alone, so a signal can come at any time.
//! If the instruction traps, nothing has been stored yet, and the handler makes the stub return.

pub(crate) mod assemble;

use std::arch::asm;
use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering};

pub use assemble::flags_modified;
use iced_x86::Instruction;

use crate::mapped::Mapped;
use crate::signals;

/// The most bytes that an operand in memory may have, and the strictest alignment that one may need.
pub const LONGEST_OPERAND: usize = 64;
const LONGEST_STUB: u64 = 192;

thread_local! {
    /// Where the stub that this thread is in begins.
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Every value of every field is safe to run with.
#[repr(C, align(64))]
#[derive(Clone)]
pub struct Bank {
    pub vectors: [[u8; 64]; 32],
    /// Stands in for memory.
    pub operand: [u8; 2 * LONGEST_OPERAND],
    pub general: [u64; 16],
    pub masks: [u64; 8],
    pub mxcsr: u32,
    /// The overflow flag in bit 0, and the low byte of RFLAGS above it.
    pub flags: u16,
}

#[derive(Clone, Copy)]
pub struct Stub {
    owner: u32,
    offset: u32,
}

/// The instruction divided by zero, was misaligned, raised an unmasked exception, or is not this CPU's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trapped;

pub struct Stubs {
    code: Mapped,
    start: u64,
    len: u64,
    used: u64,
    identity: u32,
    assembler: assemble::Assembler,
}

impl Stubs {
    /// With room for at least `count`. Only what is used takes memory.
    pub fn new(count: u16) -> io::Result<Stubs> {
        static MADE: AtomicU32 = AtomicU32::new(0);
        signals::install_handlers();
        let len = u64::from(count) * LONGEST_STUB;
        let code = Mapped::new(len, libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC)?;
        let identity = MADE.fetch_add(1, Ordering::Relaxed);
        Ok(Stubs {
            start: code.at(0, len) as u64,
            code,
            len,
            used: 0,
            identity,
            assembler: assemble::Assembler::new(),
        })
    }

    /// `None` if there is no room, or the instruction needs more than a bank holds.
    pub fn compile(&mut self, instruction: &Instruction) -> Option<Stub> {
        let bytes = self.assembler.assemble(instruction)?;
        let (offset, len) = (self.used, bytes.len() as u64);
        if len > LONGEST_STUB || offset + len > self.len {
            return None;
        }
        // SAFETY: the range is ours, and no stub lies there yet.
        unsafe { self.code.at(offset, len).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        self.used += len.next_multiple_of(16);
        Some(Stub { owner: self.identity, offset: offset as u32 })
    }

    /// The operand in memory begins `skew` bytes into the bank's. After a trap the bank is unchanged.
    #[inline(always)]
    pub fn run(&self, stub: Stub, bank: &mut Bank, skew: usize) -> Result<(), Trapped> {
        assert!(stub.owner == self.identity && skew < LONGEST_OPERAND);
        let (start, bank) = (self.start + u64::from(stub.offset), &raw mut *bank);
        let has_trapped: u32;
        RUNNING.with(|it| it.set(Some(start)));
        // SAFETY: `assemble` admits only instructions that touch nothing but their operand, which is
        // within the bank, the arithmetic flags, the registers that are saved or given up here, and
        // MXCSR, which the stub or `recover` puts back.
        unsafe {
            asm!(
                "push rbx",
                "push rbp",
                "call rax",
                "pop rbp",
                "pop rbx",
                inout("rax") start => _,
                in("r11") bank,
                in("r10") (&raw mut (*bank).operand).cast::<u8>().add(skew),
                lateout("ecx") has_trapped,
                lateout("r12") _, lateout("r13") _, lateout("r14") _, lateout("r15") _,
                clobber_abi("C"),
            );
        }
        RUNNING.with(|it| it.set(None));
        if has_trapped == 0 { Ok(()) } else { Err(Trapped) }
    }
}

/// Called by the signal handler. If a stub has trapped, makes it return.
pub(crate) fn recover(info: &libc::siginfo_t, context: &mut libc::mcontext_t) -> bool {
    let [rip, rsp, rcx] = [libc::REG_RIP, libc::REG_RSP, libc::REG_RCX].map(|it| it as usize);
    let registers = &mut context.gregs;
    let is_within = |start| (start..start + LONGEST_STUB).contains(&(registers[rip] as u64));
    // A signal that a process has sent is no trap.
    if info.si_code <= 0 || !RUNNING.get().is_some_and(is_within) {
        return false;
    }
    // SAFETY: a stub's return address stays on top of the stack, and the kernel has saved the vector unit.
    unsafe {
        registers[rip] = *(registers[rsp] as *const i64);
        (*context.fpregs).mxcsr = assemble::HOST_MXCSR;
    }
    registers[rsp] += 8;
    registers[rcx] = 1;
    true
}

/// The first decoder and encoder build the tables of all, in over 10,000 allocations. No miss should pay for that.
pub fn build_tables() {
    let _ = iced_x86::Decoder::new(64, &[], iced_x86::DecoderOptions::NONE);
    let _ = iced_x86::Encoder::new(64);
}
