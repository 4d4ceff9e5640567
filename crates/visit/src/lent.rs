//! The host's copies of a visitor's lent pages.

use tessellate_types::{Addr, PAGE_SIZE, Page};

use crate::patch::LINE;
use crate::{Patch, Visitor};

const PAGE: usize = PAGE_SIZE as usize;

pub struct Lent {
    pub page: Page,
    bytes: Box<[u8; PAGE]>,
    absent_lines: u64,
    changed_lines: u64,
    is_used: bool,
}

impl Lent {
    pub fn unpack<'a>(visitor: &Visitor, room: &'a mut Vec<Lent>) -> &'a mut [Lent] {
        let new = || Lent {
            page: Page(0),
            bytes: Box::new([0; PAGE]),
            absent_lines: 0,
            changed_lines: 0,
            is_used: false,
        };
        room.resize_with(room.len().max(visitor.lent.len()), new);
        for (lent, (page, patch)) in room.iter_mut().zip(&visitor.lent) {
            (lent.page, lent.changed_lines, lent.is_used) = (*page, 0, false);
            lent.absent_lines = patch.left_out;
            lent.bytes.fill(0);
            patch.apply(&mut *lent.bytes);
        }
        &mut room[..visitor.lent.len()]
    }

    /// Its changes, if it was used.
    pub fn patch(&self) -> Option<(Page, Patch)> {
        let patch = || Patch::of_lines(&*self.bytes, |n, _| self.changed_lines >> n & 1 == 1);
        self.is_used.then(|| (self.page, patch()))
    }

    /// Up to the end of the page, or to a line that was not sent.
    #[inline(always)]
    pub fn bytes_from(&mut self, offset: usize) -> Option<&mut [u8]> {
        let lines = (self.absent_lines >> (offset / LINE)).trailing_zeros() as usize;
        (lines > 0).then(|| &mut self.bytes[offset..PAGE.min((offset / LINE + lines) * LINE)])
    }

    /// At most a line's worth, within those.
    #[inline(always)]
    pub fn write(&mut self, offset: usize, new: &[u8]) {
        self.bytes[offset..][..new.len()].copy_from_slice(new);
        self.changed_lines |= 1 << (offset / LINE) | 1 << ((offset + new.len() - 1) / LINE);
    }
}

#[inline(always)]
pub fn use_lent(lent: &mut [Lent], addr: Addr) -> Option<&mut Lent> {
    let lent = lent.iter_mut().find(|it| it.page == addr.page())?;
    lent.is_used = true;
    Some(lent)
}
