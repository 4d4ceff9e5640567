use std::iter::Sum;

use super::Holdings;

/// How many whole pages and markers of each kind are here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tally {
    /// See [`Holdings::dirty`].
    pub dirty: u64,
    /// Owned, and still as their mapping filled them.
    pub clean: u64,
    /// Another node owns them.
    pub copies: u64,
}

impl Tally {
    /// Summed over the nodes, this counts each page once.
    pub fn owned(self) -> u64 {
        self.dirty + self.clean
    }

    /// They can be dropped.
    pub fn spare(self) -> u64 {
        self.clean + self.copies
    }

    /// One extent's holdings have changed.
    pub(super) fn replace(&mut self, old: Holdings, new: Holdings) {
        if (old.resident, old.owned, old.clean) != (new.resident, new.owned, new.clean) {
            let (old, new) = (Tally::of(old), Tally::of(new));
            self.dirty = self.dirty + new.dirty - old.dirty;
            self.clean = self.clean + new.clean - old.clean;
            self.copies = self.copies + new.copies - old.copies;
        }
    }

    fn of(has: Holdings) -> Tally {
        let kinds = [has.dirty(), has.owned & has.clean, has.resident - has.owned];
        let [dirty, clean, copies] = kinds.map(|pages| pages.count().into());
        Tally { dirty, clean, copies }
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Tally>>(all: I) -> Tally {
        all.fold(Tally::default(), |sum, it| Tally {
            dirty: sum.dirty + it.dirty,
            clean: sum.clean + it.clean,
            copies: sum.copies + it.copies,
        })
    }
}
