//! Runs guest code natively on a host thread, as a call that returns when the guest traps.

mod borrowing;
mod call;
mod counter;
mod deadline;
mod decode;
mod detached;
mod emulate;
mod excerpts;
mod frame;
#[cfg(test)]
mod fuzz;
mod kicker;
mod pace;
pub(crate) mod switch;
mod translated;
mod xsave;

use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, CpuModel, Exception, Registers, VectorState};

use crate::cpu::host;
use crate::mapped::Mapped;
use crate::window::is_guests;
use crate::{LineTable, PageFault, Window, fault, seccomp, signals, vdso};
pub use counter::CounterAnswers;
pub use deadline::{CpuTicker, Deadline, uptime};
use decode::Instruction;
use frame::Frame;
pub use kicker::Kicker;
use pace::Pace;
pub use xsave::InvalidVectorState;
use xsave::Layout;

const TRAP_FLAG: u64 = 1 << 8;
const RESUME_FLAG: u64 = 1 << 16;
const DEBUG_VECTOR: u64 = 1;
const GENERAL_PROTECTION_VECTOR: u64 = 13;

pub(crate) static LAYOUT: LazyLock<Layout> =
    LazyLock::new(|| Layout::new(host::xcr0(), |component| host::cpuid(0xd, component)));

/// Why the guest stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trap {
    /// `rax` holds the number, and `rip` points after the two-byte instruction.
    Syscall,
    /// `rip` points at the instruction, which can be run again.
    Fault(PageFault),
    /// This includes `SIGSYS` for a 32-bit system call and `SIGILL` for leaving 64-bit mode.
    Exception(Exception),
    Kicked,
    /// See [`interrupt`](crate::interrupt).
    Interrupted,
    /// Only from [`Vcpu::step`].
    Stepped,
}

/// The calling thread's means of running guest code. It holds the guest's vector registers.
///
/// While it exists the thread has all ordinary signals blocked. Threads that it starts inherit that.
pub struct Vcpu {
    frame: Frame,
    kicker: Kicker,
    /// What `CPUID` is answered from, if it is trapped.
    model: Option<CpuModel>,
    counter_answers: Option<CounterAnswers>,
    pace: Pace,
    /// The last signal came while the guest read the clock, which has since been done for it.
    was_in_gate: bool,
    /// Where a detached instruction runs.
    workbench: Option<Mapped>,
    lines: Option<Arc<LineTable>>,
    excerpt: Option<Arc<crate::ExcerptTable>>,
}

impl Vcpu {
    /// Starts with [`VectorState::initial`]. Panics if the thread has a `Vcpu` already, or the
    /// kernel lacks something that [`self_test`](crate::self_test()) would have reported.
    pub fn new(model: &CpuModel) -> Vcpu {
        Vcpu::try_new(model, host::has_fsgsbase()).unwrap_or_else(|reason| panic!("{reason}"))
    }

    pub(crate) fn try_new(model: &CpuModel, use_fsgsbase: bool) -> Result<Vcpu, String> {
        let frame = Frame::new(use_fsgsbase)?;
        let kicker = Kicker::for_this_thread();
        let mut vcpu = Vcpu {
            frame,
            kicker,
            model: model.can_mask.then(|| model.clone()),
            counter_answers: None,
            pace: Pace::default(),
            was_in_gate: false,
            workbench: None,
            lines: None,
            excerpt: None,
        };
        vcpu.set_vector_state(&VectorState::initial()).expect("every CPU has the initial state");
        if host::set_cpuid_trapped(model.can_mask) || !model.can_mask {
            Ok(vcpu)
        } else {
            Err("this node cannot trap CPUID, so it cannot hide its CPU's features".into())
        }
    }

    /// Whether the guest runs on when a socket raises an [`interrupt`](crate::interrupt), which is
    /// then left for another thread, or for later. It takes no system call to change.
    pub fn ignore_arrivals(&mut self, ignores: bool) {
        let ignored = if ignores { signals::bit(signals::ARRIVAL) } else { 0 };
        self.frame.guest_mask = signals::guest_mask() | ignored;
    }

