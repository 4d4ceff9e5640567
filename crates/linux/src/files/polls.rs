//! Tells the origin when a thread that has looked for a name in vain is not waiting for it.
//!
//! The origin sees it use files, but cannot see it compute, or hand work to other threads.

use std::time::Duration;

use crate::Errno;
use crate::calls::FileCall;
use crate::context::{Context, Stop, SysResult};
use crate::table::Sysno::{self, *};

/// The CPU time that a turn of a loop which only waits may take. That includes our work on its calls.
const LONGEST_POLL: Duration = Duration::from_secs(1);
#[rustfmt::skip]
const LOOKS: [Sysno; 12] = [
    access, faccessat, faccessat2, lstat, newfstatat, open, openat, openat2, readlink, readlinkat,
    stat, statx,
];

impl Context<'_> {
    /// Makes the thread's call.
    pub(crate) fn minding_polls(&mut self, call: fn(&mut Context) -> SysResult) -> SysResult {
        let number = Sysno::new(self.number() as usize);
        let is_look = number.is_some_and(|it| LOOKS.contains(&it));
        let is_past = |end: Duration| self.machine.thread_cpu_time() >= end;
        if is_look && self.thread.polls_until.is_some_and(is_past) {
            self.ask(FileCall::MovedOn)?;
            self.thread.polls_until = None;
        }
        let outcome = call(self);
        if is_look && outcome == Err(Stop::Failed(Errno::ENOENT)) {
            self.thread.polls_until = Some(self.machine.thread_cpu_time() + LONGEST_POLL);
        } else if number == Some(futex) && matches!(outcome, Ok(1..)) {
            self.note_work_handed_on();
        }
        outcome
    }

    /// The thread has made or woken another.
    pub(crate) fn note_work_handed_on(&mut self) {
        self.thread.polls_until = self.thread.polls_until.and(Some(Duration::ZERO));
    }
}
