//! The part of a heap that is behind its lock: slabs of small blocks, and runs for larger ones.

use core::cell::Cell;

use crate::classes::{CLASSES, Class, LARGEST_SMALL};
use crate::layout::{HeapId, Label, Link, Run, Segment, Tier, Use};
use crate::runs::Runs;
use crate::{PAGE, limits, system};

/// Room in earlier threads' slabs is left unused until slabs have this much room, and an eighth of their size.
const TOLERATED_ROOM: usize = 2 << 20;

struct Slabs {
    /// Those with room, which the heap's present thread opened.
    open: Link,
    /// Those with room, which hold earlier threads' blocks.
    inherited: Link,
}

pub struct Arena {
    pub id: Cell<HeapId>,
    generation: Cell<u8>,
    slab_bytes: Cell<usize>,
    /// In slabs.
    given_bytes: Cell<usize>,
    apart_pages: Cell<usize>,
    pub runs: Runs,
    slabs: [Slabs; CLASSES],
}

impl Arena {
    pub fn begin(&self, id: HeapId) {
        self.id.set(id);
        if id == HeapId::FIRST {
            limits::measure_machine();
        }
        self.runs.most_kept_pages.set(limits::kept_pages(id));
    }

    /// Returns the next thread's generation.
    pub fn on_exit(&'static self) -> u8 {
        for slabs in &self.slabs {
            while let Some(slab) = slabs.open.get() {
                slab.unlink();
                slab.push_on(&slabs.inherited);
            }
        }
        self.generation.update(|generation| generation.wrapping_add(2));
        self.generation.get()
    }

    pub fn has_room_for(&self, class: Class) -> bool {
        self.slabs[class.index()].open.get().is_some()
    }

    /// Gives out blocks from one slab, in ascending order, and returns how many.
    pub fn take_small(&'static self, class: Class, into: &[Cell<usize>]) -> usize {
        let Some(slab) = self.slab_for(class) else { return 0 };
        let (start, size, mut count) = (slab.start(), class.size(), 0);
        for (word, vacant) in slab.vacant.iter().enumerate() {
            let mut bits = vacant.get();
            while bits != 0 && count < into.len() {
                into[count].set(start + (word * 64 + bits.trailing_zeros() as usize) * size);
                bits &= bits - 1;
                count += 1;
            }
            vacant.set(bits);
        }
        slab.given.update(|given| given + count as u16);
        self.given_bytes.update(|bytes| bytes + count * size);
        if slab.vacant.iter().all(|bits| bits.get() == 0) {
            slab.unlink();
        }
        count
    }

    /// A small block with pages to itself, unless too many have those.
    pub fn take_apart(&'static self, class: Class) -> Option<usize> {
        if self.apart_pages.get() >= limits::apart_pages() {
            return None;
        }
        let slab = self.open(class, class.size().div_ceil(PAGE), Use::Apart)?;
        slab.vacant.iter().for_each(|vacant| vacant.set(0));
        slab.given.set(1);
        self.apart_pages.update(|pages| pages + slab.pages());
        self.given_bytes.update(|bytes| bytes + class.size());
        // If each were at the start of its page, they would all compete for one set of the CPU's cache.
        Some(slab.start() + slab.first() % (slab.pages() * PAGE / class.size()) * class.size())
    }

    /// A block of whole pages, with `spare` free ones after it, and how many bytes at its start may have content.
    pub fn take_large(
        &'static self,
        pages: usize,
        alignment: usize,
        spare: usize,
    ) -> Option<(usize, usize)> {
        let tier = Tier::of((pages * PAGE).max(LARGEST_SMALL + 1));
        let room = pages + spare + (alignment - 1) / PAGE;
        let (run, dirty_pages) = self.runs.take(Label { owner: self.id.get(), tier }, room)?;
        let skipped = (run.start().next_multiple_of(alignment) - run.start()) / PAGE;
        let run = self.runs.trim(run, skipped, pages, dirty_pages);
        Some((run.start(), dirty_pages.saturating_sub(skipped).min(pages) * PAGE))
    }

