//! A thread that began on Linux itself.

use tessellate_types::{Addr, Registers};

use crate::calls::{Caller, SigSet};
use crate::context::{Context, SysResult};
use crate::restart::{Progress, Restart};
use crate::signal::{StackRecord, ThreadSignals};
use crate::{Errno, Thread};

/// Where a thread's area for restartable sequences has the number of its CPU.
pub const RSEQ_CPU: u64 = 4;
/// With this there, the C library asks `getcpu`, and its new threads do not register.
pub const RSEQ_NO_CPU: i32 = -2;

/// What the kernel knew of it.
pub struct NativeThread {
    pub id: Caller,
    pub registers: Registers,
    /// The system call that it was waiting in. `rip` is past the instruction.
    pub waits_in: Option<(u64, Restart)>,
    /// By that call, so far: bytes, or else messages and bytes of the next.
    pub moved: (u64, u64),
    pub signal_mask: SigSet,
    pub signal_stack: StackRecord,
    pub clear_on_exit: Option<Addr>,
    pub robust_list: Option<Addr>,
}

impl Thread {
    pub fn adopt(native: NativeThread) -> Result<Thread, Errno> {
        let signals = ThreadSignals::with(native.signal_mask, native.signal_stack)?;
        let mut thread = Thread::new(native.id, native.registers, signals);
        (thread.clear_on_exit, thread.robust_list) = (native.clear_on_exit, native.robust_list);
        thread.has_seen_rseq = true;
        if let Some((number, restart)) = native.waits_in {
            thread.registers.rax = number;
            let (done, part) = native.moved;
            thread.wind_back(restart, Progress { done, part, ..Progress::default() });
        }
        Ok(thread)
    }
}

/// A thread that was being made as its process was adopted has been told to register, and the C
/// library aborts if it cannot.
pub(crate) fn rseq(cx: &mut Context, area: Addr) -> SysResult {
    if !cx.thread.has_seen_rseq {
        return Err(Errno::ENOSYS.into());
    }
    Ok(cx.machine.write_value(area + RSEQ_CPU, &RSEQ_NO_CPU).and(Ok(0))?)
}
