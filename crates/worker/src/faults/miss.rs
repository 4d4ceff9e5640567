//! Why a fault was not served.

use tessellate_linux::Interrupted;
use tessellate_sys::PageFault;
use tessellate_types::{Access, Exception};

#[derive(Clone, Copy, Debug)]
pub enum Miss {
    Refused(Refusal),
    /// No node may have the page: see [`direct`](super::direct).
    Direct,
    Interrupted,
}

/// Why the guest may not make an access.
#[derive(Clone, Copy, Debug)]
pub enum Refusal {
    Unmapped,
    Forbidden,
    /// The page of a mapped file is past its end, or cannot be read.
    BeyondFile,
}

impl From<Refusal> for Miss {
    fn from(refusal: Refusal) -> Miss {
        Miss::Refused(refusal)
    }
}

impl From<Interrupted> for Miss {
    fn from(_: Interrupted) -> Miss {
        Miss::Interrupted
    }
}

impl Refusal {
    pub fn exception(self, fault: PageFault) -> Exception {
        const SEGV_MAPERR: i32 = 1;
        const SEGV_ACCERR: i32 = 2;
        const PAGE_FAULT_VECTOR: u64 = 14;
        const FROM_USER_MODE: u64 = 1 << 2;

        let (signal, code) = match self {
            Refusal::Unmapped => (libc::SIGSEGV, SEGV_MAPERR),
            Refusal::Forbidden => (libc::SIGSEGV, SEGV_ACCERR),
            Refusal::BeyondFile => (libc::SIGBUS, libc::BUS_ADRERR),
        };
        let write = u64::from(fault.access == Access::Write) << 1;
        let error_code = FROM_USER_MODE | write | u64::from(fault.fetch) << 4;
        Exception { signal, code, addr: fault.addr, trap_number: PAGE_FAULT_VECTOR, error_code }
    }
}
