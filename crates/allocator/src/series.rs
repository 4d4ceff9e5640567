//! Which blocks are laid side by side in the order of their making, whatever their sizes.
//!
//! A parent makes several tiny blocks for each task that it hands out: a closure, a future's state, its result.
//! In slabs of their own sizes each would cost the worker a miss, in a page that hundreds of other tasks use.
//! They are known by their piling up: the parent keeps making blocks of those sizes by turns, and frees none.

use core::cell::Cell;

use crate::FEW_THREADS;
use crate::classes::Class;
use crate::layout::HeapId;

const LARGEST: usize = 256;
/// About 250 blocks.
const LEAST_REFILLS: u8 = 16;
/// Blocks of one size are in order anyway, and come sooner from a cache.
const MOST_ALIKE: u8 = 8;

/// Only a parent has one.
pub struct Series {
    /// Those of a pool take their heaps at their first tasks.
    has_workers: Cell<bool>,
    last: Cell<Class>,
    alike: Cell<u8>,
}

impl Series {
    /// The class's cache is empty. `refills` counts how often it has been since the thread freed such a block.
    pub fn takes(&self, class: Class, refills: &Cell<u8>) -> bool {
        if class.size() > LARGEST {
            return false;
        }
        if refills.get() < LEAST_REFILLS {
            refills.update(|count| count + 1);
            return false;
        }
        let is_alike = self.last.replace(class) == class;
        self.alike.update(|count| if is_alike { count.saturating_add(1) } else { 0 });
        self.has_workers.update(|has| has || usize::from(HeapId::next().0) > FEW_THREADS + 1);
        self.has_workers.get() && self.alike.get() < MOST_ALIKE
    }
}
