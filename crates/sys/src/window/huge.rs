//! Backing pages that are already present with one huge frame, which spares the TLB.
//!
//! Nothing else needs to know: the kernel refuses if any of the pages is absent or write-protected,
//! and splits the frame again when one of them is to change.

use std::sync::LazyLock;
use std::{fs, iter};

use tessellate_types::{Addr, PAGE_SIZE, Span};

use super::access;
use super::reservation::Reservation;
use super::userfault::Userfault;

pub const HUGE_PAGE_SIZE: u64 = 2 << 20;
pub const MADV_COLLAPSE: i32 = 25;
/// Before this, a collapse could race with a write-protection and undo it.
const FIRST_SAFE_KERNEL: [u32; 2] = [6, 3];
/// Before this, a split may undo write-protection. Only for when the kernel cannot be tried.
const FIRST_KERNEL_TO_SPLIT: [u32; 2] = [6, 18];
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
        static TRIED: LazyLock<Option<bool>> = LazyLock::new(split_keeps_protection);
        if !TRIED.unwrap_or(version >= FIRST_KERNEL_TO_SPLIT) {
            return None;
        }
        let (scratch, aligned) = writable_block()?;
        scratch.advise(aligned, libc::MADV_HUGEPAGE).ok()?;
        Some(Huge { kernel: version, is_default: setting.contains("[always]"), scratch, aligned })
    }

    pub fn can_move(&self) -> bool {
        self.kernel >= FIRST_KERNEL_TO_MOVE
    }

    pub fn collapse(&self, window: &Reservation, span: Span) -> bool {
        self.warm_a_frame();
        window.advise(span, MADV_COLLAPSE).is_ok()
    }

    pub fn warm_a_frame(&self) {
        // The process's other faults wait while the kernel copies, and in a virtual machine the
        // first touch of a frame can take ten times as long as that. So touch one first, and free
        // it just in time to be chosen. A store takes no lock that `mprotect` would wait for.
        // SAFETY: no Rust object lives in the reservation.
        let _ = unsafe { access::write(self.aligned, self.aligned.start, &[0]) };
        let _ = self.scratch.advise(self.aligned, libc::MADV_DONTNEED);
    }
}

/// A reservation, and the part of it that can have a huge frame.
pub fn writable_block() -> Option<(Reservation, Span)> {
    let scratch = Reservation::new(None, 2 * HUGE_PAGE_SIZE).ok()?;
    let start = Addr(scratch.span().start.0.next_multiple_of(HUGE_PAGE_SIZE));
    let block = Span::at(start, HUGE_PAGE_SIZE);
    scratch.protect(block, libc::PROT_READ | libc::PROT_WRITE).ok()?;
    Some((scratch, block))
}

/// Some kernels that split a frame replace its pages of zeroes with the shared zero page, and forget
/// that they were write-protected. `None` if there is no frame to try it on.
fn split_keeps_protection() -> Option<bool> {
    let (scratch, block) = writable_block()?;
    // SAFETY: no Rust object lives in the reservation.
    let store = |at| unsafe { access::write(block, at, &[0]) };
    store(block.start).ok()?;
    scratch.advise(block, MADV_COLLAPSE).ok()?;
    // SAFETY: as above, and the reservation outlives it.
    let userfault = unsafe { Userfault::register(iter::once(block)) }.ok()?;
    userfault.set_protected(block, true).ok()?;
    // This splits a frame that it covers in part, but says nothing if the frame is busy.
    for _ in 0..3 {
        scratch.advise(block.start.page().span(), libc::MADV_COLD).ok()?;
    }
    Some(store(block.start + PAGE_SIZE).is_err())
}
