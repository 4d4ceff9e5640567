//! Write-protection in a step of its own, for kernels before 5.18.
//!
//! Those ignore the wish to install a page write-protected while its range is not writable. It is safe
//! until the range becomes so. So it is protected again, and no protection changes in between.

use std::iter;

use parking_lot::RwLock;
use tessellate_types::PAGE_SIZE;

use super::access;
use super::reservation::Reservation;
use super::userfault::Userfault;

/// Both steps are taken with it held for reading, and protections change with it held for writing.
pub fn lock_if_needed() -> Option<RwLock<()>> {
    (one_step_is_enough() != Some(true)).then(RwLock::default)
}

fn one_step_is_enough() -> Option<bool> {
    let scratch = Reservation::new(None, PAGE_SIZE).ok()?;
    let page = scratch.span();
    // SAFETY: no Rust object lives in the reservation, which outlives it.
    let userfault = unsafe { Userfault::register(iter::once(page)) }.ok()?;
    userfault.copy(page.start, &[0; PAGE_SIZE as usize], false).ok()?;
    scratch.protect(page, libc::PROT_READ | libc::PROT_WRITE).ok()?;
    // SAFETY: as above.
    Some(unsafe { access::write(page, page.start, &[0]) }.is_err())
}
