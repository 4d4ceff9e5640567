//! Blocks that are mappings of their own. The page before each says where its mapping is.

use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use crate::PAGE;
use crate::arena::invalid;
use crate::layout::OwnPage;
use crate::system::{self, Commit};

const ADDRESS_SPACE: usize = 1 << 47;

/// How many there are, and their bytes.
static TOTALS: OwnPage<[AtomicUsize; 2]> = OwnPage([const { AtomicUsize::new(0) }; 2]);

#[derive(Clone, Copy)]
pub struct Huge {
    /// The complement of the block's address, which other memory is unlikely to hold.
    check: usize,
    start: usize,
    len: usize,
}

impl Huge {
    pub fn allocate(size: usize, alignment: usize) -> Option<usize> {
        let len = size.checked_add(alignment.max(PAGE))?.checked_next_multiple_of(PAGE)?;
        let start = (len < ADDRESS_SPACE).then(|| system::map(0, len, Commit::Checked))??;
        Some(Huge::record((start + PAGE).next_multiple_of(alignment), start, len))
    }

    /// # Safety
    /// The program must have been given `block`.
    pub unsafe fn of(block: usize) -> Huge {
        // SAFETY: the caller's promise.
        let header =
            block.is_multiple_of(PAGE).then(|| unsafe { *((block - PAGE) as *const Huge) });
        header.filter(|it| it.check == !block).unwrap_or_else(|| invalid())
    }

    pub fn size(self) -> usize {
        self.start + self.len - !self.check
    }

    /// # Safety
    /// The program must have given up the block.
    pub unsafe fn free(self) {
        self.forget();
        // SAFETY: the caller's promise.
        unsafe { system::unmap(self.start, self.len) }
    }

    /// # Safety
    /// If it succeeds, the program must give up the old address.
    pub unsafe fn resize(self, size: usize) -> Option<usize> {
        let offset = !self.check - self.start;
        let len = size.checked_add(offset)?.checked_next_multiple_of(PAGE)?;
        if len == self.len {
            return Some(!self.check);
        }
        // SAFETY: the caller's promise.
        let start = unsafe { system::remap(self.start, self.len, len)? };
        self.forget();
        Some(Huge::record(start + offset, start, len))
    }

    pub fn totals() -> [usize; 2] {
        TOTALS.0.each_ref().map(|total| total.load(Relaxed))
    }

    fn record(block: usize, start: usize, len: usize) -> usize {
        // SAFETY: that page is part of the mapping, and not of the block.
        unsafe { ((block - PAGE) as *mut Huge).write(Huge { check: !block, start, len }) };
        TOTALS.0[0].fetch_add(1, Relaxed);
        TOTALS.0[1].fetch_add(len, Relaxed);
        block
    }

    fn forget(self) {
        TOTALS.0[0].fetch_sub(1, Relaxed);
        TOTALS.0[1].fetch_sub(self.len, Relaxed);
    }
}