    /// Whether the block of whole pages could change its size where it is.
    pub fn resize(&'static self, run: &'static Run, pages: usize) -> bool {
        if pages < run.pages() {
            self.runs.trim(run, 0, pages, run.pages());
        }
        pages * PAGE <= run.segment().label().tier.largest() && self.runs.grow(run, pages)
    }

    /// Returns its size.
    pub fn free(&'static self, block: usize) -> usize {
        let Some(segment) = Segment::of(block) else { invalid() };
        let entry = segment.entry_at(block);
        let run = segment.descriptor(entry.descriptor);
        match run.usage.get() {
            Use::Block if run.start() == block => {
                let size = run.pages() * PAGE;
                self.runs.give_back(run, Use::Dirty);
                return size;
            }
            Use::Slab | Use::Apart => {}
            _ => invalid(),
        }
        let (shape, offset) = (entry.class.shape(), block.wrapping_sub(run.start()));
        let index = offset.wrapping_mul(shape.reciprocal as usize) >> 32;
        let Some(vacant) = run.vacant.get(index / 64) else { invalid() };
        if index * usize::from(shape.size) != offset || vacant.get() >> (index % 64) & 1 != 0 {
            invalid();
        }
        vacant.update(|bits| bits | 1 << (index % 64));
        run.given.update(|given| given - 1);
        self.given_bytes.update(|bytes| bytes - usize::from(shape.size));

        let slabs = &self.slabs[entry.class.index()];
        let is_own = entry.generation == self.generation.get();
        if run.given.get() == 0 {
            if run.usage.get() == Use::Apart {
                self.apart_pages.update(|pages| pages - run.pages());
            }
            run.unlink();
            self.slab_bytes.update(|bytes| bytes - run.pages() * PAGE);
            self.runs.give_back(run, Use::Dirty);
        } else if run.from.get().is_none() {
            run.push_on(if is_own { &slabs.open } else { &slabs.inherited });
        }
        shape.size.into()
    }

    /// The bytes of its pages in use, and of those the bytes that are not given out.
    pub fn usage(&self) -> (usize, usize) {
        (self.runs.used_pages.get() * PAGE, self.slab_bytes.get() - self.given_bytes.get())
    }

    fn slab_for(&'static self, class: Class) -> Option<&'static Run> {
        let slabs = &self.slabs[class.index()];
        let is_wasteful = || {
            self.usage().1
                > TOLERATED_ROOM + self.slab_bytes.get() / 8 + self.apart_pages.get() * PAGE
        };
        let reused = slabs.open.get().or_else(|| slabs.inherited.get().filter(|_| is_wasteful()));
        reused.or_else(|| {
            let slab = self.open(class, class.shape().slab_pages.into(), Use::Slab)?;
            let blocks = slab.pages() * PAGE / class.size();
            for (word, vacant) in slab.vacant.iter().enumerate() {
                vacant.set(!u64::MAX.unbounded_shl(blocks.saturating_sub(word * 64) as u32));
            }
            slab.push_on(&slabs.open);
            Some(slab)
        })
    }

    fn open(&'static self, class: Class, pages: usize, usage: Use) -> Option<&'static Run> {
        let label = Label { owner: self.id.get(), tier: Tier::of(class.size()) };
        let (slab, _) = self.runs.take(label, pages)?;
        slab.usage.set(usage);
        // No thread has an odd generation, so none caches such a block.
        slab.enter(0..pages, class, self.generation.get() | u8::from(usage == Use::Apart));
        self.slab_bytes.update(|bytes| bytes + pages * PAGE);
        Some(slab)
    }
}

pub fn invalid() -> ! {
    system::fail("free(): double free or invalid pointer\n")
}
