//! Signals that wait in the kernel until they are asked for.
//!
//! A handler may run at any time after its signal was sent. Here, whoever has emptied the inbox knows
//! that no earlier signal is still on its way.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, FromRawFd};
use std::{mem, ptr};

use crate::checked;
use crate::child::{Sent, await_input};
use crate::signals::{bit, set_blocked};

pub struct Inbox(File);

impl Inbox {
    /// Blocks them in this thread, and so in the threads and programs that it goes on to start.
    pub fn open(signals: &[i32]) -> io::Result<Inbox> {
        let set = signals.iter().fold(0, |set, &signal| set | bit(signal));
        let inbox = Inbox::of_blocked(set)?;
        set_blocked(set, true);
        signals.iter().try_for_each(|&signal| guard_older_threads(signal))?;
        Ok(inbox)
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
        Some(Sent { signal, code, sender, uid: info.ssi_uid, value: info.ssi_ptr })
    }
}

impl AsFd for Inbox {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Sends it to this process as a whole. One that `raise` sends to a thread reaches no inbox.
pub fn post(signal: i32) {
    let _ = crate::child::kill(std::process::id() as i32, signal);
}

/// Lets a signal that was taken do what it would have done, had there been no inbox.
pub fn act_by_default(signal: i32) {
    if action_of(signal).sa_sigaction != libc::SIG_IGN {
        // SAFETY: no handler is installed, and `raise` takes only a number.
        unsafe { (libc::signal(signal, libc::SIG_DFL), libc::raise(signal)) };
        set_blocked(bit(signal), false);
        set_blocked(bit(signal), true);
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
