//! Where other threads leave a heap's blocks.
//!
//! Emptying it can take seconds, since the heap's records may be on other nodes. So it has two trays,
//! and threads fill one while the other is emptied. If the owner is slow to do that, one thread helps.

use core::cell::Cell;
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use crate::layout::Tier;
use crate::lock::Lock;
use crate::system::{self, Commit};
use crate::{PAGE, limits};

/// If an inbox stands for more memory than so many batches, its owner may be asleep or gone.
const BATCHES: usize = 2;
const USUAL_BLOCKS: usize = 15 << 10;
const SPILLED_BLOCKS: usize = 4 << 20;

type Spill = [Cell<usize>; SPILLED_BLOCKS];

#[repr(C)]
struct Tray {
    len: Cell<usize>,
    /// Mapped when it is first needed.
    spill: Cell<Option<&'static Spill>>,
    blocks: [Cell<usize>; USUAL_BLOCKS],
}

impl Tray {
    fn slots(&self) -> impl Iterator<Item = &Cell<usize>> {
        self.blocks.iter().chain(self.spill.get().map_or(&[][..], |spill| spill))
    }

    /// Whether there was room.
    fn extend(&self, blocks: &[usize]) -> bool {
        let len = self.len.get() + blocks.len();
        if len > USUAL_BLOCKS && self.spill.get().is_none() {
            let start = system::map(0, size_of::<Spill>(), Commit::Unchecked);
            // SAFETY: it is mapped for good, is used for nothing else, and is valid as zeroes.
            self.spill.set(start.map(|start| unsafe { &*(start as *const Spill) }));
        }
        let has_room = len <= USUAL_BLOCKS + self.spill.get().map_or(0, |spill| spill.len());
        if has_room {
            let slots = self.slots().skip(self.len.replace(len));
            slots.zip(blocks).for_each(|(slot, &block)| slot.set(block));
        }
        has_room
    }
}

#[repr(C)]
struct Trays {
    /// The one that is being filled.
    open: Cell<usize>,
    has_helper: Cell<bool>,
    both: [Tray; 2],
}

pub enum Posted {
    Done,
    /// The caller must empty the inbox, and then call [`Inbox::end_help`].
    NeedsHelp,
    Refused,
}

#[repr(C)]
pub struct Inbox {
    /// The most memory that the open tray's blocks could be. Changed only under the lock.
    bytes: AtomicUsize,
    /// By what factor that was too high when it was last emptied.
    overestimate: AtomicUsize,
    trays: Lock<Trays>,
}

impl Inbox {
    pub fn post(&'static self, tier: Tier, blocks: &[usize]) -> Posted {
        let most_bytes = BATCHES * limits::waiting_bytes();
        self.trays.with(|trays| {
            let tray = &trays.both[trays.open.get()];
            if !tray.extend(blocks) {
                return Posted::Refused;
            }
            let bytes = self.bytes.load(Relaxed) + blocks.len() * tier.largest();
            self.bytes.store(bytes, Relaxed);
            let is_full = bytes > most_bytes * self.overestimate.load(Relaxed).max(1)
                || tray.len.get() > USUAL_BLOCKS / 4 * 3;
            if is_full && !trays.has_helper.replace(true) {
                Posted::NeedsHelp
            } else {
                Posted::Done
            }
        })
    }

    /// The pages that any posting writes to.
    pub fn heads(&self) -> [[usize; 2]; 2] {
        let first = &raw const *self as usize;
        [[first, PAGE], [first + size_of::<Tray>() / PAGE * PAGE, PAGE]]
    }

    pub fn end_help(&'static self) {
        self.trays.with(|trays| trays.has_helper.set(false));
    }

    /// The caller has locked the heap's arena. `free` returns the block's size. An empty inbox is only
    /// read, so its page stays where it is.
    pub fn drain(&'static self, free: impl FnMut(usize) -> usize) {
        if self.bytes.load(Relaxed) > 0 {
            let (tray, bytes) = self.trays.with(|trays| {
                let full = trays.open.replace(trays.open.get() ^ 1);
                (&trays.both[full], self.bytes.swap(0, Relaxed))
            });
            // Until the next call, only the arena's lock guards this tray.
            let freed: usize = tray.slots().take(tray.len.take()).map(Cell::get).map(free).sum();
            self.overestimate.store(bytes / freed.max(1), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_blocks_can_be_left_while_one_helper_empties_it() {
        let start = system::map(0, size_of::<Inbox>(), Commit::Checked).unwrap();
        // SAFETY: it is never unmapped, and is valid as zeroes.
        let inbox = unsafe { &*(start as *const Inbox) };
        let (all, mut freed) = (Vec::from_iter(0..10 * USUAL_BLOCKS), Vec::new());
        let (early, late) = all.split_at(USUAL_BLOCKS);
        assert!(matches!(inbox.post(Tier::of(1), early), Posted::NeedsHelp));
        for _ in 0..2 {
            inbox.drain(|block| {
                for batch in late.chunks(1000).take_while(|_| block == 0) {
                    assert!(matches!(inbox.post(Tier::of(1), batch), Posted::Done));
                }
                freed.push(block);
                16
            });
        }
        assert!(freed == all);
    }
}
