//! Follows a tree of ordinary processes with `ptrace`, stopping them to fork, exec or take a
//! signal, and at each call if that is asked for. Every call must come from the one thread.

use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use libc::{c_int, user_regs_struct};

use crate::checked;

#[cfg(target_env = "musl")]
pub(crate) type Request = c_int;
#[cfg(not(target_env = "musl"))]
pub(crate) type Request = libc::c_uint;

pub(crate) const DIE_WITH_US: c_int = libc::PTRACE_O_EXITKILL;
const FOLLOW: c_int = libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACEVFORK
    | libc::PTRACE_O_TRACECLONE
    | libc::PTRACE_O_TRACEEXEC;
/// `mov eax, SYS_execve; syscall; int3`. The call that is ending would overwrite `rax`.
const EXECVE: [u8; 8] = [0xb8, 59, 0, 0, 0, 0x0f, 0x05, 0xcc];

/// A thread that we trace. It is killed if we end first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tracee(pub i32);

pub enum Stop {
    Ended(ExitStatus),
    /// After [`Tracee::divert`]: it is about to end, and nobody can tell until it is resumed.
    Ending(ExitStatus),
    /// It has loaded a new program, and run none of it.
    Executed,
    /// It is about to take this signal.
    Signalled(i32),
    /// At either end of a system call.
    AtCall,
    /// By job control.
    Suspended,
    Other,
}

/// A system call that is about to be made.
#[derive(Clone, Copy)]
pub enum Call {
    Native(i64, [u64; 6]),
    /// By another table of numbers.
    Foreign,
}

/// `None` once there is no tracee. `__WCLONE` takes in every tracee, and leaves out the children
/// that a shell had before it became us, which may be waiting for our end.
pub fn next_stop() -> io::Result<Option<(Tracee, Stop)>> {
    match await_stop() {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => next_stop(),
        next => next,
    }
}

/// The same, but a signal's handler makes it fail.
pub(crate) fn await_stop() -> io::Result<Option<(Tracee, Stop)>> {
    let mut status = 0;
    // SAFETY: the pointer is to a live number.
    let id = match checked(unsafe { libc::waitpid(-1, &mut status, libc::__WCLONE) }) {
        Err(error) if error.raw_os_error() == Some(libc::ECHILD) => return Ok(None),
        id => id?,
    };
    let stop = match (status >> 16, libc::WSTOPSIG(status)) {
        _ if !libc::WIFSTOPPED(status) => Stop::Ended(ExitStatus::from_raw(status)),
        (0, signal) if signal == libc::SIGTRAP | 0x80 => Stop::AtCall,
        (0, signal) => Stop::Signalled(signal),
        (libc::PTRACE_EVENT_EXEC, _) => Stop::Executed,
        (libc::PTRACE_EVENT_EXIT, _) => {
            Tracee(id).status_to_come().map_or(Stop::Other, Stop::Ending)
        }
        (libc::PTRACE_EVENT_STOP, signal) if signal != libc::SIGTRAP => Stop::Suspended,
        _ => Stop::Other,
    };
    Ok(Some((Tracee(id), stop)))
}

/// One thread of a child, which stands still until this is dropped.
pub struct Held(Tracee);

impl Held {
    pub fn new(thread: i32) -> io::Result<Held> {
        Tracee(thread).request(libc::PTRACE_SEIZE, 0)?;
        let held = Held(Tracee(thread));
        held.0.request(libc::PTRACE_INTERRUPT, 0)?;
        held.await_change();
        Ok(held)
    }

    fn await_change(&self) {
        // SAFETY: a null pointer asks for no status.
        unsafe { libc::waitpid(self.0.0, std::ptr::null_mut(), libc::__WALL) };
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        // Then it has been killed, and its process cannot be reaped until it has been.
        if self.0.request(libc::PTRACE_DETACH, 0).is_err() {
            self.await_change();
        }
    }
}

