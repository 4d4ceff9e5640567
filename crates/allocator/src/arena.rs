//! The part of a heap that is behind its lock: slabs of small blocks, and runs for larger ones.

use core::cell::Cell;

use crate::classes::{CLASSES, Class, LARGEST_SMALL};
use crate::layout::{Entry, HeapId, Label, Link, Run, Segment, TIERS, Tier, Use};
use crate::runs::Runs;
use crate::spans::Spans;
use crate::{Advice, PAGE, limits, mixed, system};

/// In pages.
const LARGEST_LEGACY: usize = 1024;
/// Whoever goes through a series in order needs long runs to read ahead in. They grow with the heap.
const SERIES_PAGES: (usize, usize) = (4, 64);

/// Slabs with room.
struct Lists {
    dense: Link,
    /// Those that have fallen to half full.
    sparse: Link,
}

impl Lists {
    /// The one to fill next.
    fn first(&'static self) -> Option<&'static Run> {
        self.dense.get().or_else(|| self.sparse.get().inspect(|slab| slab.move_to(&self.dense)))
    }
}

struct Slabs {
    /// Those which the heap's present thread opened.
    open: Lists,
    /// Those which hold earlier threads' blocks.
    inherited: Lists,
    /// Mixed ones, which may have a gap for this class, and are not tried for a larger one.
    mixed: Link,
}

pub struct Arena {
    pub id: Cell<HeapId>,
    generation: Cell<u8>,
    slab_bytes: Cell<usize>,
    /// What is not given out of each tier's slabs, but for those set apart.
    room: [Cell<usize>; TIERS],
    apart_pages: Cell<usize>,
    pub pages_since_collection: Cell<usize>,
    /// The mixed slab that a [series](crate::series) is filling, which counts as a block of it, and how far it has got.
    series: Link,
    series_offset: Cell<usize>,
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

    /// Tells the runtime of the slabs that the present thread has opened, and of the start of each
    /// larger block, unless there is so much that it is hardly for one other thread.
    pub fn bequeath(&'static self) {
        let (mut spans, mut total) = (Spans::new(), 0);
        for run in self.runs.in_first_segments(self.id.get()).take(4 * LARGEST_LEGACY) {
            let is_own = || run.segment().entry(run.first()).generation == self.generation.get();
            let pages = match run.usage.get() {
                Use::Slab if is_own() => run.pages(),
                Use::Block => 1,
                _ => continue,
            };
            total += pages;
            if total > LARGEST_LEGACY {
                return;
            }
            spans.add([run.start(), pages * PAGE]);
        }
        system::hint(Advice::Leave, spans.drain());
    }

    /// Returns the next thread's generation.
    pub fn on_exit(&'static self) -> u8 {
        self.series.take().inspect(|slab| self.release(slab, None));
        for Slabs { open, inherited, .. } in &self.slabs {
            for (from, to) in [(&open.dense, &inherited.dense), (&open.sparse, &inherited.sparse)] {
                while let Some(slab) = from.get() {
                    slab.move_to(to);
                }
            }
        }
        self.generation.update(|generation| generation.wrapping_add(2));
        self.generation.get()
    }

    pub fn has_room_for(&self, class: Class) -> bool {
        let open = &self.slabs[class.index()].open;
        open.dense.get().or(open.sparse.get()).is_some()
    }

    /// Gives out blocks from one slab, in ascending order, and returns how many.
    pub fn take_small(&'static self, class: Class, into: &[Cell<usize>]) -> usize {
        let slabs = &self.slabs[class.index()];
        let fill = |slab| (slab, take_vacant(slab, class, into));
        let reuse = || slabs.inherited.first().map(fill).or_else(|| self.take_mixed(class, into));
        let taken = (slabs.open.first().map(fill))
            .or_else(|| self.is_wasteful(Tier::of(class.size())).then(reuse).flatten())
            .or_else(|| self.open_slab(class).map(fill));
        let Some((slab, count)) = taken else { return 0 };
        slab.given.update(|given| given + count as u16);
        self.room_for(class.size()).update(|room| room - count * class.size());
        count
    }

    /// From the gaps in slabs of other sizes.
    fn take_mixed(
        &'static self,
        class: Class,
        into: &[Cell<usize>],
    ) -> Option<(&'static Run, usize)> {
        let tier = Tier::of(class.size());
        let peers = || Class::all().filter(|it| Tier::of(it.size()) == tier);
        let slabs = |class: Class| &self.slabs[class.index()];
        let sparse = |it| slabs(it).inherited.sparse.get().or(slabs(it).open.sparse.get());
        loop {
            let roomy = peers().filter(|it| it.0 >= class.0).find_map(|it| slabs(it).mixed.get());
            let slab = roomy.or_else(|| {
                let slab = peers().find_map(sparse)?;
                mixed::convert(slab);
                slab.move_to(self.roomiest(tier));
                Some(slab)
            })?;
            let count = mixed::take(slab, class, into);
            if count < into.len() {
                slab.unlink();
                let smaller = peers().find(|it| it.0 + 1 == class.0);
                smaller.inspect(|&it| slab.push_on(&slabs(it).mixed));
            }
            if count > 0 {
                return Some((slab, count));
            }
        }
    }

