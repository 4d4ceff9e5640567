//! Where other threads leave a heap's blocks.
//!
//! Emptying it can take seconds, since the heap's records may be on other nodes. So it has two trays,
//! and threads fill one while the other is emptied. If the owner is slow to do that, one thread helps.
//!
//! A tray's pages may be on other nodes too. So a thread only reserves its slots under the lock, which
//! needs nothing but the lock's own page, and a thousand threads can then fill theirs at once.

use core::cell::Cell;
use core::ops::Range;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use crate::layout::{HeapId, Tier};
use crate::lock::Lock;
use crate::system::{self, Commit};
use crate::{Advice, PAGE, limits};

/// If an inbox stands for more memory than so many batches, its owner may be asleep or gone.
const BATCHES: usize = 2;
const USUAL_BLOCKS: usize = 15 << 10;
/// A thread with no heap yet sends a few dozen blocks one by one, and a whole pool may do so at once.
const TRICKLED_BLOCKS: usize = 64 << 10;
const SPILLED_BLOCKS: usize = 4 << 20;
/// A large heap can wait for this share of its memory, and give the same share of that to its trays.
const TOLERATED_SHARE: usize = 32;
/// Beside a count of writers: the tray is closed, and a thread waits for them.
const AWAITED: u32 = 1 << 31;

type Spill = [Cell<usize>; SPILLED_BLOCKS];

struct Tray {
    len: Cell<usize>,
    /// Mapped when it is first needed.
    spill: Cell<Option<&'static Spill>>,
}

impl Tray {
    /// Returns which slots, if there is room.
    fn reserve(&self, count: usize) -> Option<Range<usize>> {
        let len = self.len.get() + count;
        if len > USUAL_BLOCKS && self.spill.get().is_none() {
            let start = system::map(0, size_of::<Spill>(), Commit::Unchecked);
            // SAFETY: it is mapped for good, is used for nothing else, and is valid as zeroes.
            self.spill.set(start.map(|start| unsafe { &*(start as *const Spill) }));
        }
        (len <= USUAL_BLOCKS + self.spilled().len()).then(|| self.len.replace(len)..len)
    }

    fn spilled(&self) -> &'static [Cell<usize>] {
        self.spill.get().map_or(&[], |spill| spill)
    }
}

struct Trays {
    /// The one that is being filled.
    open: Cell<usize>,
    has_helper: Cell<bool>,
    both: [Tray; 2],
}

/// Some of a tray, which one thread has to itself.
struct Slots {
    tray: usize,
    range: Range<usize>,
    spilled: &'static [Cell<usize>],
}

/// What to do if another thread is posting. That one may be waiting for a page, behind hundreds more.
pub enum IfBusy {
    Wait,
    Leave,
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
    /// It is zero unless the heap is large.
    tolerated_bytes: AtomicUsize,
    expects_crowd: AtomicBool,
    is_deserted: AtomicBool,
    /// For each tray, the threads that have yet to fill their slots.
    writers: [AtomicU32; 2],
    /// The address of the slot after the last that was reserved, or zero. It is only a hint.
    next_slot: AtomicUsize,
    trays: Lock<Trays>,
    blocks: [[Cell<usize>; USUAL_BLOCKS]; 2],
}

impl Inbox {
    pub fn post(&'static self, tier: Tier, blocks: &[usize]) -> Posted {
        let Some((slots, posted)) = self.reserve(tier, blocks.len()) else {
            return Posted::Refused;
        };
        self.fill(slots, blocks);
        if matches!(posted, Posted::NeedsHelp) && self.tolerated_bytes.load(Relaxed) > 0 {
            system::hint(Advice::Empty, &self.heads());
        }
        posted
    }

