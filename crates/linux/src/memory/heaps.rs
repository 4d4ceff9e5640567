//! Our allocator has reserved addresses that natively are free, and a program may insist on those.

use tessellate_allocator::{
    Advice, HEAPS_BYTES, HEAPS_START, MOST_SPANS, REPORTING_HEAPS, RunInUse, for_runs_in_use,
    report_addresses,
};
use tessellate_types::{Addr, Mapping, Marks, PAGE_SIZE, Region, Span};

use crate::{Errno, Machine};

/// Halts if `span`, which the program is about to unmap, is the allocator's. Otherwise `malloc` might
/// give out the same memory. What it has given out is the program's to unmap.
pub fn guard(machine: &mut dyn Machine, span: Span) {
    let Some(runs) = runs_in_use(machine, span) else { return };
    if !runs.iter().any(|run| run.start <= span.start.0 && span.end.0 <= run.end) {
        halt(machine, span);
    }
    mark(machine, &runs);
}

/// Halts if the program maps over any of the heaps. Nothing shows whether it means a block of its own,
/// or an address that natively is free. Only the allocator may, to renew a whole run that was altered.
pub fn guard_replacement(machine: &mut dyn Machine, span: Span, new: Mapping) {
    let Some(runs) = runs_in_use(machine, span) else { return };
    let is_renewal = matches!(&runs[..], [run] if [run.start, run.end] == [span.start.0, span.end.0]
        && machine.read_value(Addr(run.altered_flag)) == Ok(1_u8));
    if !(is_renewal && new.is_plain() && new.marks.has_any(Marks::UNRESERVED)) {
        halt(machine, span);
    }
}

fn halt(machine: &mut dyn Machine, span: Span) -> ! {
    machine.halt(&format!(
        "the program wants the address {:#x}, where our allocator has its heaps; run it with \
         --no-allocator",
        span.start.0
    ))
}

/// The program is about to change the mapping of `span`. The allocator must map any of its blocks
/// there afresh before it gives them out again.
pub fn note_change(machine: &mut dyn Machine, span: Span) {
    let runs = runs_in_use(machine, span).unwrap_or_default();
    mark(machine, &runs);
}

fn mark(machine: &mut dyn Machine, runs: &[RunInUse]) {
    for run in runs {
        // If the program has made the records read-only, it can free nothing.
        let _ = machine.write(Addr(run.altered_flag), &[1]);
    }
}

/// None, if `span` has nothing to do with the heaps.
fn runs_in_use(machine: &mut dyn Machine, span: Span) -> Option<Vec<RunInUse>> {
    let heaps = Span::at(Addr(HEAPS_START), HEAPS_BYTES);
    (span.overlaps(heaps) && are_mapped(machine)).then(|| {
        let (Span { start, end }, mut runs) = (span.intersect(heaps), Vec::new());
        let read = |at| machine.read_value(Addr(at)).unwrap_or(0);
        for_runs_in_use(start.0, end.0, read, |run| runs.push(run));
        runs
    })
}

/// See [`tessellate_allocator::PR_ADVISE_SPANS`].
pub fn advise_heaps(
    machine: &mut dyn Machine,
    advice: u64,
    list: Addr,
    count: u64,
) -> Result<(), Errno> {
    let advice = *Advice::ALL.get(advice as usize).ok_or(Errno::EINVAL)?;
    if count > MOST_SPANS as u64 {
        return Err(Errno::EINVAL);
    }
    let (heaps, mut spans) = (Span::at(Addr(HEAPS_START), HEAPS_BYTES), Vec::new());
    for index in 0..count {
        let [start, len]: [u64; 2] = machine.read_value(list + index * 16)?;
        if !(1..HEAPS_BYTES).contains(&len) || !heaps.covers(Span::at(Addr(start), len)) {
            return Err(Errno::EINVAL);
        }
        spans.push(Span::at(Addr(start), len).page_aligned());
    }
    machine.advise_heap(advice, &spans);
    Ok(())
}

/// A little less than what they hold. `None` if the program has none. Each will tell of any growth
/// from here, even if it has been larger before.
pub fn count_bytes(machine: &mut dyn Machine) -> Option<u64> {
    let count = |machine: &mut dyn Machine, [used, quiet]: [u64; 2]| {
        let [pages, peak] = [used, quiet].map(|it| machine.read_value(Addr(it)).unwrap_or(0_u32));
        if peak > pages {
            let _ = machine.write_value(Addr(quiet), &pages);
        }
        u64::from(pages) * PAGE_SIZE
    };
    are_mapped(machine).then(|| reports(machine).map(|it| count(machine, it)).sum())
}

/// As [`count_bytes`], but it only looks.
pub fn reported_bytes(machine: &mut dyn Machine) -> Option<u64> {
    let pages = |machine: &mut dyn Machine, [at, _]: [u64; 2]| {
        u64::from(machine.read_value::<u32>(Addr(at)).unwrap_or(0))
    };
    are_mapped(machine).then(|| reports(machine).map(|it| pages(machine, it) * PAGE_SIZE).sum())
}

fn reports(machine: &mut dyn Machine) -> impl Iterator<Item = [u64; 2]> + use<> {
    let count: u16 = machine.read_value(Addr(REPORTING_HEAPS)).unwrap_or(0);
    (1..=count).map(report_addresses)
}

/// The parts of the region that are not among the heaps, if the program has those.
pub fn outside(region: Region, has_heaps: bool) -> impl Iterator<Item = Region> {
    let heaps = Span::at(Addr(HEAPS_START), if has_heaps { HEAPS_BYTES } else { 0 });
    let Span { start, end } = region.span;
    let sides = [Span { start, end: heaps.start }, Span { start: heaps.end, end }];
    let sides = sides.into_iter().filter(move |it| it.start < it.end && it.overlaps(region.span));
    sides.map(move |it| region.clip(it))
}

/// A program without the allocator may have mapped these addresses, but hardly from or to just here.
pub fn are_mapped(machine: &mut dyn Machine) -> bool {
    let mut is_like_them = |addr| {
        let regions = machine.regions(Span::at(Addr(addr), PAGE_SIZE));
        regions.iter().any(|it| it.mapping.is_plain())
    };
    let end = HEAPS_START + HEAPS_BYTES;
    is_like_them(HEAPS_START)
        && is_like_them(HEAPS_START + HEAPS_BYTES / 2)
        && (!is_like_them(HEAPS_START - PAGE_SIZE)
            || is_like_them(end - PAGE_SIZE) && !is_like_them(end))
}
