//! Finds out how a signal would end a traced process in its `write`, by giving it to a copy.
//!
//! The copy's calls are made only if they touch nothing but itself. Those by which a program tidies
//! up seem to succeed, and any other ends the trial with no result.

use std::{fs, io, mem, ptr};

use libc::*;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde::{Deserialize, Serialize};

use super::kill;
use super::postponed::SYSCALL_LEN;
use crate::checked;
use crate::process::status;
use crate::signals::bit;
use crate::trace::{Call, DIE_WITH_US, Tracee};

const MOST_STOPS: usize = 2000;
const CPU_SECONDS: u64 = 1;
const AT_CALL: i32 = SIGTRAP | 0x80;
/// The kernel's own: a handler's `SA_RESTART` decides between `EINTR` and another try.
const ERESTARTSYS: i32 = 512;
const ERESTARTNOINTR: i64 = 513;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    Exited(u8),
    Killed(i32),
}

pub enum Trial {
    /// The thread is still about to make its call.
    NotBegun,
    /// A signal has come first.
    Interrupted,
    /// The copy has yet to be reaped.
    Over { twin: Option<i32>, fate: Option<Fate> },
}

/// For a thread that is about to `write`. Unless it is not begun, it is left just before that call.
pub fn try_signal(thread: Tracee, signal: i32) -> Trial {
    let Some(own) = thread.registers().ok().filter(|_| can_be_copied(thread.0)) else {
        return Trial::NotBegun;
    };
    // Its parent is sent no signal at its end, and a plain `wait` does not find it.
    let twin = match call_instead(thread, SYS_clone, [0; 4]) {
        Ok(pid @ 1..) => Tracee(pid as i32),
        Ok(errno) if errno == -ERESTARTNOINTR => return Trial::Interrupted,
        _ => return Trial::Over { twin: None, fate: None },
    };
    let fate = follow(twin, own, signal).ok().flatten();
    end(twin);
    Trial::Over { twin: Some(twin.0), fate }
}

pub fn is_twin(pid: i32) -> bool {
    procfs::process::Process::new(pid)
        .and_then(|it| it.stat())
        .is_ok_and(|it| it.exit_signal == Some(0))
}

/// As with [`try_signal`], the thread is left just before its call.
pub fn reap(thread: Tracee, twin: i32) {
    let _ = call_instead(thread, SYS_wait4, [twin as u64, 0, (__WALL | WNOHANG) as u64, 0]);
}

/// A copy's stores must be its own, and a filter of the program's may kill it for a `clone`.
fn can_be_copied(thread: i32) -> bool {
    let filters = |of: &str| {
        let text = fs::read(format!("/proc/{of}/status")).ok()?;
        let lines = text.split(|&it| it == b'\n').filter(|it| it.starts_with(b"Seccomp"));
        Some(lines.flatten().copied().collect::<Vec<u8>>())
    };
    let shares_nothing =
        |maps: Vec<u8>| !maps.windows(6).any(|it| it == b" rw-s " || it == b" rwxs ");
    filters(&thread.to_string()) == filters("self")
        && fs::read(format!("/proc/{thread}/maps")).is_ok_and(shares_nothing)
}

fn call_instead(thread: Tracee, number: i64, [rdi, rsi, rdx, r10]: [u64; 4]) -> io::Result<i64> {
    let own = thread.registers()?;
    thread.set_registers(user_regs_struct {
        orig_rax: number as u64,
        rdi,
        rsi,
        rdx,
        r10,
        ..own
    })?;
    let mut made = None;
    let mut finish = || {
        while thread.resume_until_call(0).and_then(|()| await_stop(thread))? != AT_CALL {
            made = Some(Tracee(thread.event_message()? as i32));
        }
        let result = thread.registers()?.rax as i64;
        let (rax, rip) = (own.orig_rax, own.rip - SYSCALL_LEN);
        thread.set_registers(user_regs_struct { orig_rax: u64::MAX, rax, rip, ..own })?;
        Ok(result)
    };
    // It has been killed, and its copy must not outlive it.
    finish().inspect_err(|_| made.into_iter().for_each(end))
}

