//! Fresh huge frames, made outside the window and then moved into it.
//!
//! Userfaultfd can copy only into small frames, but from Linux 6.8 it can move a huge one.

use std::io;

use parking_lot::Mutex;
use tessellate_types::{Addr, Span};

use super::reservation::Reservation;
use super::userfault::Userfault;
use super::{HUGE_PAGE_SIZE, access};

/// As many threads as this can each be preparing one.
const SLOTS: u64 = 64;

pub struct HugeFramePool {
    reservation: Reservation,
    /// The last may still have a frame that was not used.
    vacant: Mutex<Vec<Addr>>,
}

/// [`HUGE_PAGE_SIZE`] of zeroes, for [`Window::install_huge`](super::Window::install_huge).
pub struct HugeFrame<'a> {
    frame_pool: &'a HugeFramePool,
    start: Addr,
}

impl HugeFramePool {
    pub fn new() -> io::Result<HugeFramePool> {
        let reservation = Reservation::new(None, (SLOTS + 1) * HUGE_PAGE_SIZE)?;
        let first = Addr(reservation.span().start.0.next_multiple_of(HUGE_PAGE_SIZE));
        let slots = Span::at(first, SLOTS * HUGE_PAGE_SIZE);
        reservation.protect(slots, libc::PROT_READ | libc::PROT_WRITE)?;
        reservation.advise(slots, libc::MADV_HUGEPAGE)?;
        let vacant = Mutex::new((0..SLOTS).map(|slot| first + slot * HUGE_PAGE_SIZE).collect());
        Ok(HugeFramePool { reservation, vacant })
    }

    pub fn take(&self) -> Option<HugeFrame<'_>> {
        let frame = HugeFrame { frame_pool: self, start: self.vacant.lock().pop()? };
        // A store takes no lock that `mprotect` would wait for, as asking to populate does.
        // SAFETY: no Rust object lives in the reservation.
        unsafe { access::write(self.reservation.span(), frame.start, &[0]) }.ok()?;
        Some(frame)
    }
}

impl HugeFrame<'_> {
    /// Returns whether it all went. If the kernel had no huge frame, only the first page does.
    pub(super) fn move_to(self, userfault: &Userfault, to: Addr) -> bool {
        // SAFETY: no Rust object lives in the reservation.
        let is_whole =
            unsafe { userfault.take_from(self.start, Span::at(to, HUGE_PAGE_SIZE)) }.is_ok();
        if !is_whole {
            // Or the slot could be left with a table of small pages, and never get a huge one.
            let _ = self.frame_pool.reservation.drop_pages(&[Span::at(self.start, HUGE_PAGE_SIZE)]);
        }
        is_whole
    }
}

impl Drop for HugeFrame<'_> {
    fn drop(&mut self) {
        self.frame_pool.vacant.lock().push(self.start);
    }
}
