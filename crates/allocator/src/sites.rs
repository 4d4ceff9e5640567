//! Which calls get a page to themselves.
//!
//! A parent makes a record for each of its workers, and side by side those would be falsely shared. They
//! cannot be told by their size, since the program's data has those sizes too. But they come from a place
//! in the program that is reached about once for each worker, and data comes from places that are reached
//! far more often. So each call site has some credit, which is restored whenever the parent makes a thread,
//! unless it has run out.

use core::cell::Cell;

use crate::classes::Class;
use crate::limits;

const SLOTS: usize = 4096;
/// A parent that sets more blocks apart between two threads has gone on to other work.
const MOST_FOR_A_THREAD: u8 = 32;
/// Odd, with its bits well mixed.
const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The return address of a call, mixed with the depth of the stack, which tells apart the callers of a
/// wrapper such as C++'s `new`.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Site(u64);

/// By a hash of site and class. A thread that is not a parent has none.
pub struct Credits {
    is_parent: Cell<bool>,
    /// How many threads it has made in a row, and how much credit it has spent since the last.
    team: Cell<u16>,
    spent: Cell<u8>,
    left: [Cell<u16>; SLOTS],
}

impl Credits {
    #[inline]
    fn slot(&self, site: Site, class: Class) -> &Cell<u16> {
        let key = site.0 ^ u64::from(class.0) << 48;
        &self.left[(key.wrapping_mul(SCATTER) >> (64 - SLOTS.ilog2())) as usize]
    }

    #[inline]
    pub fn has(&self, site: Site, class: Class) -> bool {
        self.is_parent.get() && self.slot(site, class).get() > 0
    }

    pub fn spend(&self, site: Site, class: Class) -> bool {
        self.has(site, class) && {
            self.slot(site, class).update(|left| left - 1);
            self.spent.update(|spent| spent.saturating_add(1));
            true
        }
    }

    pub fn restore(&self) {
        let is_new = !self.is_parent.replace(true);
        let goes_on = self.spent.take() <= MOST_FOR_A_THREAD && !is_new;
        self.team.update(|team| if goes_on { team.saturating_add(1) } else { 1 });
        let full = limits::apart_blocks(self.team.get().into());
        self.left.iter().for_each(|left| left.set(if is_new || left.get() > 0 { full } else { 0 }));
    }

    pub fn is_parent(&self) -> bool {
        self.is_parent.get()
    }

    pub fn withdraw(&self) {
        self.is_parent.set(false);
    }
}