impl Tracee {
    /// Traces a process, and all that it goes on to start.
    pub fn seize(process: u32) -> io::Result<Tracee> {
        let tracee = Tracee(process as i32);
        tracee.request(libc::PTRACE_SEIZE, DIE_WITH_US | FOLLOW).map(|()| tracee)
    }

    /// As [`Tracee::seize`], for [`Tracee::resume_until_call`]. It stops first, and it outlives us.
    pub fn seize_calls(process: i32) -> io::Result<()> {
        Tracee(process).request(libc::PTRACE_SEIZE, FOLLOW | libc::PTRACE_O_TRACESYSGOOD)?;
        Tracee(process).interrupt()
    }

    pub fn interrupt(self) -> io::Result<()> {
        self.request(libc::PTRACE_INTERRUPT, 0)
    }

    /// For one that has stopped. Zero is no signal.
    pub fn detach(self, signal: i32) -> io::Result<()> {
        self.request(libc::PTRACE_DETACH, signal)
    }

    pub fn resume_until_call(self, signal: i32) -> io::Result<()> {
        self.request(libc::PTRACE_SYSCALL, signal)
    }

    /// After [`Stop::AtCall`]. `None` if the call is over.
    pub fn call(self) -> Option<Call> {
        const GET_SYSCALL_INFO: Request = 0x420e;
        const X86_64: u64 = 0xc000_003e;
        const AT_ENTRY: u8 = 1;
        // The kind and the architecture, two pointers, the number and the arguments.
        let mut info = [0_u64; 10];
        // SAFETY: the kernel writes no more than the size that it is told.
        if unsafe { libc::ptrace(GET_SYSCALL_INFO, self.0, size_of_val(&info), info.as_mut_ptr()) }
            < 0
        {
            return self.call_from_registers();
        }
        let [head, _, _, number, arguments @ ..] = info;
        let call = Call::Native(number as i64, arguments);
        (head as u8 == AT_ENTRY).then_some(if head >> 32 == X86_64 { call } else { Call::Foreign })
    }

    /// For kernels before 5.3, such as RHEL 8's. A call that fails with `ENOSYS` is seen twice.
    fn call_from_registers(self) -> Option<Call> {
        const LONG_MODE: u64 = 0x33;
        let it = self.registers().ok()?;
        // Only `syscall` leaves its return address in `rcx`.
        let is_native = it.cs == LONG_MODE && it.rcx == it.rip;
        let call = Call::Native(it.orig_rax as i64, [it.rdi, it.rsi, it.rdx, it.r10, it.r8, it.r9]);
        let is_at_entry = it.rax as i64 == -i64::from(libc::ENOSYS);
        is_at_entry.then_some(if is_native { call } else { Call::Foreign })
    }

    /// After [`Stop::Signalled`]: what it would be told.
    pub(crate) fn signal_info(self) -> io::Result<libc::siginfo_t> {
        let mut info = MaybeUninit::<libc::siginfo_t>::uninit();
        // SAFETY: the kernel fills in the whole structure, unless it fails.
        unsafe {
            checked(libc::ptrace(libc::PTRACE_GETSIGINFO, self.0, 0_usize, info.as_mut_ptr()))?;
            Ok(info.assume_init())
        }
    }

    /// For one that is about to make a call, which then does nothing but return this.
    pub fn skip_call(self, result: i32) -> io::Result<()> {
        self.set_register(libc::ORIG_RAX, -1)?;
        self.set_register(libc::RAX, result.into())
    }

    fn set_register(self, register: c_int, value: i64) -> io::Result<()> {
        let place = 8 * register as usize;
        // SAFETY: it takes only numbers.
        checked(unsafe { libc::ptrace(libc::PTRACE_POKEUSER, self.0, place, value) }).map(drop)
    }

    pub fn signal_mask(self) -> io::Result<u64> {
        let mut mask = 0_u64;
        // SAFETY: the pointer is to a live set of the size that we name.
        checked(unsafe {
            libc::ptrace(libc::PTRACE_GETSIGMASK as _, self.0, 8_usize, &raw mut mask)
        })?;
        Ok(mask)
    }

