//! Backing pages that are already present with one huge frame, which spares the TLB.
//!
//! Nothing else needs to know: the kernel refuses if any of the pages is absent or write-protected,
//! and splits the frame again when one of them is to change.

use std::fs;

use tessellate_types::{Addr, Span};

use super::access;
use super::reservation::Reservation;

pub const HUGE_PAGE_SIZE: u64 = 2 << 20;
const MADV_COLLAPSE: i32 = 25;
/// Before this, a collapse could race with a write-protection and undo it.
const FIRST_SAFE_KERNEL: [u32; 2] = [6, 3];
/// Before this, an empty page table is never freed, and would split a frame that is moved there.
const FIRST_KERNEL_TO_MOVE: [u32; 2] = [6, 14];

pub struct Huge {
    kernel: [u32; 2],
    /// A native program gets them without asking.
    pub is_default: bool,
    scratch: Reservation,
    /// The part of `scratch` that can have a huge frame.
    aligned: Span,
}

impl Huge {
    /// `None` if the kernel cannot be trusted with them, or its administrator wants none.
    pub fn if_usable() -> Option<Huge> {
        let release = fs::read_to_string("/proc/sys/kernel/osrelease").ok()?;
        let mut numbers = release.split(|c: char| !c.is_ascii_digit()).map(str::parse);
        let version = [numbers.next()?.ok()?, numbers.next()?.ok()?];
        let setting = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").ok()?;
        if version < FIRST_SAFE_KERNEL || setting.contains("[never]") {
            return None;
        }
        let scratch = Reservation::new(None, 2 * HUGE_PAGE_SIZE).ok()?;
        let start = Addr(scratch.span().start.0.next_multiple_of(HUGE_PAGE_SIZE));
        let aligned = Span::at(start, HUGE_PAGE_SIZE);
        scratch.protect(aligned, libc::PROT_READ | libc::PROT_WRITE).ok()?;
        scratch.advise(aligned, libc::MADV_HUGEPAGE).ok()?;
        Some(Huge { kernel: version, is_default: setting.contains("[always]"), scratch, aligned })
    }

    pub fn can_move(&self) -> bool {
        self.kernel >= FIRST_KERNEL_TO_MOVE
    }

    pub fn collapse(&self, window: &Reservation, span: Span) -> bool {
        // The process's other faults wait while the kernel copies, and in a virtual machine the
        // first touch of a frame can take ten times as long as that. So touch one first, and free
        // it just in time to be chosen. A store takes no lock that `mprotect` would wait for.
        // SAFETY: no Rust object lives in the reservation.
        let _ = unsafe { access::write(self.aligned, self.aligned.start, &[0]) };
        let _ = self.scratch.advise(self.aligned, libc::MADV_DONTNEED);
        window.advise(span, MADV_COLLAPSE).is_ok()
    }
}
