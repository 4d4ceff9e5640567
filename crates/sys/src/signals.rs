//! The process's signal handlers, and what they do when the runtime itself is interrupted.
//!
//! Every signal enters at [`switch::on_signal`], which keeps those that came from a guest.

use std::io::{Cursor, Write};
use std::sync::Once;

use libc::{c_int, siginfo_t, ucontext_t};

use crate::vcpu::switch;
use crate::window::access;
use crate::{checked, cpu, fault, sandbox, stubs};

/// Not a real-time signal, so that kicks merge and no queue can overflow.
pub const KICK: c_int = libc::SIGURG;
/// See [`interrupt`](crate::interrupt). It stops a guest as a kick does.
pub const INTERRUPT: c_int = libc::SIGVTALRM;
/// The interrupt that sockets raise, which a guest may be run without.
pub const ARRIVAL: c_int = libc::SIGIO;
pub const INTERRUPTS: u64 = bit(INTERRUPT) | bit(ARRIVAL);

/// What an instruction can raise. To raise one while it is blocked kills the process.
const TRAPS: [c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGSYS];

/// Blocked while a `Vcpu`'s thread is in the runtime.
pub const fn runtime_mask() -> u64 {
    let [a, b, c, d, e, f] = TRAPS;
    !(bit(a) | bit(b) | bit(c) | bit(d) | bit(e) | bit(f))
}

/// Blocked while guest code runs: nobody else's handler could cope with the guest's stack and TLS.
pub fn guest_mask() -> u64 {
    runtime_mask() & !bit(KICK) & !INTERRUPTS
}

pub const fn bit(signal: c_int) -> u64 {
    1 << (signal - 1)
}

/// Sets the calling thread's mask, and returns the old one.
pub fn replace_mask(mask: u64) -> u64 {
    change_mask(libc::SIG_SETMASK, mask)
}

/// For the calling thread.
pub fn set_blocked(signals: u64, blocked: bool) {
    let how = if blocked { libc::SIG_BLOCK } else { libc::SIG_UNBLOCK };
    change_mask(how, signals);
}

fn change_mask(how: c_int, mask: u64) -> u64 {
    let mut old = 0_u64;
    // SAFETY: both pointers are to live words of the size that we name.
    let result =
        unsafe { libc::syscall(libc::SYS_rt_sigprocmask, how, &mask, &mut old, size_of::<u64>()) };
    checked(result).expect("any signal mask is valid");
    old
}

/// Also unblocks the traps, which the parent may have left blocked, for this thread and its children.
pub fn install_handlers() {
    set_blocked(!runtime_mask(), false);
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| TRAPS.into_iter().chain([KICK, INTERRUPT, ARRIVAL]).for_each(install));
}

fn install(signal: c_int) {
    // SAFETY: all zeroes is a valid `sigaction`, and the handler has the `SA_SIGINFO` signature.
    let result = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = switch::on_signal as *const () as usize;
        // To the kernel the runtime is inside a handler, where it must still be able to fault.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER | libc::SA_RESTART;
        for signal in [KICK, INTERRUPT, ARRIVAL] {
            libc::sigaddset(&mut action.sa_mask, signal);
        }
        libc::sigaction(signal, &action, std::ptr::null_mut())
    };
    checked(result).expect("these signals can be caught");
}

/// An ordinary signal handler: it may not allocate, lock or change `errno`.
pub extern "C" fn on_host_signal(signal: c_int, info: &siginfo_t, context: &mut ucontext_t) {
    let context = &mut context.uc_mcontext;
    if matches!(signal, KICK | INTERRUPT | ARRIVAL)
        || access::recover(info, context)
        || stubs::recover(info, context)
        || sandbox::recover(info, context)
        || cpu::answer_host(info, context)
    {
        return;
    }
    crash(info, context.gregs[libc::REG_RIP as usize] as u64)
}

/// Says what happened, and dies of the signal.
pub fn crash(info: &siginfo_t, rip: u64) -> ! {
    let mut line = Cursor::new([0; 160]);
    let (signal, code, addr) = (info.si_signo, info.si_code, fault::address_in(info));
    // The buffer holds the longest line, and there is nobody to tell if it did not.
    let _ = writeln!(
        line,
        "tessellate: the runtime crashed: signal {signal}, code {code}, address {addr:?}, rip {rip:#x}"
    );
    // SAFETY: the buffer is as long as we say, and all four calls are async-signal-safe.
    unsafe {
        libc::write(libc::STDERR_FILENO, line.get_ref().as_ptr().cast(), line.position() as usize);
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
        libc::abort()
    }
}
