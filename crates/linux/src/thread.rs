//! A guest thread, and the three ways in which it enters the personality.

use serde::{Deserialize, Serialize};
use tessellate_types::{Exception, Registers, Tid};

use crate::calls::Caller;
use crate::context::{Context, Stop};
use crate::restart::{Progress, Unfinished};
use crate::{Errno, Machine, loader, table};

/// All that the kernel would know about one thread, bar its vector registers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Thread {
    pub tid: Tid,
    pub registers: Registers,
    pub(crate) pid: Tid,
    pub(crate) unfinished: Option<Unfinished>,
}

/// The program that a job starts with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    /// The id of its process and of its first thread.
    pub pid: Tid,
    pub path: Vec<u8>,
    pub args: Vec<Vec<u8>>,
    pub env: Vec<Vec<u8>>,
}

/// What the worker must do with a thread next.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// Run it from its registers, here or on another node.
    Resume,
    /// Forget it. The origin knows already.
    Exit,
}

impl Thread {
    /// Loads the job's program and returns its first thread.
    pub fn launch(program: &Program, machine: &mut dyn Machine) -> Thread {
        let Program { pid, path, args, env } = program;
        let caller = Caller { process: *pid, thread: *pid };
        let registers = loader::load(machine, caller, path, args, env)
            .unwrap_or_else(|errno| machine.halt(&format!("cannot load the program: {errno:?}")));
        Thread { tid: *pid, registers, pid: *pid, unfinished: None }
    }

    pub fn caller(&self) -> Caller {
        Caller { process: self.pid, thread: self.tid }
    }

    /// The thread made a system call: its number is in `rax`, and `rip` is past the instruction.
    pub fn on_syscall(&mut self, machine: &mut dyn Machine) -> Flow {
        let progress = self.unfinished.take().map_or_else(Progress::default, |call| call.progress);
        let mut cx = Context { thread: self, machine, progress };
        match table::dispatch(&mut cx) {
            Ok(value) => cx.thread.set_result(Ok(value)),
            Err(Stop::Failed(errno)) => cx.thread.set_result(Err(errno)),
            Err(Stop::Interrupted(restart)) => cx.wind_back(restart),
            Err(Stop::Exit) => return Flow::Exit,
        }
        Flow::Resume
    }

    /// An instruction did something that Linux answers with a signal.
    pub fn on_exception(&mut self, machine: &mut dyn Machine, _exception: Exception) -> Flow {
        machine.halt("signals are not written yet")
    }

    /// A poke, not yet taken, arrived while the thread was running its own code.
    pub fn on_poke(&mut self, machine: &mut dyn Machine) -> Flow {
        machine.halt("signals are not written yet")
    }

    pub(crate) fn set_result(&mut self, result: Result<u64, Errno>) {
        self.registers.rax = result.unwrap_or_else(|errno| -i64::from(errno.0) as u64);
    }
}