    pub fn kicker(&self) -> Kicker {
        self.kicker.clone()
    }

    /// For another guest: earlier kickers reach it no more, and its CPU time starts from zero.
    pub fn start_afresh(&mut self) {
        std::mem::replace(&mut self.kicker, Kicker::for_this_thread()).retire();
        self.pace = Pace::default();
        (self.lines, self.excerpt) = (None, None);
    }

    /// Runs the guest from `registers` until it traps, and leaves them as they then were.
    pub fn run(&mut self, registers: &mut Registers) -> Trap {
        loop {
            if let Some(trap) = self.resume(registers) {
                return trap;
            }
        }
    }

    /// Runs one instruction, or one round of a repeated one, unless that traps or a kick is waiting.
    pub fn step(&mut self, window: &Window, registers: &mut Registers) -> Trap {
        let trap = self.step_natively(window, registers);
        self.finish_step(window, registers, trap)
    }

    fn step_natively(&mut self, window: &Window, registers: &mut Registers) -> Trap {
        if registers.rflags & TRAP_FLAG != 0 {
            // The guest is stepping itself, and is owed the exception.
            return self.resume(registers).unwrap_or(Trap::Stepped);
        }
        let instruction = match decode::at(Addr(registers.rip)) {
            Ok(Instruction::PushFlags { len, width }) => {
                return push_flags(window, registers, len, width);
            }
            Ok(instruction) => instruction,
            Err(fault) => return Trap::Fault(fault),
        };

        registers.rflags |= TRAP_FLAG;
        let trap = match self.resume(registers) {
            Some(trap) if is_single_step(trap) => Trap::Stepped,
            trap => trap.unwrap_or(Trap::Stepped),
        };
        if (trap, instruction) != (Trap::Stepped, Instruction::LoadFlags) {
            registers.rflags &= !TRAP_FLAG;
        }
        if trap == Trap::Syscall {
            registers.r11 &= !TRAP_FLAG;
        }
        trap
    }

    pub fn vector_state(&self) -> VectorState {
        LAYOUT.export(self.frame.xsave_area())
    }

    /// On an error nothing has changed.
    pub fn set_vector_state(&mut self, state: &VectorState) -> Result<(), InvalidVectorState> {
        // SAFETY: `import` keeps a valid area valid.
        LAYOUT.import(state, unsafe { self.frame.xsave_area_mut() })
    }

    /// Runs until the next signal. `None` means that it was for a `CPUID` or the time, now answered.
    fn resume(&mut self, registers: &mut Registers) -> Option<Trap> {
        if !self.frame.accepts(registers) {
            let trap_number = GENERAL_PROTECTION_VECTOR;
            return Some(Trap::Exception(Exception { trap_number, ..refusal(libc::SIGSEGV) }));
        }
        self.frame.prepare_for_native_code();
        self.frame.run(registers);
        self.interpret(registers)
    }

    fn interpret(&mut self, registers: &mut Registers) -> Option<Trap> {
        let trap = self.classify(registers);
        self.was_in_gate = vdso::leave_gate(registers, self.frame.xsave_area());
        match trap {
            // The host's vDSO cannot read this machine's clock.
            Trap::Syscall if self.was_in_gate => None,
            Trap::Exception(exception) if exception.trap_number == GENERAL_PROTECTION_VECTOR => {
                self.answer_instruction(registers, exception)
            }
            trap => Some(trap),
        }
    }

