//! Each heap keeps a rough size where the runtime can read it, for a program that limits its own memory.

use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicU16, AtomicU32};

use crate::layout::{HEAP_AT, HEAP_ROOM, HEAP_SPAN, HEAPS_START, HeapId};
use crate::{PAGE, system};

/// A size changes in steps of so many pages, or of this share of itself.
const LEAST_STEP: usize = 64;
const STEP_SHARE: usize = 64;

/// A job keeps the allocator that it began with. One that has no reports leaves these places zero.
pub const REPORT_AT: usize = HEAP_AT + HEAP_ROOM - size_of::<Report>();
/// In the place of heap 0, between a pool and a relay.
const COUNT_AT: usize = PAGE / 2;
/// Where the number of the last heap with a report is, in two bytes.
pub const REPORTING_HEAPS: u64 = HEAPS_START + COUNT_AT as u64;

#[repr(C)]
struct Report {
    /// No more than the pages in use.
    pages: AtomicU32,
    /// The runtime need not hear of growth up to here. It lowers this whenever it counts the heaps.
    quiet_until: AtomicU32,
}

/// Those of a heap's two numbers.
pub fn report_addresses(heap: u16) -> [u64; 2] {
    let report = HEAPS_START + (usize::from(heap) * HEAP_SPAN + REPORT_AT) as u64;
    [report, report + size_of::<u32>() as u64]
}

/// The heap that has a record at `inside` now uses so many pages. `reported` is its own copy of the
/// report, and the caller has its lock.
#[inline]
pub fn note_use(inside: usize, reported: &core::cell::Cell<usize>, used: usize) {
    let step = LEAST_STEP.max(used / STEP_SHARE);
    if !(reported.get()..reported.get() + 2 * step).contains(&used) {
        let new = used.saturating_sub(step);
        publish(inside - inside % HEAP_SPAN, reported.replace(new), new);
    }
}

#[cold]
fn publish(heap: usize, old: usize, new: usize) {
    let base = HeapId(0).start();
    // SAFETY: both places are mapped for good, are used for nothing else, and are valid as zeroes.
    let (report, count) = unsafe {
        (&*((heap + REPORT_AT) as *const Report), &*((base + COUNT_AT) as *const AtomicU16))
    };
    let pages = new.try_into().unwrap_or(u32::MAX);
    report.pages.store(pages, Relaxed);
    let quiet_until = report.quiet_until.load(Relaxed);
    if new > old && pages > quiet_until {
        let id = ((heap - base) / HEAP_SPAN) as u16;
        if old == 0 && count.load(Relaxed) < id {
            count.fetch_max(id, Relaxed);
        }
        report.quiet_until.store(pages, Relaxed);
        system::note_growth((pages - quiet_until) as usize * PAGE);
    }
}
