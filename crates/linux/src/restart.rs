//! Interrupted calls.
//!
//! A wait is interrupted for a migration far more often than for a signal. The thread is then
//! wound back to its `syscall` instruction, which is therefore the next thing that it executes,
//! wherever it is by then. Until it does, it counts as being inside the call: a signal handler
//! that runs meanwhile ends the call just as if it had interrupted the wait itself.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, JobTime};

use crate::context::{Context, SysResult};
use crate::time::TimeFormat;
use crate::{Errno, Thread};

const SYSCALL_INSTRUCTION_LEN: u64 = 2;

/// Whether an interrupted call is made again after a signal handler has run, or gives `EINTR`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restart {
    /// For calls that cannot fail with `EINTR`, such as `fork`.
    Always,
    /// If the handler has `SA_RESTART`.
    IfAsked,
    /// For sleeps, `poll`, `select` and waits with a time-out.
    Never,
}

/// What a call carries from one attempt to the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Bytes already transferred. If there are any, a signal handler makes the call return this.
    pub done: u64,
    /// If `done` counts messages: the bytes of the next one that have gone.
    pub part: u64,
    /// The origin may be keeping a file for it, or its place among a semaphore's waiters.
    pub is_cut_short: bool,
    pub deadline: Option<JobTime>,
    /// When the time-out of the socket that it waits for ends.
    pub socket_deadline: Option<JobTime>,
    pub time_left_at: Option<(Addr, TimeFormat)>,
    /// Where a mapping is moving to, and how many of its bytes are there.
    pub moving: Option<(Addr, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Unfinished {
    restart: Restart,
    pub progress: Progress,
}

impl Thread {
    /// Leaves its call with the time that it had left before this `gap`, unless that ends at a reading
    /// of a clock.
    pub fn put_off_time_out(&mut self, gap: Duration) {
        let call = self.unfinished.iter_mut().map(|it| &mut it.progress);
        let ends = call.flat_map(|it| [&mut it.deadline, &mut it.socket_deadline]);
        ends.chain([&mut self.signals.timer_due]).flatten().for_each(|it| *it = *it + gap);
    }

    pub(crate) fn wind_back(&mut self, restart: Restart, progress: Progress) {
        self.registers.rip -= SYSCALL_INSTRUCTION_LEN;
        self.unfinished = Some(Unfinished { restart, progress });
    }
}

impl Context<'_> {
    pub fn wind_back(&mut self, restart: Restart) {
        self.thread.wind_back(restart, std::mem::take(&mut self.progress));
    }

    /// As in Linux, a wait whose answer has come gives that before any signal. Says whether it has.
    pub fn finish_if_ready(&mut self, dispatch: fn(&mut Context) -> SysResult) -> bool {
        use crate::table::Sysno::{self, *};
        let waits =
            [epoll_pwait, epoll_pwait2, epoll_wait, poll, ppoll, pselect6, select, wait4, waitid];
        let is_wait = Sysno::new(self.number() as usize).is_some_and(|it| waits.contains(&it));
        let Some(call) = self.thread.unfinished.as_ref().filter(|_| is_wait) else { return false };
        self.progress = call.progress.clone();
        let outcome = dispatch(self);
        self.progress = Progress::default();
        let Ok(value) = outcome else { return false };
        self.thread.unfinished = None;
        self.thread.registers.rip += SYSCALL_INSTRUCTION_LEN;
        self.thread.end_call(Ok(value));
        true
    }

    /// Whether the call is being made by [`Self::finish_if_ready`], and so must not wait.
    pub fn is_last_try(&self) -> bool {
        self.thread.unfinished.is_some()
    }

    /// Settles the interrupted call, if there is one, because a signal handler is about to run.
    pub fn end_unfinished_call(&mut self, handler_asks_restart: bool) {
        let Some(Unfinished { restart, progress }) = self.thread.unfinished.take() else { return };
        self.give_up_transfer(&progress);
        let done = progress.done + u64::from(progress.part > 0);
        let result = match restart {
            _ if done > 0 => Ok(done),
            Restart::Always => return,
            Restart::IfAsked if handler_asks_restart => return,
            _ => self.store_time_left(&progress).and(Err(Errno::EINTR)),
        };
        self.thread.registers.rip += SYSCALL_INSTRUCTION_LEN;
        self.thread.set_result(result);
    }

    fn store_time_left(&mut self, progress: &Progress) -> Result<(), Errno> {
        let Some(((to, format), deadline)) = progress.time_left_at.zip(progress.deadline) else {
            return Ok(());
        };
        let left = deadline.since(self.machine.now());
        format.write(self.machine, to, left)
    }
}
