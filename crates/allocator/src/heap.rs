//! A heap: an arena that any thread may lock, and a cache and an outbox that only its own thread uses.
//!
//! An arena's lock is taken before its inbox's, and no thread holds the locks of two heaps.

use core::cell::Cell;
use core::sync::atomic::AtomicU32;

use crate::arena::{Arena, invalid};
use crate::classes::{CLASSES, Class, MOST_CACHED};
use crate::collector::send_all;
use crate::inbox::{IfBusy, Inbox, Posted};
use crate::layout::{self, HeapId, Label, Segment};
use crate::limits;
use crate::lock::Lock;
use crate::remote::Outbox;
use crate::series::Series;
use crate::sites::Credits;
use crate::system::Situation;

/// A heap may grow by this share of its size before it looks for blocks that have come back.
const UNCOLLECTED_SHARE: usize = 64;
const MANY_HEAPS: u16 = 200;

/// Freed blocks of one class, the latest last.
#[repr(C)]
struct Cache {
    len: Cell<usize>,
    /// See [`Series::takes`].
    refills: Cell<u8>,
    blocks: [Cell<usize>; MOST_CACHED],
}

#[repr(C)]
pub struct Heap {
    caches: [Cache; CLASSES],
    /// Counts the threads that have had it, in even steps.
    generation: Cell<u8>,
    id: Cell<HeapId>,
    /// Where its thread was when it took the heap.
    node: Cell<usize>,
    /// Only [`crate::ONE_OF_FEW`] threads take it, so that each finds what the last has kept.
    is_for_stages: Cell<bool>,
    next_in_pool: AtomicU32,
    arena: Lock<Arena>,
    series: Series,
    pub credits: Credits,
    outbox: Outbox,
}

const _: () = assert!(layout::HEAP_AT + size_of::<Heap>() <= crate::report::REPORT_AT);
const _: () = assert!(size_of::<Inbox>() <= layout::INBOX_ROOM);

impl HeapId {
    pub fn heap(self) -> &'static Heap {
        // SAFETY: a claimed heap is mapped for good, is used for nothing else, and is valid as zeroes.
        unsafe { &*((self.start() + layout::HEAP_AT) as *const Heap) }
    }

    pub fn inbox(self) -> &'static Inbox {
        // SAFETY: as above.
        unsafe { &*((self.start() + layout::INBOX_AT) as *const Inbox) }
    }
}

/// The runtime cannot undo a discard, and would have to copy all of a forked child's memory first.
fn may_discard() -> bool {
    !layout::is_forked_child()
}

/// What any thread may do.
impl Heap {
    pub fn with_arena<R>(&'static self, work: impl FnOnce(&'static Arena) -> R) -> R {
        self.arena.with(|arena| {
            // Other threads can find a heap as soon as it is claimed, so any of them may be first.
            if arena.id.get() < HeapId::FIRST {
                arena.begin(
                    Segment::of(&raw const *self as usize)
                        .expect("a heap is in a segment")
                        .label()
                        .owner,
                );
            }
            let result = work(arena);
            if let Some(kept_pages) = arena.runs.surplus().filter(|_| may_discard()) {
                arena.runs.discard_down_to(kept_pages);
            }
            result
        })
    }

    /// The start and length of its arena.
    pub fn records(&self) -> [usize; 2] {
        [&raw const self.arena as usize, size_of_val(&self.arena)]
    }

    pub fn take_small(&'static self, class: Class, into: &[Cell<usize>]) -> usize {
        self.with_arena(|arena| {
            if !arena.has_room_for(class) {
                collect_before(arena, class.shape().slab_pages.into());
            }
            arena.take_small(class, into)
        })
    }

    pub fn take_apart(&'static self, class: Class) -> Option<usize> {
        self.with_arena(|arena| {
            collect_before(arena, 1);
            arena.take_apart(class)
        })
    }

    /// Gives back what memory it can.
    pub fn trim(&'static self) {
        self.with_arena(|arena| {
            collect(arena);
            arena.runs.discard_down_to(if may_discard() { 0 } else { usize::MAX });
        });
    }
}

pub fn collect(arena: &'static Arena) {
    drain(arena, IfBusy::Wait);
}

