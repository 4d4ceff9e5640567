//! A miss on parts of a split page, and the misses on whole pages that lead to a split.

use std::sync::atomic::Ordering::Relaxed;

use tessellate_pager::Form;
use tessellate_policy::splitting::Stride;
use tessellate_protocol::coherence::Goal;
use tessellate_sys::{Cause, PageFault};
use tessellate_types::{Access, Addr, PAGE_SIZE, Page, PageSet, Region, Registers, Span};

use super::{Faults, Miss, Parts, Pins, Wait};
use crate::mailbox::Patience;
use crate::memory::Locked;
use crate::messages::Peer;
use crate::splitter::Ahead;

/// In the test mode, one fault in this many is taken for part of a stride.
const RANDOM_STRIDES: u32 = 16;

/// For a fault of the guest's own code. Returns false if the page has been joined or discarded.
pub fn serve(
    faults: &mut Faults,
    registers: &Registers,
    fault: PageFault,
    span: Span,
    region: Region,
    wait: Wait,
) -> Result<bool, Miss> {
    let access = match region.mapping.prot.allows(Access::Write) {
        true => faults.prefetcher.foresee_store(Addr(registers.rip), fault),
        false => fault.access,
    };
    let part = fault.addr.part();
    let has = faults.parts.memory.holdings(part.extent());
    let is_here = has.meeting(access.into()).contains(part.slot());
    let (len, is_shared) = (span.len(), has.writable != PageSet::ALL);
    let ahead = stride(faults, registers, fault, is_here).map(|stride| Ahead {
        stride,
        len,
        access,
        region,
        is_shared,
    });
    let pins = pin_parts(faults, span, [fault.access, access], ahead, wait)?;
    Ok(pins.map(|pins| pins.resume(&[(part, access)])).is_some())
}

/// The thread has waited for a whole page, or for its marker.
pub fn after_page_wait(
    faults: &mut Faults,
    registers: &Registers,
    fault: PageFault,
    region: Region,
    is_fought: bool,
) {
    let Some(stride) = stride(faults, registers, fault, false) else { return };
    let is_shared = is_fought || stride.is_in_same_page;
    let ahead = Ahead { stride, len: 1, access: fault.access, region, is_shared };
    if ahead.may_split() {
        faults.parts.splitter.fetch_ahead(ahead);
    }
}

fn stride(
    faults: &mut Faults,
    registers: &Registers,
    fault: PageFault,
    is_here: bool,
) -> Option<Stride> {
    let (Parts { link, splitter, .. }, instruction) = (faults.parts, Addr(registers.rip));
    if !link.plan.shortcuts.split_on_evidence && rand::random_ratio(1, RANDOM_STRIDES) {
        let (step, count) = (rand::random_range(1..PAGE_SIZE), rand::random_range(1..=4));
        return Some(Stride::after(fault.addr, step, count));
    }
    let on_step = |step| splitter.walkers.lock().on_step(step);
    faults.strides.on_fault(instruction, fault.addr, is_here, link.now(), on_step)
}

/// A store may lie in a split page and a whole one. Joining the first would undo what it was split
/// for, so that is left for when this has not helped. Returns whether it split the second.
pub fn split_neighbour(
    faults: &Faults,
    registers: &Registers,
    fault: PageFault,
) -> Result<bool, Miss> {
    let has_tried = faults.stall.is_repeat(registers) && faults.stall.has_straddled();
    if fault.cause != Cause::Straddles || faults.is_forked_child() || has_tried {
        return Ok(false);
    }
    let (page, is_near_end) = (fault.addr.page(), fault.addr.offset_in_page() >= PAGE_SIZE / 2);
    let other = if is_near_end { page.span().end } else { page.addr() - 1 };
    let Parts { memory, splitter, .. } = *faults.parts;
    if is_only_passed_through(&mut memory.shard(page.extent()), page)
        || faults.pinner.region_allowing(other, Access::Write, false).is_err()
        || !splitter.split(&faults.mailbox, other.page(), Patience::UntilWanted)?
    {
        return Ok(false);
    }
    let first = other.page().part_extents()[0];
    memory
        .shard(first)
        .policy
        .part_use(first)
        .into_iter()
        .for_each(|used| used.is_for_straddle = true);
    Ok(true)
}

