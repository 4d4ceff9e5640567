//! Holds a thread of another process still with `ptrace`, to read what only the kernel knows of it.
//!
//! Every call must come from the one thread. If that ends, the other runs on.

use std::mem::MaybeUninit;
use std::{io, ptr};

use libc::{c_int, user_regs_struct};
use tessellate_types::{Addr, Registers, VectorState};

use crate::trace::{Request, Tracee};
use crate::{checked, signals, vcpu};

const GET_RSEQ_CONFIGURATION: Request = 0x420f;
const NT_X86_XSTATE: usize = 0x202;
const SYSCALL_STOP: c_int = libc::SIGTRAP | 0x80;
/// Linux ends these with `EINTR` after any stop, though no handler has run.
const FAIL_AFTER_A_STOP: [i64; 5] = [
    libc::SYS_rt_sigtimedwait,
    libc::SYS_epoll_wait,
    libc::SYS_epoll_pwait,
    libc::SYS_semop,
    libc::SYS_semtimedop,
];

/// The kernel's own results, which say when an interrupted call is made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restart {
    IfHandlerAsks = -512,
    Always = -513,
    UnlessHandled = -514,
    /// The same, but as `restart_syscall`, which remembers the deadline.
    WithTimeLeft = -516,
}

/// It runs on when this is dropped.
pub struct Frozen {
    pub id: i32,
    registers: user_regs_struct,
}

/// A thread that has been told to stop. It must get a core to do so.
pub struct Freezing(Frozen);

impl Freezing {
    pub fn begin(id: i32) -> io::Result<Freezing> {
        Tracee(id).request(libc::PTRACE_SEIZE, libc::PTRACE_O_TRACESYSGOOD)?;
        // SAFETY: it holds only numbers.
        let thread = Frozen { id, registers: unsafe { MaybeUninit::zeroed().assume_init() } };
        thread.request(libc::PTRACE_INTERRUPT, 0).map(|()| Freezing(thread))
    }

    pub fn finish(mut self) -> io::Result<Frozen> {
        self.0.await_interrupt().map(|()| self.0)
    }
}

impl Frozen {
    pub fn run_while(&mut self, pause: impl FnOnce()) -> io::Result<()> {
        self.request(libc::PTRACE_CONT, 0)?;
        pause();
        self.request(libc::PTRACE_INTERRUPT, 0)?;
        self.await_interrupt()
    }

    fn await_interrupt(&mut self) -> io::Result<()> {
        while let Some(signal) = self.next_stop()? {
            // Any stop uses the interrupt up.
            self.request(libc::PTRACE_INTERRUPT, 0)?;
            self.request(libc::PTRACE_CONT, signal)?;
        }
        // SAFETY: the kernel fills the structure.
        checked(unsafe {
            libc::ptrace(libc::PTRACE_GETREGS, self.id, 0_usize, &raw mut self.registers)
        })?;
        let user_regs_struct { rax, orig_rax, .. } = self.registers;
        if rax as i64 == -i64::from(libc::EINTR) && FAIL_AFTER_A_STOP.contains(&(orig_rax as i64)) {
            self.registers.rax = Restart::UnlessHandled as i64 as u64;
            self.set_registers(&self.registers)?;
        }
        Ok(())
    }

