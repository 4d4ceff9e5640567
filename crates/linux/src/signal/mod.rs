//! Signals.
//!
//! Actions and pending signals are the origin's. Masks and alternate stacks are the thread's, so
//! changing them costs no message. When a signal becomes pending the origin pokes a thread, which
//! asks for one that its mask allows and is told which others are left. It asks again as soon as
//! it unblocks any of those.

mod delivery;
mod flood;
mod frame;
mod mask;
mod send;
mod stack;

pub(crate) use delivery::{deliver_fault, deliver_pending};
use serde::{Deserialize, Serialize};
use stack::AltStack;
pub use stack::StackRecord;
use tessellate_types::{Addr, JobTime};

use crate::Errno;
use crate::calls::{LAST_SIGNAL, ProcessCall, SigAction, SigSet, Target};
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;

crate::table::syscall_table! {
    full rt_sigaction => sigaction;
    full rt_sigreturn => delivery::sigreturn;
    full rt_sigprocmask => mask::sigprocmask;
    full rt_sigpending => mask::sigpending;
    full rt_sigsuspend => mask::sigsuspend;
    full rt_sigtimedwait => mask::sigtimedwait;
    full pause => mask::pause;
    full sigaltstack => stack::sigaltstack;
    partial kill => send::kill, "Other processes are those of the launching machine. Not for all processes. In the program's own process group it reaches only the job's. A program that has been stopped by one of its own signals goes on when the launcher gets `SIGCONT`.";
    full tkill => send::tkill;
    partial tgkill => send::tgkill, "Only for the threads of the program, and of children that have not called `execve`.";
    partial rt_sigqueueinfo => send::sigqueueinfo, "Only for the program, and for children that have not called `execve`.";
    partial rt_tgsigqueueinfo => send::tgsigqueueinfo, "As `tgkill`.";
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ThreadSignals {
    pub mask: SigSet,
    /// The mask to go back to, while a call such as `ppoll` has a temporary one in force.
    lasting_mask: Option<SigSet>,
    /// Those that it is in `sigtimedwait` for.
    awaited: SigSet,
    /// Includes every signal that the origin is holding for this thread and has poked it about.
    maybe_pending: SigSet,
    stack: AltStack,
    /// When the last timer that this thread set is sure to have expired.
    pub timer_due: Option<JobTime>,
    #[serde(skip)]
    flood: flood::Flood,
}

impl ThreadSignals {
    pub fn with(mask: SigSet, stack: StackRecord) -> Result<ThreadSignals, Errno> {
        let mut signals = ThreadSignals { mask, ..ThreadSignals::default() };
        signals.stack.set(stack, 0).map(|()| signals)
    }

    /// What a new thread, or a new program, starts with.
    pub fn inherited(&self) -> ThreadSignals {
        ThreadSignals { mask: self.mask, ..ThreadSignals::default() }
    }

    /// Makes the thread ask the origin before it runs on.
    pub fn recheck(&mut self) {
        self.maybe_pending = SigSet::ALL;
    }

    /// Makes the thread ask the origin as soon as it unblocks one of these.
    pub fn expect(&mut self, pending: SigSet) {
        self.maybe_pending |= pending;
    }

    pub fn take_lasting_mask(&mut self) -> SigSet {
        self.awaited = SigSet::EMPTY;
        self.lasting_mask.take().unwrap_or(self.mask)
    }

    fn set_mask(&mut self, mask: SigSet) {
        self.mask = mask - SigSet::UNCATCHABLE;
    }

    fn set_temporary_mask(&mut self, mask: SigSet) {
        self.lasting_mask.get_or_insert(self.mask);
        self.set_mask(mask);
    }

    fn should_ask(&self, held_back: SigSet) -> bool {
        !(self.maybe_pending - self.mask - held_back).is_empty()
    }
}

fn sigaction(
    cx: &mut Context,
    signal: i32,
    new: Option<Addr>,
    old: Option<Addr>,
    set_size: u64,
) -> SysResult {
    check_set_size(set_size)?;
    let new = cx.machine.read_optional::<SigAction>(new)?;
    if !(1..=LAST_SIGNAL).contains(&signal) || new.is_some() && SigSet::UNCATCHABLE.contains(signal)
    {
        return Err(Errno::EINVAL.into());
    }
    let new = new.map(|action| SigAction { mask: action.mask - SigSet::UNCATCHABLE, ..action });
    let blocked = cx.thread.signals.mask;
    let previous: SigAction = match cx.query(ProcessCall::SwapAction { signal, new, blocked }) {
        // One has come under the old action, and must be taken first.
        Err(Errno::EINTR) => {
            let _ = cx.query_blocking::<()>(ProcessCall::AwaitReceiver(
                Target::Process(cx.thread.pid),
                signal,
            ));
            cx.thread.signals.recheck();
            return Err(Stop::Interrupted(Restart::Always));
        }
        answer => answer?,
    };
    cx.machine.write_optional(old, &previous)?;
    Ok(0)
}

fn check_set_size(size: u64) -> Result<(), Errno> {
    if size == size_of::<SigSet>() as u64 { Ok(()) } else { Err(Errno::EINVAL) }
}