    fn reserve(&'static self, tier: Tier, count: usize) -> Option<(Slots, Posted)> {
        let usual_bytes = BATCHES * limits::waiting_bytes();
        // From each thread, far less than may wait in its outbox.
        let from_crowd = usize::from(HeapId::next().0) * limits::slack_bytes() / 4;
        self.trays.with(|trays| {
            let from_crowd = if self.expects_crowd.load(Relaxed) { from_crowd } else { 0 };
            let (open, tolerated) =
                (trays.open.get(), self.tolerated_bytes.load(Relaxed).max(from_crowd));
            let range = trays.both[open].reserve(count)?;
            self.writers[open].fetch_add(1, Relaxed);
            let next = self.blocks[open].get(range.end).map_or(0, |it| it.as_ptr() as usize);
            self.next_slot.store(next, Relaxed);
            let bytes = self.bytes.load(Relaxed) + count * tier.largest();
            self.bytes.store(bytes, Relaxed);
            let most_blocks = tolerated / TOLERATED_SHARE / size_of::<usize>();
            let usual_bytes = if self.is_deserted.load(Relaxed) {
                BATCHES * limits::slack_bytes()
            } else {
                usual_bytes
            };
            let is_full = bytes
                > usual_bytes.max(tolerated) * self.overestimate.load(Relaxed).max(1)
                || range.end > most_blocks.clamp(USUAL_BLOCKS / 4 * 3, SPILLED_BLOCKS / 4);
            let is_trickle = count == 1 && tier == Tier::of(0) && range.end < TRICKLED_BLOCKS;
            let needs_help = is_full && !is_trickle && !trays.has_helper.replace(true);
            let slots = Slots { tray: open, range, spilled: trays.both[open].spilled() };
            Some((slots, if needs_help { Posted::NeedsHelp } else { Posted::Done }))
        })
    }

    fn fill(&self, slots: Slots, blocks: &[usize]) {
        let writers = &self.writers[slots.tray];
        self.cells(slots).zip(blocks).for_each(|(slot, &block)| slot.set(block));
        if writers.fetch_sub(1, Release) == AWAITED + 1 {
            system::wake_one(writers);
        }
    }

    fn cells(&self, Slots { tray, range, spilled }: Slots) -> impl Iterator<Item = &Cell<usize>> {
        self.blocks[tray].iter().chain(spilled).skip(range.start).take(range.len())
    }

    /// The page that every posting writes to.
    pub fn head(&self) -> [usize; 2] {
        [&raw const *self as usize, PAGE]
    }

    /// Where so many blocks are likely to go, if that is known.
    pub fn next_slots(&self, count: usize) -> Option<[usize; 2]> {
        let next = self.next_slot.load(Relaxed);
        (next != 0).then(|| [next, (count * size_of::<usize>()).min(4 * PAGE)])
    }

    /// The pages that a posting is likely to write to.
    pub fn heads(&self) -> [[usize; 2]; 2] {
        self.blocks.each_ref().map(|blocks| [blocks.as_ptr() as usize / PAGE * PAGE, 4 * PAGE])
    }

    /// Whether whoever empties it has fallen so far behind that no more should be left there.
    pub fn is_overflowing(&self) -> bool {
        let of_threads = usize::from(HeapId::next().0) * BATCHES * limits::slack_bytes();
        let most = BATCHES * (limits::MOST_WAITING_BYTES + self.tolerated_bytes.load(Relaxed))
            + of_threads;
        self.bytes.load(Relaxed) / self.overestimate.load(Relaxed).max(1) > most
    }

    pub fn end_help(&'static self) {
        self.trays.with(|trays| trays.has_helper.set(false));
    }

