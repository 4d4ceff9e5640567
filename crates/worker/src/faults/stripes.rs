//! A miss at one of many locks in a page: see [`tessellate_policy::splitting::Stripes`].

use tessellate_pager::Form;
use tessellate_policy::splitting::LOCK_APPROACH;
use tessellate_policy::visits::approaches_lock;
use tessellate_protocol::coherence::{Goal, Need, PinSet};
use tessellate_sys::{Cause, PageFault};
use tessellate_types::{Access, Addr, PAGE_SIZE, Page, PageSet, Region, Registers, Span};

use super::{Faults, Miss, Parts};
use crate::mailbox::Patience::UntilWanted;

/// A load that leads to a lock is of a field that lies at most so far into the mutex.
const MUTEX_LEN: u64 = 40;
/// From one record to the next.
const LONGEST_STEP: u64 = 256;

/// Returns whether it has served the fault.
pub fn take_stripe(faults: &mut Faults, registers: &Registers, fault: PageFault) -> bool {
    let (Parts { link, memory, splitter, directory, .. }, rip) =
        (*faults.parts, Addr(registers.rip));
    if fault.fetch
        || !matches!(fault.cause, Cause::Absent | Cause::Parts { .. })
        || !link.plan.shortcuts.split_pages
        || directory.is_here()
        || faults.is_forked_child()
    {
        return false;
    }
    // The next page may be absent, which would cost a signal.
    let code =
        &mut [0; LOCK_APPROACH][..LOCK_APPROACH.min((PAGE_SIZE - rip.offset_in_page()) as usize)];
    let mut want = PageSet::EMPTY;
    if memory.window.try_read(rip, code).is_ok() && approaches_lock(code) {
        // A library's function has the mutex as its first argument.
        let is_argument = fault.addr.0.wrapping_sub(registers.rdi) < MUTEX_LEN;
        let lock = if is_argument { Addr(registers.rdi) } else { fault.addr };
        match std::mem::replace(&mut faults.last_lock, lock) {
            last if last == lock => {}
            last if splitter.stripes.lock().is_lone_scan(last, lock) => want = PageSet::ALL,
            // Otherwise each word of the record would be missed in turn.
            _ if fault.cause != Cause::Absent => splitter.stripes.lock().on_miss(lock, true),
            _ => faults.lock_missed_at = Some(link.now()),
        }
    }
    let missed =
        Span::at(fault.addr, if let Cause::Parts { len } = fault.cause { len.into() } else { 1 });
    let record = splitter.stripes.lock().record(fault.addr).filter(|it| {
        it.covers(missed) && it.start.0.wrapping_sub(faults.last_lock.0) < LONGEST_STEP
    });
    // The record is a guess, and a file's page that is pinned for writing no longer follows its file.
    let suits = |it: Region| it.mapping.is_plain();
    let region = || memory.cached_mappings.region(fault.addr);
    let record =
        record.filter(|&record| region().is_some_and(|it| suits(it) && it.span.covers(record)));
    let is_served = record.is_some_and(|record| fetch(faults, record, want).is_ok());
    if is_served {
        faults.stall.on_fault(registers, fault);
    }
    is_served
}

/// Follows each fault, however it was served.
pub fn note_lock_wait(faults: &mut Faults) {
    let Parts { link, splitter, .. } = *faults.parts;
    if let Some(began) = faults.lock_missed_at.take() {
        splitter.on_lock_miss(faults.last_lock, link.now().since(began));
    }
}

/// All of it, even from two pages. A holder that missed the rest would queue for its own lock's word to unlock it.
fn fetch(faults: &mut Faults, record: Span, want: PageSet) -> Result<(), Miss> {
    let Parts { memory, splitter, .. } = *faults.parts;
    faults.pinner.last_fault = record.start;
    let mut needs = Vec::new();
    for page in (record.start.page().0..=(record.end - 1).page().0).map(Page) {
        let has_marker = || memory.holdings(page.extent()).split.contains(page.slot());
        if !has_marker() {
            // Only for reading, or the marker would go from node to node.
            faults.pinner.pin(&PinSet::needs([(page, Goal::Read)]), Form::Filled, UntilWanted)?;
        }
        if has_marker() {
            let need = |(extent, pages)| Need { extent, goal: Goal::Write, pages, want };
            needs.extend(record.intersect(page.span()).parts().map(need));
        } else {
            // Not by this thread: a page is not split while others here have it pinned.
            splitter.suggest_split(page);
            needs.extend(PinSet::needs([(page, Goal::Write)]));
        }
    }
    // Pins are taken one after another, in this order.
    needs.sort_unstable_by_key(|it| it.extent);
    needs.dedup_by(|next, first| {
        (next.extent == first.extent).then(|| first.pages |= next.pages).is_some()
    });
    needs.iter().skip(1).for_each(|it| _ = memory.prefetch(it.extent, it.goal, it.pages));
    let pins = faults.pinner.pin(&needs, Form::Filled, UntilWanted)?;
    let first_of =
        |it: &Need| it.pages.slots().next().map(|slot| (it.extent.page(slot), Access::Write));
    pins.resume(&Vec::from_iter(needs.iter().filter_map(first_of)));
    Ok(())
}
