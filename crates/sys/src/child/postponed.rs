//! Has a traced thread make its call a little later. It sleeps meanwhile, so it can take signals, and
//! its tracer can attend to others.

use std::collections::BTreeMap;
use std::io;

use libc::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, user_regs_struct};

use crate::checked;
use crate::signals::bit;
use crate::trace::Tracee;

const MILLISECONDS: u64 = 50;
pub const SYSCALL_LEN: u64 = 2;
/// A handler for one of these may be meant to end the process, so the call fails with `EINTR`.
const INTERRUPTING: u64 =
    bit(SIGHUP) | bit(SIGINT) | bit(SIGQUIT) | bit(SIGTERM) | bit(SIGUSR1) | bit(SIGUSR2);

/// The threads that sleep, with the registers of their own calls.
#[derive(Default)]
pub struct Postponed(BTreeMap<Tracee, user_regs_struct>);

impl Postponed {
    /// For one that is about to make a call. It fails only if that has been killed.
    pub fn add(&mut self, thread: Tracee) -> io::Result<()> {
        self.put_first(thread, libc::SYS_poll, [0, 0, MILLISECONDS])
    }

    /// The same, with another call in place of the sleep.
    pub fn put_first(
        &mut self,
        thread: Tracee,
        number: i64,
        [rdi, rsi, rdx]: [u64; 3],
    ) -> io::Result<()> {
        let own = thread.registers()?;
        thread.set_registers(user_regs_struct { orig_rax: number as u64, rdi, rsi, rdx, ..own })?;
        self.0.insert(thread, own);
        Ok(())
    }

    pub fn has(&self, thread: Tracee) -> bool {
        self.0.contains_key(&thread)
    }

    /// For each stop of any thread. A sleeper's next is at the end of its sleep, or its own.
    pub fn wake(&mut self, thread: Tracee) {
        let Some(own) = self.0.remove(&thread) else { return };
        let is_interrupted = crate::process::status(thread.0)
            .is_ok_and(|it| (it.sigpnd | it.shdpnd) & it.sigcgt & !it.sigblk & INTERRUPTING != 0);
        let (rax, rip) = match is_interrupted && own.orig_rax != libc::SYS_exit_group as u64 {
            true => (-i64::from(libc::EINTR) as u64, own.rip),
            false => (own.orig_rax, own.rip - SYSCALL_LEN),
        };
        let _ = thread.set_registers(user_regs_struct { orig_rax: u64::MAX, rax, rip, ..own });
    }
}

/// Or one that is let go would take the end of its sleep for its call's success.
impl Drop for Postponed {
    fn drop(&mut self) {
        while let Some(&thread) = self.0.keys().next() {
            // SAFETY: a null pointer asks for no status.
            let wait =
                || checked(unsafe { libc::waitpid(thread.0, std::ptr::null_mut(), libc::__WALL) });
            while wait().is_err_and(|it| it.kind() == io::ErrorKind::Interrupted) {}
            self.wake(thread);
            let _ = thread.resume_until_call(0);
        }
    }
}