fn drain(arena: &'static Arena, if_busy: IfBusy) {
    let inbox = arena.id.get().inbox();
    inbox.drain(if_busy, |block| arena.free(block));
    inbox.scale_to(arena.usage().0);
    arena.pages_since_collection.set(0);
}

/// The arena is about to take so many pages. Each look at a busy inbox costs a miss.
pub fn collect_before(arena: &'static Arena, pages: usize) {
    arena.pages_since_collection.update(|taken| taken + pages);
    if arena.pages_since_collection.get() >= arena.runs.used_pages.get() / UNCOLLECTED_SHARE {
        drain(arena, IfBusy::Leave);
    }
}

/// Returns blocks to their owner. If its inbox is full, one thread at a time does the owner's work.
pub fn send(label @ Label { owner, .. }: Label, blocks: &[usize]) {
    if owner.is_usable() && post(label, blocks) {
        // Twice, for what was left meanwhile. Any more could keep this thread for ever.
        (0..2).for_each(|_| owner.heap().with_arena(collect));
        owner.inbox().end_help();
    }
}

/// Returns whether the caller must empty the inbox, and then call [`Inbox::end_help`].
pub fn post(Label { owner, tier }: Label, blocks: &[usize]) -> bool {
    let posted = owner.inbox().post(tier, blocks);
    if let Posted::Refused = posted {
        owner.heap().with_arena(|arena| {
            collect(arena);
            blocks.iter().for_each(|&block| _ = arena.free(block));
        });
    } else if matches!(posted, Posted::Done) && owner.inbox().is_overflowing() {
        owner.heap().with_arena(collect);
    }
    matches!(posted, Posted::NeedsHelp)
}