    /// The signal that it is about to take, if that is why it stopped.
    fn next_stop(&self) -> io::Result<Option<c_int>> {
        let mut status = 0;
        // SAFETY: the pointer is to a live number.
        match checked(unsafe { libc::waitpid(self.id, &mut status, libc::__WALL) }) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => self.next_stop(),
            Err(error) => Err(error),
            Ok(_) if !libc::WIFSTOPPED(status) => Err(io::Error::from_raw_os_error(libc::ESRCH)),
            Ok(_) => Ok((status >> 16 == 0).then_some(libc::WSTOPSIG(status))),
        }
    }

    #[rustfmt::skip]
    pub fn registers(&self) -> Registers {
        let user_regs_struct {
            rax, rbx, rcx, rdx, rsi, rdi, rbp, rsp, r8, r9, r10, r11, r12, r13, r14, r15,
            rip, eflags: rflags, fs_base, gs_base, ..
        } = self.registers;
        Registers {
            rax, rbx, rcx, rdx, rsi, rdi, rbp, rsp, r8, r9, r10, r11, r12, r13, r14, r15,
            rip, rflags, fs_base, gs_base,
        }
    }

    pub fn is_64_bit(&self) -> bool {
        self.registers.cs == 0x33
    }

    /// The number of the system call that it was waiting in.
    pub fn interrupted_call(&self) -> Option<(i64, Restart)> {
        use Restart::*;
        let (number, result) = (self.registers.orig_rax as i64, self.registers.rax as i64);
        let all = [IfHandlerAsks, Always, UnlessHandled, WithTimeLeft];
        all.into_iter().find(|&it| number >= 0 && it as i64 == result).map(|it| (number, it))
    }

    /// `None` if it is using registers that the portable form lacks.
    pub fn vector_state(&self) -> io::Result<Option<VectorState>> {
        let mut area = vec![0_u8; 16 << 10];
        let mut buffer = libc::iovec { iov_base: area.as_mut_ptr().cast(), iov_len: area.len() };
        // SAFETY: the kernel writes no more than the buffer holds.
        checked(unsafe {
            libc::ptrace(libc::PTRACE_GETREGSET, self.id, NT_X86_XSTATE, &raw mut buffer)
        })?;
        Ok(vcpu::LAYOUT.export_all(&area))
    }

    /// Where the kernel keeps it told of its CPU, for restartable sequences.
    pub fn rseq_area(&self) -> io::Result<Option<Addr>> {
        let mut words = [0_u64; 3];
        // SAFETY: the kernel writes no more than we say.
        checked(unsafe {
            libc::ptrace(GET_RSEQ_CONFIGURATION, self.id, size_of_val(&words), &raw mut words)
        })?;
        Ok((words[0] != 0).then_some(Addr(words[0])))
    }

    /// During a call that has a mask of its own, this is the one that comes back after it.
    pub fn signal_mask(&self) -> io::Result<u64> {
        let mut mask = 0_u64;
        // SAFETY: the pointer is to a live word.
        checked(unsafe { libc::ptrace(libc::PTRACE_GETSIGMASK, self.id, 8_usize, &raw mut mask) })?;
        Ok(mask)
    }

    /// The `siginfo_t` of each signal that is pending for its process, or for it alone, oldest first.
    pub fn pending_signals(&self, of_process: bool) -> io::Result<Vec<[u8; 128]>> {
        let (mut all, flags) =
            (Vec::new(), if of_process { libc::PTRACE_PEEKSIGINFO_SHARED } else { 0 });
        loop {
            let which = libc::ptrace_peeksiginfo_args { off: all.len() as u64, flags, nr: 1 };
            let mut info = [0; 128];
            // SAFETY: we ask for one, and have room for it.
            let count = unsafe {
                libc::ptrace(libc::PTRACE_PEEKSIGINFO, self.id, &raw const which, &raw mut info)
            };
            if checked(count)? == 0 {
                return Ok(all);
            }
            all.push(info);
        }
    }

    /// Has it make a system call with the instruction at `syscall`, and puts it back as it was.
    /// It would not survive our death meanwhile, so we take no signal that can wait.
    pub fn call(&mut self, syscall: Addr, number: i64, arguments: &[u64]) -> io::Result<u64> {
        let (own_mask, mask) = (signals::replace_mask(u64::MAX), self.signal_mask());
        let result = mask.and_then(|mask| {
            let result = self.call_for_good(syscall, number, arguments);
            self.set_registers(&self.registers)?;
            self.set_signal_mask(mask)?;
            // Only from a stop of this kind does the kernel make an interrupted call again.
            self.request(libc::PTRACE_INTERRUPT, 0)?;
            self.request(libc::PTRACE_CONT, 0)?;
            self.await_interrupt()?;
            result
        });
        signals::replace_mask(own_mask);
        result
    }

    /// The same, but it is left at the end of that call, with all signals blocked.
    pub fn call_for_good(&self, syscall: Addr, number: i64, arguments: &[u64]) -> io::Result<u64> {
        let mut r = user_regs_struct { rip: syscall.0, orig_rax: u64::MAX, ..self.registers };
        r.rax = number as u64;
        let slots = [&mut r.rdi, &mut r.rsi, &mut r.rdx, &mut r.r10];
        slots.into_iter().zip(arguments).for_each(|(slot, &argument)| *slot = argument);
        self.set_signal_mask(u64::MAX)?;
        self.set_registers(&r)?;
        // It stops on its way into the call, and on its way out.
        let (mut stops, mut signal) = (0, 0);
        while stops < 2 {
            self.request(libc::PTRACE_SYSCALL, signal)?;
            (stops, signal) = match self.next_stop()? {
                Some(SYSCALL_STOP) => (stops + 1, 0),
                other => (stops, other.unwrap_or(0)),
            };
        }
        // SAFETY: the kernel fills the structure.
        checked(unsafe { libc::ptrace(libc::PTRACE_GETREGS, self.id, 0_usize, &raw mut r) })?;
        match r.rax as i64 {
            error @ -4095..0 => Err(io::Error::from_raw_os_error(-error as i32)),
            _ => Ok(r.rax),
        }
    }

    /// From now on its process is killed, and does not run on, if we end first.
    pub fn die_with_us(&self) -> io::Result<()> {
        self.request(libc::PTRACE_SETOPTIONS, libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_EXITKILL)
    }

    fn set_registers(&self, registers: &user_regs_struct) -> io::Result<()> {
        let registers = ptr::from_ref(registers);
        // SAFETY: the pointer is to a live structure.
        checked(unsafe { libc::ptrace(libc::PTRACE_SETREGS, self.id, 0_usize, registers) })
            .map(drop)
    }

    fn set_signal_mask(&self, mask: u64) -> io::Result<()> {
        // SAFETY: the pointer is to a live word.
        checked(unsafe { libc::ptrace(libc::PTRACE_SETSIGMASK, self.id, 8_usize, &raw const mask) })
            .map(drop)
    }

    fn request(&self, request: Request, number: c_int) -> io::Result<()> {
        Tracee(self.id).request(request, number)
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        // It may have yet to stop. If it has been killed, its parent hears of that only once we have.
        while self.request(libc::PTRACE_DETACH, 0).is_err() && self.next_stop().is_ok() {}
    }
}
