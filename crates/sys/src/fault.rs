use serde::{Deserialize, Serialize};
use tessellate_types::{Access, Addr};

/// An access that the host refused. It had no effect, so it can be tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageFault {
    pub addr: Addr,
    pub access: Access,
    /// The CPU wanted an instruction from the page.
    pub fetch: bool,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The page is not here, or is here but write-protected.
    Absent,
    /// The host's protection forbids the access, or the address is outside the window.
    /// This is checked first, so the page may be absent as well.
    Denied,
    /// The page is split, and some of the `len` bytes at the address, all of which are in that page,
    /// lack the permission.
    Parts { len: u16 },
    /// The page is split, and this instruction can use it only when it has been joined again.
    NeedsWholePage,
    /// The page is split, and the store lies partly in a neighbour that is not. They must be alike.
    Straddles,
    /// The instruction borrows lines, and its thread lacks that of the `len` bytes at the address. Nothing is
    /// known of the page, which is tried only after [`expect_whole`](crate::expect_whole).
    Line { len: u8 },
}

/// A copy that stopped at a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartialCopy {
    /// How many bytes, from the start, were copied.
    pub done: usize,
    pub fault: PageFault,
}

impl PageFault {
    /// The page fault that a signal reports, if it reports one.
    pub(crate) fn from_signal(
        info: &libc::siginfo_t,
        context: &libc::mcontext_t,
    ) -> Option<PageFault> {
        const PAGE_FAULT_VECTOR: i64 = 14;
        const WRITE: i64 = 1 << 1;
        const FETCH: i64 = 1 << 4;

        let cause = match (info.si_signo, info.si_code) {
            (libc::SIGBUS, libc::BUS_ADRERR) => Cause::Absent,
            (libc::SIGSEGV, 1..libc::SI_KERNEL) => Cause::Denied,
            _ => return None,
        };
        let error = context.gregs[libc::REG_ERR as usize];
        (context.gregs[libc::REG_TRAPNO as usize] == PAGE_FAULT_VECTOR).then(|| PageFault {
            addr: address_in(info),
            access: if error & WRITE == 0 { Access::Read } else { Access::Write },
            fetch: error & FETCH != 0,
            cause,
        })
    }

    pub(crate) fn denied(addr: Addr, access: Access) -> PageFault {
        PageFault { addr, access, fetch: false, cause: Cause::Denied }
    }
}

pub(crate) fn address_in(info: &libc::siginfo_t) -> Addr {
    // SAFETY: the kernel fills in the whole union, and any bits make a valid raw pointer.
    Addr(unsafe { info.si_addr() } as u64)
}