    fn classify(&self, registers: &mut Registers) -> Trap {
        let (info, context) = (self.frame.info(), self.frame.context());
        let (signal, code) = (info.si_signo, info.si_code);
        let is_bad_memory =
            signal == libc::SIGBUS && matches!(code, libc::BUS_MCEERR_AR | libc::BUS_MCEERR_AO);
        if !matches!(signal, signals::KICK | signals::INTERRUPT | signals::ARRIVAL)
            && (code <= libc::SI_USER || is_bad_memory)
        {
            // It was sent by someone, or the machine is failing: the guest is not to blame.
            signals::crash(info, registers.rip);
        }
        if !self.frame.was_in_long_mode() {
            return Trap::Exception(refusal(libc::SIGILL));
        }
        match signal {
            signals::KICK => Trap::Kicked,
            signals::INTERRUPT | signals::ARRIVAL => Trap::Interrupted,
            libc::SIGSYS if seccomp::is_vsyscall(info) => {
                // The kernel has returned from the call. It is put back, as if it had faulted.
                (registers.rip, registers.rsp) = (fault::address_in(info).0, registers.rsp - 8);
                Trap::Exception(refusal(libc::SIGSEGV))
            }
            libc::SIGSYS => syscall(info, registers),
            _ => PageFault::from_signal(info, context).map(Trap::Fault).unwrap_or_else(|| {
                Trap::Exception(Exception {
                    signal,
                    code,
                    addr: fault::address_in(info),
                    trap_number: context.gregs[libc::REG_TRAPNO as usize] as u64,
                    error_code: context.gregs[libc::REG_ERR as usize] as u64,
                })
            }),
        }
    }

    fn answer_instruction(&self, registers: &mut Registers, exception: Exception) -> Option<Trap> {
        let rip = Addr(registers.rip);
        // The host's vDSO reads the counter too.
        if self.was_in_gate && self.counter_answers.is_some() {
            return None;
        }
        if self.model.is_none() && self.counter_answers.is_none() || !is_guests(rip) {
            return Some(Trap::Exception(exception));
        }
        match (decode::at(rip), &self.model, self.counter_answers) {
            (Ok(Instruction::Cpuid { len }), Some(model), _) => {
                let answer = model.answer(registers.rax as u32, registers.rcx as u32);
                [registers.rax, registers.rbx, registers.rcx, registers.rdx] =
                    answer.map(u64::from);
                registers.rip += len;
                None
            }
            (Ok(Instruction::ReadCounter { len, names_core }), _, Some(answers)) => {
                answers.give(registers, names_core);
                registers.rip += len;
                None
            }
            (Ok(_), ..) => Some(Trap::Exception(exception)),
            // The code has been taken away since it ran.
            (Err(fault), ..) => Some(Trap::Fault(fault)),
        }
    }
}

impl Drop for Vcpu {
    fn drop(&mut self) {
        self.kicker.retire();
        host::set_cpuid_trapped(false);
    }
}

fn syscall(info: &libc::siginfo_t, registers: &mut Registers) -> Trap {
    #[repr(C)]
    struct Details {
        common: [i32; 4],
        after_instruction: u64,
        number: i32,
        architecture: u32,
    }
    const X86_64: u32 = 0xc000_003e;

    // SAFETY: this is the layout of a `siginfo_t` for SIGSYS, and any bits are valid for it.
    let details = unsafe { std::ptr::from_ref(info).cast::<Details>().read() };
    // The kernel mistakes numbers like -512 for its own "restart me" results, and edits the frame.
    registers.rip = details.after_instruction;
    if registers.rax as i32 != details.number {
        registers.rax = details.number as u64;
    }
    match details.architecture {
        X86_64 => Trap::Syscall,
        _ => Trap::Exception(refusal(libc::SIGSYS)),
    }
}

fn is_single_step(trap: Trap) -> bool {
    matches!(trap, Trap::Exception(it) if (it.trap_number, it.code) == (DEBUG_VECTOR, libc::TRAP_TRACE))
}

/// An exception of our own making.
fn refusal(signal: i32) -> Exception {
    Exception { signal, code: libc::SI_KERNEL, addr: Addr::NULL, trap_number: 0, error_code: 0 }
}

/// Done by hand, because the CPU would push our trap flag where the guest could see it.
fn push_flags(window: &Window, registers: &mut Registers, len: u64, width: usize) -> Trap {
    let top = Addr(registers.rsp) - width as u64;
    if let Err(copy) =
        window.try_write(top, &(registers.rflags & !RESUME_FLAG).to_le_bytes()[..width])
    {
        return Trap::Fault(copy.fault);
    }
    registers.rsp = top.0;
    registers.rip += len;
    Trap::Stepped
}
