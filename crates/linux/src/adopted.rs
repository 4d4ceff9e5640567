//! A thread that began on Linux itself.

use tessellate_types::{Addr, Registers};

use crate::calls::{Caller, SigSet};
use crate::restart::Restart;
use crate::signal::{StackRecord, ThreadSignals};
use crate::{Errno, Thread};

/// What the kernel knew of it.
pub struct NativeThread {
    pub id: Caller,
    pub registers: Registers,
    /// The system call that it was waiting in. `rip` is past the instruction.
    pub waits_in: Option<(u64, Restart)>,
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
        if let Some((number, restart)) = native.waits_in {
            thread.registers.rax = number;
            thread.wind_back(restart, Default::default());
        }
        Ok(thread)
    }
}
