//! Holds a thread of another process still with `ptrace`, to read what only the kernel knows of it.
//!
//! Every call must come from the one thread. If that ends, the other runs on.

mod rest;
mod unprepared;

use std::cell::Cell;
use std::mem::MaybeUninit;
use std::{io, ptr};

use libc::{c_int, user_regs_struct};
use tessellate_types::{Addr, Registers, VectorState};

pub use rest::{AfterRest, FAILED, MessagePart, REST, REST_FRAME, Rest, SEQUEL};

use crate::trace::{Request, Tracee};
use crate::{checked, vcpu};

const GET_RSEQ_CONFIGURATION: Request = 0x420f;
const NT_X86_XSTATE: usize = 0x202;
const SYSCALL_STOP: c_int = libc::SIGTRAP | 0x80;
/// Linux ends these with `EINTR` after any stop, though no handler has run. From `read` on, that
/// takes a socket with a time-out.
#[rustfmt::skip]
const FAIL_AFTER_A_STOP: &[i64] = {
    use libc::*;
    &[
        SYS_rt_sigtimedwait, SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_io_getevents,
        SYS_semop, SYS_semtimedop,
        SYS_read, SYS_readv, SYS_preadv2, SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg,
        SYS_write, SYS_writev, SYS_pwritev2, SYS_sendto, SYS_sendmsg, SYS_sendmmsg,
        SYS_sendfile, SYS_splice, SYS_accept, SYS_accept4, SYS_connect,
    ]
};

/// The code with which a borrowed thread makes our call. If we are dead by then it runs on, and
/// puts itself back as it was from the [`WayBack`] on its stack.
pub const ERRAND: &[u8] = &[
    0x0f, 0x05, // syscall
    0xb8, 14, 0, 0, 0, // mov eax, SYS_rt_sigprocmask
    0xbf, 2, 0, 0, 0, // mov edi, SIG_SETMASK
    0x48, 0x89, 0xe6, // mov rsi, rsp
    0x31, 0xd2, // xor edx, edx
    0x41, 0xba, 8, 0, 0, 0, // mov r10d, 8
    0x0f, 0x05, // syscall
    0x58, // pop rax, to drop the mask
    0x58, 0x59, 0x5a, 0x5e, 0x5f, 0x41, 0x5a, 0x41,
    0x5b, // pop rax, rcx, rdx, rsi, rdi, r10, r11
    0x48, 0xcf, // iretq
];

/// What [`ERRAND`] takes from the stack.
pub type WayBack = [u64; 13];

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
    is_suspended: Cell<bool>,
}

/// A thread that has been told to stop. It must get a core to do so.
pub struct Freezing(Frozen);

impl Freezing {
    pub fn begin(id: i32) -> io::Result<Freezing> {
        Tracee(id).request(libc::PTRACE_SEIZE, libc::PTRACE_O_TRACESYSGOOD)?;
        // SAFETY: it holds only numbers.
        let registers = unsafe { MaybeUninit::zeroed().assume_init() };
        let thread = Frozen { id, registers, is_suspended: false.into() };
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
            Ok(_) if status >> 16 == 0 => Ok(Some(libc::WSTOPSIG(status))),
            Ok(_) => {
                self.is_suspended.set(libc::WSTOPSIG(status) != libc::SIGTRAP);
                Ok(None)
            }
        }
    }

    /// Whether a signal has stopped its process, so that it needs `SIGCONT` to run on.
    pub fn is_suspended(&self) -> bool {
        self.is_suspended.get()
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

    /// The number and the result of the system call that it has just come out of.
    pub fn ended_call(&self) -> Option<(i64, u64)> {
        let (number, result) = (self.registers.orig_rax as i64, self.registers.rax);
        (number >= 0 && result as i64 >= 0).then_some((number, result))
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

    /// A call that it was waiting in is made again, as the kernel would have it.
    pub fn way_back(&self) -> io::Result<WayBack> {
        let r = &self.registers;
        let (rax, rip) = match self.interrupted_call() {
            None => (r.rax, r.rip),
            Some((_, Restart::WithTimeLeft)) => (libc::SYS_restart_syscall as u64, r.rip - 2),
            Some((number, _)) => (number as u64, r.rip - 2),
        };
        let mask = self.signal_mask()?;
        Ok([mask, rax, r.rcx, r.rdx, r.rsi, r.rdi, r.r10, r.r11, rip, r.cs, r.eflags, r.rsp, r.ss])
    }

    /// Has it make a system call, and puts it back as it was. It has the [`ERRAND`] at `errand`,
    /// and its [way back](Frozen::way_back) at `stack`, so it survives our death at any step.
    pub fn call(
        &mut self,
        (errand, stack): (Addr, Addr),
        number: i64,
        arguments: &[u64],
    ) -> io::Result<u64> {
        let mask = self.signal_mask()?;
        let result = self.call_on((errand, stack), number, arguments, 0);
        // The mask goes first: only the errand would mend that.
        self.set_signal_mask(mask)?;
        self.set_registers(&self.registers)?;
        // Only from a stop of this kind does the kernel make an interrupted call again.
        self.request(libc::PTRACE_INTERRUPT, 0)?;
        self.request(libc::PTRACE_CONT, 0)?;
        self.await_interrupt()?;
        result
    }

    /// It is left at the end of that call, with all signals blocked, and has no way back. A pending
    /// `SIGSTOP` is dropped.
    pub fn call_for_good(&self, errand: Addr, number: i64, arguments: &[u64]) -> io::Result<u64> {
        self.call_on((errand, Addr(self.registers.rsp)), number, arguments, libc::SIGSTOP)
    }

    fn call_on(
        &self,
        (code, stack): (Addr, Addr),
        number: i64,
        arguments: &[u64],
        dropped: c_int,
    ) -> io::Result<u64> {
        let (rip, rsp, rax) = (code.0, stack.0, number as u64);
        let mut r = user_regs_struct { rip, rsp, rax, orig_rax: u64::MAX, ..self.registers };
        let slots = [&mut r.rdi, &mut r.rsi, &mut r.rdx, &mut r.r10];
        slots.into_iter().zip(arguments).for_each(|(slot, &argument)| *slot = argument);
        self.set_registers(&r)?;
        self.set_signal_mask(u64::MAX)?;
        // It stops on its way into the call, and on its way out.
        let (mut stops, mut signal) = (0, 0);
        while stops < 2 {
            self.request(libc::PTRACE_SYSCALL, signal)?;
            (stops, signal) = match self.next_stop()? {
                Some(SYSCALL_STOP) => (stops + 1, 0),
                other => (stops, other.filter(|&it| it != dropped).unwrap_or(0)),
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

/// The process that last changed one of a System V set's semaphores.
pub fn last_user_of_semaphore(set: i32, index: i32) -> io::Result<i32> {
    // SAFETY: this command takes no pointer.
    checked(unsafe { libc::semctl(set, index, libc::GETPID) })
}
