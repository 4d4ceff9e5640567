//! Putting a call to the origin, and answering what it asks in return.

use tessellate_types::{Marks, USER_SPACE};

use super::mapped;
use crate::calls::{Call, Caller, Fd, FileCall, FileReply, Prerequisite, Reply, Survey};
use crate::context::{Context, Stop, SysResult};
use crate::memory::own_regions;
use crate::restart::{Progress, Restart};
use crate::table::Argument;
use crate::{Errno, Machine};

/// Takes the expected variant out of a reply. Any other is a broken invariant.
macro_rules! answer {
    ($reply:expr, $pattern:pat => $value:expr) => {
        match $reply {
            $pattern => $value,
            other => panic!("the origin answered {other:?}, not {}", stringify!($pattern)),
        }
    };
}
pub(super) use answer;

/// For a call that cannot block for long.
pub fn ask(machine: &mut dyn Machine, caller: Caller, call: FileCall) -> Result<FileReply, Errno> {
    let reply = super::send_promptly(machine, caller, Call::File(call));
    conclude(machine, caller, reply, NO_SEQUEL)
}

pub fn ask_number(machine: &mut dyn Machine, caller: Caller, call: FileCall) -> Result<u64, Errno> {
    Ok(answer!(ask(machine, caller, call)?, FileReply::Number(number) => number))
}

/// Takes the answer to a call's first message, sends any others, and returns the last answer.
pub type Sequel<'a> = &'a dyn Fn(&mut dyn Machine, Reply) -> Reply;
const NO_SEQUEL: Sequel = &|_, reply| reply;

/// A call only comes back if it is on a regular file, so its second attempt cannot block.
pub fn conclude(
    machine: &mut dyn Machine,
    caller: Caller,
    reply: Reply,
    sequel: Sequel,
) -> Result<FileReply, Errno> {
    match answer!(sequel(machine, reply), Reply::File(reply) => reply) {
        FileReply::Failed(errno) => Err(errno),
        FileReply::Refused { what, errno } => {
            crate::table::refuse(machine, caller, &what);
            Err(errno)
        }
        FileReply::Overlaps(overlap, call) => {
            mapped::settle(machine, caller, overlap, call, sequel)
        }
        FileReply::NeedsSurvey(call) => {
            let mut regions = own_regions(machine, USER_SPACE);
            regions.retain(|it| !it.mapping.marks.has_any(Marks::HIDDEN));
            let survey = Survey {
                usage: machine.usage(),
                thread_cpu: machine.thread_cpu_time(),
                sizes: crate::memory::apparent_sizes(machine, &regions),
                regions,
                heap: machine.heap(),
            };
            let reply = machine.call(caller, Call::FileAgain(Prerequisite::Surveyed(survey), call));
            conclude(machine, caller, reply, sequel)
        }
        reply => Ok(reply),
    }
}

impl Context<'_> {
    pub(super) fn ask(&mut self, call: FileCall) -> SysResult<FileReply> {
        Ok(ask(self.machine, self.thread.caller(), call)?)
    }

    pub(super) fn ask_blocking(&mut self, call: FileCall) -> SysResult<FileReply> {
        self.ask_in_pieces(call, false, NO_SEQUEL)
    }

    /// `is_rest` says that the call sends what is left of the guest's.
    pub(super) fn ask_in_pieces(
        &mut self,
        call: FileCall,
        is_rest: bool,
        sequel: Sequel,
    ) -> SysResult<FileReply> {
        let (is_cut_short, deadline) = (call.is_cut_short(), self.progress.socket_deadline);
        let reply = self.call_blocking(match self.progress.is_cut_short || is_rest {
            true => Call::FileAgain(Prerequisite::Resumed { deadline, is_rest }, call.into()),
            false => Call::File(call),
        });
        let reply = reply.map(|reply| conclude(self.machine, self.thread.caller(), reply, sequel));
        self.progress.is_cut_short = match &reply {
            Ok(reply) => reply.as_ref().is_ok_and(|reply| is_cut_short(Some(reply))),
            Err(_) => is_cut_short(None),
        };
        match reply?? {
            FileReply::Paused(deadline) => {
                self.progress.socket_deadline = Some(deadline);
                Err(Stop::Interrupted(Restart::Never))
            }
            reply => Ok(reply),
        }
    }

    /// For when a system call has ended.
    pub(crate) fn give_up_transfer(&mut self, progress: &Progress) {
        if progress.is_cut_short {
            let _ = self.ask(FileCall::GiveUp);
        }
    }

    /// For a system call that returns whatever number the origin does.
    pub(super) fn forward(&mut self, call: FileCall) -> SysResult {
        Ok(ask_number(self.machine, self.thread.caller(), call)?)
    }

    pub(super) fn forward_blocking(&mut self, call: FileCall) -> SysResult {
        self.forward_part(call, false)
    }

    pub(super) fn forward_part(&mut self, call: FileCall, is_rest: bool) -> SysResult {
        let reply = self.ask_in_pieces(call, is_rest, NO_SEQUEL)?;
        Ok(answer!(reply, FileReply::Number(number) => number))
    }

    pub(super) fn ask_bytes(&mut self, call: FileCall) -> SysResult<Vec<u8>> {
        Ok(answer!(self.ask(call)?, FileReply::Bytes(bytes) => bytes.into_vec()))
    }
}

impl Argument for Fd {
    fn from_register(value: u64) -> Fd {
        Fd(value as i32)
    }
}