    /// The list for a mixed slab whose gaps have not been looked at.
    fn roomiest(&'static self, tier: Tier) -> &'static Link {
        &self.slabs[Class::of(tier.largest()).expect("slabs have small blocks").index()].mixed
    }

    pub fn continue_series(&self, class: Class) -> Option<usize> {
        let slab = self.series.get()?;
        let block = mixed::take_at(slab, self.series_offset.get(), class)?;
        self.series_offset.update(|offset| offset + class.size());
        slab.given.update(|given| given + 1);
        self.room_for(class.size()).update(|room| room - class.size());
        Some(block)
    }

    /// Unless too much room is unused already.
    pub fn renew_series(&'static self) {
        self.series.take().inspect(|slab| self.release(slab, None));
        let pages = self.series_pages();
        let label = Label { owner: self.id.get(), tier: Tier::of(0) };
        if !self.is_wasteful(label.tier)
            && let Some((slab, _)) = self.runs.take(label, pages)
        {
            slab.usage.set(Use::Mixed);
            slab.enter(0..pages, Class::MIXED, 0);
            slab.given.set(1);
            self.slab_bytes.update(|bytes| bytes + pages * PAGE);
            self.room_for(0).update(|room| room + pages * PAGE);
            self.series.set(Some(slab));
            self.series_offset.set(0);
        }
    }

    pub fn series_pages(&self) -> usize {
        (self.runs.used_pages.get() / 16).clamp(SERIES_PAGES.0, SERIES_PAGES.1)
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
        self.room_for(class.size()).update(|room| room - slab.pages() * PAGE);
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
        let (size, list) = match run.usage.get() {
            Use::Block if run.start() == block => {
                let size = run.pages() * PAGE;
                self.runs.give_back(run, Use::Dirty);
                return size;
            }
            Use::Slab | Use::Apart => (entry.class.size(), self.vacate(run, entry, block)),
            Use::Mixed => {
                let Some(size) = mixed::free(run, block) else { invalid() };
                (size, Some(self.roomiest(Tier::of(size))))
            }
            _ => invalid(),
        };
        let freed = if run.usage.get() == Use::Apart { run.pages() * PAGE } else { size };
        self.room_for(size).update(|room| room + freed);
        self.release(run, list);
        size
    }

    /// The slab has one block fewer. Unless that was its last, it moves to `list`.
    #[inline]
    fn release(&'static self, run: &'static Run, list: Option<&'static Link>) {
        run.given.update(|given| given - 1);
        if run.given.get() == 0 {
            if run.usage.get() == Use::Apart {
                self.apart_pages.update(|pages| pages - run.pages());
            }
            run.unlink();
            self.slab_bytes.update(|bytes| bytes - run.pages() * PAGE);
            self.room[run.segment().label().tier.index()].update(|room| room - run.pages() * PAGE);
            self.runs.give_back(run, Use::Dirty);
        } else if let Some(list) = list {
            run.move_to(list);
        }
    }

    /// Returns the list that the slab must move to, if any.
    #[inline]
    fn vacate(&'static self, slab: &Run, entry: Entry, block: usize) -> Option<&'static Link> {
        let (shape, offset) = (entry.class.shape(), block.wrapping_sub(slab.start()));
        let (size, index) =
            (usize::from(shape.size), offset.wrapping_mul(shape.reciprocal as usize) >> 32);
        let Some(vacant) = slab.vacant.get(index / 64) else { invalid() };
        if index * size != offset || vacant.get() >> (index % 64) & 1 != 0 {
            invalid();
        }
        vacant.update(|bits| bits | 1 << (index % 64));

        let slabs = &self.slabs[entry.class.index()];
        let is_own = entry.generation == self.generation.get();
        let lists = if is_own { &slabs.open } else { &slabs.inherited };
        let (given, half) = (usize::from(slab.given.get()) * size, slab.pages() * PAGE / 2);
        match (half + 1..=half + size).contains(&given) {
            true => Some(&lists.sparse),
            false => slab.from.get().is_none().then_some(&lists.dense),
        }
    }

    /// The bytes of its pages in use, and of those the bytes that are not given out.
    pub fn usage(&self) -> (usize, usize) {
        (self.runs.used_pages.get() * PAGE, self.room.iter().map(Cell::get).sum())
    }

    fn room_for(&self, size: usize) -> &Cell<usize> {
        &self.room[Tier::of(size).index()]
    }

    /// Until then, room in earlier threads' slabs, and in those of other sizes, is left unused. Holes among
    /// large blocks are no reason to scatter tiny ones.
    fn is_wasteful(&self, tier: Tier) -> bool {
        let room = self.room[tier.index()].get().saturating_sub(self.slab_bytes.get() / 16) / 2;
        // While threads are being made, a look at the slack is a miss.
        room > limits::LEAST_SLACK && room > limits::slack_bytes()
    }

    fn open_slab(&'static self, class: Class) -> Option<&'static Run> {
        let slab = self.open(class, class.shape().slab_pages.into(), Use::Slab)?;
        let blocks = slab.pages() * PAGE / class.size();
        for (word, vacant) in slab.vacant.iter().enumerate() {
            vacant.set(!u64::MAX.unbounded_shl(blocks.saturating_sub(word * 64) as u32));
        }
        slab.push_on(&self.slabs[class.index()].open.dense);
        Some(slab)
    }

    fn open(&'static self, class: Class, pages: usize, usage: Use) -> Option<&'static Run> {
        let label = Label { owner: self.id.get(), tier: Tier::of(class.size()) };
        let (slab, _) = self.runs.take(label, pages)?;
        slab.usage.set(usage);
        // No thread has an odd generation, so none caches such a block.
        slab.enter(0..pages, class, self.generation.get() | u8::from(usage == Use::Apart));
        self.slab_bytes.update(|bytes| bytes + pages * PAGE);
        self.room_for(class.size()).update(|room| room + pages * PAGE);
        Some(slab)
    }
}

/// From a slab of that class. Returns how many.
fn take_vacant(slab: &Run, class: Class, into: &[Cell<usize>]) -> usize {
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
    if slab.vacant.iter().all(|bits| bits.get() == 0) {
        slab.unlink();
    }
    count
}

pub fn invalid() -> ! {
    system::fail("free(): double free or invalid pointer\n")
}