fn end(twin: Tracee) {
    let _ = kill(twin.0, SIGKILL);
    let _ = wait(twin, WEXITED);
}

/// It fails if the thread has ended, and leaves that to be heard of.
fn await_stop(thread: Tracee) -> io::Result<i32> {
    wait(thread, WSTOPPED)
}

fn wait(thread: Tracee, what: i32) -> io::Result<i32> {
    // SAFETY: zeroes are a valid answer, which the kernel then writes over with that for a child.
    let found = unsafe {
        let mut info: siginfo_t = mem::zeroed();
        let done = waitid(P_PID, thread.0 as id_t, ptr::from_mut(&mut info), what | __WALL);
        checked(done).map(|_| (info.si_code, info.si_status()))
    };
    match found {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => wait(thread, what),
        // A tracer hears of stops whatever it asks for.
        Ok((CLD_TRAPPED, _)) if what == WEXITED => wait(thread, what),
        found => found.map(|it| it.1),
    }
}

#[expect(non_upper_case_globals)]
fn follow(twin: Tracee, own: user_regs_struct, tried: i32) -> io::Result<Option<Fate>> {
    await_stop(twin)?;
    twin.request(PTRACE_SETOPTIONS, DIE_WITH_US | PTRACE_O_TRACESYSGOOD)?;
    let limit = Rlimit { current: Some(CPU_SECONDS), maximum: Some(CPU_SECONDS) };
    prlimit(Pid::from_raw(twin.0), Resource::Cpu, limit)?;
    let errno = if tried == SIGPIPE { EPIPE } else { ERESTARTSYS };
    twin.set_registers(user_regs_struct { rax: -i64::from(errno) as u64, ..own })?;
    kill(twin.0, tried)?;
    let mut pending = 0;
    for _ in 0..MOST_STOPS {
        twin.resume_until_call(mem::take(&mut pending))?;
        match (await_stop(twin)?, twin.call()) {
            (AT_CALL, None) => {}
            (AT_CALL, Some(Call::Native(SYS_exit_group, [code, ..]))) => {
                return Ok(Some(Fate::Exited(code as u8)));
            }
            (AT_CALL, Some(Call::Native(SYS_write, [fd, ..]))) if fd as i32 == own.rdi as i32 => {
                if tried != SIGPIPE {
                    return Ok(None);
                }
                twin.skip_call(-EPIPE).and_then(|()| kill(twin.0, SIGPIPE))?;
            }
            (AT_CALL, Some(call)) => match pretend(twin, call) {
                Answer::Real => {}
                Answer::Seems(result) => twin.skip_call(result)?,
                Answer::Unknown => return Ok(None),
            },
            (signal, _) if signal == tried => {
                let status = status(twin.0)?;
                if (status.sigcgt | status.sigign) & bit(signal) == 0 {
                    return Ok(Some(Fate::Killed(signal)));
                }
                pending = signal;
            }
            _ => return Ok(None),
        }
    }
    Ok(None)
}

enum Answer {
    Real,
    Seems(i32),
    Unknown,
}

#[expect(non_upper_case_globals)]
fn pretend(twin: Tracee, call: Call) -> Answer {
    let Call::Native(number, [a, b, c, ..]) = call else { return Answer::Unknown };
    match number {
        SYS_rt_sigaction | SYS_rt_sigprocmask | SYS_rt_sigreturn | SYS_getpid | SYS_gettid
        | SYS_brk | SYS_munmap | SYS_close | SYS_fstat | SYS_newfstatat | SYS_lstat
        | SYS_clock_gettime => Answer::Real,
        SYS_kill | SYS_tkill | SYS_tgkill if a as i32 == twin.0 => Answer::Real,
        SYS_fcntl if b as i32 == F_GETFL => Answer::Real,
        SYS_fcntl if b as i32 == F_SETFL => Answer::Seems(0),
        SYS_futex if b as i32 == FUTEX_WAKE | FUTEX_PRIVATE_FLAG => Answer::Real,
        SYS_unlink | SYS_unlinkat | SYS_rmdir => Answer::Seems(0),
        SYS_write => i32::try_from(c).map_or(Answer::Unknown, Answer::Seems),
        _ => Answer::Unknown,
    }
}
