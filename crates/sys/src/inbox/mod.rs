//! Signals that wait in the kernel until they are asked for.
//!
//! A handler may run at any time after its signal was sent. Here, whoever has emptied the inbox knows
//! that no earlier signal is still on its way.

pub(crate) mod rare;

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, FromRawFd};
use std::{mem, ptr};

use crate::checked;
use crate::child::{Sent, await_input};
use crate::process::first_thread;
use crate::signals::{bit, replace_mask, set_blocked};

/// The `si_code` of a signal that only carries another. The kernel and the C library use none as low.
const CARRIES: i32 = -0x7e55;

pub struct Inbox(File);

impl Inbox {
    /// Takes every signal that a program can catch. It blocks most of them in this thread, and so in
    /// the threads and programs that it goes on to start. The `rare` ones get a handler.
    pub fn open() -> io::Result<Inbox> {
        let set = catchable() & !rare::ALL;
        set_blocked(set, true);
        (1..=libc::SIGRTMAX())
            .filter(|&it| set & bit(it) != 0)
            .try_for_each(guard_older_threads)?;
        let set = set | rare::catch()?;
        set_blocked(set, true);
        first_thread::run(move || {
            set_blocked(set, true);
            Ok(())
        })?;
        Inbox::of_blocked(set)
    }

    /// For a process that has every signal blocked, and so needs no handler.
    pub fn of_all_blocked() -> io::Result<Inbox> {
        Inbox::of_blocked(catchable())
    }

    pub(crate) fn of_blocked(set: u64) -> io::Result<Inbox> {
        let flags = libc::SFD_NONBLOCK | libc::SFD_CLOEXEC;
        // SAFETY: the pointer is to a signal set of the size that we name, and the descriptor is new.
        unsafe {
            let made = libc::syscall(libc::SYS_signalfd4, -1, &set, size_of_val(&set), flags);
            Ok(Inbox(File::from_raw_fd(checked(made)? as i32)))
        }
    }

    /// It may return early.
    pub fn wait(&self) {
        let _ = await_input([self.as_fd()]);
    }

    pub fn take(&self) -> Option<Sent> {
        let mut record = [0; size_of::<libc::signalfd_siginfo>()];
        (&self.0).read_exact(&mut record).ok()?;
        // SAFETY: it is a plain C struct of that size, for which any bytes are valid.
        let info: libc::signalfd_siginfo = unsafe { mem::transmute(record) };
        let (signal, code, sender) = (info.ssi_signo as i32, info.ssi_code, info.ssi_pid as i32);
        let (signal, code) = match code {
            CARRIES => (info.ssi_errno & 0xff, info.ssi_errno >> 8),
            _ => (signal, code),
        };
        Some(Sent { signal, code, sender, uid: info.ssi_uid, value: info.ssi_ptr, thread: None })
    }

    /// Returns when the rare signals that have been sent so far are here. The kernel gives them to the
    /// first thread, unless that has yet to take another.
    pub fn await_rare(&self) {
        let _ = first_thread::run(|| Ok(()));
    }
}

impl AsFd for Inbox {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// For a thread that is older than the inbox. A signal that it took and put back could lose its place.
pub fn leave_signals_to_inbox() {
    set_blocked(catchable() & !rare::ALL, true);
}

/// All but `SIGKILL`, `SIGSTOP` and those that the C library keeps for itself.
fn catchable() -> u64 {
    let all = (1..=libc::SIGSYS).chain(libc::SIGRTMIN()..=libc::SIGRTMAX());
    all.fold(0, |set, signal| set | bit(signal)) & !bit(libc::SIGKILL) & !bit(libc::SIGSTOP)
}

/// Puts a signal in the inbox of a process, just as it was first sent. It is safe in a handler.
pub fn forward(
    process: i32,
    Sent { signal, code, sender, uid, value, .. }: Sent,
) -> io::Result<()> {
    let carrier = libc::SIGRTMIN();
    let mut info = [0; size_of::<libc::siginfo_t>() / size_of::<i32>()];
    let [low, high] = [value as i32, (value >> 32) as i32];
    // As `sigqueue` lays it out, with the signal and its code in `si_errno`.
    let fields = [carrier, code << 8 | signal, CARRIES, 0, sender, uid as i32, low, high];
    info[..fields.len()].copy_from_slice(&fields);
    // SAFETY: the pointer is to as many bytes as a `siginfo_t` has.
    checked(unsafe { libc::syscall(libc::SYS_rt_sigqueueinfo, process, carrier, &info) }).map(drop)
}

/// Sends it to this process as a whole. One that `raise` sends to a thread reaches no inbox.
pub fn post(signal: i32) {
    let _ = crate::child::kill(std::process::id() as i32, signal);
}

/// Lets a signal that was taken do what it would have done, had there been no inbox.
pub fn act_by_default(signal: i32) {
    let action = action_of(signal);
    if action.sa_sigaction != libc::SIG_IGN {
        let mask = replace_mask(!bit(signal));
        // SAFETY: `raise` takes only a number, and the action that we put back was there before.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
            libc::sigaction(signal, &action, ptr::null_mut());
        }
        replace_mask(mask);
    }
}

fn action_of(signal: i32) -> libc::sigaction {
    // SAFETY: zeroes are a valid action, and the call only fills it.
    unsafe {
        let mut action = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        action
    }
}

/// A thread that is older than the inbox could take the signal. It then blocks it, and puts it back.
fn guard_older_threads(signal: i32) -> io::Result<()> {
    extern "C" fn put_back(signal: i32, info: &libc::siginfo_t, context: &mut libc::ucontext_t) {
        // SAFETY: both pointers are live, and these calls are safe in a handler.
        unsafe {
            libc::sigaddset(&mut context.uc_sigmask, signal);
            libc::syscall(libc::SYS_rt_sigqueueinfo, libc::gettid(), signal, info);
        }
    }
    let mut action = action_of(signal);
    if action.sa_sigaction != libc::SIG_DFL {
        return Ok(());
    }
    action.sa_sigaction = put_back as *const () as usize;
    action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
    // SAFETY: the handler has the `SA_SIGINFO` signature.
    checked(unsafe { libc::sigaction(signal, &action, ptr::null_mut()) }).map(drop)
}