/// Whether the page was itself split as a neighbour, and no other node uses it. A loop of unaligned
/// stores straddles every boundary, and would otherwise split all of its array.
fn is_only_passed_through(shard: &mut Locked, page: Page) -> bool {
    let extents = page.part_extents();
    shard.policy.part_use(extents[0]).is_some_and(|used| used.is_for_straddle)
        && extents.iter().all(|&extent| shard.holdings(extent).writable == PageSet::ALL)
}

/// The first of the `accesses` was made, and is served as the second. `span` lies in one page.
/// Returns `None` if that has been joined or discarded.
pub fn pin_parts(
    faults: &mut Faults,
    span: Span,
    accesses: [Access; 2],
    ahead: Option<Ahead>,
    wait: Wait,
) -> Result<Option<Pins>, Miss> {
    let (Parts { memory, splitter, .. }, page) = (faults.parts, span.start.page());
    let (mut shard, reach) = (memory.shard(page.extent()), ahead.map(|it| it.stride.reach()));
    let has_marker = shard.holdings(page.extent()).split.contains(page.slot());
    let (needs, is_repeat) = shard.parts_to_ask(span, accesses, reach, memory.now());
    let has_mutex = shard.policy.contention.has_hot_mutex(span.start.part());
    drop(shard);

    // Without it the shadow would go with the last part, and the next miss would be for the page.
    if !has_marker {
        memory.prefetch(page.extent(), Goal::Read, page.as_set());
    }
    // An instruction that keeps missing them stalls, and is then given pins of its own.
    // So is each thread that waits for a mutex, which would otherwise leave after the first.
    let is_fleeting = wait.patience == Patience::UntilWanted && !has_mutex;
    let form = if is_fleeting { Form::Fleeting } else { Form::Filled };
    // A thread that runs alone is in nobody's way, and is likely to read all of the records.
    let is_alone = faults.parts.meter.is_some_and(|it| it.serial_stretch.load(Relaxed) > 0);
    let fetch_ahead = || {
        ahead.into_iter().for_each(|ahead| splitter.fetch_ahead(ahead));
        if is_alone && accesses[1] == Access::Read {
            let rest = page.part_extents().into_iter();
            rest.for_each(|it| _ = memory.prefetch(it, Goal::Read, PageSet::ALL));
        }
    };
    let pins = faults.pinner.pin_while(&needs, form, wait, &fetch_ahead)?;
    if pins.waited.is_zero() {
        fetch_ahead();
    } else if is_repeat && ahead.is_none() {
        splitter.on_part_wait(page, pins.waited);
    }
    if !pins.waited.is_zero() {
        let is_sweep = !ahead.is_some_and(|it| it.stride.is_interleaved)
            && faults.sweep.on_wait(span.start, pins.waited, memory.now())
            && (accesses[1] == Access::Write || has_many_readers(faults, page));
        let was_last_swept = || {
            let last = Page(page.0.saturating_sub(1));
            memory.shard(last.extent()).policy.splitting.was_swept(last, memory.now())
        };
        let is_followed = faults.sweep.is_followed(span.start, accesses[1], was_last_swept);
        if faults.has_lull() || is_sweep || is_followed {
            splitter.on_swept(page);
        }
    }
    Ok((!pins.were_unpopulated()).then_some(pins))
}

/// The thread is reading through the page. If others are too, all nodes are told.
fn has_many_readers(faults: &Faults, page: Page) -> bool {
    let (Parts { link, memory, splitter, .. }, now) = (faults.parts, faults.parts.link.now());
    let has_many = splitter.walkers.lock().readers.on_sweep(faults.pinner.caller.thread, page, now);
    if has_many && !memory.shard(page.extent()).policy.splitting.was_swept(page, now) {
        link.all().for_each(|node| link.tell(node, Peer::KeepWhole(page)));
    }
    has_many
}
