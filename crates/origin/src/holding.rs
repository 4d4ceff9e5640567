//! Lets threads run beside a cut that a file's server holds up.
//!
//! A cut changes the ledger between its lookups, so it cannot be left half done, and a rename beside
//! it could make it forget a written file. So each call waits, unless it is known to alter nothing there.

use tessellate_linux::calls::{Call, Caller, FileCall, ProcessCall};

use crate::{Origin, OriginState};

impl Origin {
    /// No call may be in flight. While the result lasts, threads may be let go during a
    /// [cut](Origin::cut), which must then be dropped unsaved.
    pub fn hold_calls(&self) -> impl Drop {
        self.0.held_calls.write()
    }
}

impl OriginState {
    pub(crate) fn are_calls_held(&self) -> bool {
        self.held_calls.is_locked_exclusive()
    }

    pub(crate) fn await_cut(&self, caller: Caller, call: &Call) {
        if self.are_calls_held() && !self.may_pass_cut(caller, call) {
            drop(self.held_calls.read());
        }
    }

    fn may_pass_cut(&self, caller: Caller, call: &Call) -> bool {
        use ProcessCall::{Describe, Random, TellClocks};
        match call {
            Call::File(FileCall::Write { fd, .. }) => self.files.is_passed_stream(caller, *fd),
            Call::Process(Describe | Random(_) | TellClocks(_)) => true,
            _ => false,
        }
    }
}
