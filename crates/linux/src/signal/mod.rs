//! Signals.

use tessellate_types::Addr;

use crate::context::{Context, SysResult};

crate::table::syscall_table! {}

impl Context<'_> {
    /// Sends the thread a signal, such as `SIGPIPE`. It is delivered before the call returns.
    pub fn raise(&mut self, _signal: i32) {
        self.machine.halt("signals are not written yet")
    }

    /// Puts the mask at `from`, if any, in force until this call ends, as `ppoll` does.
    pub fn use_temporary_mask(&mut self, _from: Option<Addr>, _size: u64) -> SysResult<()> {
        self.machine.halt("signals are not written yet")
    }
}