    /// The caller has locked the heap's arena. `free` returns the block's size. An empty inbox is only
    /// read, so its page stays where it is.
    pub fn drain(&'static self, if_busy: IfBusy, free: impl FnMut(usize) -> usize) {
        if self.bytes.load(Relaxed) == 0 {
            return;
        }
        let close = |trays: &Trays| {
            let tray = trays.open.replace(trays.open.get() ^ 1);
            self.next_slot.store(self.blocks[tray ^ 1].as_ptr() as usize, Relaxed);
            let (range, spilled) = (0..trays.both[tray].len.take(), trays.both[tray].spilled());
            (Slots { tray, range, spilled }, self.bytes.swap(0, Relaxed))
        };
        let is_quiet = |trays: &Trays| self.writers[trays.open.get()].load(Relaxed) == 0;
        let closed = match if_busy {
            IfBusy::Wait => Some(self.trays.with(close)),
            IfBusy::Leave => self.trays.try_with(|it| is_quiet(it).then(|| close(it))).flatten(),
        };
        let Some((slots, bytes)) = closed else { return };
        let writers = &self.writers[slots.tray];
        while let count @ 1.. = writers.fetch_or(AWAITED, Acquire) & !AWAITED {
            system::wait(writers, count | AWAITED);
        }
        // Until the next call, only the arena's lock guards this tray.
        writers.store(0, Relaxed);
        let freed: usize = self.cells(slots).map(Cell::get).map(free).sum();
        self.overestimate.store(bytes / freed.max(1), Relaxed);
    }

    /// The heap's thread may hand blocks to all the others, whose batches then come back at about the same time.
    pub fn expect_crowd(&self) {
        self.expects_crowd.store(true, Relaxed);
    }

    /// Whether the heap may have no thread for a long time.
    pub fn set_deserted(&self, is_deserted: bool) {
        if self.is_deserted.load(Relaxed) != is_deserted {
            self.is_deserted.store(is_deserted, Relaxed);
        }
    }

    /// The heap has so many bytes in use. For a small one, this too only reads.
    pub fn scale_to(&self, used_bytes: usize) {
        let step = BATCHES * limits::MOST_WAITING_BYTES;
        let tolerated = used_bytes / TOLERATED_SHARE / step * step;
        if self.tolerated_bytes.load(Relaxed) != tolerated {
            self.tolerated_bytes.store(tolerated, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn empty() -> &'static Inbox {
        let start = system::map(0, size_of::<Inbox>(), Commit::Checked).unwrap();
        // SAFETY: it is never unmapped, and is valid as zeroes.
        unsafe { &*(start as *const Inbox) }
    }

    #[test]
    fn a_thread_that_is_slow_to_fill_its_slots_holds_up_only_the_owner() {
        let (inbox, tier) = (empty(), Tier::of(1));
        let (slots, _) = inbox.reserve(tier, 2).unwrap();
        assert!(matches!(inbox.post(tier, &[3]), Posted::Done));
        let start = &raw const *inbox as usize;
        let owner = std::thread::spawn(move || {
            let mut freed = Vec::new();
            // SAFETY: it is that inbox, which is made to be shared.
            unsafe { &*(start as *const Inbox) }.drain(IfBusy::Wait, |block| {
                freed.push(block);
                16
            });
            freed
        });
        while inbox.writers[0].load(Relaxed) < AWAITED && !owner.is_finished() {
            std::thread::yield_now();
        }
        inbox.fill(slots, &[1, 2]);
        assert_eq!(owner.join().unwrap(), [1, 2, 3]);
    }

    #[test]
    fn a_large_heap_is_helped_later() {
        let (inbox, batch) = (empty(), [1; 1024]);
        inbox.scale_to(8 << 30);
        let is_done = |_: &u32| matches!(inbox.post(Tier::of(1), &batch), Posted::Done);
        assert_eq!((0..).take_while(is_done).count(), 256);
    }

    #[test]
    fn any_number_of_blocks_can_be_left_while_one_helper_empties_it() {
        let inbox = empty();
        let (all, mut freed) = (Vec::from_iter(0..10 * USUAL_BLOCKS), Vec::new());
        let (early, late) = all.split_at(USUAL_BLOCKS);
        assert!(matches!(inbox.post(Tier::of(1), early), Posted::NeedsHelp));
        for _ in 0..2 {
            inbox.drain(IfBusy::Wait, |block| {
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
