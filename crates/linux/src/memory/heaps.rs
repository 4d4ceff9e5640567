//! Our allocator has reserved addresses that natively are free, and a program may insist on those.

use tessellate_allocator::{Advice, HEAPS_BYTES, HEAPS_START, MOST_SPANS, is_given_out};
use tessellate_types::{Addr, Mapping, PAGE_SIZE, Prot, Span};

use crate::{Errno, Machine};

/// Halts if `span`, which the program is about to replace or unmap, is the allocator's. Otherwise
/// `malloc` might give out the same memory. What it has given out is the program's to map over.
pub fn guard(machine: &mut dyn Machine, span: Span) {
    if !span.overlaps(Span::at(Addr(HEAPS_START), HEAPS_BYTES)) || !are_mapped(machine) {
        return;
    }
    if !is_given_out(span.start.0, span.end.0, |at| machine.read_value(Addr(at)).unwrap_or(0)) {
        machine.halt(&format!(
            "the program wants the address {:#x}, where our allocator has its heaps; run it with \
             --no-allocator",
            span.start.0
        ));
    }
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

/// A program without the allocator may have mapped these addresses, but hardly from or to just here.
fn are_mapped(machine: &mut dyn Machine) -> bool {
    let mut is_like_them = |addr| {
        let regions = machine.regions(Span::at(Addr(addr), PAGE_SIZE));
        regions.iter().any(|it| it.mapping == Mapping::anonymous(Prot::READ_WRITE))
    };
    let end = HEAPS_START + HEAPS_BYTES;
    is_like_them(HEAPS_START)
        && is_like_them(HEAPS_START + HEAPS_BYTES / 2)
        && (!is_like_them(HEAPS_START - PAGE_SIZE)
            || is_like_them(end - PAGE_SIZE) && !is_like_them(end))
}
