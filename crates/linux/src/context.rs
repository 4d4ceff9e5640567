//! What a system call's handler is given, and how it ends.

use std::time::Duration;

use tessellate_types::{Addr, JobTime};

use crate::calls::{Call, Caller, ProcessCall, ProcessReply, Reply};
use crate::restart::{Progress, Restart};
use crate::time::TimeFormat;
use crate::{Errno, Interrupted, Machine, Thread, files, table};

pub(crate) type SysResult<T = u64> = Result<T, Stop>;

/// Why a handler has no value to return.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Stop {
    Failed(Errno),
    /// The handler will be run again, with the same arguments and its [`Progress`], unless a
    /// signal handler ends the call first.
    Interrupted(Restart),
    /// The thread, or the child that it was playing, has ended.
    Exit,
}

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Stop {
        Stop::Failed(errno)
    }
}

/// Most calls obey `SA_RESTART`, so that is what `?` means. See [`Restart::Never`] for the rest.
impl From<Interrupted> for Stop {
    fn from(_: Interrupted) -> Stop {
        Stop::Interrupted(Restart::IfAsked)
    }
}

/// A stopped thread and the machine that it runs on.
pub(crate) struct Context<'a> {
    pub thread: &'a mut Thread,
    pub machine: &'a mut dyn Machine,
    /// What this call had done when it was last interrupted. Empty on the first attempt.
    pub progress: Progress,
}

impl Context<'_> {
    /// The call's number. Linux ignores the upper half of the register.
    pub fn number(&self) -> u64 {
        u64::from(self.thread.registers.rax as u32)
    }

    pub fn arguments(&self) -> [u64; 6] {
        let saved = &self.thread.registers;
        [saved.rdi, saved.rsi, saved.rdx, saved.r10, saved.r8, saved.r9]
    }

    pub fn caller(&self) -> Caller {
        self.thread.caller()
    }

    pub fn call_blocking(&mut self, call: Call) -> Result<Reply, Interrupted> {
        let caller = self.thread.caller();
        files::send(self.machine, caller, call, |machine, call| machine.call_blocking(caller, call))
    }

    /// Makes a process call that cannot block. `T` is what the call says that it answers.
    pub fn query<T>(&mut self, call: ProcessCall) -> Result<T, Errno>
    where
        T: TryFrom<ProcessReply, Error = Errno>,
    {
        query(self.machine, self.thread.caller(), call)
    }

    pub fn query_blocking<T>(&mut self, call: ProcessCall) -> SysResult<T>
    where
        T: TryFrom<ProcessReply, Error = Errno>,
    {
        Ok(answer(self.call_blocking(Call::Process(call))?)?)
    }

    /// Tells the user that this call does not support `what`, and fails it or halts the job.
    pub fn refuse<T>(&mut self, what: &str, errno: Errno) -> SysResult<T> {
        let what = format!("{}: {what}", table::name(self.number()));
        table::refuse(self.machine, self.thread.caller(), &what);
        Err(errno.into())
    }

    /// When a relative time-out ends. It is counted from the call's first attempt.
    pub fn deadline_after(&mut self, timeout: Duration) -> JobTime {
        *self.progress.deadline.get_or_insert_with(|| self.machine.now() + timeout)
    }

    /// If a signal handler ends this call, the time left until its deadline is stored at `to`.
    pub fn report_time_left(&mut self, to: Addr, format: TimeFormat) {
        self.progress.time_left_at = Some((to, format));
    }
}

fn answer<T: TryFrom<ProcessReply, Error = Errno>>(reply: Reply) -> Result<T, Errno> {
    let Reply::Process(reply) = reply else { panic!("a process call was answered with {reply:?}") };
    reply.try_into()
}

/// As [`Context::query`], before there is a thread.
pub(crate) fn query<T>(
    machine: &mut dyn Machine,
    caller: Caller,
    call: ProcessCall,
) -> Result<T, Errno>
where
    T: TryFrom<ProcessReply, Error = Errno>,
{
    answer(files::send_promptly(machine, caller, Call::Process(call)))
}
