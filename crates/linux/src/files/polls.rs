//! Tells the origin when a thread that has looked for a name in vain is not waiting for it.
//!
//! The origin sees it use files, but cannot see it compute, or hand work to other threads.

use std::time::Duration;

use crate::Errno;
use crate::calls::FileCall;
use crate::context::{Context, Stop, SysResult};
use crate::table::Sysno::{self, *};

/// The origin hears of each such stint of computing. Our work on the thread's calls is no part of it.
const STINT: Duration = Duration::from_millis(125);
/// What a loop that only waits may spend around a call, and after a sleep has left its caches cold.
const PER_CALL: Duration = Duration::from_micros(200);
const PER_SLEEP: Duration = Duration::from_millis(10);
const SLEEPS: [Sysno; 6] = [nanosleep, clock_nanosleep, poll, ppoll, select, pselect6];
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
        // Zero says that it has handed work on.
        let began = self
            .thread
            .polls_until
            .filter(|it| !it.is_zero())
            .map(|end| (self.machine.thread_cpu_time(), end));
        if began.is_some_and(|(now, end)| now >= end + STINT) {
            self.note_work_handed_on();
        }
        if is_look && self.thread.polls_until == Some(Duration::ZERO) {
            self.ask(FileCall::MovedOn)?;
            self.thread.polls_until = None;
        } else if let Some((now, _)) = began.filter(|(now, end)| is_look && now >= end) {
            self.ask(FileCall::Computed)?;
            self.thread.polls_until = Some(now + STINT);
        }
        let outcome = call(self);
        if let Some(((began, _), end)) =
            began.zip(self.thread.polls_until.filter(|it| !it.is_zero()))
        {
            let allowance =
                if number.is_some_and(|it| SLEEPS.contains(&it)) { PER_SLEEP } else { PER_CALL };
            let now = self.machine.thread_cpu_time();
            self.thread.polls_until =
                Some((end + now.saturating_sub(began) + allowance).min(now + STINT));
        }
        if is_look && outcome == Err(Stop::Failed(Errno::ENOENT)) {
            self.thread.polls_until.get_or_insert_with(|| self.machine.thread_cpu_time() + STINT);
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
