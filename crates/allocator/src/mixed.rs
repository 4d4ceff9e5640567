//! Slabs whose blocks are of many sizes. A sparse slab becomes one, so that its gaps can be reused.
//!
//! Two bits for each unit of 16 bytes say whether it is in a block, and whether it is a block's last.
//! They change only under the owner's lock, and are all zeroes where no such block is given out.

use core::cell::Cell;
use core::ops::Range;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicU64, fence};

use crate::PAGE;
use crate::classes::{Class, LARGEST_SMALL, UNIT};
use crate::layout::{Marks, Run, Segment, Use};

/// Changes no block. Another thread that asks for a block's size meanwhile is told the same either way.
pub fn convert(slab: &Run) {
    let (segment, first) = (slab.segment(), slab.start() / UNIT);
    let size = segment.entry(slab.first()).class.size();
    let is_given = |index: &usize| slab.vacant[index / 64].get() >> (index % 64) & 1 == 0;
    for index in (0..slab.pages() * PAGE / size).filter(is_given) {
        let start = first + index * size / UNIT;
        flip(segment, start..start + size / UNIT);
    }
    slab.usage.set(Use::Mixed);
    fence(Release);
    slab.enter(0..slab.pages(), Class::MIXED, 0);
}

/// Gives out blocks in ascending order, each as aligned as in a slab of its own class. Returns how many.
pub fn take(slab: &Run, class: Class, into: &[Cell<usize>]) -> usize {
    let (segment, Range { start: mut at, end }) = (slab.segment(), units_of(slab));
    let len = class.size() / UNIT;
    let alignment = (PAGE / UNIT).min(1 << len.trailing_zeros());
    let mut count = 0;
    while count < into.len() {
        at = find(segment, at..end, |it| !it.used.load(Relaxed)).next_multiple_of(alignment);
        let wanted = at..at + len;
        if wanted.end > end {
            break;
        }
        at = find(segment, wanted.clone(), |it| it.used.load(Relaxed));
        if at == wanted.end {
            into[count].set(wanted.start * UNIT);
            flip(segment, wanted);
            count += 1;
        }
    }
    count
}

/// Gives out the block that begins `offset` bytes into the slab, if all of that is free.
pub fn take_at(slab: &Run, offset: usize, class: Class) -> Option<usize> {
    let (segment, at) = (slab.segment(), (slab.start() + offset) / UNIT);
    let end = at + class.size() / UNIT;
    let is_free =
        end <= units_of(slab).end && find(segment, at..end, |it| it.used.load(Relaxed)) == end;
    is_free.then(|| flip(segment, at..end)).map(|()| at * UNIT)
}

/// Returns its size, or nothing if no block begins there.
pub fn free(slab: &Run, block: usize) -> Option<usize> {
    let (segment, units, at) = (slab.segment(), units_of(slab), block / UNIT);
    let has = |word: &AtomicU64, unit: usize| word.load(Relaxed) >> (unit % 64) & 1 != 0;
    let is_used = |unit| has(&segment.marks(unit).used, unit);
    let goes_on = |unit| is_used(unit) && !has(&segment.marks(unit).last, unit);
    if !block.is_multiple_of(UNIT) || !units.contains(&at) || !is_used(at) || goes_on(at - 1) {
        return None;
    }
    let size = size(segment, block);
    flip(segment, at..at + size / UNIT);
    Some(size)
}

/// It needs no lock, since a block's own marks stay as they are while it is given out.
pub fn size(segment: Segment, block: usize) -> usize {
    fence(Acquire);
    let at = block / UNIT;
    (find(segment, at..at + LARGEST_SMALL / UNIT, |it| it.last.load(Relaxed)) + 1 - at) * UNIT
}

fn units_of(slab: &Run) -> Range<usize> {
    slab.start() / UNIT..(slab.start() + slab.pages() * PAGE) / UNIT
}

/// The first of those units whose bit is set, or else their end.
fn find(segment: Segment, units: Range<usize>, bits: impl Fn(&Marks) -> u64) -> usize {
    let mut at = units.start;
    while at < units.end {
        match bits(segment.marks(at)) >> (at % 64) {
            0 => at += 64 - at % 64,
            found => return units.end.min(at + found.trailing_zeros() as usize),
        }
    }
    units.end
}

/// Marks a block, or takes its marks away.
fn flip(segment: Segment, block: Range<usize>) {
    let flip = |word: &AtomicU64, bits: u64| word.store(word.load(Relaxed) ^ bits, Relaxed);
    let (mut at, last) = (block.start, block.end - 1);
    while at < block.end {
        let count = (block.end - at).min(64 - at % 64);
        flip(&segment.marks(at).used, u64::MAX >> (64 - count) << (at % 64));
        at += count;
    }
    flip(&segment.marks(last).last, 1 << (last % 64));
}
