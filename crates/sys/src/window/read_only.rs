//! A huge frame for pages that are write-protected.
//!
//! The kernel collapses no such pages, and a frame that userfaultfd moves in is writable for a moment.
//! So the block's own piece of the window is moved aside, where it has no write-protection, and is
//! collapsed there. It comes back without the right to write, and gets that last.

use std::io;

use parking_lot::Mutex;
use tessellate_types::{Addr, Prot, Span};

use super::huge::writable_block;
use super::reservation::Reservation;
use super::{HUGE_PAGE_SIZE, Window, must};
use crate::checked;

/// Where a block is moved to. `None` if there is no such place, or no longer.
pub struct Siding(Mutex<Option<(Reservation, Span)>>);

impl Siding {
    pub fn new() -> Siding {
        Siding(Mutex::new(writable_block()))
    }
}

impl Window {
    /// As [`Window::collapse`], for pages that are all present and write-protected, and all have the
    /// protection `prot`. Nothing else may change either state meanwhile, and any access may fault.
    pub fn collapse_protected(&self, start: Addr, prot: Prot) -> bool {
        let (block, mut siding) = (Span::at(start, HUGE_PAGE_SIZE), self.siding.0.lock());
        let (Some(huge), Some((scratch, aside))) = (&self.huge, &*siding) else { return false };
        let window = self.reservation_at(start);
        assert!(window.span().covers(block), "{block:?} is outside the window");
        huge.warm_a_frame();
        // SAFETY: both are in reservations, where no Rust object lives.
        if unsafe { move_pages(block, aside.start) }.is_err() {
            // The kernel may have unmapped it first, and then its addresses are not ours any more.
            std::mem::forget(siding.take());
            return false;
        }
        let is_huge = scratch.advise(*aside, super::huge::MADV_COLLAPSE).is_ok();
        let bring_back = || {
            scratch.protect(*aside, libc::PROT_READ)?;
            // SAFETY: as above.
            unsafe { move_pages(*aside, start) }?;
            // SAFETY: it was registered before, for as long.
            unsafe { self.userfault.watch(block) }?;
            self.userfault.set_protected(block, true)?;
            window.protect(block, prot.0.into())
        };
        must("bring back", block, bring_back());
        is_huge
    }
}

/// Leaves `from` mapped as it was, with its pages absent.
///
/// # Safety
/// No Rust object may live at either place.
unsafe fn move_pages(from: Span, to: Addr) -> io::Result<()> {
    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED | libc::MREMAP_DONTUNMAP;
    let (start, len) = (from.start.0, from.len());
    // SAFETY: the caller has promised that.
    checked(unsafe { libc::syscall(libc::SYS_mremap, start, len, len, flags, to.0) }).map(drop)
}

#[test]
fn no_store_gets_in_and_no_load_goes_wrong_while_blocks_are_collapsed() {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    const BLOCKS: u64 = 64;
    let (window, start) = Window::scratch((BLOCKS + 1) * HUGE_PAGE_SIZE).unwrap();
    let first = Addr(start.0.next_multiple_of(HUGE_PAGE_SIZE));
    let all = Span::at(first, BLOCKS * HUGE_PAGE_SIZE);
    window.set_prot(all, Prot::READ_WRITE).unwrap();
    window.install(first, &vec![7; all.len() as usize], false);
    let target = AtomicU64::new(first.0);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while let at @ 1.. = target.load(Relaxed) {
                assert!(window.try_write(Addr(at), &[9]).is_err(), "a store got in");
                assert_eq!(window.try_load_u32(Addr(at)).unwrap_or(0x0707_0707), 0x0707_0707);
            }
        });
        for block in (0..BLOCKS).map(|number| first + number * HUGE_PAGE_SIZE) {
            target.store(block.0, Relaxed);
            window.collapse_protected(block, Prot::READ_WRITE);
        }
        target.store(0, Relaxed);
    });

    let starts_inside = |line: &&str| {
        let start = u64::from_str_radix(line.split('-').next().unwrap(), 16).unwrap();
        all.contains(Addr(start))
    };
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    assert_eq!(maps.lines().filter(starts_inside).count(), 1, "the pieces did not merge again");
    let [writable, absent, kept] = [0, 1, 2].map(|page| first + page * tessellate_types::PAGE_SIZE);
    window.unprotect(writable.page().span());
    window.drop_pages(absent.page().span());
    assert!(window.try_write(writable, &[9]).is_ok() && window.try_write(kept, &[9]).is_err());
    assert!(window.try_load_u32(absent).is_err());
    assert_eq!(window.try_load_u32(kept), Ok(0x0707_0707));
}