/// What only the heap's own thread may do.
impl Heap {
    /// An idle heap whose pages are on this node, or else a new one, or else any idle one.
    pub fn adopt(situation: &Situation) -> Option<&'static Heap> {
        let &Situation { node, is_one_of_few, node_pages } = situation;
        let idle_on = |node| {
            let pool = layout::pool(node, is_one_of_few)?;
            let pop = || pool.pop(|id| &HeapId(id as u16).heap().next_in_pool);
            core::iter::from_fn(pop).map(|id| HeapId(id as u16)).find(|id| id.is_usable())
        };
        let mut idle = idle_on(node);
        let id = idle.or_else(HeapId::claim).or_else(|| {
            idle = (1..layout::POOLS).find_map(|step| idle_on(node + step));
            idle
        })?;
        let heap = id.heap();
        heap.node.set(node);
        idle.inspect(|id| id.inbox().set_deserted(false));
        if idle.is_none() {
            heap.id.set(id);
            heap.is_for_stages.set(is_one_of_few);
            if is_one_of_few || id == HeapId::FIRST {
                id.inbox().expect_crowd();
            }
            let kept = if is_one_of_few { limits::kept_by_stage(node_pages) } else { 0 };
            // The first measures the machine as it begins.
            heap.with_arena(|arena| arena.runs.most_kept_pages.update(|most| most.max(kept)));
            if is_one_of_few || id == HeapId::FIRST {
                heap.outbox.collected_bytes.set(limits::collected_bytes(node_pages));
            }
        }
        Some(heap)
    }

    /// It goes back to the pool that it came from, so that no pool outgrows its node's threads.
    pub fn retire(&'static self, node: usize) {
        // A smaller batch is left to the heap's next thread.
        self.outbox.flush_over(limits::slack_bytes(), send_all);
        self.empty_caches();
        self.credits.withdraw();
        // The threads that collect results stay on the first node.
        if node != 0 {
            self.with_arena(Arena::bequeath);
        }
        // What a thousand idle heaps keep would be saved with each checkpoint, and fetched by each gathering.
        if node != 0 && HeapId::next().0 > MANY_HEAPS {
            self.id().inbox().set_deserted(true);
            self.with_arena(|arena| arena.runs.forget_regrets());
        }
        self.generation.set(self.with_arena(Arena::on_exit));
        if node != self.node.get() {
            // The next thread would fetch these pages only to overwrite them.
            self.trim();
        }
        let pool =
            layout::pool(self.node.get(), self.is_for_stages.get()).expect("it came from there");
        pool.push(self.id.get().0.into(), &self.next_in_pool);
    }

    pub fn id(&self) -> HeapId {
        self.id.get()
    }

    #[inline]
    pub fn take_cached(&self, class: Class) -> Option<usize> {
        let cache = &self.caches[class.index()];
        let top = cache.len.get().wrapping_sub(1);
        let block = cache.blocks.get(top)?.get();
        cache.len.set(top);
        Some(block)
    }

    /// For when the cache is empty.
    pub fn take_in_series(&'static self, class: Class) -> Option<usize> {
        let take = |arena: &'static Arena| {
            arena.continue_series(class).or_else(|| {
                collect_before(arena, arena.series_pages());
                arena.renew_series();
                arena.continue_series(class)
            })
        };
        (self.credits.is_parent() && self.series.takes(class, &self.caches[class.index()].refills))
            .then(|| self.with_arena(take))?
    }

    pub fn refill(&'static self, class: Class) {
        let cache = &self.caches[class.index()];
        let half = &cache.blocks[..usize::from(class.shape().cached).div_ceil(2)];
        let count = self.take_small(class, half);
        (0..count / 2).for_each(|index| half[index].swap(&half[count - 1 - index]));
        cache.len.set(count);
    }

    /// `segment` is this heap's.
    #[inline]
    pub fn free_own(&'static self, segment: Segment, block: usize) {
        let entry = segment.entry_at(block);
        let class = entry.class;
        if !(1..CLASSES).contains(&class.index()) || entry.generation != self.generation.get() {
            return self.free_uncached(block);
        }
        let cache = &self.caches[class.index()];
        let len = cache.len.get();
        cache.refills.set(0);
        if cache.blocks.get(len.wrapping_sub(1)).is_some_and(|top| top.get() == block) {
            invalid();
        }
        match cache.blocks.get(len).filter(|_| len < class.shape().cached.into()) {
            Some(slot) => {
                slot.set(block);
                cache.len.set(len + 1);
            }
            None => self.spill(cache, block),
        }
    }

    #[inline]
    pub fn free_remote(&self, label: Label, block: usize) {
        self.outbox.add(label, block, send_all);
    }

    fn empty_caches(&'static self) {
        self.with_arena(|arena| {
            for cache in Class::all().map(|class| &self.caches[class.index()]) {
                if cache.len.get() > 0 {
                    cache.blocks[..cache.len.take()].iter().for_each(|it| _ = arena.free(it.get()));
                }
            }
        });
    }

    #[inline(never)]
    fn free_uncached(&'static self, block: usize) {
        let class = Class::of(self.with_arena(|arena| arena.free(block)));
        class.inspect(|class| self.caches[class.index()].refills.set(0));
    }

    /// Makes room for `block`, by giving the older half of a full cache to the arena.
    #[inline(never)]
    fn spill(&'static self, cache: &Cache, block: usize) {
        let (old, kept) = cache.blocks[..cache.len.get()].split_at(cache.len.get().div_ceil(2));
        self.with_arena(|arena| old.iter().for_each(|block| _ = arena.free(block.get())));
        old.iter().zip(kept).for_each(|(to, from)| to.set(from.get()));
        cache.blocks[kept.len()].set(block);
        cache.len.set(kept.len() + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It uses up all the heaps, so it has a process to itself.
    #[test]
    fn the_last_heaps_serve_any_node() {
        const ALONE: &str = "TEST_IS_ALONE";
        if std::env::var_os(ALONE).is_none() {
            let mut test = std::process::Command::new(std::env::current_exe().unwrap());
            let output =
                test.arg("the_last_heaps_serve_any_node").env(ALONE, "1").output().unwrap();
            return assert!(output.status.success(), "{output:?}");
        }
        let on = |node| Heap::adopt(&Situation { node, is_one_of_few: false, node_pages: 1 << 20 });
        let heap = on(3).unwrap();
        while HeapId::claim().is_some() {}
        assert!(on(7).is_none());
        heap.retire(3);
        assert!(on(7).is_some_and(|it| it.id() == heap.id()));
    }

    /// Otherwise `malloc_trim` would take a relay for its inbox.
    #[test]
    fn a_heap_that_was_only_claimed_knows_its_id() {
        let id = HeapId::claim().unwrap();
        assert!(id.heap().with_arena(|arena| arena.id.get()) == id);
    }
}