    pub fn set_signal_mask(self, mask: u64) -> io::Result<()> {
        // SAFETY: as above.
        checked(unsafe { libc::ptrace(libc::PTRACE_SETSIGMASK as _, self.0, 8_usize, &mask) })
            .map(drop)
    }

    /// Zero is no signal.
    pub fn resume(self, signal: i32) -> io::Result<()> {
        self.request(libc::PTRACE_CONT, signal)
    }

    /// After [`Stop::Suspended`]: it stays so until it gets `SIGCONT`.
    pub fn leave_suspended(self) -> io::Result<()> {
        self.request(libc::PTRACE_LISTEN, 0)
    }

    /// After [`Stop::Executed`]: once resumed, it runs `prefix` instead, with the arguments that it
    /// has after those. What it then starts is not traced.
    pub fn divert(self, program: &[u8], prefix: &[&[u8]]) -> io::Result<()> {
        let memory =
            File::options().read(true).write(true).open(format!("/proc/{}/mem", self.0))?;
        let mut registers = self.registers()?;
        // The stack holds the count, the arguments, a null, and the environment. The new arguments
        // go just below the old, and their text below that.
        let mut count = [0; 8];
        memory.read_exact_at(&mut count, registers.rsp)?;
        let old_arguments = registers.rsp + 8;
        let arguments = old_arguments - 8 * prefix.len() as u64;
        let mut top = arguments;
        let mut push = |text: &[u8]| {
            top -= text.len() as u64 + 1;
            memory.write_all_at(&[text, b"\0"].concat(), top).map(|()| top)
        };
        for (slot, word) in (arguments..).step_by(8).zip(prefix) {
            memory.write_all_at(&push(word)?.to_ne_bytes(), slot)?;
        }
        (registers.rdi, registers.rsi) = (push(program)?, arguments);
        registers.rdx = old_arguments + 8 * (u64::from_ne_bytes(count) + 1);
        self.set_registers(registers)?;
        let (entry, code) = (registers.rip as usize, u64::from_ne_bytes(EXECVE));
        // SAFETY: the address is the tracee's, and the word is passed by value.
        checked(unsafe { libc::ptrace(libc::PTRACE_POKETEXT, self.0, entry, code) })?;
        self.request(
            libc::PTRACE_SETOPTIONS,
            DIE_WITH_US | libc::PTRACE_O_TRACEEXIT | libc::PTRACE_O_TRACEEXEC,
        )
    }

    /// Undoes the last effect of [`Tracee::divert`].
    pub fn follow_again(self) -> io::Result<()> {
        self.request(libc::PTRACE_SETOPTIONS, DIE_WITH_US | FOLLOW)
    }

    fn status_to_come(self) -> io::Result<ExitStatus> {
        self.event_message().map(|it| ExitStatus::from_raw(it as i32))
    }

    pub(crate) fn event_message(self) -> io::Result<u64> {
        let mut status = 0_u64;
        // SAFETY: the pointer is to a live word.
        checked(unsafe {
            libc::ptrace(libc::PTRACE_GETEVENTMSG, self.0, 0_usize, &raw mut status)
        })?;
        Ok(status)
    }

    pub(crate) fn registers(self) -> io::Result<user_regs_struct> {
        let mut registers = MaybeUninit::<user_regs_struct>::uninit();
        // SAFETY: the kernel fills in the whole structure, unless it fails.
        unsafe {
            checked(libc::ptrace(libc::PTRACE_GETREGS, self.0, 0_usize, registers.as_mut_ptr()))?;
            Ok(registers.assume_init())
        }
    }

    pub(crate) fn set_registers(self, registers: user_regs_struct) -> io::Result<()> {
        // SAFETY: the pointer is to a live structure.
        checked(unsafe { libc::ptrace(libc::PTRACE_SETREGS, self.0, 0_usize, &registers) })
            .map(drop)
    }

    pub(crate) fn request(self, request: Request, number: c_int) -> io::Result<()> {
        // SAFETY: none of the requests that come here takes a pointer.
        checked(unsafe { libc::ptrace(request, self.0, 0_usize, number as usize) }).map(drop)
    }
}
