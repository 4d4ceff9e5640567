//! Allocating, freeing and resizing a block of any size, for the calling thread.

use core::cell::Cell;

use crate::classes::{Class, LARGEST_SMALL, with_slack};
use crate::heap::{self, Heap};
use crate::huge::Huge;
use crate::layout::{LARGEST_RUN, Segment, Tier};
use crate::sites::Site;
use crate::thread::{self, Access};
use crate::{PAGE, mixed, system};

pub const NATURAL_ALIGNMENT: usize = 16;

pub struct Block {
    pub addr: usize,
    /// The rest is zeroes.
    pub dirty_bytes: usize,
}

#[inline]
pub fn take_cached(size: usize, site: Site) -> Option<usize> {
    let (heap, class) = (thread::ready_heap()?, Class::of(with_slack(size))?);
    if heap.credits.has(site, class) { None } else { heap.take_cached(class) }
}

pub fn allocate(size: usize, alignment: usize, site: Site) -> Option<Block> {
    match Class::aligned(with_slack(size), alignment) {
        Some(class) => {
            Some(Block { addr: allocate_small(class, alignment, site)?, dirty_bytes: class.size() })
        }
        None => allocate_large(with_slack(size), alignment, 0),
    }
}

fn allocate_small(class: Class, alignment: usize, site: Site) -> Option<usize> {
    match thread::access()? {
        Access::Own(heap) => {
            let is_apart = heap.credits.spend(site, class);
            let apart = is_apart.then(|| heap.take_apart(class)).flatten();
            let in_series =
                || (alignment <= NATURAL_ALIGNMENT).then(|| heap.take_in_series(class))?;
            apart.or_else(|| heap.take_cached(class)).or_else(in_series).or_else(|| {
                heap.refill(class);
                heap.take_cached(class)
            })
        }
        Access::Borrowed(heap) => {
            let one = [Cell::new(0)];
            (heap.take_small(class, &one) > 0).then(|| one[0].get())
        }
    }
}

fn allocate_large(size: usize, alignment: usize, spare_pages: usize) -> Option<Block> {
    let run = || {
        thread::access()?.heap().with_arena(|arena| {
            heap::collect_before(arena, size.div_ceil(PAGE));
            arena.take_large(size.div_ceil(PAGE), alignment, spare_pages)
        })
    };
    let run = (size.saturating_add(alignment) <= LARGEST_RUN).then(run).flatten();
    let (addr, dirty_bytes) = run.or_else(|| Some((Huge::allocate(size, alignment)?, 0)))?;
    Some(Block { addr, dirty_bytes })
}

/// # Safety
/// `block` is null, or the program was given it and now gives it up.
#[inline(always)]
pub unsafe fn free(block: usize) {
    if let Some(heap) = thread::ready_heap()
        && let Some(segment) = Segment::beside(heap, block)
    {
        heap.free_own(segment, block);
    } else if block != 0 {
        // SAFETY: the caller's promise.
        unsafe { free_further(block) }
    }
}

#[inline(never)]
unsafe fn free_further(block: usize) {
    // SAFETY: as for `free`.
    let Some(segment) = Segment::of(block) else { return unsafe { Huge::of(block).free() } };
    let label = segment.label();
    match thread::ready_heap().or_else(thread::heap_for_free) {
        Some(heap) if heap.id() == label.owner => heap.free_own(segment, block),
        Some(heap) => heap.free_remote(label, block),
        None => heap::send(label, &[block]),
    }
}

/// # Safety
/// The program must have been given `block`.
#[inline]
pub unsafe fn size(block: usize) -> usize {
    // SAFETY: the caller's promise.
    let Some(segment) = Segment::of(block) else { return unsafe { Huge::of(block).size() } };
    match segment.entry_at(block).class {
        Class(0) => segment.run_at(block).pages() * PAGE,
        Class::MIXED => mixed::size(segment, block),
        class => class.size(),
    }
}

/// # Safety
/// As for [`free`], if it succeeds. `block` is not null.
pub unsafe fn resize(block: usize, new_size: usize, site: Site) -> Option<usize> {
    // SAFETY: the caller's promise, and the new block has at least `wanted` bytes.
    unsafe {
        let (had, wanted) = (size(block), with_slack(new_size));
        let kept = match Segment::of(block) {
            Some(segment) => resize_in_place(segment, block, had, wanted).then_some(block),
            None if Tier::of(wanted) == Tier::LAST => Huge::of(block).resize(wanted),
            None => None,
        };
        if kept.is_some() {
            return kept;
        }
        let moved = match wanted > had.max(LARGEST_SMALL) {
            // Room to grow into, or a block that grows a little at a time would be copied each time.
            true => allocate_large(wanted, NATURAL_ALIGNMENT, wanted / PAGE / 4)?.addr,
            false => match take_cached(new_size, site) {
                Some(addr) => addr,
                None => allocate(new_size, NATURAL_ALIGNMENT, site)?.addr,
            },
        };
        system::copy(block, moved, had.min(wanted));
        free(block);
        Some(moved)
    }
}

fn resize_in_place(segment: Segment, block: usize, had: usize, wanted: usize) -> bool {
    if segment.entry_at(block).class != Class(0) {
        return Class::of(wanted)
            .is_some_and(|class| (had - had / 8..=had).contains(&class.size()));
    }
    let pages = wanted.div_ceil(PAGE);
    // Only its owner changes a run: another thread would have to fetch the owner's records.
    let own = thread::ready_heap().filter(|heap| heap.id() == segment.label().owner);
    let resize =
        |heap: &'static Heap| heap.with_arena(|it| it.resize(segment.run_at(block), pages));
    pages == had / PAGE
        || ((LARGEST_SMALL..=LARGEST_RUN).contains(&wanted) && own.is_some_and(resize))
}
